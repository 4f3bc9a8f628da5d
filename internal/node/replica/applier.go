package replica

import (
	"encoding/json"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
	"arbiter/internal/tournament"
)

// applyBatchSize is the amount of entry data after which the applier lets readers in.
const applyBatchSize = 256 << 10

// entryResult is the result of one entry, for the replica that proposed it.
type entryResult struct {
	id       requestID
	outcomes []tournament.Outcome
	err      error
}

// applyBatch is the work of one atomic update of the store.
type applyBatch struct {
	*session
	state   *storage.State
	members *cluster
	results []entryResult
}

func (s *session) applyMessages(messages []*raftpb.Message) error {
	for _, message := range messages {
		for entries := message.GetEntries(); len(entries) > 0 && s.ctx.Err() == nil; {
			count := 0
			for size := 0; count < len(entries) && size < applyBatchSize; count++ {
				size += len(entries[count].GetData())
			}
			if err := s.applying.measure(func() error { return s.applyEntries(entries[:count]) }); err != nil {
				return err
			}
			entries = entries[count:]
		}
		if s.ctx.Err() == nil {
			s.sendAll(message.GetResponses())
		}
	}
	return nil
}

func (s *session) applyEntries(entries []*raftpb.Entry) error {
	batch := applyBatch{session: s, members: s.applied.Load().cluster}
	var applied *appliedState
	if err := s.store.Update(func(state *storage.State) {
		batch.state = state
		for _, committed := range entries {
			s.hashes.add(state.ApplyEntry(committed.GetIndex(), committed.GetData(), func() { batch.applyEntry(committed) }))
		}
		applied = s.describeState(state.Position(), batch.members)
	}); err != nil {
		return err
	}
	s.setApplied(applied)
	for _, result := range batch.results {
		s.proposals.finish(result.id, result.outcomes, result.err)
	}
	return nil
}

func (b *applyBatch) applyEntry(committed *raftpb.Entry) {
	if hasCommands(committed) {
		b.applyCommands(committed.GetData())
	} else if committed.GetType() == raftpb.EntryConfChange {
		b.applyMemberChange(committed.GetData())
	}
}

func (b *applyBatch) applyCommands(data []byte) {
	decoded, err := decodeEntry(data)
	storage.Abort(err)
	outcomes := b.machine.Apply(decoded.nowMs, decoded.commands)
	for index := range outcomes {
		if outcomes[index].Err != nil {
			b.logRejectionCount.Add(1)
		}
	}
	b.results = append(b.results, entryResult{id: decoded.id, outcomes: outcomes})
}

func (b *applyBatch) applyMemberChange(data []byte) {
	confChange, change, err := decodeMemberChange(data)
	storage.Abort(err)
	changed, err := b.members.applyChange(confChange.GetType(), change.Member)
	if b.results = append(b.results, entryResult{id: change.ID, err: err}); err != nil {
		return
	}
	record, err := json.Marshal(changed)
	storage.Abort(err)
	b.state.SetCluster(record)
	b.members = changed
	b.peers.setMembers(changed.Members)
	b.inbox.push(func(l *loop) { l.node.ApplyConfChange(confChange) })
	b.options.Logger.Info("membership changed", "member", change.Member.Name, "voters", len(changed.voterIDs), "learners", len(changed.learnerIDs))
}

// describeState requires the store's lock.
func (s *session) describeState(position storage.Position, members *cluster) *appliedState {
	state := &appliedState{Position: position, summary: s.machine.Summary(), cluster: members, hasGarbage: s.machine.HasGarbage()}
	state.nextDeadlineMs, state.hasDeadline = s.machine.NextDeadlineMs()
	state.earliestResolutionMs = s.machine.EarliestResolutionMs()
	return state
}

func (s *session) setApplied(state *appliedState) {
	s.publish(state) // The loop releases readers of roots on the strength of s.applied.
	s.applied.Store(state)
	s.barriers.advance(scopeState, state.Index)
}
