package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peers"
	"arbiter/internal/platform/clocktest"
)

func newSoleVoterDisk() *diskMonitor {
	disk := &diskMonitor{id: 1, peers: peers.NewSet(peers.Options{}), publisher: newPublisher()}
	disk.publisher.publishState(&AppliedState{Members: &membership.Record{VoterIDs: []uint64{disk.id}}})
	return disk
}

func TestFastSyncDoesNotResetTheMarginOfARecentSlowOne(t *testing.T) {
	const start, latency = time.Minute, 3 * time.Second
	disk := newSoleVoterDisk()
	disk.syncs.startedAt.Store(int64(start))
	disk.updateSyncTimeoutMargin(start + latency)
	require.Zero(t, disk.getSyncTimeoutMargin(), "a running fsync can be a stall")
	disk.syncs.startedAt.Store(0)
	disk.updateSyncTimeoutMargin(start + latency)
	disk.updateSyncTimeoutMargin(start + 2*latency)
	require.Greater(t, disk.getSyncTimeoutMargin(), latency)
	disk.updateSyncTimeoutMargin(start + time.Minute)
	require.Zero(t, disk.getSyncTimeoutMargin())
}

func TestVoteDoesNotWaitForAStallThatHasEnded(t *testing.T) {
	const start, stall = time.Minute, 20 * time.Second
	disk, node := newSoleVoterDisk(), &raftNode{now: start + stall}
	voter := &elector{node: node, disk: disk, electionTimeout: testElectionTimeout, voteEndsAt: start}
	disk.syncs.startedAt.Store(int64(start))
	require.True(t, voter.isWaitingForDisks())
	disk.syncs.startedAt.Store(0)
	disk.syncs.last.Store(int64(stall))
	require.True(t, voter.isWaitingForDisks(), "the released votes are in transit")
	node.now += testElectionTimeout
	require.False(t, voter.isWaitingForDisks())
}

// The whole election runs between two ticks, as it can when the candidate's stall has just ended.
func TestMessagesThatAStallReleasesAreNotDropped(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newStoppedCluster(t, 1)
		n := cluster.nodes[0]
		n.settings.CanCampaign = func() bool { return false }
		n.start()
		require.Eventually(t, func() bool { return n.getIncarnation() != nil }, testTimeout, pollInterval)
		hasCommitted := make(chan bool, 1)
		n.getIncarnation().router.inbox.push(func(l *loop) {
			l.dropsPeerMessages = true
			_ = l.node.raw.Campaign()
			for start := time.Now(); l.node.raw.BasicStatus().GetCommit() == 1 && time.Since(start) < testTimeout; {
				l.dispatchReady()
				time.Sleep(pollInterval)
				for _, work := range l.node.router.inbox.drain() {
					work(l)
				}
			}
			hasCommitted <- l.node.raw.BasicStatus().GetCommit() > 1
		})
		require.True(t, <-hasCommitted)
	})
}
