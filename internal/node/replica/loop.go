package replica

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
)

const (
	electionTicks  = 20
	heartbeatTicks = 2
)

// loop owns the Raft node. It never waits for a write, for the network or for the state machine.
type loop struct {
	*session
	node   *raft.RawNode
	status raft.BasicStatus
	// now is the uptime at the start of the current iteration, and wakeDelay the time until the next one.
	now, wakeDelay time.Duration
	// highestIndex bounds the log indexes that this replica has held since it booted.
	highestIndex uint64
	// isMuted makes a follower with a stalled disk look like one that is down.
	isMuted   bool
	lookahead lookahead

	// campaignAt is when a replica that knows no leader starts its next pre-vote.
	campaignAt time.Duration
	// leaderKnownAt is the last time at which this replica knew a leader.
	leaderKnownAt time.Duration
	// lastLedTerm is the last term whose leader was known.
	lastLedTerm uint64
	leadership  leadership
}

func newLoop(s *session) (*loop, error) {
	node, err := raft.NewRawNode(&raft.Config{
		ID:                        s.id,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   raftStorage{s.store.Log, s},
		Applied:                   s.applied.Load().Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxBatchSize,
		MaxCommittedSizePerReady:  8 << 20,
		MaxUncommittedEntriesSize: 64 << 20,
		MaxInflightMsgs:           1024,
		MaxInflightBytes:          16 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    newRaftLogger(s.options.Logger),
	})
	l := &loop{session: s, node: node, now: getUptime(), highestIndex: s.greeting.Start.Index}
	l.postponeCampaign(0)
	return l, err
}

func (l *loop) run() {
	tickInterval := l.options.ElectionTimeout / electionTicks
	timer := time.NewTimer(0)
	defer timer.Stop()
	for tickAt := time.Duration(0); l.ctx.Err() == nil; timer.Reset(l.wakeDelay) {
		select {
		case <-l.ctx.Done():
			return
		case <-l.inbox.signal:
		case <-timer.C:
		}
		l.now = getUptime()
		for _, work := range l.inbox.drain() {
			work(l)
		}
		// Missed ticks are not repeated, so a pause of this process does not count as silence of the leader.
		if l.now >= tickAt {
			tickAt = max(tickAt, l.now-tickInterval/2) + tickInterval
			l.tick()
		}
		l.wakeDelay = tickAt - l.now
		l.sendRequests(l.observeStatus())
		l.lead()
		l.dispatchReady()
	}
}

// wakeAfter shortens the time until the next iteration. It ignores a delay of 0.
func (l *loop) wakeAfter(delay time.Duration) {
	if delay > 0 {
		l.wakeDelay = min(l.wakeDelay, delay)
	}
}

func (l *loop) isLeader() bool { return l.status.RaftState == raft.StateLeader }

// hasAppliedCurrentTerm reports whether every entry of an earlier term has been applied and its proposal completed.
// It uses Raft's applied index, because the applier publishes its state before it completes the proposals.
func (l *loop) hasAppliedCurrentTerm() bool {
	status := l.node.BasicStatus()
	term, err := l.store.Log.Term(status.Applied)
	return err == nil && term == status.GetTerm()
}

func (l *loop) step(message *raftpb.Message) {
	switch kind := message.GetType(); {
	case l.isMuted && !raft.IsLocalMsg(kind):
		return
	case kind == raftpb.MsgProp:
		l.leadership.waiting = append(l.leadership.waiting, message)
		return
	case kind == raftpb.MsgForgetLeader:
		l.handleDisconnect(message.GetFrom())
		return
	case kind == raftpb.MsgPreVote && l.outranksPreVote(message):
		l.campaignAt = l.now // The sender may have ignored the last pre-vote while it still had a leader.
		return
	case kind == raftpb.MsgReadIndex && len(l.applied.Load().cluster.voterIDs) == 1 && !l.hasAppliedCurrentTerm():
		// Raft lets a sole voter answer with a commit index that can still be the outdated one from its disk.
		return
	case kind == raftpb.MsgHeartbeat && message.GetCommit() > l.highestIndex:
		storage.Abort(fmt.Errorf("%w: the leader holds its acknowledgement of entry %d", errRolledBack, message.GetCommit()))
	}
	// Step fails only for a response from a removed member.
	_ = l.node.Step(message)
}

func (l *loop) tick() {
	diskErr := l.checkDisk(l.now)
	if l.isMuted = diskErr != nil && !l.isLeader(); !l.isMuted {
		l.node.Tick()
	}
	if diskErr != nil && l.isLeader() {
		l.transferToBestVoter()
	}
	l.barriers.expire(l.now)
	if errors.Is(l.barriers.checkRecent(l.now), errNoQuorum) || diskErr != nil {
		l.proposals.abandon(l.now, errNoQuorum)
	} else {
		l.proposals.abandon(l.now-proposalTimeout, errNoQuorum)
	}
}

// sendRequests passes this replica's reads and writes to the leader.
func (l *loop) sendRequests(isLeaderNew bool) {
	request, delay := l.barriers.takeRequest(l.now, isLeaderNew)
	if l.wakeAfter(delay); request != nil {
		l.step(&raftpb.Message{Type: raftpb.MsgReadIndex.Enum(), Entries: []*raftpb.Entry{{Data: request}}})
	}
	l.wakeAfter(l.proposals.closeBatches(l.now))
	if l.status.Lead == raft.None || !l.hasAppliedCurrentTerm() {
		return
	}
	term := l.status.GetTerm()
	for _, proposed := range l.proposals.takeUnsent(term) {
		l.sendAll([]*raftpb.Message{{
			Type: raftpb.MsgProp.Enum(), From: &l.id, To: new(l.status.Lead), Term: &term, Entries: []*raftpb.Entry{proposed},
		}})
	}
}

func (l *loop) dispatchReady() {
	if !l.node.HasReady() {
		return
	}
	ready := l.node.Ready()
	if count := len(ready.Entries); count > 0 {
		l.highestIndex = max(l.highestIndex, ready.Entries[count-1].GetIndex())
	}
	for _, answer := range ready.ReadStates {
		l.barriers.confirm(answer)
	}
	for _, message := range ready.Messages {
		switch message.GetTo() {
		case raft.LocalAppendThread:
			l.appends.push(message)
		case raft.LocalApplyThread:
			l.commits.push(message)
			if l.lookahead.addEntries(message.GetEntries()); !l.lookahead.canResolve(l.applied.Load()) {
				l.barriers.advance(scopeRoots, l.lookahead.index)
			}
		default:
			l.peers.send(l.session, message)
		}
		if message.GetType() == raftpb.MsgSnap {
			// The message carries no state: the follower downloads that itself.
			l.node.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
		}
	}
}
