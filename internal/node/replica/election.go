package replica

import (
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// Raft's own timeout finds a silent leader. A replica that knows that there is no leader campaigns sooner. That cannot
// depose a working leader, because every follower that still hears one refuses the pre-vote.

const (
	// campaignStagger, plus two round trips, separates the voters' first campaigns after the leader's connections close.
	campaignStagger = 15 * time.Millisecond
	// campaignInterval, plus two round trips, is the least time between a replica's pre-votes.
	campaignInterval = 40 * time.Millisecond
)

// observeStatus follows the term and the leader, campaigns if that is due, and reports whether a leader is new.
func (l *loop) observeStatus() (isLeaderNew bool) {
	previous := l.status
	l.status = l.node.BasicStatus()
	isTermNew := l.status.GetTerm() != previous.GetTerm()
	l.term.Store(l.status.GetTerm())
	l.leaderID.Store(l.status.Lead)
	if l.status.Lead != raft.None {
		l.leaderKnownAt = l.now
		l.countLeaderChange()
		return isTermNew || l.status.Lead != previous.Lead
	}
	if !isTermNew && previous.Lead == l.id {
		l.announceResignation()
	}
	if isTermNew && previous.GetTerm() != 0 {
		// A vote is under way, and takes two fsyncs.
		l.postponeCampaign(l.options.ElectionTimeout / 4)
	}
	if l.now >= l.campaignAt {
		if l.writing.getDuration(l.now) == 0 && !l.isMuted {
			_ = l.node.Campaign() // It ignores a replica that is not a voter.
			l.inbox.wake()
		}
		l.postponeCampaign(campaignInterval)
	}
	l.wakeAfter(l.campaignAt - l.now)
	return false
}

// outranksPreVote reports whether request crossed this replica's own pre-vote, and has an equal log and a higher ID.
// Granting both would split the vote. The precedence expires, because this replica may be unable to reach a majority.
func (l *loop) outranksPreVote(request *raftpb.Message) bool {
	status := l.node.BasicStatus()
	if status.RaftState != raft.StatePreCandidate || request.GetTerm() != status.GetTerm()+1 ||
		request.GetFrom() < l.id || l.now-l.leaderKnownAt > l.options.ElectionTimeout {
		return false
	}
	lastIndex, _ := l.store.Log.LastIndex()
	lastTerm, err := l.store.Log.Term(lastIndex)
	return err == nil && request.GetIndex() == lastIndex && request.GetLogTerm() == lastTerm
}

// announceResignation saves the followers of a leader that can send but not receive a timeout of their own.
func (l *loop) announceResignation() {
	for _, id := range l.applied.Load().cluster.voterIDs {
		l.peers.send(l.session, &raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), From: &l.id, To: &id})
	}
}

func (l *loop) countLeaderChange() {
	if term := l.status.GetTerm(); term != l.lastLedTerm {
		l.lastLedTerm = term
		l.leaderChangeCount.Add(1)
		if leader := l.applied.Load().cluster.find(l.status.Lead); leader != nil {
			l.options.Logger.Info("leader elected", "leader", leader.Name, "term", term)
		}
	}
}

func (l *loop) postponeCampaign(delay time.Duration) {
	delay += 2 * l.peers.getRoundTrip()
	l.campaignAt = l.now + delay + rand.N(delay+campaignStagger)
}

// handleDisconnect starts an election if the peer was the leader. The kernel closes a killed process's connections
// long before any timeout.
func (l *loop) handleDisconnect(peerID uint64) {
	if peerID != l.status.Lead {
		return
	}
	_ = l.node.ForgetLeader() // It cannot fail.
	survivors := slices.DeleteFunc(slices.Clone(l.applied.Load().cluster.voterIDs), func(id uint64) bool { return id == peerID })
	rank := slices.Index(survivors, l.id)
	// The first delay lets the other followers notice the disconnection too.
	l.campaignAt = l.now + campaignStagger/5 + time.Duration(rank)*(campaignStagger+2*l.peers.getRoundTrip())
}

// transferToBestVoter starts a transfer to the ready voter with the longest log, unless one is running.
func (l *loop) transferToBestVoter() {
	if l.status.LeadTransferee != raft.None {
		return
	}
	var bestID, bestMatch uint64
	l.node.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if !progress.IsLearner && l.peers.isReady(id) && progress.Match >= bestMatch {
			bestID, bestMatch = id, progress.Match
		}
	})
	if bestID != raft.None {
		l.node.TransferLeader(bestID)
	}
}
