package storage

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/node/storage/raftlog"
)

// A power loss can revert the log's bounds and the sync marker, because neither is synced with a batch.
// Known issue KJ31.
func TestTruncationOfTheLastSyncedBatchIsDetectedAfterAPowerLoss(t *testing.T) {
	f := newFixture(t)
	_, err := f.store.OpenSyncMarker()
	require.NoError(t, err)
	boundsPath := f.findFiles("*/log/bounds")[0]
	bounds, err := os.ReadFile(boundsPath)
	require.NoError(t, err)
	entry := &raftpb.Entry{Index: new(uint64(2)), Term: new(uint64(1)), Data: bytes.Repeat([]byte{1}, 2000)}
	f.store.Log.Stage(raftlog.HardState{Term: 1, Commit: 1}, []*raftpb.Entry{entry})
	require.NoError(t, f.store.Log.Sync())
	f.closeStore()
	require.NoError(t, os.WriteFile(boundsPath, bounds, 0o600))
	require.NoError(t, os.Truncate(slices.Max(f.findFiles("*/log/*.segment")), 1000))

	var lastIndex uint64
	if f.store, err = f.directory.OpenStore(); err == nil {
		lastIndex, _ = f.store.Log.LastIndex()
		_, err = f.store.OpenSyncMarker()
	}
	knownissue.ExpectFailure(t, err == nil && lastIndex < entry.GetIndex(),
		"the store opens without a synced entry, and reports no damage")
}
