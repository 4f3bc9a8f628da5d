package rollup

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

// applyLog executes the log's committed blocks until ctx ends. Every node runs it, the sequencer too.
// snapshots may be nil.
func (w *writer) applyLog(ctx context.Context, snapshots *snapshotLoader, withSequencer *disagreement) error {
	// A node that always trails the sequencer never has its newest head, so it keeps one until it has executed it.
	leaderHead := w.log.GetView().SequencerHead
	for ctx.Err() == nil {
		view := w.log.GetView()
		if leaderHead.Number <= w.store.GetHead().Number {
			if err := withSequencer.recordResult(w.store.checkLeaderHead(leaderHead)); err != nil {
				return err
			}
			leaderHead = view.SequencerHead
		}
		if snapshots != nil {
			snapshots.skipBacklog(ctx, view)
		}
		if view.CommittedBlock > w.store.head.Load().Number {
			if err := w.applyBatch(view.CommittedBlock); errors.Is(err, group.ErrUnavailable) {
				service.Sleep(ctx, commitInterval)
			} else if err != nil {
				return err
			}
			continue
		}
		select {
		case <-view.Changed:
		case <-ctx.Done():
		}
	}
	return nil
}

// applyBatch commits the blocks up to lastBlock, or as many of them as fit in one batch.
func (w *writer) applyBatch(lastBlock protocol.Uint64) error {
	head := w.store.head.Load().Number
	page, err := w.log.ReadInputs(head, lastBlock)
	if err != nil {
		return err
	}
	deadline := time.Now().Add(computeBatchDuration(w.commitDuration))
	for number := head + 1; number <= page.LastBlock && time.Now().Before(deadline); number++ {
		var transactions [][]byte
		if len(page.Inputs) > 0 && page.Inputs[0].GetBlock() == uint64(number) {
			transactions = page.Inputs[0].GetTransactions()
			page.Inputs = page.Inputs[1:]
		}
		if err := w.appendBlock(transactions); err != nil {
			return err
		}
	}
	return w.commitBatch()
}

// checkLeaderHead detects a directory that holds another history than the sequencer's, such as that of a node that once
// ran alone.
func (s *store) checkLeaderHead(expected opstack.BlockID) error {
	block, err := s.getBlock(protocol.Uint64(expected.Number))
	if errors.Is(err, errNotFound) || expected == (opstack.BlockID{}) {
		return nil
	}
	if err == nil && block.Hash != expected.Hash {
		return fmt.Errorf("%w: block %d has hash %s, and %s at the sequencer",
			ErrChainMismatch, block.Number, block.Hash, expected.Hash)
	}
	return err
}
