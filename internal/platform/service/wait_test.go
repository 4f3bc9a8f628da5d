package service

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"
)

// A caller that wraps check, such as one that reports each reason for waiting, sees the error with its mark.
func TestPermanentErrorMatchesItsCause(t *testing.T) {
	require.ErrorIs(t, MarkPermanent(io.EOF), io.EOF)
}
