package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func TestWaitForAnAbsentVoterOverlapsTheFirstPings(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const roundTrip = 80 * time.Millisecond
		cluster := startLinkedCluster(t, 3)
		cluster.setRoundTrip(roundTrip, cluster.nodes...)
		for _, n := range cluster.nodes {
			n.stop()
		}
		restarted, start := cluster.nodes[0], time.Now()
		restarted.start()
		cluster.nodes[1].start()
		require.Eventually(t, restarted.waitForIncarnation().hasQueriedPeers.Load, testTimeout, pollInterval)
		require.Greater(t, time.Since(start), roundTrip+minContactTimeout)
		require.Less(t, time.Since(start), 2*roundTrip+minContactTimeout)
		restarted.commit()
	})
}

func TestAbsenceCheckNeedsAMajorityThroughout(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := startLinkedCluster(t, 3)
		n, other := cluster.nodes[0], cluster.nodes[1]
		cluster.nodes[2].stop()
		current := n.getIncarnation()
		check := current.startAbsenceCheck(current.ctx)
		require.True(t, current.isAbsenceCheckValid(check))
		require.Eventually(t, func() bool { return n.GetPeers().GetStatus(cluster.nodes[2].GetID()) == nil },
			testTimeout, pollInterval)

		proxy := cluster.proxies[link{n, other}]
		proxy.SetBlocked(true)
		time.Sleep(maxAbsenceCheckAge)
		proxy.SetBlocked(false)
		time.Sleep(pollInterval)
		require.True(t, current.hasMajorityContact())
		require.False(t, current.isAbsenceCheckValid(check))
	})
}

// The stored membership can be from before a voter's name passed to a non-voting replica.
func TestNonVotingReplicaValidatesNoAbsenceCheck(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 2)
		current, other := cluster.nodes[0].getIncarnation(), cluster.nodes[1]
		check := current.startAbsenceCheck(current.ctx)
		require.True(t, current.isAbsenceCheckValid(check))
		current.dependencies.nonVotingIDs.Store(other.GetID(), other.getCertificate())
		require.False(t, current.isAbsenceCheckValid(check))
	})
}
