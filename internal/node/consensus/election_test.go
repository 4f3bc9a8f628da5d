package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/platform/clocktest"
)

func TestPreCandidateIgnoresOnlyAnEqualPreVoteFromAHigherID(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		leader, others := cluster.findLeader()
		others[1].stop()
		leader.commit()
		others[0].stop()
		leader.stop()
		others[0].start() // It is alone, so it wins no pre-vote.
		require.Eventually(t, func() bool { return others[0].getIncarnation() != nil }, testTimeout, pollInterval)
		for name, request := range map[string]struct {
			isLowerID, isAnswered bool
			extraEntryCount       uint64
			leaderlessDuration    time.Duration
		}{
			"higher ID":          {},
			"lower ID":           {isLowerID: true, isAnswered: true},
			"longer log":         {extraEntryCount: 1, isAnswered: true},
			"expired precedence": {leaderlessDuration: 2 * testElectionTimeout, isAnswered: true},
		} {
			hasResponse := make(chan bool, 1)
			others[0].getIncarnation().router.inbox.push(func(l *loop) {
				l.admitPeerMessages()
				_ = l.node.raw.Campaign()
				l.dispatchReady()
				l.elector.leaderKnownAt = l.node.now - request.leaderlessDuration
				senderID := l.node.id + 1
				if request.isLowerID {
					senderID = l.node.id - 1
				}
				lastIndex, _ := l.store.Log.LastIndex()
				lastTerm, _ := l.store.Log.Term(lastIndex)
				l.step(&raftpb.Message{
					Type: raftpb.MsgPreVote.Enum(), From: &senderID, To: &l.node.id,
					Term:  new(l.node.raw.BasicStatus().GetTerm() + 1),
					Index: new(lastIndex + request.extraEntryCount), LogTerm: &lastTerm,
				})
				hasResponse <- l.node.raw.HasReady()
			})
			require.Equal(t, request.isAnswered, <-hasResponse, name)
		}
	})
}

func TestCandidatesOfASplitVoteCampaignAgainInOrder(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		leader, _ := cluster.findLeader()
		leader.commit()
		delays := make(chan time.Duration, 2)
		leader.getIncarnation().router.inbox.push(func(l *loop) {
			actual := l.node.status
			defer func() { l.node.status = actual }()
			l.node.status.RaftState = raft.StateCandidate
			lastIndex, _ := l.store.Log.LastIndex()
			lastTerm, _ := l.store.Log.Term(lastIndex)
			for _, rivalLogTerm := range []uint64{lastTerm - 1, lastTerm + 1} {
				l.elector.campaignAt = l.node.now + testElectionTimeout/2
				l.elector.observeMessage(&raftpb.Message{
					Type: raftpb.MsgVote.Enum(), Term: new(actual.GetTerm()), Index: &lastIndex, LogTerm: &rivalLogTerm,
				})
				delays <- l.elector.campaignAt - l.node.now
			}
		})
		firstDelay := <-delays
		require.GreaterOrEqual(t, <-delays-firstDelay, testElectionTimeout/2)
	})
}

// The grant passes the log writer, so the follower's own pre-vote would overtake it, and be granted too.
func TestFollowerYieldsItsCampaignToTheFirstPreVoteThatItGrants(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster := newTestCluster(t, 3)
		leader, others := cluster.findLeader()
		others[0].commit()
		states := make(chan raft.StateType, 2)
		others[0].getIncarnation().router.inbox.push(func(l *loop) {
			l.elector.forgetLeader(leader.GetID())
			l.elector.observeStatus()
			lastIndex, _ := l.store.Log.LastIndex()
			lastTerm, _ := l.store.Log.Term(lastIndex)
			for range cap(states) {
				l.elector.campaignAt = l.node.now
				l.step(&raftpb.Message{
					Type: raftpb.MsgPreVote.Enum(), From: new(others[1].GetID()), To: &l.node.id,
					Term: new(l.node.status.GetTerm() + 1), Index: &lastIndex, LogTerm: &lastTerm,
				})
				l.elector.campaignIfDue()
				states <- l.node.raw.BasicStatus().RaftState
			}
		})
		require.Equal(t, raft.StateFollower, <-states)
		require.Equal(t, raft.StatePreCandidate, <-states, "the sender may be unable to reach a majority")
	})
}
