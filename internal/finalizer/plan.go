package finalizer

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
)

const (
	// transactionGas covers a batch's intrinsic gas, and what the batcher uses outside of its steps.
	transactionGas = 50_000
	// A byte of calldata costs byteGas, and at least floorByteGas together with the execution (EIP-7976).
	byteGas, floorByteGas = 16, 64
	// maxCalldataSize is below the 128 KiB of a transaction that nodes accept.
	maxCalldataSize = 120_000
	// maxSimulationCount bounds the work of one plan, and so the pending transactions of the key.
	maxSimulationCount = 8
	// proofTimeout keeps a silent rollup node from delaying the next block's payments.
	proofTimeout     = 8 * time.Second
	proofConcurrency = 8
)

// step is one of the two calls that each withdrawal needs.
type step struct {
	name  string
	stage stage
	// minGas is less than the step uses under any rules. It only limits how many entries are read and prepared.
	minGas uint64
	// prepareEntries, unless it is nil, returns those of entries for which newCall has everything.
	prepareEntries func(ctx context.Context, entries []*entry) ([]*entry, error)
	newCall        func(entries []*entry) l1.Call
}

func (f *finalizer) planPayments(ctx context.Context) ([]l1.Batch, error) {
	holder, err := f.contracts.GetEtherHolder(ctx)
	if err != nil {
		return nil, err
	}
	batcher := f.queue.batcher
	newCall := func(entries []*entry) l1.Call {
		withdrawals := make([]*opstack.Withdrawal, len(entries))
		for index, e := range entries {
			withdrawals[index] = &e.Withdrawal
		}
		return batcher.NewFinalizeCall(holder, withdrawals)
	}
	return f.planStep(ctx, step{name: "payments", stage: stagePayable, minGas: 70_000, newCall: newCall})
}

func (f *finalizer) planProofs(ctx context.Context) ([]l1.Batch, error) {
	batcher, game := f.queue.batcher, *f.game
	newCall := func(entries []*entry) l1.Call {
		withdrawals := make([]l1.ProvenWithdrawal, len(entries))
		for index, e := range entries {
			withdrawals[index] = l1.ProvenWithdrawal{Withdrawal: &e.Withdrawal, Proof: *e.proof}
		}
		return batcher.NewProveCall(game, withdrawals)
	}
	return f.planStep(ctx, step{
		name: "proofs", stage: stageUnproven, minGas: 200_000, prepareEntries: f.fetchProofs, newCall: newCall,
	})
}

// fetchProofs returns the entries that have a proof against f.game. It can return some together with an error.
func (f *finalizer) fetchProofs(ctx context.Context, entries []*entry) ([]*entry, error) {
	ctx, cancel := context.WithTimeout(ctx, proofTimeout)
	defer cancel()
	game := *f.game
	hasProof := func(e *entry) bool { return e.proof != nil && e.proofRoot == game.Root }
	var group errgroup.Group
	group.SetLimit(proofConcurrency)
	for _, e := range entries {
		if hasProof(e) || e.BlockNumber > game.L2BlockNumber { // A reorganization can have removed its root.
			continue
		}
		group.Go(func() error {
			proof, err := buildProof(ctx, f.rollup, &e.Withdrawal, game)
			if err == nil {
				e.proof, e.proofRoot = &proof, game.Root
			} else if errors.Is(err, opstack.ErrInvalidWithdrawalProof) {
				e.recordFailure(f.queue.head)
			}
			return err
		})
	}
	err := group.Wait()
	return slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return !hasProof(e) }), err
}

// planStep returns batches for the oldest entries whose step succeeds in a simulation, and deducts their gas from
// f.remainingGas. It can return some together with an error.
func (f *finalizer) planStep(ctx context.Context, s step) (batches []l1.Batch, failure error) {
	entries, err := f.queue.findEntries(ctx, s.stage, int(f.remainingGas/s.minGas))
	if err != nil {
		return nil, err
	}
	if s.prepareEntries != nil {
		entries, failure = s.prepareEntries(ctx, entries)
	}
	for count := 0; count < maxSimulationCount && len(entries) > 0; count++ {
		draft, err := f.draftBatch(ctx, s, entries)
		if err != nil {
			return batches, errors.Join(failure, err)
		}
		if len(draft.entries) > 0 {
			f.remainingGas -= draft.totalGas[len(draft.entries)-1]
			batches = append(batches, f.newBatch(s, draft))
		}
		entries = draft.remaining
	}
	return batches, failure
}

// batchDraft is the content of one transaction.
type batchDraft struct {
	entries []*entry
	// totalGas[i] is the gas of a transaction with the entries up to index i.
	totalGas []uint64
	// remaining are the entries for a further transaction.
	remaining []*entry
}

// draftBatch simulates the first of entries, and takes those that succeed while they fit f.remainingGas.
func (f *finalizer) draftBatch(ctx context.Context, s step, entries []*entry) (draft batchDraft, _ error) {
	var sizes []uint64
	var totalSize uint64
	for _, e := range entries {
		size := uint64(len(s.newCall([]*entry{e}).Data))
		if totalSize += size; totalSize > maxCalldataSize {
			break
		}
		sizes = append(sizes, size)
	}
	q := &f.queue
	results, err := q.batcher.MeasureSteps(ctx, q.head.Number, q.caller, s.newCall(entries[:len(sizes)]))
	if err != nil {
		return draft, err
	} else if len(results) == 0 || len(results) > len(sizes) {
		return draft, fmt.Errorf("the simulation of %d %s has %d results", len(sizes), s.name, len(results))
	}
	totalGas := uint64(transactionGas)
	for index, gas := range results {
		e := entries[index]
		if gas == 0 {
			if e.failureCount == 0 {
				f.logger.Warn("a withdrawal fails in a simulation, and waits", "withdrawal", e.hash, "step", s.name)
			}
			e.recordFailure(q.head)
			continue
		}
		if totalGas += max(gas+byteGas*sizes[index], floorByteGas*sizes[index]); totalGas > f.remainingGas {
			return draft, nil
		}
		draft.entries = append(draft.entries, e)
		draft.totalGas = append(draft.totalGas, totalGas)
	}
	draft.remaining = entries[len(results):]
	return draft, nil
}

// newBatch returns a batch that is valid until the next head.
func (f *finalizer) newBatch(s step, draft batchDraft) l1.Batch {
	return l1.Batch{
		ID: fmt.Sprintf("%s from %s", s.name, draft.entries[0].hash), Count: len(draft.entries),
		NewCall: func(_ context.Context, count int) (l1.Call, error) {
			call := s.newCall(draft.entries[:count])
			// The batcher also succeeds with too little gas, so a node's estimate would leave out the last steps.
			call.MinimumGas = draft.totalGas[count-1] + l1.BatcherHeadroom
			return call, nil
		},
		Reserve: f.getReserve(),
	}
}
