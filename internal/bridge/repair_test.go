package bridge

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// createDamagedRecord returns a directory with two roots and totals, whose files that match pattern start with zeros.
func createDamagedRecord(t *testing.T, pattern string, totals Totals) string {
	dataDir := t.TempDir()
	recordEpochs(t, dataDir, 2)
	require.NoError(t, withStore(dataDir, protocol.Hash{}, new(pebble.Options), func(s *store) error {
		return s.updateState(func(change *transaction) error {
			change.header.Totals = totals
			change.header.Epoch = 2
			return nil
		})
	}))
	paths, _ := filepath.Glob(filepath.Join(dataDir, storeDirectoryName, pattern))
	require.NotEmpty(t, paths)
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		clear(content[:20])
		require.NoError(t, os.WriteFile(path, content, 0o600))
	}
	return dataDir
}

func TestDamagedRecordIsArchivedAndItsRestrictionsRemain(t *testing.T) {
	totals := Totals{
		HaltCause: "root 1 differs", PaidOnL1: true, SuccessorEpoch: 9,
		Control: protocol.BridgeState{DeniedEpoch: 7},
	}
	for _, pattern := range []string{"MANIFEST-*", "*.sst"} {
		dataDir := createDamagedRecord(t, pattern, totals)
		if pattern == "*.sst" {
			err := withRepairedStore(t.Context(), vfs.Default, dataDir, protocol.Hash{},
				func(_ context.Context, s *store) error {
					_, err := readRange[protocol.Root](s, tableRoots, 1, 2)
					return err
				})
			require.ErrorIs(t, err, errDamaged)
		}
		err := withRepairedStore(t.Context(), vfs.Default, dataDir, protocol.Hash{},
			func(ctx context.Context, s *store) error {
				require.Equal(t, totals, s.getHeader().Totals)
				arbiter := newArbiter()
				arbiter.appendItems(1)
				require.ErrorIs(t, newTestFollower(arbiter, s).clearHalt(ctx), ErrContradiction)
				arbiter.appendItems(1)
				return newTestFollower(arbiter, s).clearHalt(ctx)
			})
		require.NoError(t, err, pattern)
		archived, _ := filepath.Glob(filepath.Join(dataDir, "record.damaged-*", pattern))
		require.NotEmpty(t, archived)
		_, err = ReadRecord(dataDir, protocol.Hash{})
		require.ErrorContains(t, err, "the bridge had recorded epoch 2")
	}
}

func TestDamagedRecordWithUnreplicatedReleasesIsNotReplaced(t *testing.T) {
	dataDir := createDamagedRecord(t, "MANIFEST-*", Totals{ReleaseCount: 1, UnreplicatedCount: 1})
	for range 2 {
		err := withRepairedStore(t.Context(), vfs.Default, dataDir, protocol.Hash{}, nil)
		require.ErrorContains(t, err, "1 releases that the arbiter lacked")
	}
}

func TestRecordWithATruncatedWALKeepsItsRestrictions(t *testing.T) {
	dataDir := t.TempDir()
	restrictions := Totals{
		Epoch: 1, HaltCause: "root 1 differs", PaidOnL1: true, SuccessorEpoch: 9,
		Control: protocol.BridgeState{DeniedEpoch: 7},
	}
	recordEpochs(t, dataDir, 1)
	require.NoError(t, withStore(dataDir, protocol.Hash{}, new(pebble.Options), func(s *store) error {
		return s.updateState(func(change *transaction) error {
			change.header.Totals = restrictions
			change.header.PayoutCount, change.header.ReleaseCount = 1, 1
			return nil
		})
	}))
	paths, _ := filepath.Glob(filepath.Join(dataDir, storeDirectoryName, "*.log"))
	require.NoError(t, os.Truncate(paths[len(paths)-1], 0))

	require.NoError(t, withStore(dataDir, protocol.Hash{}, new(pebble.Options), func(s *store) error {
		recorded := s.getHeader()
		require.Equal(t, restrictions, recorded.Totals)
		require.ErrorIs(t, recorded.checkLostItems(protocol.Summary{ReleaseCount: 1}), ErrContradiction)
		require.ErrorIs(t, recorded.checkLostItems(protocol.Summary{PayoutCount: 1}), ErrContradiction)
		require.ErrorContains(t, checkRecordIsComplete(recorded, nil, newTestDomain(), newTestDomain()), "has lost")
		recorded.ReleaseCount = 1
		require.NoError(t, recorded.checkLostItems(protocol.Summary{PayoutCount: 1}), "it can resubmit the release")
		return nil
	}))
}
