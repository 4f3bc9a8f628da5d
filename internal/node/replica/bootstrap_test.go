package replica

import (
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func TestBootstrapReportsAFullDisk(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		failedWriteCount := 0
		fullDisk := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind != errorfs.OpFileWrite && operation.Kind != errorfs.OpFileWriteAt {
				return nil
			}
			// A caller that waits for space gets it eventually, so that the test ends.
			if failedWriteCount++; failedWriteCount > 20 {
				return nil
			}
			return syscall.ENOSPC
		}))
		err := bootstrapDirectory(fullDisk, t.TempDir(), BootstrapOptions{
			Domain: protocoltest.NewDeployment(t).Domain, ClusterID: protocol.Hash{1}, Name: "a",
			Members: []Member{{Name: "a", Address: "a:1", Signer: protocol.Address{1}}},
		})
		require.ErrorIs(t, err, syscall.ENOSPC)
	})
}
