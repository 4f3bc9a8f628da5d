package replica

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/common"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/consensus"
	"arbiter/protocol"
)

func TestDamagedFenceAdmitsNoReplacedCluster(t *testing.T) {
	options := &Options{FS: vfs.Default, DataDir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}
	options.FencePath = filepath.Join(t.TempDir(), "key.json.fence")
	// Arbiter 4 wrote this file.
	const replacedID = "0x1454b6c4110272b4348a696f5911c3e5fd5241532df16f6552171f9fbbe24a09"
	require.NoError(t, os.WriteFile(options.FencePath, []byte(`{"clusterId":"`+replacedID+`"}`), 0o600))
	replaced, restored := common.HexToHash(replacedID), protocol.Hash{2}
	require.NoError(t, GetRestoreMarkerFile(options.DataDir).SaveValue(RestoreMarker{ClusterID: restored}))
	require.NoError(t, updateFence(options, restored))
	require.ErrorContains(t, updateFence(options, replaced), "which a restore has replaced")

	intact, err := os.ReadFile(options.FencePath)
	require.NoError(t, err)
	for index := range intact {
		flipped := append([]byte(nil), intact...)
		flipped[index] ^= 1
		for _, damaged := range [][]byte{intact[:index], flipped} {
			require.NoError(t, os.WriteFile(options.FencePath, damaged, 0o600))
			require.ErrorIs(t, updateFence(options, replaced), consensus.ErrMisconfigured, "%s", damaged)
			require.ErrorContains(t, markDirectoryUntrusted(options), "delete it only if", "%s", damaged)
		}
	}
}
