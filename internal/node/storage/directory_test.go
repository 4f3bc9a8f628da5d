package storage

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

func copyTree(t testing.TB, source, target string) {
	output, err := exec.CommandContext(t.Context(), "cp", "-a", source+"/.", target).CombinedOutput()
	require.NoError(t, err, "%s", output)
}

func TestDirectoryRecognizesUntrustedContent(t *testing.T) {
	for name, test := range map[string]struct {
		alter    func(f *fixture, backup string)
		expected error
	}{
		"untouched": {func(*fixture, string) {}, nil},
		"renamed": {func(f *fixture, _ string) {
			require.NoError(f, os.Rename(f.path, f.path+"-moved"))
			f.path += "-moved"
		}, nil},
		"wiped":       {func(f *fixture, _ string) { require.NoError(f, os.RemoveAll(f.path)) }, ErrEmpty},
		"copied":      {func(f *fixture, backup string) { f.path = backup }, ErrCopied},
		"overwritten": {func(f *fixture, backup string) { copyTree(f, backup, f.path) }, ErrCopied},
		"truncated":   {func(f *fixture, _ string) { require.NoError(f, os.Truncate(filepath.Join(f.path, manifestName), 40)) }, ErrDamaged},
	} {
		t.Run(name, func(t *testing.T) {
			f, backup := newFixture(t), t.TempDir()
			require.NoError(t, f.directory.Update(func(*Manifest) {}))
			f.close()
			copyTree(t, f.path, backup)
			time.Sleep(20 * time.Millisecond) // Change times have the resolution of the kernel's tick.
			test.alter(f, backup)
			f.openDirectory()
			require.ErrorIs(t, f.directory.Verify(), test.expected)
		})
	}
}

func TestNewDirectoryCanBeCopiedToItsHost(t *testing.T) {
	f, target := newFixture(t), t.TempDir()
	f.close()
	copyTree(t, f.path, target)
	f.path = target
	f.openDirectory()
	require.NoError(t, f.directory.Verify())
	require.Error(t, f.directory.Initialize("a", Snapshot{}), "a second initialization")
}

func TestDirectoryRefusesSecondOwnerAndUnknownVersion(t *testing.T) {
	f := newFixture(t)
	_, err := OpenDirectory(vfs.Default, f.path)
	require.Error(t, err)
	f.close()
	require.NoError(t, os.WriteFile(filepath.Join(f.path, manifestName), appendRecord(nil, []byte(`{"version":2}`)), 0o600))
	_, err = OpenDirectory(vfs.Default, f.path)
	require.Error(t, err)
	require.False(t, IsUntrusted(err), "a later format must not be replaced")
}
