package bridge

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// recordEpochs commits one root at a time, up to lastEpoch.
func recordEpochs(t *testing.T, dataDir string, lastEpoch protocol.Uint64) {
	require.NoError(t, withStore(dataDir, protocol.Hash{}, &pebble.Options{}, func(s *store) (err error) {
		for err == nil && s.getHeader().Epoch < lastEpoch {
			err = s.updateState(func(change *transaction) error {
				change.header.Epoch++
				root := protocol.Root{Epoch: change.header.Epoch}
				change.setValue(tableRoots.makeNumberKey(root.Epoch), root)
				return nil
			})
		}
		return err
	}))
}

func TestRecordWithADamagedWALIsRefusedUntilItIsComplete(t *testing.T) {
	// Pebble detects no damage in its first WAL, and none in the last block of a later one.
	for _, restartCount := range []int{0, 1} {
		dataDir := t.TempDir()
		for range restartCount {
			recordEpochs(t, dataDir, 0)
		}
		recordEpochs(t, dataDir, 10)
		paths, err := filepath.Glob(filepath.Join(dataDir, storeDirectoryName, "*.log"))
		require.NoError(t, err)
		content, err := os.ReadFile(paths[len(paths)-1])
		require.NoError(t, err)
		content[2000] ^= 1
		require.NoError(t, os.WriteFile(paths[len(paths)-1], content, 0o600))

		for _, nextEpoch := range []protocol.Uint64{9, 10} {
			_, err = ReadRecord(dataDir, protocol.Hash{})
			require.ErrorContains(t, err, "the bridge had recorded epoch 10")
			recordEpochs(t, dataDir, nextEpoch)
		}
		record, err := ReadRecord(dataDir, protocol.Hash{})
		require.NoError(t, err)
		require.Len(t, record.Roots, 10)
	}
}

func TestRecordCopiedOverAnEarlierCopyIsRefused(t *testing.T) {
	copyDirectory, dataDir := t.TempDir(), t.TempDir()
	for range 3 {
		recordEpochs(t, copyDirectory, 2)
	}
	recordEpochs(t, dataDir, 5)
	require.NoError(t, exec.CommandContext(t.Context(), "cp", "-r", dataDir+"/.", copyDirectory).Run())
	_, err := ReadRecord(copyDirectory, protocol.Hash{})
	require.ErrorContains(t, err, "the bridge had recorded epoch 5")

	require.NoError(t, os.Remove(filepath.Join(copyDirectory, watermarkName)))
	record, err := ReadRecord(copyDirectory, protocol.Hash{})
	require.NoError(t, err)
	require.Len(t, record.Roots, 2)
}

func TestRecordThatHasLostAPauseOrADenialIsRefused(t *testing.T) {
	for _, control := range []protocol.BridgeState{{Version: 1, Paused: true}, {DeniedEpoch: 3}} {
		dataDir := t.TempDir()
		require.NoError(t, withStore(dataDir, protocol.Hash{}, &pebble.Options{}, func(s *store) error {
			f := newTestFollower(newArbiter(), s)
			require.NoError(t, f.saveControl(protocol.BridgeState{Version: 1 << 50}))
			return f.saveControl(control)
		}))
		require.NoError(t, checkWatermark(vfs.Default, dataDir, header{Totals: Totals{Control: control}}))
		require.ErrorContains(t, checkWatermark(vfs.Default, dataDir, header{}), "It is damaged")
	}
}
