package consensus

import (
	"cmp"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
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
	// lastReading is that of the last entry with a time that this member has appended to its log, in any role.
	lastReading clockReading
	// lastIndex and lastTerm are those of the last entry of any kind that it has appended.
	lastIndex, lastTerm uint64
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
		l.appendTimeCredit(uptime, applied)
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

// observeEntries must see each entry that is appended to the log.
func (l *leadership) observeEntries(entries []*raftpb.Entry) {
	last := entries[len(entries)-1]
	l.lastIndex, l.lastTerm = last.GetIndex(), last.GetTerm()
	for _, appended := range slices.Backward(entries) {
		if HasCommands(appended) {
			l.lastReading = clockReading{
				stamp: time.Duration(decodeHeader(appended.GetData()).NowMs) * time.Millisecond,
				limit: l.node.getApplied().Time + MaxTimeLead, arrivedAt: l.node.getUptime(),
			}
			return
		}
	}
}

// shareReading lets a candidate continue the clock although it has started after the last entry.
func (l *leadership) shareReading(vote *raftpb.Message) {
	reading := l.lastReading
	if reading.arrivedAt != 0 && vote.GetIndex() == l.lastIndex && vote.GetLogTerm() == l.lastTerm {
		l.node.router.sendMessages(&raftpb.Message{
			Type: peerapi.MsgClockReading.Enum(), From: &l.node.id, To: vote.From, Index: new(uint64(reading.stamp)),
			Commit: new(uint64(l.node.getUptime() - reading.arrivedAt)), LogTerm: new(uint64(reading.limit)),
		})
	}
}

// adoptReading keeps this member's own reading. Without one, its log has gained no time since it asked for the vote.
func (l *leadership) adoptReading(message *raftpb.Message) {
	if l.lastReading == (clockReading{}) {
		l.lastReading = clockReading{
			stamp: time.Duration(message.GetIndex()), limit: time.Duration(message.GetLogTerm()),
			arrivedAt: l.node.getUptime() - time.Duration(message.GetCommit()),
		}
	}
}

// appendTimeCredit continues the previous leader's clock, so that changes of leader do not delay a deadline. Nobody
// could submit during an election, so the machine limits the sum of the credits. See journal/bugs/KD40.md.
func (l *leadership) appendTimeCredit(uptime time.Duration, applied *AppliedState) {
	credit := min(l.lastReading.getTimeCredit(uptime, applied.Time), applied.AvailableTimeCredit)
	if credit < time.Millisecond {
		return
	}
	l.clock.now += credit
	if !l.appendEntry(&raftpb.Entry{Data: encodeEntry(timeCreditID, nil)}) {
		l.clock.now -= credit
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
