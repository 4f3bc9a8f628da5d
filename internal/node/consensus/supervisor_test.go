package consensus

import (
	"io/fs"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func TestRepeatedReadErrorCausesARecovery(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		leader, others := newTestCluster(t, 3).findLeader()
		leader.commit()
		failing := others[0]
		require.Eventually(t, func() bool {
			if current := failing.getIncarnation(); current != nil {
				current.end(&fs.PathError{Op: "read", Path: "segment", Err: syscall.EIO})
			}
			return failing.GetMetrics().RecoveryCount.Load() > 0
		}, testTimeout, pollInterval)
		require.NotZero(t, failing.readCount())
	})
}
