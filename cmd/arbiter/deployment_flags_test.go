package main

import (
	"bytes"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInitQuotesNoSecretOfTheArchiveURL(t *testing.T) {
	var output bytes.Buffer
	command := newRootCommand()
	command.Writer, command.ErrWriter = &output, &output
	directory := filepath.Join(t.TempDir(), "prod")
	arguments := []string{"arbiter", "init", "--dir", directory, "--archive-url", "s3://key:hunter2@bucket"}
	err := command.Run(t.Context(), arguments)
	require.ErrorContains(t, err, "the URL has credentials")
	require.NotContains(t, err.Error()+output.String(), "hunter2")
	require.NoDirExists(t, directory)
}
