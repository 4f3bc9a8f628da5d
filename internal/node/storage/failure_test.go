package storage

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"arbiter/internal/node/storage/raftlog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// failingTableFS fails the creation of Pebble's tables.
type failingTableFS struct {
	vfs.FS
	isFailing atomic.Bool
}

func (f *failingTableFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if f.isFailing.Load() && strings.HasSuffix(name, ".sst") {
		return nil, syscall.EIO
	}
	return f.FS.Create(name, category)
}

func TestFailedFlushFailsTheStoreUntilAFlushSucceeds(t *testing.T) {
	f, fs := newFixture(t), &failingTableFS{FS: vfs.Default}
	f.close()
	var err error
	f.directory, err = OpenDirectory(fs, f.path)
	require.NoError(t, err)
	f.openStore()
	f.commit(nil, func(state *State) { state.Set([]byte("key"), nil) })
	fs.isFailing.Store(true)
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.ErrorIs(t, f.store.Maintain(ctx, Retention{Interval: time.Millisecond}), syscall.EIO)
	f.closeStore()
	_, err = f.directory.OpenStore()
	require.ErrorIs(t, err, syscall.EIO)
	empty := Snapshot{Position: Position{Index: 1, Term: 1}, Pairs: func(func([]byte, []byte) bool) {}}
	require.ErrorIs(t, f.directory.Install(empty, raftlog.HardState{}, func(*Manifest) {}), syscall.EIO)
	fs.isFailing.Store(false)
	f.openStore()
}

func flipBit(t *testing.T, file vfs.File, offset int64) {
	value := make([]byte, 1)
	_, readErr := file.ReadAt(value, offset)
	value[0] ^= 0x80
	_, writeErr := file.WriteAt(value, offset)
	require.NoError(t, errors.Join(readErr, writeErr))
}
