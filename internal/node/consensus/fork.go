package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
)

// After an undetected rollback, two members can have committed different entries at one index. Raft assumes that this
// never happens, and their hash histories need not overlap. The terms of their entries reveal such a fork.

// contradictsLog reports whether an entry with index and term differs from the log, which is committed to commitIndex.
func contradictsLog(log *raftlog.Log, commitIndex, index, term uint64) bool {
	if index > commitIndex {
		return false
	}
	if ownTerm, err := log.Term(index); err == nil {
		return ownTerm != term
	}
	firstIndex, _ := log.FirstIndex()
	lastCompactedTerm, err := log.Term(firstIndex - 1)
	return err == nil && term > lastCompactedTerm
}

// findComparable returns the state at the lower of a peer's index and the applied one, or else the zero position.
// For a fork beyond the hash history, that is a position without a term or a hash, which equals no state.
func (n *Incarnation) findComparable(theirs storage.Position) storage.Position {
	appliedIndex := n.GetState().Index
	ours := n.hashes.findPosition(min(appliedIndex, theirs.Index))
	if ours.Index == 0 && contradictsLog(n.store.Log, appliedIndex, theirs.Index, theirs.Term) {
		ours.Index = theirs.Index
	}
	return ours
}

// compareState returns errDiverged once a majority of the voters has answered with another state.
func (n *Incarnation) compareState(peerID uint64, answer *peerapi.Status) error {
	theirs := answer.Compared
	if theirs.Index == 0 || theirs.Index > n.GetState().Index {
		return nil
	}
	ours := n.findComparable(theirs)
	if ours.Index == 0 {
		return nil
	}
	result := comparison{isEqual: ours == theirs, index: ours.Index, isPeerReady: answer.IsReady}
	return n.hashes.recordComparison(peerID, result, n.dependencies.id, n.GetState().Members.VoterIDs)
}

// forkFilter keeps a member on another fork from counting toward a commit. Raft answers an append below its commit
// index with that index, without comparing any entry, and panics on a conflict. The Raft loop owns the filter.
type forkFilter struct {
	node *raftNode
	// initialCommitIndex is the commit index that was on disk at the start.
	initialCommitIndex uint64
	// forkedTerm is the last term whose leader has contradicted a committed entry.
	forkedTerm uint64
	// falseAcks holds the last acknowledgement of each member, if that was beyond this leader's log.
	falseAcks map[uint64]storage.Position
}

// isFromForkedLeader reports whether the message is one of a leader whose log lacks a committed entry.
func (f *forkFilter) isFromForkedLeader(message *raftpb.Message) bool {
	kind := message.GetType()
	// A deposed leader can hold entries that were replaced before they committed.
	if kind == raftpb.MsgApp && message.GetTerm() >= f.node.raw.BasicStatus().GetTerm() {
		commitIndex := max(f.initialCommitIndex, f.node.getApplied().Index)
		isConflicting := func(entry *raftpb.Entry) bool {
			return contradictsLog(f.node.log, commitIndex, entry.GetIndex(), entry.GetTerm())
		}
		if contradictsLog(f.node.log, commitIndex, message.GetIndex(), message.GetLogTerm()) ||
			slices.ContainsFunc(message.GetEntries(), isConflicting) {
			f.forkedTerm = message.GetTerm()
		}
	}
	isFromLeader := kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat || kind == raftpb.MsgSnap
	return isFromLeader && message.GetTerm() == f.forkedTerm
}

// isFalseAck reports whether the message acknowledges an entry that this leader, whose log ends by lastIndex, never
// sent. The sender repeats that index when the log has reached it.
func (f *forkFilter) isFalseAck(message *raftpb.Message, lastIndex uint64) bool {
	if message.GetType() != raftpb.MsgAppResp || message.GetReject() ||
		!f.node.isLeader() || message.GetTerm() != f.node.status.GetTerm() {
		return false
	}
	ack := storage.Position{Index: message.GetIndex(), Term: message.GetTerm()}
	if ack.Index <= lastIndex && ack != f.falseAcks[message.GetFrom()] {
		delete(f.falseAcks, message.GetFrom())
		return false
	}
	f.falseAcks[message.GetFrom()] = ack
	return true
}
