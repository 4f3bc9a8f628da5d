package replica

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/replica/membership"
	"arbiter/internal/node/storage"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// applyBatchSize is the amount of entry data after which the applier lets readers in.
const applyBatchSize = 256 << 10

// applier is the only goroutine that changes the state. Others may call getState, and read machine in Store.View.
type applier struct {
	resources *resources
	store     *storage.Store
	router    *router
	pending   *pendingEntries
	barriers  *barriers
	hashes    *hashHistory

	machine *tournament.Machine
	members *membership.Record
	// results holds the results of the running update, which are delivered once it has been published.
	results []entryResult
	applied atomic.Pointer[appliedState]
}

// entryResult is the result of one entry, for the replica that proposed it.
type entryResult struct {
	id       requestID
	outcomes []tournament.Outcome
	err      error
}

func (a *applier) getState() *appliedState { return a.applied.Load() }

func (a *applier) loadState() error {
	var loadErr error
	viewErr := a.store.View(func(state *storage.State) { loadErr = a.openMachine(state) })
	return cmp.Or(viewErr, loadErr)
}

func (a *applier) openMachine(state *storage.State) error {
	options := &a.resources.options
	members, err := membership.Decode(state.Cluster())
	if err != nil {
		return err
	}
	if self := members.FindMember(a.resources.id); self != nil && self.Signer != options.Signer.Address() {
		return fmt.Errorf("%w: key has address %s, but member %q has signer %s",
			errMisconfigured, options.Signer, self.Name, self.Signer)
	}
	if err := tournament.NewArchive(options.Domain, state).CheckFormat(); err != nil {
		return fmt.Errorf("%w: %w", errMisconfigured, err)
	}
	a.machine = tournament.Open(options.Domain, state)
	a.members = members
	if err := checkRuleVersion(options.Name, options.MaxRuleVersion, a.machine.GetRules().RuleVersion); err != nil {
		return err
	}
	a.hashes.add(state.Position())
	a.resources.peers.SetMembers(members)
	a.publishState(a.describeState(state.Position()))
	return nil
}

func (a *applier) run(ctx context.Context) error {
	return a.router.commits.consume(ctx, func(messages []*raftpb.Message) error {
		for _, message := range messages {
			if err := a.applyEntries(ctx, message.GetEntries()); err != nil {
				return err
			}
			a.router.sendMessages(message.GetResponses()...)
		}
		return nil
	})
}

func (a *applier) applyEntries(ctx context.Context, entries []*raftpb.Entry) error {
	for len(entries) > 0 && ctx.Err() == nil {
		count := 0
		for size := 0; count < len(entries) && size < applyBatchSize; count++ {
			size += len(entries[count].GetData())
		}
		if err := a.resources.disk.updates.measure(func() error { return a.applyBatch(entries[:count]) }); err != nil {
			return err
		}
		entries = entries[count:]
	}
	return ctx.Err()
}

// applyBatch applies entries in one atomic update of the store.
func (a *applier) applyBatch(entries []*raftpb.Entry) error {
	a.results = nil
	var applied *appliedState
	err := a.store.Update(func(state *storage.State) {
		for _, committed := range entries {
			// An entry that cannot be decoded fails the store, like one that cannot be read.
			apply := func() { storage.Abort(a.applyEntry(state, committed)) }
			a.hashes.add(state.ApplyEntry(committed.GetIndex(), committed.GetData(), apply))
		}
		applied = a.describeState(state.Position())
	})
	if err != nil {
		return err
	}
	a.publishState(applied)
	for _, result := range a.results {
		a.pending.finish(result.id, result.outcomes, result.err)
	}
	return nil
}

func (a *applier) applyEntry(state *storage.State, committed *raftpb.Entry) error {
	switch {
	case hasCommands(committed):
		return a.applyCommands(committed.GetData())
	case committed.GetType() == raftpb.EntryConfChange:
		return a.applyMemberChange(state, committed.GetData())
	}
	return nil
}

func (a *applier) applyCommands(data []byte) error {
	decoded, err := decodeEntry(data)
	if err != nil {
		return err
	}
	options := &a.resources.options
	for index := range decoded.commands {
		if internal := decoded.commands[index].Internal; internal != nil {
			if err := checkRuleVersion(options.Name, options.MaxRuleVersion, internal.RuleVersion); err != nil {
				return err
			}
		}
	}
	outcomes := a.machine.Apply(decoded.nowMs, decoded.commands)
	for index := range outcomes {
		if outcomes[index].Err != nil {
			a.resources.metrics.logRejectionCount.Add(1)
		}
	}
	a.results = append(a.results, entryResult{id: decoded.id, outcomes: outcomes})
	return nil
}

func (a *applier) applyMemberChange(state *storage.State, data []byte) error {
	confChange, change, err := decodeMemberChange(data)
	if err != nil {
		return err
	}
	domain := a.resources.options.Domain
	isVersion3 := a.machine.GetRules().RuleVersion >= protocol.RuleVersion3
	changed, refusal := a.members.Apply(change.Change)
	if refusal == nil && isVersion3 {
		refusal = a.members.CheckCertified(domain, change.Change, changed)
	}
	a.results = append(a.results, entryResult{id: change.ID, err: refusal})
	if refusal != nil {
		return nil
	}
	encoded, err := changed.Encode()
	if err != nil {
		return err
	}
	state.SetCluster(encoded)
	if isVersion3 && change.Certificate != (protocol.Hash{}) {
		revocation := tournament.NewInternalCommand(domain, protocol.Internal{RevokeCertificate: change.Certificate})
		a.machine.Apply(0, []tournament.Command{revocation}) // Arbiter time never decreases, so it stays unchanged.
	}
	a.members = changed
	a.resources.peers.SetMembers(changed)
	a.router.inbox.push(func(l *loop) { l.node.raw.ApplyConfChange(confChange) })
	a.resources.options.Logger.Info("membership changed", "member", change.Member.Name,
		"voters", len(changed.VoterIDs), "learners", len(changed.IDs)-len(changed.VoterIDs))
	return nil
}

// describeState requires the store's lock.
func (a *applier) describeState(position storage.Position) *appliedState {
	state := &appliedState{
		Position: position, summary: a.machine.Summary(), members: a.members,
		hasGarbage: a.machine.HasGarbage(), earliestResolutionMs: a.machine.EarliestResolutionMs(),
	}
	state.nextDeadlineMs, state.hasDeadline = a.machine.NextDeadlineMs()
	if previous := a.getState(); previous != nil && previous.summary.ConfigVersion == state.summary.ConfigVersion {
		state.rules = previous.rules
	} else {
		state.rules = new(a.machine.GetRules())
	}
	return state
}

func (a *applier) publishState(state *appliedState) {
	// The Raft loop releases readers of roots on the strength of a.applied, so they must see the state before.
	a.resources.publisher.publishState(state)
	a.applied.Store(state)
	a.barriers.advance(scopeState, state.Index)
}
