package consensus

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// sendReadRequest asks the leader for a read index, if that is due.
func (l *loop) sendReadRequest(isLeaderNew bool) {
	minInterval := NonVoterReadInterval
	if l.isVoter() {
		minInterval = 0
	}
	request, delay := l.barriers.takeRequest(l.node.now, minInterval, isLeaderNew)
	l.node.wakeAfter(delay)
	if request == nil {
		return
	}
	// LogTerm carries the sender's term, because Raft refuses to forward a read request that has a Term.
	l.step(&raftpb.Message{
		Type: raftpb.MsgReadIndex.Enum(), LogTerm: new(l.node.raw.BasicStatus().GetTerm()),
		Entries: []*raftpb.Entry{{Data: request}},
	})
}

// newDirectReadResponse returns the leader's response to a read request that needs no round of heartbeats, or nil.
//
// Heartbeats show that a majority was still in the leader's term after the read began. A voter's request shows that for
// its sender, so it suffices where two voters are a majority.
func (l *loop) newDirectReadResponse(request *raftpb.Message) *raftpb.Message {
	node := l.node
	if request.GetType() != raftpb.MsgReadIndex || request.GetFrom() == node.id {
		return nil
	}
	status := node.raw.BasicStatus() // node.status predates this iteration's messages.
	if status.RaftState != raft.StateLeader || request.GetLogTerm() != status.GetTerm() {
		return nil
	}
	// The commit index is current only after an entry of this term, and the voters only without a pending change.
	applied := node.getApplied()
	if applied.Term != status.GetTerm() || applied.Index < l.earlyCommit.confChangeIndex {
		return nil
	}
	members := applied.Members
	if members.GetMajority() > 2 || !members.IsVoter(node.id) || !members.IsVoter(request.GetFrom()) {
		return nil
	}
	return &raftpb.Message{
		Type: raftpb.MsgReadIndexResp.Enum(), From: &node.id, To: request.From, Term: new(status.GetTerm()),
		Index: new(status.GetCommit()), Entries: request.GetEntries(),
	}
}

// previewEntries releases the readers of ScopePartial up to the commit index, unless an unapplied entry can change that
// scope. They then wait neither for this member's fsync of those entries nor for the applier.
func (l *loop) previewEntries(ready *raft.Ready) {
	l.unpreviewedIndex = max(l.unpreviewedIndex, ready.Snapshot.GetMetadata().GetIndex())
	applied := l.node.getApplied()
	isUnchanged := l.machine.PreviewEntries(ready.Entries, applied)
	if isUnchanged && applied.Index >= l.unpreviewedIndex {
		l.barriers.advance(ScopePartial, l.node.raw.BasicStatus().GetCommit())
	}
}
