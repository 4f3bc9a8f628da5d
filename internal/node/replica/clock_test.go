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
	"arbiter/protocol"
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

// measureLostTime returns how much less arbiter time than real time passes during run.
func (n *testNode) measureLostTime(run func()) time.Duration {
	startMs, start := n.commit(n.cluster.newDeposit()).TimeMs, time.Now()
	run()
	endMs := n.commit(n.cluster.newDeposit()).TimeMs
	return time.Since(start) - fromMilliseconds(endMs-startMs)
}

// transferLeadership waits for most of the interval between two entries first, which a change can lose.
func (c *testCluster) transferLeadership() {
	time.Sleep(timeEntryInterval - 10*time.Millisecond)
	leader, others := c.findLeader()
	c.waitUntil(func() error { return leader.getIncarnation().TransferLeadership(c.Context(), others[0].member.Name) })
}

func TestLeaderChangesDoNotStretchAWindow(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newDefaultTimeoutCluster(t)
		n := cluster.nodes[0]
		n.startDispute()
		require.Less(t, n.measureLostTime(func() {
			for range 5 {
				cluster.transferLeadership()
			}
		}), 25*time.Millisecond)
		leader, others := cluster.findLeader()
		require.Less(t, others[0].measureLostTime(func() {
			time.Sleep(timeEntryInterval / 2)
			leader.crash()
		}), 10*time.Millisecond)
	})
}

func TestRestartedLeaderContinuesTheClock(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 2, protocol.LatestRuleVersion)
		cluster.startNodes()
		cluster.nodes[0].startDispute()
		leader, others := cluster.findLeader()
		require.Less(t, others[0].measureLostTime(func() {
			leader.crash()
			time.Sleep(300 * time.Millisecond)
			leader.start()
		}), 25*time.Millisecond)
	})
}

func TestLeaderChangesTakeAtMostOneSecondFromAWindow(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newDefaultTimeoutCluster(t)
		n := cluster.nodes[0]
		n.startDispute()
		for count := 0; n.host.GetState().AvailableTimeCredit > 0; count++ {
			require.Less(t, count, 20)
			cluster.transferLeadership()
		}
		for _, restarted := range cluster.nodes {
			restarted.stop()
			restarted.start()
			cluster.waitUntilReady(cluster.nodes...)
		}
		require.Greater(t, n.measureLostTime(cluster.transferLeadership), timeEntryInterval/2)
	})
}
