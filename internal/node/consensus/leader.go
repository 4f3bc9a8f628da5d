package consensus

import (
	"cmp"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peers"
)

// maxReadinessAge is how long a voter's report that it is ready keeps the clock running. The rest of MaxTimeLead
// covers the report's transit.
const maxReadinessAge = MaxTimeLead / 2

// leadership is the part of the Raft loop that keeps log time, and that only a leader uses.
type leadership struct {
	node  *raftNode
	peers *peers.Set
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
}

// appendLeaderEntries appends the waiting proposals, and the entries that only advance log time.
func (l *leadership) appendLeaderEntries() {
	node := l.node
	if !node.isLeader() {
		l.waiting = nil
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
