package main

import (
	"go/parser"
	"go/token"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSubstitutionsMatchTheSource(t *testing.T) {
	t.Chdir("../../../..")
	for _, planted := range defects {
		sources, err := planted.applySubstitutions()
		require.NoError(t, err, planted.name)
		for path, source := range sources {
			_, err := parser.ParseFile(token.NewFileSet(), path, source, 0)
			require.NoError(t, err, planted.name)
		}
	}
}
