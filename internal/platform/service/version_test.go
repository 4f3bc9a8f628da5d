package service

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// The toolchain records no commit in a test binary.
func TestBuildWithoutCommitNamesItsRuleVersion(t *testing.T) {
	require.Regexp(t, `^source-rules\d+$`, GetVersion())
}
