package storage

import (
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Pebble takes an incomplete last record of its manifest for a torn write, and that record can be the only one with
// the last sequence number. Stored values would then replace newer ones.
func TestStoreRefusesAPebbleManifestWithoutItsSequenceNumber(t *testing.T) {
	f := newFixture(t)
	writeAndFlush := func(value string) {
		f.commit(nil, func(state *State) { state.Set([]byte("key"), []byte(value)) })
		require.NoError(t, flushDatabase(t.Context(), f.store.db.waitForCommits()))
	}
	writeAndFlush("first")
	// A compaction resets the sequence numbers of these writes, so they stay visible and the store finds a position.
	require.NoError(t, f.store.db.pebble.Compact(t.Context(), []byte{0}, []byte{0xff}, false))
	writeAndFlush("second")
	f.closeStore()
	f.openStore()
	f.closeStore()
	path := slices.Max(f.findFiles("generation-*/state/MANIFEST-*"))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.NoError(t, os.Truncate(path, info.Size()-1))

	// The first attempt writes a new manifest, which must not conceal the damage from the next one.
	for range 2 {
		f.store, err = f.directory.OpenStore()
		require.ErrorContains(t, err, "sequence number")
	}
}
