package consensus

import (
	"cmp"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// This part of the elector reacts to the campaigns of other voters. See journal/three-regions.md.

// observeCampaign must see each request for a pre-vote or a vote before Raft does.
func (e *elector) observeCampaign(message *raftpb.Message) {
	node, kind := e.node, message.GetType()
	if kind == raftpb.MsgVote {
		e.orderRivals(message)
	}
	if kind == raftpb.MsgVote && message.GetTerm() > node.raw.BasicStatus().GetTerm() &&
		node.getApplied().Members.IsVoter(message.GetFrom()) {
		// A majority had lost the leader, and the candidate cannot return to its term. Raft would ignore the request.
		_ = node.raw.ForgetLeader() // It cannot fail.
	}
	switch {
	case node.raw.BasicStatus().Lead != raft.None:
	case kind == raftpb.MsgVote: // The candidate has won a pre-vote, so it can win without this replica.
	case e.compareLog(message) > 0:
		e.hasDefeatedCandidate = len(e.listElectors()) == node.getApplied().Members.GetMajority()
	default:
		e.yieldCampaign()
	}
}

// yieldCampaign postpones the first campaign of a replica that grants a pre-vote. The grant passes the log writer, so a
// pre-vote of its own could overtake it, be granted too, and split the vote. It yields only once, and awaits votes only
// for one election, because the sender may be unable to reach a majority.
func (e *elector) yieldCampaign() {
	now := e.node.now
	voteDueAt := now + campaignInterval + 2*e.getVoteRoundTrip()
	if now-e.leaderKnownAt <= e.getElectionDuration() {
		e.voteDueAt = voteDueAt
	}
	if e.canYield {
		e.canYield, e.campaignAt = false, max(e.campaignAt, voteDueAt)
	}
}

// ignoreLostLeader reports whether message comes from the lost leader between a granted pre-vote and its vote. If this
// replica followed that leader again, it would refuse the vote, and the candidate cannot return to the leader's term.
func (e *elector) ignoreLostLeader(message *raftpb.Message) bool {
	kind := message.GetType()
	return (kind == raftpb.MsgApp || kind == raftpb.MsgHeartbeat) && e.node.now < e.voteDueAt &&
		message.GetFrom() == e.lostLeaderID && message.GetTerm() == e.lastLedTerm
}

// compareLog returns 1 if this replica's log is more recent than that of a candidate, and -1 if it is less recent.
func (e *elector) compareLog(request *raftpb.Message) int {
	lastIndex, _ := e.node.log.LastIndex()
	lastTerm, _ := e.node.log.Term(lastIndex)
	return cmp.Or(cmp.Compare(lastTerm, request.GetLogTerm()), cmp.Compare(lastIndex, request.GetIndex()))
}

// orderRivals keeps two candidates of one term from splitting the next vote too. The one with the more recent log, or
// else the lower ID, campaigns again first. The other follows in case that one cannot reach a majority.
func (e *elector) orderRivals(request *raftpb.Message) {
	node := e.node
	if node.status.RaftState != raft.StateCandidate || request.GetTerm() != node.status.GetTerm() {
		return
	}
	precedence := cmp.Or(e.compareLog(request), cmp.Compare(request.GetFrom(), node.id))
	firstCampaignAt := node.now + e.electionTimeout/4 + 2*e.getVoteRoundTrip()
	if precedence < 0 {
		e.campaignAt = max(e.campaignAt, firstCampaignAt+e.electionTimeout/2+2*e.getVoteRoundTrip())
	} else if e.leaderlessTermCount <= quickTermCount {
		e.campaignAt = min(e.campaignAt, firstCampaignAt)
		e.voteEndsAt = min(e.voteEndsAt, firstCampaignAt)
	}
}

// ignorePreVote reports whether request crossed this replica's own pre-vote, and has an equal log and a higher ID.
// Granting both would split the vote. The precedence expires, because this replica may be unable to reach a majority.
// It also repeats that pre-vote if request has a shorter log, which Raft refuses.
func (e *elector) ignorePreVote(request *raftpb.Message) bool {
	node := e.node
	status := node.raw.BasicStatus()
	lastIndex, _ := node.log.LastIndex()
	switch {
	case status.RaftState != raft.StatePreCandidate, request.GetTerm() != status.GetTerm()+1:
		return false
	case node.now-e.leaderKnownAt > e.electionTimeout, !node.hasDurableEntry(request.GetIndex(), request.GetLogTerm()):
		return false
	case request.GetIndex() == lastIndex && request.GetFrom() < node.id:
		return false
	}
	e.campaignAt = node.now // The sender may have ignored the last pre-vote while it still had a leader.
	return request.GetIndex() == lastIndex
}
