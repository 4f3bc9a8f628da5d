package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

const (
	// calmDuration without a delay lowers the timeout from that of the start to testMinElectionTimeout.
	calmDuration = 8 * time.Second
	// toleratedPause is one that a fixed testElectionTimeout always outlasts.
	toleratedPause = 400 * time.Millisecond
)

// pauseLoop makes the node silent, without closing a connection.
func (n *testNode) pauseLoop(duration time.Duration) {
	n.getIncarnation().router.inbox.push(func(*loop) { time.Sleep(duration) })
}

// countElectionsInPause pauses the leader, and returns by how much the term has risen a second later.
func (c *testCluster) countElectionsInPause(duration time.Duration) uint64 {
	leader, others := c.findLeader()
	term := leader.getIncarnation().GetTerm()
	leader.pauseLoop(duration)
	time.Sleep(duration + time.Second)
	return others[0].getIncarnation().GetTerm() - term
}

func TestEachOfSeveralSilentLeadersIsReplacedAfterTheMinimumTimeout(t *testing.T) {
	for name, size := range map[string]int{"3 voters": 3, "5 voters": 5} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := newTestCluster(t, size)
			for round := range (7 - size) / 2 {
				time.Sleep(calmDuration << round) // The former leader must forget its own pause.
				leader, others := cluster.findLeader()
				leader.pauseLoop(2 * testElectionTimeout)
				start := time.Now()
				require.Zero(t, others[0].commit())
				require.Less(t, time.Since(start), testMinElectionTimeout+60*time.Millisecond)
				require.True(t, slices.ContainsFunc(others, (*testNode).IsLeader))
			}
		})
	}
}

func TestOnlyTheFirstOfSeveralShortPausesReplacesALeader(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		for _, expectedCount := range []uint64{1, 0, 0} {
			time.Sleep(2 * calmDuration)
			require.Equal(t, expectedCount, cluster.countElectionsInPause(toleratedPause))
		}
	})
}

func TestShortPauseReplacesNoLeaderOfAGroupWithDelays(t *testing.T) {
	for name, prepare := range map[string]func(linkedCluster){
		"just started": func(linkedCluster) {},
		"80 ms apart": func(c linkedCluster) {
			c.setRoundTrip(80*time.Millisecond, c.nodes...)
			time.Sleep(3 * calmDuration) // The estimate of the round trip rises slowly.
		},
		"slow disks": func(c linkedCluster) {
			time.Sleep(calmDuration)
			for _, n := range c.nodes {
				n.setSyncLatency(100 * time.Millisecond)
			}
			c.nodes[0].commit()
			c.nodes[0].commit()
		},
		"busy hosts": func(c linkedCluster) {
			time.Sleep(calmDuration)
			_, others := c.findLeader()
			for _, n := range others {
				n.pauseLoop(150 * time.Millisecond)
			}
			time.Sleep(200 * time.Millisecond)
		},
	} {
		clocktest.RunSubtest(t, name, func(t *testing.T) {
			cluster := startLinkedCluster(t, 3)
			prepare(cluster)
			require.Zero(t, cluster.countElectionsInPause(toleratedPause*3/4))
		})
	}
}

func TestLongerLogRepeatsItsPreVoteAtOnce(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := startLinkedCluster(t, 3)
		time.Sleep(calmDuration)
		leader, others := cluster.findLeader()
		// The follower with the shorter log is the last to time out, so it ignores the other's first pre-votes.
		others[0].getIncarnation().router.inbox.push(func(l *loop) { l.elector.silence.minTimeout *= 2 })
		cluster.proxies[link{leader, others[0]}].SetBlocked(true)
		leader.commit()
		leader.pauseLoop(2 * testElectionTimeout)
		require.Eventually(t, func() bool { return others[0].getIncarnation().GetLeaderID() != leader.GetID() },
			testTimeout, time.Millisecond)
		time.Sleep(2 * campaignStagger)
		require.True(t, others[1].IsLeader())
	})
}
