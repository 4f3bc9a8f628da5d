package consensus

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/platform/clocktest"
)

func newReadRequest(senderID, term uint64) *raftpb.Message {
	return &raftpb.Message{
		Type: raftpb.MsgReadIndex.Enum(), From: &senderID, LogTerm: &term, Entries: []*raftpb.Entry{{}},
	}
}

func TestOnlyAMajorityInTheLeadersTermSkipsTheHeartbeats(t *testing.T) {
	for _, size := range []int{3, 4} {
		clocktest.RunSubtest(t, fmt.Sprint(size, " voters"), func(t *testing.T) {
			leader, others := newTestCluster(t, size).findLeader()
			senderID := others[0].GetID()
			leader.waitForLoop(func(l *loop) bool {
				term := l.node.status.GetTerm()
				request := newReadRequest(senderID, term)
				assert.Equal(t, size == 3, l.newDirectReadResponse(request) != nil)
				assert.Nil(t, l.newDirectReadResponse(newReadRequest(senderID, 0)), "a request without a term")
				assert.Nil(t, l.newDirectReadResponse(newReadRequest(senderID, term+1)), "a deposed leader")
				assert.Nil(t, l.newDirectReadResponse(newReadRequest(l.node.id, term)), "the leader's own request")
				assert.Nil(t, l.newDirectReadResponse(newReadRequest(senderID+1, term)), "a sender without a vote")

				getApplied := l.node.getApplied
				earlier := *getApplied()
				earlier.Term--
				l.node.getApplied = func() *AppliedState { return &earlier }
				assert.Nil(t, l.newDirectReadResponse(request), "no applied entry of the term")
				l.node.getApplied = getApplied

				l.earlyCommit.confChangeIndex = l.highestIndex + 1
				assert.Nil(t, l.newDirectReadResponse(request), "an unapplied configuration change")
				return true
			})
			others[1].waitForLoop(func(l *loop) bool {
				assert.Nil(t, l.newDirectReadResponse(newReadRequest(senderID, l.node.status.GetTerm())), "a follower")
				return true
			})
		})
	}
}

func TestPartialBarrierDoesNotWaitForTheLocalDisk(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		leader, others := newTestCluster(t, 3).findLeader()
		others[0].disk.SetConditions(faultfs.Conditions{Stalled: true})
		leader.commit()
		ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
		defer cancel()
		require.NoError(t, others[0].getIncarnation().WaitForBarrier(ctx, ScopePartial))
		require.Zero(t, others[0].getCount())
	})
}

func TestPartialBarrierWaitsForEntriesThatWereNotPreviewed(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		n := newTestCluster(t, 1).nodes[0]
		n.waitForLoop(func(l *loop) bool {
			isolated := *l
			isolated.barriers = new(barriers)
			metadata := &raftpb.SnapshotMetadata{Index: new(l.highestIndex + 1)}
			isolated.previewEntries(&raft.Ready{Snapshot: &raftpb.Snapshot{Metadata: metadata}})
			assert.Zero(t, isolated.barriers.currentIndexes[ScopePartial])
			return true
		})
	})
}
