package atomicfile

import (
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestFailedWritesKeepTheOldContent(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "file")
	require.NoError(t, Create(path, []byte("first"), 0o600))
	require.NoError(t, Write(path, []byte("second"), 0o640))

	assert.ErrorIs(t, Create(path, []byte("third"), 0o600), fs.ErrExist)
	assert.ErrorIs(t, WriteFunc(path, 0o600, func(writer io.Writer) error {
		_, err := io.WriteString(writer, "partial")
		require.NoError(t, err)
		return io.ErrUnexpectedEOF
	}), io.ErrUnexpectedEOF)

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Equal(t, "second", string(content))
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1, "a temporary file remains")
	info, err := entries[0].Info()
	require.NoError(t, err)
	assert.Equal(t, fs.FileMode(0o640), info.Mode())
}
