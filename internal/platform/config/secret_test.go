package config

import (
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestReadSecretRefusesAFileThatEveryUserCanAccess(t *testing.T) {
	directory, privateDirectory := t.TempDir(), t.TempDir()
	require.NoError(t, os.Chmod(filepath.Dir(directory), 0o755))
	if hasPrivateAncestor(directory) {
		t.Skip("the system's temporary directory is private")
	}
	path, link := filepath.Join(directory, "secret"), filepath.Join(privateDirectory, "link")
	require.NoError(t, os.WriteFile(path, []byte("text"), 0o600))
	require.NoError(t, os.Symlink(path, link))
	require.NoError(t, os.Chmod(privateDirectory, 0o700))
	for _, test := range []struct {
		directoryMode, fileMode fs.FileMode
		expected                error
	}{
		{0o755, 0o600, nil}, {0o755, 0o440, nil}, {0o700, 0o644, nil},
		{0o755, 0o644, ErrExposedSecret}, {0o711, 0o604, ErrExposedSecret}, {0o755, 0o602, ErrExposedSecret},
	} {
		require.NoError(t, os.Chmod(directory, test.directoryMode))
		require.NoError(t, os.Chmod(path, test.fileMode))
		for _, name := range []string{path, link} {
			_, err := ReadSecret(name)
			assert.ErrorIs(t, err, test.expected, "%s with %v", name, test)
		}
	}
}
