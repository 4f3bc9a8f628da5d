package consensus

import (
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/consensus/peers"
)

const (
	// campaignStagger, plus two round trips, separates the voters' first campaigns after they have lost the leader.
	campaignStagger = 15 * time.Millisecond
	// campaignInterval, plus two round trips, is the least time between a replica's pre-votes.
	campaignInterval = 40 * time.Millisecond
	// After quickTermCount terms without a leader, each further one lasts twice as long, up to maxBackoffShift times.
	quickTermCount  = 3
	maxBackoffShift = 5
)

// elector decides when this replica campaigns. Only a leader ticks Raft, whose randomized timeout would add up to a
// whole election timeout to a failover, and would end a vote that is merely waiting for a disk. A needless campaign
// cannot depose a working leader, because every follower that still hears one refuses the pre-vote.
type elector struct {
	node            *raftNode
	peers           *peers.Set
	disk            *diskMonitor
	metrics         *Metrics
	logger          *slog.Logger
	electionTimeout time.Duration
	view            *leaderView
	canCampaign     func() bool
	silence         *silenceDetector

	// campaignAt is when a replica that knows no leader starts its next pre-vote.
	campaignAt time.Duration
	// lostLeaderID is the last leader that this replica has given up, until it knows a leader again.
	lostLeaderID uint64
	// canYield is set from the loss of a leader until yieldCampaign has postponed campaignAt.
	canYield bool
	// voteDueAt is the time by which a request for a vote should follow the last granted pre-vote.
	voteDueAt time.Duration
	// hasDefeatedCandidate is set for one iteration if this replica refuses a pre-vote that needs its grant.
	hasDefeatedCandidate bool
	// voteEndsAt is when the current term's vote has failed, apart from the time that the disks take. It can be 0.
	voteEndsAt time.Duration
	// syncSeenAt is when isWaitingForDisks last saw a running fsync that a vote needs.
	syncSeenAt time.Duration
	// leaderlessTermCount counts the terms that began since this replica last knew a leader, at leaderKnownAt.
	leaderlessTermCount int
	leaderKnownAt       time.Duration
	// lastLedTerm is the last term whose leader was known, and lastOwnTerm the last one that this replica has led.
	lastLedTerm, lastOwnTerm uint64
}

func (e *elector) getTickInterval() time.Duration { return e.silence.getTickInterval() }

// getRoundTrip returns the round-trip time to the most distant voter.
func (e *elector) getRoundTrip() time.Duration {
	roundTrip := e.peers.GetRoundTrip(e.node.getApplied().Members.VoterIDs)
	return min(roundTrip, e.electionTimeout/4)
}

// listElectors returns the voters that an election can count on, in the order of their first campaigns: the responsive
// ones without lostLeaderID. If those are no majority, this replica may be the slow one, and it lists the others too.
func (e *elector) listElectors() []uint64 {
	members := e.node.getApplied().Members
	ids := slices.DeleteFunc(slices.Clone(members.VoterIDs), func(id uint64) bool { return id == e.lostLeaderID })
	isAbsent := func(id uint64) bool { return id != e.node.id && !e.peers.IsResponsive(id) }
	if responsive := slices.DeleteFunc(slices.Clone(ids), isAbsent); len(responsive) >= members.GetMajority() {
		return responsive
	}
	return ids
}

// getVoteRoundTrip is getRoundTrip for listElectors, so that a slow minority delays no campaign.
func (e *elector) getVoteRoundTrip() time.Duration {
	ids := e.listElectors()
	if len(ids) < e.node.getApplied().Members.GetMajority() { // One of two voters needs the lost leader's vote.
		return e.getRoundTrip()
	}
	return min(e.peers.GetRoundTrip(ids), e.electionTimeout/4)
}

// getElectionDuration returns a time in which each elector can campaign, and the last one collect its votes.
func (e *elector) getElectionDuration() time.Duration {
	return e.electionTimeout + time.Duration(len(e.listElectors()))*2*e.getVoteRoundTrip()
}

func (e *elector) observeMessage(message *raftpb.Message) {
	kind := message.GetType()
	if (kind == raftpb.MsgHeartbeat || kind == raftpb.MsgApp) && message.GetTerm() >= e.node.status.GetTerm() {
		e.silence.observeLeader(e.node.now, message.GetFrom())
	}
	if kind == raftpb.MsgPreVote || kind == raftpb.MsgVote {
		e.observeCampaign(message)
	}
}

func (e *elector) tick() {
	timeout := e.silence.getTimeout(e.node.now, roundTripFactor*e.getRoundTrip()+e.disk.getSyncTimeoutMargin())
	e.metrics.SilenceTimeout.Store(int64(timeout))
	if leaderID := e.node.status.Lead; e.silence.countTick(timeout) && leaderID != raft.None {
		e.logger.Info("leader is silent", "timeout", timeout.Truncate(time.Millisecond))
		e.forgetLeader(leaderID)
	}
}

// forgetLeader starts an election if the peer is the leader. It is called after a silence, when the leader
// steps down or is dismissed, and when its connection closes, as that of a killed process does at once.
func (e *elector) forgetLeader(peerID uint64) {
	node := e.node
	if peerID == raft.None || peerID != node.status.Lead {
		return
	}
	_ = node.raw.ForgetLeader() // It cannot fail.
	e.canYield, e.lostLeaderID = true, peerID
	rank := slices.Index(e.listElectors(), node.id)
	// The first delay lets the other followers notice the loss too.
	e.campaignAt = node.now + campaignStagger/5 + time.Duration(rank)*(campaignStagger+2*e.getVoteRoundTrip())
}

// observeStatus updates the node's status, and reports whether a leader is new.
func (e *elector) observeStatus() (isLeaderNew bool) {
	node := e.node
	previous := node.status
	node.status = node.raw.BasicStatus()
	isTermNew := node.status.GetTerm() != previous.GetTerm()
	e.view.term.Store(node.status.GetTerm())
	e.view.leaderID.Store(node.status.Lead)
	if node.status.Lead != raft.None {
		e.recordLeader()
		return isTermNew || node.status.Lead != previous.Lead
	}
	if !isTermNew && previous.Lead == node.id {
		e.broadcastStepDown()
	}
	if isTermNew && previous.GetTerm() != 0 {
		e.leaderlessTermCount++
		shift := min(max(e.leaderlessTermCount-quickTermCount, 0), maxBackoffShift)
		e.postponeCampaign((e.electionTimeout / 4) << shift)
		e.voteEndsAt = e.campaignAt
	}
	return false
}

func (e *elector) recordLeader() {
	node := e.node
	e.leaderKnownAt, e.lostLeaderID = node.now, raft.None
	e.leaderlessTermCount = 0
	e.voteEndsAt = 0
	term := node.status.GetTerm()
	if term == e.lastLedTerm {
		return
	}
	e.lastLedTerm = term
	if node.isLeader() {
		e.lastOwnTerm = term
	}
	e.silence.tickCount = 0
	e.metrics.LeaderChangeCount.Add(1)
	if leader := node.getApplied().Members.FindMember(node.status.Lead); leader != nil {
		e.logger.Info("leader elected", "leader", leader.Name, "term", term)
	}
}

func (e *elector) campaignIfDue() {
	node := e.node
	hasDefeatedCandidate := e.hasDefeatedCandidate
	e.hasDefeatedCandidate = false
	if node.status.Lead != raft.None {
		return
	}
	isAwaitingResult := e.voteEndsAt != 0 && node.status.GetVote() != raft.None
	if hasDefeatedCandidate && node.status.RaftState == raft.StateFollower && !isAwaitingResult {
		e.campaignAt, e.voteEndsAt = node.now, 0
	}
	if node.now >= e.campaignAt {
		if !e.isWaitingForDisks() && (e.canCampaign == nil || e.canCampaign()) {
			_ = node.raw.Campaign() // It ignores a replica that is not a voter.
			node.router.inbox.wake()
		}
		e.postponeCampaign(campaignInterval)
	}
	node.wakeAfter(e.campaignAt - node.now)
}

// isWaitingForDisks reports whether the current vote can still succeed. A voter answers after at most two fsyncs: the
// one that is running, and that of its vote. A new campaign would discard those answers.
func (e *elector) isWaitingForDisks() bool {
	now := e.node.now
	disk := e.disk
	getRunning := func(status *peerapi.Status) time.Duration { return status.RunningSync }
	isSyncing := disk.syncs.getRunning(now) != 0
	if isSyncing || disk.getMajorityLatency(now, getRunning) != 0 {
		e.syncSeenAt = now
	}
	latency := max(disk.getMajorityLatency(now, (*peerapi.Status).GetSyncLatency), disk.syncs.getLast())
	// Once the disks are idle, no answer waits for one, however long the last fsync took.
	deadline := min(e.voteEndsAt+2*latency, max(e.voteEndsAt, e.syncSeenAt)+e.electionTimeout)
	return isSyncing || (e.voteEndsAt != 0 && now < deadline)
}

func (e *elector) postponeCampaign(delay time.Duration) {
	delay += 2 * e.getVoteRoundTrip()
	e.campaignAt = e.node.now + delay + rand.N(delay+campaignStagger)
}

// postponeStepDown keeps a leader whose majority has been silent for less than one of that majority's slow fsyncs. An
// election would take several. Raft's check of the quorum serves only liveness, because no read uses a lease.
func (e *elector) postponeStepDown(silence time.Duration) {
	node := e.node
	if silence < e.electionTimeout/2 {
		return
	}
	current := e.disk.getMajorityLatency(node.now, (*peerapi.Status).GetSyncLatency)
	if silence > max(current, e.disk.getSyncTimeoutMargin()/syncTimeoutFactor) {
		return
	}
	for _, id := range node.getApplied().Members.VoterIDs {
		if id != node.id { // Without a context, the response confirms no read.
			_ = node.raw.Step(&raftpb.Message{Type: raftpb.MsgHeartbeatResp.Enum(), From: &id, To: &node.id})
		}
	}
}

// broadcastStepDown saves the followers of a leader that can send but not receive a timeout of their own.
func (e *elector) broadcastStepDown() {
	node := e.node
	for _, id := range node.getApplied().Members.VoterIDs {
		if id != node.id {
			node.router.sendMessages(&raftpb.Message{Type: raftpb.MsgForgetLeader.Enum(), From: &node.id, To: &id})
		}
	}
}
