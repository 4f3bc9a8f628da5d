package replica

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/consensus"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/pki"
)

func TestWindowStopsDuringAHashMismatch(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		cluster.nodes[2].stop()
		n := cluster.nodes[0]
		n.startDispute()
		s := n.getIncarnation()
		require.NoError(t, s.GetStore().Update(func(state *storage.State) {
			state.ApplyEntry(state.Position().Index, nil, func() {})
		}))
		require.Eventually(t, func() bool {
			return errors.Is(n.CheckReady(), consensus.ErrHashMismatch) &&
				errors.Is(cluster.nodes[1].CheckReady(), consensus.ErrHashMismatch)
		}, testTimeout, pollInterval)
		admin := cluster.newAdmin(pki.RoleOperator)
		admin.Addresses = admin.Addresses[:2]
		startMs := getTournament(s.GetState()).summary.NowMs
		for start := time.Now(); time.Since(start) < 3*consensus.MaxTimeLead; time.Sleep(100 * time.Millisecond) {
			require.Error(t, admin.Backup(t.Context(), func(snapshot io.Reader) error {
				_, err := io.Copy(io.Discard, snapshot)
				return err
			}))
		}
		require.LessOrEqual(t, fromMilliseconds(getTournament(s.GetState()).summary.NowMs-startMs),
			consensus.MaxTimeLead)
	})
}

func TestWindowStopsWhileTheLeadersDiskIsFull(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		n := newTestCluster(t, 1).nodes[0]
		n.startDispute()
		n.isNearlyFull.Store(true)
		defer n.isNearlyFull.Store(false)
		require.Eventually(t, func() bool {
			return errors.Is(n.CheckReady(), consensus.ErrDiskFull)
		}, testTimeout, pollInterval)
		start, _ := n.Watch()
		require.Never(t, func() bool {
			summary, _ := n.Watch()
			return fromMilliseconds(summary.NowMs-start.NowMs) > consensus.MaxTimeLead
		}, 2*consensus.MaxTimeLead, pollInterval)
	})
}
