package bridge

import (
	"io/fs"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/datadir"
	"arbiter/protocol"
)

func TestReadRecord(t *testing.T) {
	arbiter, dataDir, genesisHash := &fakeArbiter{}, filepath.Join(t.TempDir(), "bridge"), protocol.Hash{1}
	_, err := ReadRecord(dataDir, genesisHash)
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoDirExists(t, dataDir)

	arbiter.appendItems(3)
	require.NoError(t, withStore(dataDir, genesisHash, &pebble.Options{}, func(s *store) error {
		_, err := ReadRecord(dataDir, genesisHash)
		require.ErrorIs(t, err, datadir.ErrLocked)
		return newFollower(arbiter, s).synchronizeRecord(t.Context(), discardLogger, true)
	}))

	record, err := ReadRecord(dataDir, genesisHash)
	require.NoError(t, err)
	require.Equal(t, protocol.BridgeRecord{GenesisHash: genesisHash, Roots: arbiter.roots, Deposits: arbiter.deposits, Payouts: arbiter.payouts}, record)
	_, err = ReadRecord(dataDir, protocol.Hash{2})
	require.ErrorIs(t, err, datadir.ErrMismatch)
}
