package storage

import (
	"bytes"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/node/storage/raftlog"
)

// newSnapshotOfKeys has one key per byte of keys, and fills one table with every second value.
func newSnapshotOfKeys(keys string) Snapshot {
	return Snapshot{Position: Position{Index: 9, Term: 1}, Pairs: func(yield func(key, value []byte) bool) {
		for _, key := range []byte(keys) {
			if !yield([]byte{key}, bytes.Repeat([]byte{key}, ingestedTableSize/2)) {
				return
			}
		}
	}}
}

// installThrough installs the snapshot through fs, and leaves the fixture closed.
func (f *fixture) installThrough(fs vfs.FS, snapshot Snapshot) error {
	directory, err := OpenDirectory(fs, f.path)
	require.NoError(f, err)
	err = directory.Install(snapshot, raftlog.HardState{Term: 1}, func(*Manifest) {})
	return errors.Join(err, directory.Close())
}

func TestInstalledTablesSurviveAPowerLoss(t *testing.T) {
	f := newFixture(t)
	f.close()
	journalPath := filepath.Join(t.TempDir(), "journal")
	fs, err := faultfs.Open(f.path, journalPath)
	require.NoError(t, err)
	snapshot := newSnapshotOfKeys("abcdefghijklmno") // It reuses buffers, and ends with a partial table.
	require.NoError(t, f.installThrough(fs, snapshot))
	require.NoError(t, faultfs.DropUnsynced(f.path, journalPath, nil))

	f.openDirectory()
	f.openStore()
	expected := map[string]string{}
	for key, value := range snapshot.Pairs {
		expected[string(key)] = string(value)
	}
	require.True(t, maps.Equal(expected, f.readPairs()))
	require.Equal(t, snapshot.Position, f.store.state.Position())
}

// failingSecondTableFS fails the creation of an installation's second table.
type failingSecondTableFS struct{ vfs.FS }

func (f failingSecondTableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, "ingest-0-1") {
		return nil, syscall.EIO
	}
	return f.FS.Create(name, category)
}

func TestFailedInstallationKeepsThePreviousState(t *testing.T) {
	for name, test := range map[string]struct {
		fs       vfs.FS
		keys     string
		expected error
	}{
		"a descending key within a table": {vfs.Default, "ba", ErrDamaged},
		"a repeated key across tables":    {vfs.Default, "abbc", ErrDamaged},
		"a failed table before others":    {failingSecondTableFS{vfs.Default}, "abcde", syscall.EIO},
		"a failed last table":             {failingSecondTableFS{vfs.Default}, "abc", syscall.EIO},
	} {
		f := newFixture(t)
		f.commit(nil, func(state *State) { state.Set([]byte("key"), []byte("value")) })
		require.NoError(t, f.store.db.waitForCommits().Flush())
		f.close()
		require.ErrorIs(t, f.installThrough(test.fs, newSnapshotOfKeys(test.keys)), test.expected, name)
		f.openDirectory()
		f.openStore()
		require.Equal(t, map[string]string{"key": "value"}, f.readPairs(), name)
		require.Len(t, f.findFiles(generationPrefix+"*"), 1, name)
	}
}

func TestInterruptedInstallationsLeaveOnePartialGeneration(t *testing.T) {
	f := newFixture(t)
	f.closeStore()
	previous := f.findFiles("generation-*")[0]
	require.NoError(t, f.directory.Clear())
	crashing := Snapshot{Pairs: func(func(_, _ []byte) bool) { Abort(ErrDamaged) }}
	f.close()
	for range 3 {
		require.Error(t, f.installThrough(&crashingFS{FS: vfs.Default}, crashing))
	}
	require.Len(t, f.findFiles("generation-*"), 2)
	require.DirExists(t, previous)
}

// crashingFS cannot remove the directories that it has created, like a process that is killed before its cleanup.
type crashingFS struct {
	vfs.FS
	createdPath string
}

func (f *crashingFS) MkdirAll(path string, mode os.FileMode) error {
	f.createdPath = path
	return f.FS.MkdirAll(path, mode)
}

func (f *crashingFS) RemoveAll(path string) error {
	if strings.HasPrefix(f.createdPath, path) {
		return nil
	}
	return f.FS.RemoveAll(path)
}
