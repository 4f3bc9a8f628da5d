package storage

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage/record"
)

func copyTree(t testing.TB, source, target string) {
	runCommand(t, "cp", "-a", source+"/.", target)
}

func (f *fixture) updateManifest() {
	f.openDirectory()
	require.NoError(f, f.directory.Update(func(*Manifest) {}))
	f.close()
}

func runCommand(t testing.TB, name string, arguments ...string) {
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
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
		"wiped":  {func(f *fixture, _ string) { require.NoError(f, os.RemoveAll(f.path)) }, ErrEmpty},
		"copied": {func(f *fixture, backup string) { f.path = backup }, ErrCopied},
		"overwritten by an older copy": {func(f *fixture, backup string) {
			f.updateManifest()
			copyTree(f, backup, f.path)
		}, ErrCopied},
		"chown": {
			func(f *fixture, _ string) { runCommand(f, "chown", "-R", strconv.Itoa(os.Getuid()), f.path) }, nil,
		},
		"chmod": {func(f *fixture, _ string) { runCommand(f, "chmod", "-R", "g+rw", f.path) }, nil},
		"source of hard links": {func(f *fixture, _ string) {
			runCommand(f, "cp", "-al", f.path, f.path+"-links")
		}, nil},
		"copy of hard links": {func(f *fixture, _ string) {
			runCommand(f, "cp", "-al", f.path, f.path+"-links")
			f.path += "-links"
		}, ErrCopied},
		"truncated": {
			func(f *fixture, _ string) {
				require.NoError(f, os.Truncate(filepath.Join(f.path, manifestName), 40))
			}, ErrDamaged,
		},
	} {
		for _, hasBirthTime := range []bool{true, false} {
			t.Run(fmt.Sprintf("%s/recorded birth time %t", name, hasBirthTime), func(t *testing.T) {
				f, backup := newFixture(t), t.TempDir()
				require.NoError(t, f.directory.Update(func(*Manifest) {}))
				manifest := f.directory.Manifest()
				if manifest.Marker.BirthTimeNs == 0 && test.expected == nil {
					t.Skip("the file system records no birth times")
				}
				if !hasBirthTime { // As the first version wrote it.
					manifest.Marker.BirthTimeNs, manifest.Marker.ContentBirthTimeNs = 0, 0
					require.NoError(t, f.directory.saveManifest(manifest))
				}
				f.close()
				copyTree(t, f.path, backup)
				time.Sleep(20 * time.Millisecond) // Change times have the resolution of the kernel's tick.
				test.alter(f, backup)
				f.openDirectory()
				require.ErrorIs(t, f.directory.Verify(), test.expected)
			})
		}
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
	require.NoError(t, os.WriteFile(filepath.Join(f.path, manifestName), record.Append(nil, []byte(`{"version":3}`)),
		0o600))
	_, err = OpenDirectory(vfs.Default, f.path)
	require.Error(t, err)
	require.False(t, IsUntrusted(err), "a later format must not be replaced")
}
