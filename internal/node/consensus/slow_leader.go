package consensus

import (
	"log/slog"
	"math"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/consensus/peers"
)

// Each follower adds up the time for which the leader answers its probes much more slowly than a majority without the
// leader does. At delayLimit it complains to the other voters. Once a majority complains, they all treat the leader as
// silent, and elect another. The leader takes no part in this. See journal/slow-leader.md.

const (
	// delayLimit leaves time for a probe and an election before MaxTimeLead stops log time.
	delayLimit = 400 * time.Millisecond
	// A latency is much higher than another if it exceeds slownessFactor times that one plus latencyTolerance, which
	// lets any voter lead in a group that is up to 80 ms apart.
	slownessFactor   = 4
	latencyTolerance = 100 * time.Millisecond
	// The sum of the delays falls by one second in each delayDrainFactor seconds without a delay.
	delayDrainFactor = 10
	// A complaint is repeated at each tick, and counts for complaintTicks.
	complaintTicks = 4
	// A successor has done better once, for improvementDuration, it has not been much slower than the others and
	// has had under half of its predecessor's latency.
	improvementDuration = 500 * time.Millisecond
	// repeatedImprovementDuration applies after a repeated dismissal. It outlasts the gaps in the role's load.
	repeatedImprovementDuration = 5 * time.Second
	// maxToleranceDuration ends the effect of a repeated dismissal, whose leaders may merely have failed in turn.
	maxToleranceDuration = 30 * time.Second
)

func isMuchSlower(latency, reference time.Duration) bool {
	return latency > slownessFactor*reference+latencyTolerance
}

// dismissal is a majority's decision to replace the leader of term.
type dismissal struct {
	term uint64
	// latency is the highest of the leader. It is reset to 0 once a successor has done better.
	latency time.Duration
	// isRepeated means that the leader had not done better than a dismissed predecessor. The slowness then follows the
	// role, as when replication saturates every voter's link, so only delays beyond 1.5 times latency count.
	isRepeated bool
}

// complaint is one voter's proposal of a dismissal.
type complaint struct {
	dismissal
	expiresAt time.Duration
}

type latencySample struct{ at, latency time.Duration }

// slowLeaderDetector is the part of the Raft loop that replaces a slow leader.
type slowLeaderDetector struct {
	node     *raftNode
	prober   *prober
	elector  *elector
	pending  *pendingEntries
	barriers *barriers
	peers    *peers.Set
	metrics  *Metrics
	logger   *slog.Logger
	// checkServing is Incarnation.checkServing.
	checkServing func() error

	// references holds the recent latencies of the majority without the leader.
	references []latencySample
	// tickedAt is the time of the last tick.
	tickedAt time.Duration
	// delay is the sum for the leader of term. It covers the time up to countedUntil.
	term                uint64
	delay, countedUntil time.Duration
	// leaderlessAt is the last tick at which this replica followed no leader of term.
	leaderlessAt time.Duration
	// peakLatency is the highest latency that is part of delay.
	peakLatency time.Duration
	// complaints maps a voter's ID to its last complaint about the leader of term.
	complaints map[uint64]complaint

	last dismissal
	// dismissedAt is when last arrived. Its leader's messages are dropped until ignoredUntil.
	dismissedAt, ignoredUntil time.Duration
	// unimprovedAt is the last time at which no leader was doing better than the dismissed one.
	unimprovedAt time.Duration
}

func (d *slowLeaderDetector) tick() {
	node := d.node
	members, status := node.getApplied().Members, node.raw.BasicStatus()
	interval := node.now - d.tickedAt
	d.tickedAt = node.now
	if !members.IsVoter(node.id) || len(members.VoterIDs) == 1 {
		return
	}
	d.prober.sendProbesIfDue(members.VoterIDs)
	latency := d.prober.getLatency(status.Lead)
	current, hasAlternative := d.prober.getMajorityLatency(members.GetMajority(), status.Lead)
	// A late tick shows that this process was not running, which can be all that has delayed an answer.
	reference := d.addReference(max(current, interval-d.elector.getTickInterval()), latency)
	if status.GetTerm() != d.term || status.Lead == node.id || d.isIgnored(d.term) {
		d.term, d.delay, d.countedUntil, d.unimprovedAt = status.GetTerm(), 0, node.now, node.now
		d.leaderlessAt = node.now
		clear(d.complaints)
		return
	}
	if status.Lead == raft.None {
		// The sum stays, because a leader whose link has slowed down falls silent, and is then heard again.
		d.countedUntil, d.unimprovedAt, d.leaderlessAt = node.now, node.now, node.now
		return
	}
	d.forgetDismissalIfImproved(latency, min(current, d.elector.getRoundTrip()))
	isTolerated := d.last.isRepeated && node.now-d.dismissedAt < maxToleranceDuration && latency <= d.last.latency*3/2
	canReplace := hasAlternative && !d.isEarlierVersion(status.Lead) && d.checkServing() == nil
	switch {
	case !canReplace, isMuchSlower(reference, latency):
		d.delay = 0
	case isTolerated:
		d.delay, d.countedUntil = 0, node.now
	case !isMuchSlower(latency, reference):
		d.delay = max(0, d.delay-interval/delayDrainFactor)
		d.joinComplaints(reference)
	case d.addDelay(latency):
		d.complain()
	}
	if canReplace && !isTolerated && d.delay < delayLimit && isMuchSlower(latency, current) {
		// Idle disks answer probes at once. The entry makes the followers show that theirs are faster.
		d.pending.proposeEmptyEntry()
	}
}

// addReference returns the highest reference while the leader's probe has waited, but for at least delayLimit and at
// most twice that. A majority that is fast only at times, as on a shared disk, is no alternative.
func (d *slowLeaderDetector) addReference(latency, leaderLatency time.Duration) (highest time.Duration) {
	now, maxAge := d.node.now, min(max(leaderLatency, delayLimit), 2*delayLimit)
	isExpired := func(sample latencySample) bool { return now-sample.at > maxAge }
	d.references = append(slices.DeleteFunc(d.references, isExpired), latencySample{now, latency})
	for _, sample := range d.references {
		highest = max(highest, sample.latency)
	}
	return highest
}

// addDelay counts the part of latency that has not been counted yet, and reports whether the sum is at its limit.
func (d *slowLeaderDetector) addDelay(latency time.Duration) bool {
	now, timeout := d.node.now, max(delayLimit, d.elector.electionTimeout)
	if d.delay == 0 {
		d.peakLatency = 0
	}
	d.peakLatency = max(d.peakLatency, latency)
	d.delay = min(d.delay+min(latency, now-d.countedUntil), timeout)
	d.countedUntil = now
	// The silenceDetector decides about a leader that sends nothing.
	return d.delay == timeout || (d.delay >= delayLimit && d.elector.silence.tickCount <= 2*heartbeatTicks)
}

// joinComplaints completes a majority against a leader that is fast toward this replica, but toward no majority.
// Its probes show nothing then, but its read requests do.
func (d *slowLeaderDetector) joinComplaints(reference time.Duration) {
	node := d.node
	readLatency := node.now - max(time.Duration(d.barriers.confirmedAt.Load()), d.leaderlessAt) - probeInterval
	if readLatency < delayLimit || !isMuchSlower(readLatency, reference) {
		return
	}
	delete(d.complaints, node.id)
	if len(d.listComplaints())+1 >= node.getApplied().Members.GetMajority() {
		d.peakLatency = readLatency
		d.complain()
	}
}

// listComplaints returns the voters' complaints that still count.
func (d *slowLeaderDetector) listComplaints() (current []dismissal) {
	for _, id := range d.node.getApplied().Members.VoterIDs {
		if c, exists := d.complaints[id]; exists && d.node.now <= c.expiresAt {
			current = append(current, c.dismissal)
		}
	}
	return current
}

func (d *slowLeaderDetector) forgetDismissalIfImproved(latency, reference time.Duration) {
	required := improvementDuration
	if d.last.isRepeated {
		required = repeatedImprovementDuration
	}
	if 2*latency >= d.last.latency || isMuchSlower(latency, reference) {
		d.unimprovedAt = d.node.now
	} else if d.node.now-d.unimprovedAt >= required {
		d.last = dismissal{term: d.last.term}
	}
}

// complain dismisses the leader if a majority complains. The dismissal has only what all complaints agree on, because
// a single voter's own links can be what is slow.
func (d *slowLeaderDetector) complain() {
	node := d.node
	members := node.getApplied().Members
	own := dismissal{term: d.term, latency: d.peakLatency, isRepeated: d.last.latency != 0}
	if d.last.term == d.term { // The last dismissal has led to no election, so no successor has been tried.
		own.isRepeated = d.last.isRepeated
	}
	d.addComplaint(node.id, own)
	agreed, current := own, d.listComplaints()
	for _, c := range current {
		agreed.latency, agreed.isRepeated = min(agreed.latency, c.latency), agreed.isRepeated && c.isRepeated
	}
	kind, sent := peerapi.MsgComplaint, own
	if len(current) >= members.GetMajority() {
		kind, sent = peerapi.MsgDismissal, agreed
	}
	for _, id := range members.VoterIDs {
		node.router.sendMessages(&raftpb.Message{
			Type: &kind, From: &node.id, To: &id,
			LogTerm: &sent.term, Index: new(uint64(sent.latency)), Reject: &sent.isRepeated,
		})
	}
}

func (d *slowLeaderDetector) addComplaint(voterID uint64, proposed dismissal) {
	d.complaints[voterID] = complaint{proposed, d.node.now + complaintTicks*d.elector.getTickInterval()}
}

// lostLeaderLatency is that of a complaint which a pre-vote implies.
const lostLeaderLatency = time.Duration(math.MaxInt64)

// observePreVote counts a voter that has lost the leader as complaining, until its next pre-vote is due. Otherwise a
// leader that is cut off from some voters, and slow toward the others, would have neither kind of majority against it.
func (d *slowLeaderDetector) observePreVote(request *raftpb.Message) {
	if request.GetTerm() == d.term+1 {
		proposed := dismissal{term: d.term, latency: lostLeaderLatency}
		d.complaints[request.GetFrom()] = complaint{proposed, d.node.now + d.elector.electionTimeout}
	}
}

// withdrawPreVote ends the complaint of a voter that has found the leader since its pre-vote, as after a restart. One
// other voter's complaint would otherwise replace a leader that serves a majority.
func (d *slowLeaderDetector) withdrawPreVote(probe *raftpb.Message) {
	if probe.GetReject() && d.complaints[probe.GetFrom()].latency == lostLeaderLatency {
		delete(d.complaints, probe.GetFrom())
	}
}

func decodeDismissal(message *raftpb.Message) dismissal {
	return dismissal{message.GetLogTerm(), time.Duration(message.GetIndex()), message.GetReject()}
}

// isIgnored reports whether the leader of term has been dismissed. That lasts only for one election, after which
// the members follow it again unless they have elected another.
func (d *slowLeaderDetector) isIgnored(term uint64) bool {
	return term == d.last.term && d.node.now < d.ignoredUntil
}

// handleMessage reports whether the message is consumed: one about slow leaders, or one from a dismissed leader.
func (d *slowLeaderDetector) handleMessage(message *raftpb.Message) bool {
	switch message.GetType() {
	case peerapi.MsgProbe:
		d.prober.answerProbe(message)
		d.withdrawPreVote(message)
	case peerapi.MsgProbeResp:
		d.prober.recordAnswer(message)
	case peerapi.MsgComplaint:
		if message.GetLogTerm() == d.term {
			d.addComplaint(message.GetFrom(), decodeDismissal(message))
		}
	case raftpb.MsgPreVote:
		d.observePreVote(message)
		return false
	case peerapi.MsgDismissal:
		d.dismissLeader(decodeDismissal(message))
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap:
		return d.isIgnored(message.GetTerm())
	default:
		return false
	}
	return true
}

func (d *slowLeaderDetector) dismissLeader(decided dismissal) {
	node := d.node
	if decided.term < d.last.term || d.isIgnored(decided.term) {
		return
	}
	if decided.term == d.elector.lastOwnTerm && decided.term != d.last.term {
		d.metrics.SlowLeaderTransferCount.Add(1)
		d.logger.Warn("a majority replaces this leader, because it is much slower", "latency", decided.latency)
	}
	d.last, d.dismissedAt, d.unimprovedAt = decided, node.now, node.now
	if status := node.raw.BasicStatus(); status.GetTerm() == decided.term && status.Lead != node.id {
		d.elector.forgetLeader(status.Lead)
		if d.delay == 0 { // This member is not among the fast ones.
			d.elector.postponeCampaign(d.elector.electionTimeout / 2)
		}
	}
	d.ignoredUntil = node.now + d.elector.getElectionDuration()
}

func (d *slowLeaderDetector) isEarlierVersion(id uint64) bool {
	status := d.peers.GetStatus(id)
	return status != nil && !status.AnswersProbes
}

// isStalledBesideEarlierVersion reports whether the leader must hand over by itself, because its own probe is late,
// and a voter with a much faster disk runs a version that never complains.
func (d *slowLeaderDetector) isStalledBesideEarlierVersion() bool {
	latency := d.prober.getLatency(d.node.id)
	return latency >= delayLimit && slices.ContainsFunc(d.node.getApplied().Members.VoterIDs, func(id uint64) bool {
		status := d.peers.GetStatus(id)
		return status != nil && !status.AnswersProbes && isMuchSlower(latency, status.GetSyncLatency())
	})
}

// transferToBestVoter starts a transfer to the longest log among the fast and ready voters, unless one runs.
func (d *slowLeaderDetector) transferToBestVoter() {
	latencies, fastest := map[uint64]time.Duration{}, time.Duration(math.MaxInt64)
	for _, id := range d.node.getApplied().Members.VoterIDs {
		if status := d.peers.GetStatus(id); status != nil && status.IsReady {
			latencies[id] = status.GetSyncLatency()
			if status.AnswersProbes {
				latencies[id] = d.prober.getLatency(id)
			}
			fastest = min(fastest, latencies[id])
		}
	}
	var bestID, bestMatch uint64
	d.node.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		latency, isReady := latencies[id]
		if isReady && !isMuchSlower(latency, fastest) && progress.Match >= bestMatch {
			bestID, bestMatch = id, progress.Match
		}
	})
	if bestID != raft.None && d.node.raw.BasicStatus().LeadTransferee == raft.None {
		d.node.raw.TransferLeader(bestID)
	}
}
