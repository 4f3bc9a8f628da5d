package consensus

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

// delayReadRequests makes the node send its next read request after delay.
func (n *testNode) delayReadRequests(delay time.Duration) {
	barriers := n.getIncarnation().barriers
	barriers.mutex.Lock()
	defer barriers.mutex.Unlock()
	barriers.lastSentAt = n.dependencies.getUptime() + delay
}

// The followers acknowledge entries but get no read confirmed, so Raft commits meanwhile, as on a congested link.
func TestLogTimeStopsWithoutAReadyMajority(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster, _ := startDistantCluster(t, 3)
		leader, others := cluster.findLeader()
		for _, follower := range others {
			follower.delayReadRequests(time.Hour)
		}
		for _, follower := range others {
			require.Eventually(t, func() bool {
				_, err := follower.GetReadyIncarnation()
				return errors.Is(err, ErrNoQuorum) && !leader.GetPeers().IsReady(follower.GetID())
			}, testTimeout, pollInterval)
		}
		readTime := func() time.Duration {
			leader.commit()
			return leader.GetState().Time
		}
		stoppedTime := readTime()
		time.Sleep(probeInterval)
		require.Equal(t, stoppedTime, readTime())

		others[0].delayReadRequests(0)
		require.Eventually(t, func() bool { return readTime() > stoppedTime }, testTimeout, pollInterval)
	})
}
