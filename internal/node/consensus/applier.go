package consensus

import (
	"cmp"
	"context"
	"sync/atomic"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peers"
	"arbiter/internal/node/storage"
)

// applyBatchSize is the amount of entry data after which the applier lets readers in.
const applyBatchSize = 256 << 10

// applier is the only goroutine that changes the state. Others may call getState, and read machine in Store.View.
type applier struct {
	options   *Options
	peers     *peers.Set
	publisher *publisher
	disk      *diskMonitor
	store     *storage.Store
	router    *router
	pending   *pendingEntries
	barriers  *barriers
	hashes    *hashHistory

	machine Machine
	members *membership.Record
	// results holds the results of the running update, which are delivered once it has been published.
	results []entryResult
	applied atomic.Pointer[AppliedState]
}

// entryResult is the result of one entry, for the replica that proposed it.
type entryResult struct {
	id    RequestID
	value any
	err   error
}

func (a *applier) getState() *AppliedState { return a.applied.Load() }

func (a *applier) loadState() error {
	var loadErr error
	viewErr := a.store.View(func(state *storage.State) { loadErr = a.openMachine(state) })
	return cmp.Or(viewErr, loadErr)
}

func (a *applier) openMachine(state *storage.State) error {
	members, err := membership.Decode(state.Cluster())
	if err != nil {
		return err
	}
	a.machine, err = a.options.OpenMachine(state, members)
	if err != nil {
		return err
	}
	a.members = members
	a.hashes.add(state.Position())
	a.peers.SetMembers(members)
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
		if err := a.disk.updates.measure(a.disk.getUptime, func() error {
			return a.applyBatch(entries[:count])
		}); err != nil {
			return err
		}
		entries = entries[count:]
	}
	return ctx.Err()
}

// applyBatch applies entries in one atomic update of the store.
func (a *applier) applyBatch(entries []*raftpb.Entry) error {
	a.results = nil
	var applied *AppliedState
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
		a.pending.completeRequest(result.id, result.value, result.err)
	}
	return nil
}

func (a *applier) applyEntry(state *storage.State, committed *raftpb.Entry) error {
	switch {
	case HasCommands(committed):
		value, err := a.machine.ApplyEntry(committed.GetData())
		a.results = append(a.results, entryResult{id: decodeHeader(committed.GetData()).ID, value: value})
		return err
	case committed.GetType() == raftpb.EntryConfChange:
		return a.applyMemberChange(state, committed.GetData())
	}
	return nil
}

func (a *applier) applyMemberChange(state *storage.State, data []byte) error {
	confChange, change, err := DecodeMemberChange(data)
	if err != nil {
		return err
	}
	changed, refusal := a.members.Apply(change.Change)
	if refusal == nil {
		refusal = a.machine.ApplyMemberChange(a.members, changed, change.Change)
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
	a.members = changed
	a.peers.SetMembers(changed)
	a.router.inbox.push(func(l *loop) { l.node.raw.ApplyConfChange(confChange) })
	a.options.Logger.Info("membership changed", "member", change.Member.Name,
		"voters", len(changed.VoterIDs), "learners", len(changed.IDs)-len(changed.VoterIDs))
	return nil
}

// describeState requires the store's lock.
func (a *applier) describeState(position storage.Position) *AppliedState {
	return &AppliedState{Position: position, Summary: a.machine.SummarizeState(), Members: a.members}
}

func (a *applier) publishState(state *AppliedState) {
	// The Raft loop releases readers of ScopePartial on the strength of a.applied, so they must see the state before.
	a.publisher.publishState(state)
	a.applied.Store(state)
	a.barriers.advance(ScopeState, state.Index)
}
