package consensus

import (
	"errors"
	"io/fs"
	"log/slog"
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

func TestOutageThatClientsSeeHasNoAddress(t *testing.T) {
	d := new(dependencies)
	d.options.Logger = slog.New(slog.DiscardHandler)
	s := newSupervisor(d)
	s.reportOutage(errors.New("node-2: dial tcp 10.0.0.2:7401: i/o timeout"))
	require.Equal(t, "node-2: dial tcp [redacted]: i/o timeout", *s.outage.Load())
}
