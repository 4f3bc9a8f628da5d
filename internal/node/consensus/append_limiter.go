package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// appendRetryInterval is the least time between two repetitions of an unanswered append.
const appendRetryInterval = 100 * time.Millisecond

// appendLimiter bounds what a leader spends on a follower whose last index it does not know, as after a reconnection.
// Raft reads and sends that follower a full append for each response to a heartbeat, and each linearizable read causes
// a heartbeat. See journal/three-regions.md. The Raft loop owns the limiter.
type appendLimiter struct {
	node *raftNode
	// retriedAt holds the time at which each follower's response last repeated an append.
	retriedAt map[uint64]time.Duration
	// lastAppends holds the last append with entries that was sent to each follower.
	lastAppends map[uint64]appendKey
}

type appendKey struct{ term, previousIndex uint64 }

func newAppendLimiter(node *raftNode) *appendLimiter {
	return &appendLimiter{node: node, retriedAt: map[uint64]time.Duration{}, lastAppends: map[uint64]appendKey{}}
}

// isAwaitingAnswer reports whether Raft sends the follower nothing new until it has answered an append.
func (a *appendLimiter) isAwaitingAnswer(followerID uint64) (isAwaiting bool) {
	a.node.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		isAwaiting = isAwaiting || id == followerID && progress.State == tracker.StateProbe && progress.IsPaused()
	})
	return isAwaiting
}

// dropResponse reports whether a response to a heartbeat would repeat an append too early. A later response confirms
// the same reads.
func (a *appendLimiter) dropResponse(response *raftpb.Message) bool {
	id := response.GetFrom()
	if !a.isAwaitingAnswer(id) {
		return false
	}
	if retriedAt, exists := a.retriedAt[id]; exists && a.node.now-retriedAt < appendRetryInterval {
		return true
	}
	a.retriedAt[id] = a.node.now
	return false
}

// removeRepeatedEntries keeps copies from queuing on a slow link. If the first append was lost, the answer to an empty
// one makes Raft send the entries again.
func (a *appendLimiter) removeRepeatedEntries(request *raftpb.Message) {
	if len(request.GetEntries()) == 0 {
		return
	}
	id, key := request.GetTo(), appendKey{request.GetTerm(), request.GetIndex()}
	if a.lastAppends[id] == key && a.isAwaitingAnswer(id) {
		request.Entries = nil
	}
	a.lastAppends[id] = key
}
