package group

import (
	"context"
	"errors"
	"fmt"
	"math"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group/grouppb"
)

// The host cannot tell a rolled-back volume from a crash unless it reaches a peer that saw the later state. The seals
// are a second witness: a majority had stored each sealed block. So a node that has started does not campaign until
// its log has the last sealed block. A majority that lacks the block elects nobody, and waits for the member with it.
//
// An intact majority always has an eligible member, because its most recent log has every committed block.

var errSealUnknown = errors.New("no replica has reported the last seal, and not all rollup nodes have answered")

// canCampaign is consensus.Options.CanCampaign. The only voter of a new log has the best copy that was available.
func (l *Log) canCampaign() bool {
	return l.isEligible.Load() || len(l.host.GetState().Members.VoterIDs) == 1
}

// grantEligibility returns a task that makes the node eligible once check accepts the last block of its log.
func (l *Log) grantEligibility(check func(ctx context.Context, lastBlock uint64) bool) func(context.Context) error {
	return func(ctx context.Context) error {
		for !l.isEligible.Load() && ctx.Err() == nil {
			_, readyErr := l.getIncarnation()
			lastBlock, err := l.readLastBlock()
			if readyErr == nil || (err == nil && check(ctx, lastBlock)) {
				l.isEligible.Store(true)
			}
			service.Sleep(ctx, retryInterval)
		}
		return nil
	}
}

// readLastBlock returns the last block in the node's log, which need not be committed.
func (l *Log) readLastBlock() (uint64, error) {
	current, err := l.host.GetIncarnation()
	if err != nil {
		return 0, err
	}
	store := current.GetStore()
	seed := new(grouppb.Seed)
	viewErr := store.View(func(state *storage.State) {
		// A leader can replace the entries during this read, which must not fail the store.
		err = storage.Catch(func() { readSeed(seed, state, store.Log, math.MaxInt64, 0) })
	})
	return seed.GetLastBlock(), errors.Join(viewErr, err)
}

func (l *Log) hasSealedBlock(_ context.Context, lastBlock uint64) bool {
	return l.checkSealedBlock(lastBlock) == nil
}

func (l *Log) checkSealedBlock(lastBlock uint64) error {
	if l.options.GetSealedBlock == nil {
		return nil
	}
	sealedBlock := l.options.GetSealedBlock()
	if sealedBlock == nil {
		return errSealUnknown
	}
	if lastBlock < uint64(*sealedBlock) {
		return fmt.Errorf("block %d is sealed and the log ends at block %d: waiting for a rollup node that has it",
			*sealedBlock, lastBlock)
	}
	return nil
}

// hasLongestChain reports whether every member answers, and none has executed a block after lastBlock. No better copy
// exists then, so neither a false seal nor an outage of the arbiter keeps a complete group from starting.
func (l *Log) hasLongestChain(ctx context.Context, lastBlock uint64) bool {
	statuses := l.collectStatuses(ctx)
	for name := range getMemberAddresses(l.host.GetState().Members) {
		if statuses[name] == nil || statuses[name].GetExecutedBlock() > lastBlock {
			return false
		}
	}
	return true
}

// explainIneligibility returns nil unless the seals keep the node from campaigning.
func (l *Log) explainIneligibility() error {
	if l.canCampaign() {
		return nil
	}
	lastBlock, err := l.readLastBlock()
	if err != nil {
		return err
	}
	return l.checkSealedBlock(lastBlock)
}
