package consensus

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/storage"
)

// Incarnation is one boot: the time from opening a trusted store until a failure or the end of the process.
// Its goroutines are the Raft loop, the log writer, the applier and three that maintain the data directory.
// Its fields do not change once the supervisor has exposed it, and each is safe for concurrent use.
type Incarnation struct {
	dependencies *dependencies
	store        *storage.Store
	ctx          context.Context //nolint:containedctx // Handlers of peers' streams must observe the incarnation's end.
	end          context.CancelCauseFunc

	router   *router
	applier  *applier
	pending  *pendingEntries
	barriers *barriers
	hashes   *hashHistory
	view     *leaderView
	// initialCommitIndex is the commit index that was on disk at the start.
	initialCommitIndex uint64
	// reportedRollback is the first credible report of a peer, which can arrive after the incarnation's end.
	reportedRollback atomic.Pointer[error]
	// hasQueriedPeers is set once the member may exchange Raft messages.
	hasQueriedPeers atomic.Bool
	// rollbackReporters holds the name of each non-voting replica whose report of a rollback has been logged.
	rollbackReporters sync.Map
}

// leaderView is the part of Raft's status that the Raft loop publishes to other goroutines.
type leaderView struct {
	term     atomic.Uint64
	leaderID atomic.Uint64
	// lastIndex is that of the last entry that this incarnation has appended, which may not be durable yet.
	lastIndex atomic.Uint64
}

// runIncarnation calls expose once the replica takes part in Raft, and returns why it has ceased to.
func (s *supervisor) runIncarnation(ctx context.Context, store *storage.Store, expose func(*Incarnation)) error {
	d := s.dependencies
	marker, err := store.OpenSyncMarker()
	if err != nil {
		return err
	}
	nonce := rand.Uint64() | 1
	n := &Incarnation{
		dependencies: d, store: store, view: new(leaderView), initialCommitIndex: store.Log.HardState().Commit,
		hashes: newHashHistory(d.directory.Manifest().HashMismatches),
	}
	n.ctx, n.end = context.WithCancelCause(ctx)
	check := n.startVerification()
	defer func() {
		n.end(nil)
		<-check.done
	}()
	n.router = newRouter(d.id, d.peers, n.ctx.Done(), n.checkHandshakeResponse)
	n.pending = &pendingEntries{wakeLoop: n.router.inbox.wake, getUptime: d.getUptime, lastID: RequestID{Origin: nonce}}
	n.barriers = &barriers{
		wakeLoop: n.router.inbox.wake, getSyncTimeoutMargin: d.disk.getSyncTimeoutMargin,
		lastID:        RequestID{Origin: nonce},
		quorumTimeout: d.options.ElectionTimeout*3/2 + probeInterval,
	}
	n.applier = &applier{
		options: &d.options, peers: d.peers, publisher: d.publisher, disk: d.disk,
		store: store, router: n.router, pending: n.pending, barriers: n.barriers, hashes: n.hashes,
	}
	if err := n.applier.loadState(); err != nil {
		return err
	}
	if err := n.recordBoot(nonce); err != nil {
		return err
	}
	defer func() { s.hasQueriedPeers = s.hasQueriedPeers || n.hasQueriedPeers.Load() }()
	if err := s.queryPeersForRollback(n); err != nil {
		return err
	}
	if err := s.waitForVerification(n, check); err != nil {
		return err
	}
	raftLoop, err := newLoop(n)
	if err != nil {
		return err
	}
	expose(n)
	return n.run(raftLoop, marker)
}

func (n *Incarnation) run(raftLoop *loop, marker *storage.SyncMarker) error {
	writer := &logWriter{
		disk: n.dependencies.disk, syncSeconds: n.dependencies.metrics.SyncSeconds,
		log: n.store.Log, marker: marker, router: n.router, view: n.view,
	}
	n.dependencies.peers.SetSender(n.router.sender)
	var group sync.WaitGroup
	for _, run := range []func(context.Context) error{
		raftLoop.run,
		writer.run,
		n.applier.run,
		n.saveProgress,
		n.discardStaging,
		func(ctx context.Context) error { return n.store.Maintain(ctx, n.dependencies.options.Retention) },
	} {
		group.Go(func() { n.end(run(n.ctx)) })
	}
	if !n.hasQueriedPeers.Load() {
		n.queryPeersAfterContact(n.ctx)
	}
	<-n.ctx.Done()
	n.dependencies.peers.SetSender(nil)
	n.pending.close()
	n.barriers.close()
	group.Wait()
	return context.Cause(n.ctx)
}

// recordBoot durably counts this start before any peer can learn of it.
func (n *Incarnation) recordBoot(nonce uint64) error {
	d := n.dependencies
	applied := n.applier.getState()
	clusterID := applied.Members.ClusterID
	err := d.directory.Update(func(manifest *storage.Manifest) {
		if manifest.ClusterID != clusterID {
			// The members of a restored cluster keep their names, but count boots and terms from the start.
			manifest.ClusterID = clusterID
			manifest.Peers, manifest.Evidence = nil, nil
			d.progress.clear()
		}
		manifest.Boot.Count++
		manifest.Boot.Nonce = nonce
		manifest.RuleVersion = max(manifest.RuleVersion, uint64(applied.RuleVersion))
	})
	lastIndex, _ := n.store.Log.LastIndex()
	boot := d.directory.Manifest().Boot
	n.router.sender.Handshake = peerapi.HandshakeRequest{
		ClusterID:      clusterID,
		Start:          storage.Progress{Boot: boot, Term: n.store.Log.HardState().Term, Index: lastIndex},
		MaxRuleVersion: d.options.MaxRuleVersion,
	}
	return err
}

// checkHandshakeResponse ends the incarnation if the peer has seen this replica further ahead than it was at its start.
// A non-voting replica's report needs evidence. With its key, an attacker could otherwise make every voter suspect, and
// leave no majority to recover from.
func (n *Incarnation) checkHandshakeResponse(name string, response peerapi.HandshakeResponse) error {
	d := n.dependencies
	if response.Rollback == "" {
		return d.checkPeerVersion(name, response.MaxRuleVersion)
	}
	err := fmt.Errorf("%w: %s %.200s", errRolledBack, name, response.Rollback)
	if !d.isNonVoting(membership.ComputeID(name)) || n.isRollbackProven(response.Evidence) {
		n.reportedRollback.CompareAndSwap(nil, &err)
		n.end(err)
	} else if _, isLogged := n.rollbackReporters.LoadOrStore(name, struct{}{}); !isLogged {
		d.options.Logger.Error("ignoring a non-voting replica's report of a rollback", "report", err)
	}
	return err
}

// saveProgress updates the manifest whenever this replica or a peer has advanced, and at once when a dispute
// about the state hash starts or ends.
func (n *Incarnation) saveProgress(ctx context.Context) error {
	d := n.dependencies
	var saved storage.Progress
	for {
		select {
		case <-ctx.Done():
		case <-n.hashes.mismatchChanges:
		case <-time.After(progressSaveInterval):
		}
		// The last pass makes every copy from before a clean shutdown recognizable.
		isLastPass := ctx.Err() != nil
		if isLastPass && d.disk.checkDisk(d.getUptime()) != nil {
			return nil
		}
		lastIndex, _ := n.store.Log.LastIndex()
		own := storage.Progress{Term: n.view.term.Load(), Index: lastIndex}
		others, evidence := d.progress.clone(), d.progress.cloneEvidence()
		mismatches := n.hashes.listMismatches()
		previous := d.directory.Manifest()
		ruleVersion := max(previous.RuleVersion, uint64(n.applier.getState().RuleVersion))
		revoked := previous.RevokedCertificates
		if n.HasReplayedLog() {
			revoked = d.options.GetRevokedCertificates()
		}
		if own != saved || ruleVersion != previous.RuleVersion || !maps.Equal(others, previous.Peers) ||
			!maps.Equal(evidence, previous.Evidence) || !maps.Equal(mismatches, previous.HashMismatches) ||
			!slices.Equal(revoked, previous.RevokedCertificates) {
			err := d.directory.Update(func(manifest *storage.Manifest) {
				manifest.Peers, manifest.Evidence = others, evidence
				manifest.HashMismatches = mismatches
				manifest.RuleVersion = ruleVersion
				manifest.RevokedCertificates = revoked
			})
			if err != nil {
				return fmt.Errorf("update the manifest: %w", err)
			}
			saved = own
		}
		if isLastPass {
			return nil
		}
	}
}

// checkServing returns an error unless the state may be shown to clients.
func (n *Incarnation) checkServing() error {
	firstIndex := n.barriers.firstCompletedIndex.Load()
	switch outdatedPeerError := n.dependencies.outdatedPeerError.Load(); {
	case n.hashes.hasHashMismatch.Load():
		return ErrHashMismatch
	case firstIndex == 0 && outdatedPeerError != nil:
		return *outdatedPeerError
	case firstIndex == 0,
		!n.hashes.isConfirmed(max(firstIndex, n.initialCommitIndex), n.dependencies.id, n.GetState().Members.VoterIDs):
		return errCatchingUp
	}
	return nil
}

// checkReady returns an error unless the member accepts writes and linearizable reads.
func (n *Incarnation) checkReady() error {
	if err := n.checkServing(); err != nil {
		return err
	}
	now := n.dependencies.getUptime()
	if err := n.dependencies.disk.checkDisk(now); err != nil {
		return err
	}
	if n.applier.getState().Members.FindMember(n.dependencies.id) == nil {
		return errRemoved
	}
	return n.barriers.checkRecent(now)
}

// GetContext returns a context that ends with the incarnation.
func (n *Incarnation) GetContext() context.Context { return n.ctx }

// GetStore returns the open store.
func (n *Incarnation) GetStore() *storage.Store { return n.store }

// GetMachine returns the machine, which may be read inside Store.View.
func (n *Incarnation) GetMachine() Machine { return n.applier.machine }

// GetState returns the applied state, which is behind Host.GetState while the log is replayed.
func (n *Incarnation) GetState() *AppliedState { return n.applier.getState() }

// HasReplayedLog reports whether the state includes every entry that was known to be committed at the start.
func (n *Incarnation) HasReplayedLog() bool { return n.GetState().Index >= n.initialCommitIndex }

// GetTerm returns the current Raft term.
func (n *Incarnation) GetTerm() uint64 { return n.view.term.Load() }

// GetLeaderID returns 0 if no leader is known.
func (n *Incarnation) GetLeaderID() uint64 { return n.view.leaderID.Load() }

// IsLeader reports whether the member takes itself to be the leader.
func (n *Incarnation) IsLeader() bool { return n.GetLeaderID() == n.dependencies.id }

// SubmitCommands proposes commands in the order of the calls. Unless it fails, each command is completed later.
func (n *Incarnation) SubmitCommands(commands ...Command) error { return n.pending.enqueue(commands) }

// CommitMemberChange returns once the change has been refused, or has been applied and survives a restart. A member
// replays only the changes that it knows to be committed, and saves its commit index only with a later entry.
func (n *Incarnation) CommitMemberChange(ctx context.Context, change membership.Change) error {
	err := n.pending.commit(ctx, raftpb.EntryConfChange, func(id RequestID) ([]byte, error) {
		return EncodeMemberChange(MemberChange{id, change})
	})
	if err != nil || n.GetState().Members.FindMember(n.dependencies.id) == nil {
		return err // A removed member can propose nothing. The leader appends an entry by itself.
	}
	if n.commitEmptyEntry(ctx) != nil {
		return errOutcomeUnknown
	}
	return nil
}

func (n *Incarnation) commitEmptyEntry(ctx context.Context) error {
	encode := func(id RequestID) ([]byte, error) { return encodeEntry(id, nil), nil }
	return n.pending.commit(ctx, raftpb.EntryNormal, encode)
}

// GetProposalTimeout returns the time after which the outcome of a proposal counts as unknown.
func (n *Incarnation) GetProposalTimeout() time.Duration {
	return proposalTimeout + n.dependencies.disk.getSyncTimeoutMargin()
}

// WaitForBarrier returns once a scope of the state includes every write that was acknowledged before the call.
// Concurrent calls share one round trip to a majority.
func (n *Incarnation) WaitForBarrier(ctx context.Context, scope BarrierScope) error {
	return n.barriers.wait(ctx, scope)
}
