package replica

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"arbiter/internal/node/replica/peerapi"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/service"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// incarnation is one boot: the time from opening a trusted store until a failure or the end of the process.
// Its goroutines are the Raft loop, the log writer, the applier and two that maintain the data directory.
// Its fields do not change once the supervisor has exposed it, and each is safe for concurrent use.
type incarnation struct {
	resources *resources
	store     *storage.Store
	ctx       context.Context //nolint:containedctx // Handlers of peers' streams must observe the incarnation's end.
	end       context.CancelCauseFunc

	router   *router
	applier  *applier
	pending  *pendingEntries
	barriers *barriers
	hashes   *hashHistory
	view     *leaderView
}

// leaderView is the part of Raft's status that the Raft loop publishes to other goroutines.
type leaderView struct {
	term     atomic.Uint64
	leaderID atomic.Uint64
}

// runIncarnation calls expose once the replica takes part in Raft, and returns why it has ceased to.
func runIncarnation(ctx context.Context, shared *resources, store *storage.Store, expose func(*incarnation)) error {
	nonce := rand.Uint64() | 1
	n := &incarnation{resources: shared, store: store, hashes: newHashHistory(), view: new(leaderView)}
	n.ctx, n.end = context.WithCancelCause(ctx)
	defer n.end(nil)
	n.router = newRouter(shared, n.ctx.Done(), n.checkHandshakeResponse)
	n.pending = &pendingEntries{wakeLoop: n.router.inbox.wake, lastID: requestID{Origin: nonce}}
	n.barriers = &barriers{
		wakeLoop: n.router.inbox.wake, getDiskAllowance: shared.disk.getAllowance, lastID: requestID{Origin: nonce},
		quorumTimeout: shared.options.ElectionTimeout*3/2 + probeInterval,
	}
	n.applier = &applier{
		resources: shared, store: store, router: n.router, pending: n.pending, barriers: n.barriers, hashes: n.hashes,
	}
	if err := n.applier.loadState(); err != nil {
		return err
	}
	if err := n.recordBoot(nonce); err != nil {
		return err
	}
	// Every reachable peer can report a rollback before this replica sends or accepts any Raft message.
	handshakeContext, cancel := context.WithTimeout(n.ctx, shared.options.ElectionTimeout)
	defer cancel()
	shared.peers.ExchangeHandshakes(handshakeContext, n.router.sender)
	if err := context.Cause(n.ctx); err != nil {
		return err
	}
	raftLoop, err := newLoop(n)
	if err != nil {
		return err
	}
	expose(n)
	return n.run(raftLoop)
}

func (n *incarnation) run(raftLoop *loop) error {
	writer := &logWriter{resources: n.resources, log: n.store.Log, router: n.router, view: n.view}
	n.resources.peers.SetSender(n.router.sender)
	var group sync.WaitGroup
	for _, run := range []func(context.Context) error{
		raftLoop.run,
		writer.run,
		n.applier.run,
		n.saveProgress,
		func(ctx context.Context) error { return n.store.Maintain(ctx, n.resources.options.Retention) },
	} {
		group.Go(func() { n.end(run(n.ctx)) })
	}
	<-n.ctx.Done()
	n.resources.peers.SetSender(nil)
	n.pending.close()
	n.barriers.close()
	group.Wait()
	return context.Cause(n.ctx)
}

// recordBoot durably counts this start before any peer can learn of it.
func (n *incarnation) recordBoot(nonce uint64) error {
	shared := n.resources
	applied := n.applier.getState()
	clusterID := applied.members.ClusterID
	err := shared.directory.Update(func(manifest *storage.Manifest) {
		if manifest.ClusterID != clusterID {
			// The members of a restored cluster keep their names, but count boots and terms from the start.
			manifest.ClusterID = clusterID
			manifest.Peers = nil
			shared.progress.clear()
		}
		manifest.Boot.Count++
		manifest.Boot.Nonce = nonce
		manifest.RuleVersion = max(manifest.RuleVersion, uint64(applied.rules.RuleVersion))
	})
	lastIndex, _ := n.store.Log.LastIndex()
	boot := shared.directory.Manifest().Boot
	n.router.sender.Handshake = peerapi.HandshakeRequest{
		ClusterID:      clusterID,
		Start:          storage.Progress{Boot: boot, Term: n.store.Log.HardState().Term, Index: lastIndex},
		MaxRuleVersion: shared.options.MaxRuleVersion,
	}
	return err
}

// checkHandshakeResponse ends the incarnation if the peer has seen this replica further ahead than it was at its start.
func (n *incarnation) checkHandshakeResponse(name string, response peerapi.HandshakeResponse) error {
	if response.Rollback != "" {
		err := fmt.Errorf("%w: %s %s", errRolledBack, name, response.Rollback)
		n.end(err)
		return err
	}
	return n.resources.checkPeerVersion(name, response.MaxRuleVersion)
}

// saveProgress updates the manifest whenever this replica or a peer has advanced.
func (n *incarnation) saveProgress(ctx context.Context) error {
	shared := n.resources
	var saved storage.Progress
	for {
		// The last pass makes every copy from before a clean shutdown recognizable.
		isLastPass := !service.Sleep(ctx, progressSaveInterval)
		if isLastPass && shared.disk.checkDisk(getUptime()) != nil {
			return nil
		}
		lastIndex, _ := n.store.Log.LastIndex()
		own := storage.Progress{Term: n.view.term.Load(), Index: lastIndex}
		others := shared.progress.clone()
		previous := shared.directory.Manifest()
		ruleVersion := max(previous.RuleVersion, uint64(n.applier.getState().rules.RuleVersion))
		if own != saved || ruleVersion != previous.RuleVersion || !maps.Equal(others, previous.Peers) {
			err := shared.directory.Update(func(manifest *storage.Manifest) {
				manifest.Peers = others
				manifest.RuleVersion = ruleVersion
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

func (n *incarnation) isLeader() bool { return n.view.leaderID.Load() == n.resources.id }

// submitCommand keeps a command out of the log while a member may be unable to decode it.
func (n *incarnation) submitCommand(command tournament.Command, done func(tournament.Outcome)) error {
	if command.Internal != nil && n.resources.isNonVoting(n.resources.id) {
		return errNonVoting
	}
	version := n.applier.getState().rules.RuleVersion
	if version < protocol.LatestRuleVersion && version < getRequiredVersion(command) {
		return newUpgradeError("this request", version)
	}
	return n.pending.enqueue(command, done)
}

func getRequiredVersion(command tournament.Command) protocol.Uint64 {
	if command.Internal != nil && command.Internal.RuleVersion == 0 {
		return protocol.RuleVersion2
	}
	return command.Kind().GetRuleVersion()
}

func (n *incarnation) submitInternal(ctx context.Context, internal protocol.Internal) error {
	result := make(chan error, 1)
	command := tournament.NewInternalCommand(n.resources.options.Domain, internal)
	if err := n.submitCommand(command, func(outcome tournament.Outcome) { result <- outcome.Err }); err != nil {
		return err
	}
	return waitForResult(ctx, result)
}
