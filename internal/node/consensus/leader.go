package consensus

import (
	"cmp"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peers"
)

const (
	// slowLeaderTimeout is how long a leader's disk may be much slower than that of another voter.
	slowLeaderTimeout = time.Second
	// stalledLeaderTimeout is how long one fsync of a leader may run while another voter's disk is much faster. It
	// leaves time for a transfer before the clock reaches MaxTimeLead.
	stalledLeaderTimeout = MaxTimeLead / 2
	// maxReadinessAge is how long a voter's report that it is ready keeps the clock running. The rest of MaxTimeLead
	// covers the report's transit.
	maxReadinessAge = MaxTimeLead / 2
)

// leadership is the part of the Raft loop that keeps log time, and that only a leader uses.
type leadership struct {
	node    *raftNode
	peers   *peers.Set
	disk    *diskMonitor
	metrics *Metrics
	logger  *slog.Logger
	// checkReady is Incarnation.checkReady.
	checkReady func() error

	// waiting holds the proposals that have not been appended yet, one entry each.
	waiting []*raftpb.Message
	// term is the term in which clock was started.
	term  uint64
	clock clock
	// isClockRunning is the result of hasReadyMajority when clock was last read.
	isClockRunning bool
	// stamped is the log time in the last appended entry.
	stamped time.Duration
	// members is the last membership after which this leader has appended an entry.
	members *membership.Record
	// slowSince is the uptime since which the disk has been much slower than another voter's, or 0.
	slowSince time.Duration
}

// appendLeaderEntries appends the waiting proposals, and the entries that only advance log time.
func (l *leadership) appendLeaderEntries() {
	node := l.node
	if !node.isLeader() {
		l.waiting = nil
		l.slowSince = 0
		return
	}
	applied := node.getApplied()
	term := node.status.GetTerm()
	// Until the first entry of its term is applied, a leader does not know the time in its log.
	if applied.Term != term {
		return
	}
	// node.now can precede the arrival of a waiting proposal, whose window would then start before its submission.
	uptime := node.getUptime()
	committed := applied.Time
	if l.term != term {
		l.term = term
		l.clock = newClock(uptime, committed)
		l.stamped = committed
		l.members = cmp.Or(l.members, applied.Members)
	}
	if l.isClockRunning {
		l.clock.advance(uptime, committed)
	} else {
		l.clock.skip(uptime)
	}
	l.isClockRunning = l.hasReadyMajority(applied.Members)
	for len(l.waiting) > 0 {
		message := l.waiting[0]
		// A removed member keeps its certificate until that is revoked.
		isAcceptable := message.GetTerm() == term && applied.Members.FindMember(message.GetFrom()) != nil
		if isAcceptable && !l.appendEntry(message.GetEntries()[0]) {
			return
		}
		l.waiting[0] = nil
		l.waiting = l.waiting[1:]
	}
	// The members save their commit index with this entry, and so keep the changed membership across a restart.
	if l.members != applied.Members && l.appendEntry(&raftpb.Entry{Data: encodeEntry(RequestID{}, nil)}) {
		l.members = applied.Members
	}
	if applied.GetTimeEntryDue == nil {
		return
	}
	if due := applied.GetTimeEntryDue(l.stamped); l.clock.now >= due {
		l.appendEntry(&raftpb.Entry{Data: encodeEntry(RequestID{}, nil)})
	} else if l.isClockRunning && l.clock.limit >= due {
		node.wakeAfter(due - l.clock.now)
	}
}

// hasReadyMajority reports whether a majority of the voters accepts writes. Raft can commit while none does, and such
// an outage must not advance a challenge window.
func (l *leadership) hasReadyMajority(members *membership.Record) bool {
	readyCount := 0
	for _, id := range members.VoterIDs {
		if id == l.node.id && l.checkReady() == nil || l.peers.WasReadyWithin(id, maxReadinessAge) {
			readyCount++
		}
	}
	return readyCount >= members.GetMajority()
}

// appendEntry returns false during a transfer of leadership, and while too much is unapplied.
func (l *leadership) appendEntry(proposed *raftpb.Entry) bool {
	stamp := l.stamped
	if proposed.GetType() == raftpb.EntryNormal {
		stamp = l.clock.now.Truncate(time.Millisecond)
		setEntryTime(proposed.GetData(), uint64(stamp.Milliseconds()))
	}
	message := &raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &l.node.id, Entries: []*raftpb.Entry{proposed}}
	if l.node.raw.Step(message) != nil {
		return false
	}
	l.stamped = stamp
	return true
}

// checkDisk gives the leadership away if the disk has failed, or is much slower than another voter's. Log time
// follows the leader's own applied entries, so a slow leader stretches every window.
func (l *leadership) checkDisk(diskErr error) {
	now := l.node.now
	fastest := l.getFastestLatency()
	running := l.disk.syncs.getRunning(now)
	switch {
	case diskErr != nil:
		l.transferToBestVoter()
	case fastest != 0 && running >= stalledLeaderTimeout && isMuchSlower(running, fastest):
		l.transferToFasterDisk(running, fastest)
	case fastest == 0 || !isMuchSlower(l.disk.syncs.getSustained(now), fastest):
		l.slowSince = 0
	case l.slowSince == 0:
		l.slowSince = now
	case now-l.slowSince >= slowLeaderTimeout:
		l.transferToFasterDisk(l.disk.syncs.getLast(), fastest)
	}
}

// transferToFasterDisk counts, logs and starts a transfer, unless one is running.
func (l *leadership) transferToFasterDisk(ownLatency, fastestLatency time.Duration) {
	l.slowSince = 0
	if l.node.status.LeadTransferee != raft.None {
		return
	}
	l.metrics.SlowLeaderTransferCount.Add(1)
	l.logger.Warn("transferring the leadership to a voter with a much faster disk",
		"own_fsync", ownLatency, "fastest_fsync", fastestLatency)
	l.transferToBestVoter()
}

// getFastestLatency returns the lowest fsync latency that another ready voter reports, or 0.
func (l *leadership) getFastestLatency() (fastest time.Duration) {
	for _, id := range l.node.getApplied().Members.VoterIDs {
		status := l.peers.GetStatus(id)
		if status == nil || !status.IsReady || status.LastSync == 0 {
			continue
		}
		if fastest == 0 || status.GetSyncLatency() < fastest {
			fastest = status.GetSyncLatency()
		}
	}
	return fastest
}

// transferToBestVoter starts a transfer to the ready voter with a fast disk and the longest log, unless one is running.
func (l *leadership) transferToBestVoter() {
	if l.node.status.LeadTransferee != raft.None {
		return
	}
	fastest := l.getFastestLatency()
	var bestID, bestMatch uint64
	l.node.raw.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		status := l.peers.GetStatus(id)
		if progress.IsLearner || status == nil || !status.IsReady || isMuchSlower(status.GetSyncLatency(), fastest) {
			return
		}
		if progress.Match >= bestMatch {
			bestID = id
			bestMatch = progress.Match
		}
	})
	if bestID != raft.None {
		l.node.raw.TransferLeader(bestID)
	}
}
