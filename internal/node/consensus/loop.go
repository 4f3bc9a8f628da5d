package consensus

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/consensus/peers"
	"arbiter/internal/node/storage"
)

// loop is the goroutine that owns the Raft node and the six parts below it. It never waits for a write, for the
// network or for the state machine. Other goroutines reach it through the router's inbox.
type loop struct {
	node        *raftNode
	elector     *elector
	leadership  *leadership
	slowLeader  *slowLeaderDetector
	earlyCommit *earlyCommit
	forks       *forkFilter
	appends     *appendLimiter

	machine  Machine
	peers    *peers.Set
	disk     *diskMonitor
	store    *storage.Store
	pending  *pendingEntries
	barriers *barriers
	evidence evidenceIssuer
	// canVoteFor and canFollow are those of Options.
	canVoteFor, canFollow func(peerID uint64) bool
	// leaderUptime dates the proposals that this replica forwards.
	leaderUptime leaderUptime
	// highestIndex bounds the log indexes that this replica has held since it booted.
	highestIndex uint64
	// unpreviewedIndex is the last entry that Machine.PreviewEntries has not seen: one from the disk or in a snapshot.
	unpreviewedIndex uint64
	// isAwaitingPeerQuery is set while a peer can still report a rollback in the handshakes of the start.
	isAwaitingPeerQuery bool
	// dropsPeerMessages makes a follower look like one that is down, while its disk stalls or a peer may answer.
	dropsPeerMessages bool
	// failure ends the loop before it sends another message.
	failure error
}

func newLoop(n *Incarnation) (*loop, error) {
	node, err := newRaftNode(n)
	if err != nil {
		return nil, err
	}
	lastIndex, _ := node.log.LastIndex()
	d := n.dependencies
	l := &loop{
		node: node, earlyCommit: newEarlyCommit(node, lastIndex), highestIndex: lastIndex, unpreviewedIndex: lastIndex,
		appends: newAppendLimiter(node), machine: n.applier.machine, peers: d.peers, disk: d.disk,
		store: n.store, pending: n.pending, barriers: n.barriers,
		canVoteFor: d.options.CanVoteFor, canFollow: d.options.CanFollow,
		isAwaitingPeerQuery: !n.hasQueriedPeers.Load(), dropsPeerMessages: !n.hasQueriedPeers.Load(),
	}
	handshake := n.router.sender.Handshake
	l.evidence = evidenceIssuer{dependencies: d, clusterID: handshake.ClusterID, boot: handshake.Start.Boot}
	l.leadership = &leadership{node: node, peers: d.peers, checkReady: n.checkReady}
	l.elector = &elector{
		node: node, peers: d.peers, disk: d.disk, metrics: d.metrics, logger: d.options.Logger,
		electionTimeout: d.options.ElectionTimeout, view: n.view, canCampaign: d.options.CanCampaign,
		silence:       newSilenceDetector(node.now, d.options.MinElectionTimeout, d.options.ElectionTimeout),
		leaderKnownAt: node.now, // Voters that start together need the precedence of ignorePreVote too.
	}
	l.slowLeader = &slowLeaderDetector{
		node: node, prober: &prober{node: node}, elector: l.elector, pending: n.pending, peers: d.peers,
		metrics: d.metrics, logger: d.options.Logger, checkServing: n.checkServing, barriers: n.barriers,
		tickedAt: node.now, complaints: map[uint64]complaint{},
	}
	l.forks = &forkFilter{
		node: node, initialCommitIndex: n.initialCommitIndex, falseAcks: map[uint64]storage.Position{},
	}
	l.elector.postponeCampaign(0)
	return l, nil
}

// admitPeerMessages ends isAwaitingPeerQuery. For the elector, this is the start. The first pre-vote is due at once,
// because the wait for an absent peer has already taken much of the time in which a majority must resume.
func (l *loop) admitPeerMessages() {
	l.isAwaitingPeerQuery, l.dropsPeerMessages = false, false
	l.elector.leaderKnownAt = l.node.now
	l.elector.campaignAt = l.node.now
}

func (l *loop) run(ctx context.Context) error {
	readErr := storage.Catch(func() { l.runIterations(ctx) })
	return errors.Join(readErr, l.failure)
}

func (l *loop) runIterations(ctx context.Context) {
	node := l.node
	tickInterval := l.elector.getTickInterval()
	timer := time.NewTimer(0)
	defer timer.Stop()
	var tickAt time.Duration
	for ctx.Err() == nil {
		select {
		case <-ctx.Done():
			return
		case <-node.router.inbox.signal:
		case <-timer.C:
		}
		node.now = node.getUptime()
		for _, work := range node.router.inbox.drain() {
			work(l)
		}
		if l.failure != nil {
			return
		}
		// Missed ticks are not repeated, so a pause of this process does not count as silence of the leader.
		if node.now >= tickAt {
			tickAt = max(tickAt, node.now-tickInterval/2) + tickInterval
			l.tick()
		}
		node.wakeDelay = tickAt - node.now
		isLeaderNew := l.elector.observeStatus()
		if !l.dropsPeerMessages {
			l.elector.campaignIfDue()
		}
		l.earlyCommit.advanceCommit()
		l.sendReadRequest(isLeaderNew)
		l.sendProposals()
		l.leadership.appendLeaderEntries()
		l.dispatchReady()
		timer.Reset(node.wakeDelay)
	}
}

func (l *loop) step(message *raftpb.Message) {
	l.elector.silence.observeSender(l.node.now, message.GetFrom())
	switch kind := message.GetType(); {
	case l.failure != nil, l.dropsPeerMessages && !l.isReleasedBySync(message):
		return
	case l.slowLeader.handleMessage(message), l.elector.ignoreLostLeader(message):
		return
	case l.forks.isFromForkedLeader(message), l.forks.isFalseAck(message, l.highestIndex):
		return
	case kind == raftpb.MsgProp:
		if !hasExpired(message, l.node.getUptime()) {
			l.leadership.waiting = append(l.leadership.waiting, message)
		}
		return
	case kind == peerapi.MsgClockReading:
		l.leadership.adoptReading(message)
		return
	case kind == raftpb.MsgForgetLeader:
		l.elector.forgetLeader(message.GetFrom())
		return
	case l.isSenderRefused(message):
		return
	case kind == raftpb.MsgHeartbeatResp && l.appends.dropResponse(message):
		return
	case kind == raftpb.MsgPreVote && l.elector.ignorePreVote(message):
		return
	case kind == raftpb.MsgReadIndex && len(l.node.getApplied().Members.VoterIDs) == 1 &&
		!l.node.hasAppliedCurrentTerm():
		// Raft lets a sole voter answer with a commit index that can still be the outdated one from its disk.
		return
	case kind == raftpb.MsgHeartbeat && message.GetCommit() > l.highestIndex:
		l.failure = fmt.Errorf("%w: the leader holds its acknowledgement of entry %d", errRolledBack,
			message.GetCommit())
		return
	case kind == raftpb.MsgVote:
		l.leadership.shareReading(message)
	}
	l.leaderUptime.observeMessage(message, l.node.getUptime())
	l.elector.observeMessage(message)
	l.earlyCommit.observeMessage(message)
	if response := l.newDirectReadResponse(message); response != nil {
		l.dispatchMessage(response)
		return
	}
	// Step fails only for a response from a removed member.
	_ = l.node.raw.Step(message)
}

// isSenderRefused applies canVoteFor and canFollow.
func (l *loop) isSenderRefused(message *raftpb.Message) bool {
	switch message.GetType() {
	case raftpb.MsgPreVote, raftpb.MsgVote:
		return l.canVoteFor != nil && !l.canVoteFor(message.GetFrom())
	case raftpb.MsgApp, raftpb.MsgHeartbeat, raftpb.MsgSnap, raftpb.MsgTimeoutNow:
		return l.canFollow != nil && !l.canFollow(message.GetFrom())
	default:
		return false
	}
}

// isReleasedBySync reports whether the message has waited for this replica's disk. It is never sent again, and arrives
// when a stall ends, before the next tick notices that.
func (l *loop) isReleasedBySync(message *raftpb.Message) bool {
	kind := message.GetType()
	return raft.IsLocalMsg(kind) || kind == raftpb.MsgVoteResp || message.GetFrom() == l.node.id
}

func (l *loop) tick() {
	now := l.node.now
	l.elector.silence.observeTick(now)
	disk := l.disk
	disk.updateSyncTimeoutMargin(now)
	diskErr := disk.checkDisk(now)
	// node.status predates this iteration's messages.
	isLeader := l.node.raw.BasicStatus().RaftState == raft.StateLeader
	l.dropsPeerMessages = (diskErr != nil && !isLeader) || l.isAwaitingPeerQuery
	if isLeader {
		l.elector.postponeStepDown(now - time.Duration(l.barriers.confirmedAt.Load()))
		l.node.raw.Tick()
	} else if !l.dropsPeerMessages {
		l.elector.tick()
	}
	l.slowLeader.tick()
	if isLeader && (diskErr != nil || l.slowLeader.isStalledBesideEarlierVersion()) {
		l.slowLeader.transferToBestVoter()
	}
	l.earlyCommit.isDistant = l.elector.getRoundTrip() >= earlyCommitRoundTrip
	l.store.RetainEntriesAfter(l.peers.GetNeededIndex())
	firstIndex, _ := l.store.Log.FirstIndex()
	l.store.RetainEntriesForAbsentVoter(l.peers.GetLastNeededIndex(l.node.getApplied().Members.VoterIDs, firstIndex-1))
	l.barriers.expire(now)
	if errors.Is(l.barriers.checkRecent(now), ErrNoQuorum) || diskErr != nil {
		l.pending.abandon(now, ErrNoQuorum)
	} else {
		l.pending.abandon(now-proposalTimeout-disk.getSyncTimeoutMargin(), ErrNoQuorum)
	}
}

func (l *loop) isVoter() bool { return l.node.getApplied().Members.IsVoter(l.node.id) }

// sendProposals passes this replica's new entries to the leader.
func (l *loop) sendProposals() {
	node := l.node
	node.wakeAfter(l.pending.closeBatches(node.now))
	if node.status.Lead == raft.None || !node.hasAppliedCurrentTerm() {
		return
	}
	// The leader's rate limits can delay the proposals of a non-voting replica.
	maxSentSize, minLifetime := nonVoterSentSize, proposalTimeout
	if l.isVoter() {
		maxSentSize, minLifetime = math.MaxInt, l.barriers.quorumTimeout
	}
	term := node.status.GetTerm()
	if node.isLeader() {
		minLifetime = 0
	}
	for _, proposed := range l.pending.takeUnsent(term, maxSentSize, minLifetime) {
		message := &raftpb.Message{
			Type: raftpb.MsgProp.Enum(), From: &node.id, To: new(node.status.Lead), Term: &term,
			Entries: []*raftpb.Entry{{Type: proposed.entryType.Enum(), Data: proposed.data}},
		}
		l.leaderUptime.setDeadline(message, proposed.expiresAt)
		node.router.sendMessages(message)
	}
}

func (l *loop) dispatchReady() {
	node := l.node
	if !node.raw.HasReady() {
		return
	}
	ready := node.raw.Ready()
	if count := len(ready.Entries); count > 0 {
		l.highestIndex = max(l.highestIndex, ready.Entries[count-1].GetIndex())
		l.elector.view.lastIndex.Store(ready.Entries[count-1].GetIndex())
		l.earlyCommit.observeEntries(ready.Entries)
		l.leadership.observeEntries(ready.Entries)
	}
	l.previewEntries(&ready)
	for _, answer := range ready.ReadStates {
		answer.Index = l.earlyCommit.raiseReadIndex(node.id, answer.RequestCtx, answer.Index)
		l.barriers.confirm(answer)
	}
	for _, message := range ready.Messages {
		l.dispatchMessage(message)
	}
	l.earlyCommit.discardReadRequests()
}

func (l *loop) dispatchMessage(message *raftpb.Message) {
	switch message.GetType() {
	case raftpb.MsgApp, raftpb.MsgHeartbeat:
		l.appends.removeRepeatedEntries(message)
		setDurableIndex(message, l.node)
		l.evidence.attachEvidence(message)
	case raftpb.MsgReadIndexResp:
		request := message.GetEntries()[0].GetData()
		message.Index = new(l.earlyCommit.raiseReadIndex(message.GetTo(), request, message.GetIndex()))
	case raftpb.MsgSnap:
		// The message carries no state: the follower downloads that itself.
		l.node.raw.ReportSnapshot(message.GetTo(), raft.SnapshotFinish)
	}
	if carriesUptime(message) {
		message.RejectHint = new(uint64(l.node.getUptime()))
	}
	l.node.router.sendMessages(message)
}
