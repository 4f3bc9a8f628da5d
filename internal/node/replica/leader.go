package replica

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// timeEntryInterval leaves slack for late timers below the protocol's 100 ms.
	timeEntryInterval = 80 * time.Millisecond
	// garbageEntryInterval paces the entries that let the state machine delete dead claims.
	garbageEntryInterval = 10 * time.Millisecond
	promotionInterval    = 200 * time.Millisecond
)

// leadership is the part of the loop's state that only a leader uses.
type leadership struct {
	// waiting holds the proposals that have not been appended yet, one entry each.
	waiting []*raftpb.Message
	// term is the term in which clock was started.
	term  uint64
	clock clock
	// stamped is the arbiter time in the last appended entry.
	stamped   time.Duration
	promoteAt time.Duration
}

// lead appends the waiting proposals, and the entries that only advance arbiter time.
func (l *loop) lead() {
	state, applied, term := &l.leadership, l.applied.Load(), l.status.GetTerm()
	if !l.isLeader() {
		state.waiting = nil
		return
	}
	// Until the first entry of its term is applied, a leader does not know the time in its log.
	if applied.Term != term {
		return
	}
	committed := fromMilliseconds(applied.summary.NowMs)
	if state.term != term {
		state.term, state.clock, state.stamped = term, newClock(l.now, committed), committed
	}
	state.clock.advance(l.now, committed)
	for len(state.waiting) > 0 {
		if message := state.waiting[0]; message.GetTerm() == term && !l.appendEntry(message.GetEntries()[0]) {
			return
		}
		state.waiting[0], state.waiting = nil, state.waiting[1:]
	}
	if l.hashes.isDisputed.Load() {
		return // No majority serves clients, so no challenge window may run.
	}
	if due, isNeeded := getTimeEntryDue(applied, state.stamped); isNeeded && state.clock.now >= due {
		l.appendEntry(&raftpb.Entry{Data: new(entry).encode()})
	} else if isNeeded && state.clock.limit >= due {
		l.wakeAfter(due - state.clock.now)
	}
	l.promoteLearner(applied.cluster)
}

// getTimeEntryDue returns the arbiter time by which the log needs another entry, if it needs one.
func getTimeEntryDue(applied *appliedState, stamped time.Duration) (due time.Duration, isNeeded bool) {
	due = stamped + timeEntryInterval
	if applied.hasGarbage && fromMilliseconds(applied.summary.NowMs) >= stamped {
		due = stamped + garbageEntryInterval
	}
	if deadline := fromMilliseconds(applied.nextDeadlineMs); applied.hasDeadline && deadline > stamped {
		due = min(due, deadline)
	}
	return due, applied.hasGarbage || applied.summary.PendingClaimCount > 0
}

// appendEntry returns false during a transfer of leadership, and while too much is unapplied.
func (l *loop) appendEntry(proposed *raftpb.Entry) bool {
	stamp := l.leadership.stamped
	if proposed.GetType() == raftpb.EntryNormal {
		stamp = l.leadership.clock.now.Truncate(time.Millisecond)
		setEntryTime(proposed.GetData(), uint64(stamp.Milliseconds()))
	}
	if l.node.Step(&raftpb.Message{Type: raftpb.MsgProp.Enum(), From: &l.id, Entries: []*raftpb.Entry{proposed}}) != nil {
		return false
	}
	l.leadership.stamped = stamp
	return true
}

// promoteLearner gives a vote to a learner that has caught up.
func (l *loop) promoteLearner(members *cluster) {
	for _, id := range members.learnerIDs {
		if l.now < l.leadership.promoteAt || !l.peers.isReady(id) {
			continue
		}
		l.leadership.promoteAt = l.now + promotionInterval
		if data, err := encodeMemberChange(raftpb.ConfChangeAddNode, memberChange{Member: *members.find(id)}); err == nil {
			l.appendEntry(&raftpb.Entry{Type: raftpb.EntryConfChange.Enum(), Data: data})
		}
	}
}
