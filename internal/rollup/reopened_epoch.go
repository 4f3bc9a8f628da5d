package rollup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/ethereum/go-ethereum/rlp"

	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

const (
	rebuildPollInterval  = time.Second
	rebuildRetryInterval = time.Minute
)

// epochRebuilder executes the pruned or copied epochs that a restore of the arbiter has reopened, because they need
// checkpoints and witnesses. It never changes a served block. All its epochs are those of the store's keys.
type epochRebuilder struct {
	store          *store
	logger         *slog.Logger
	retainedEpochs protocol.Uint64
	// ledger is the one after ledgerEpoch, or nil while no epoch is reopened.
	ledger      chain.Ledger
	ledgerEpoch protocol.Uint64
	// rebuiltEpochs await their second pruning, because the writer prunes each epoch only once in a run.
	rebuiltEpochs []protocol.Uint64
}

func (r *epochRebuilder) run(ctx context.Context) error {
	for service.Sleep(ctx, rebuildPollInterval) {
		if err := r.rebuildEpochs(ctx); err != nil && ctx.Err() == nil {
			r.logger.Warn("cannot rebuild a pruned epoch that is unresolved", "error", err)
			service.Sleep(ctx, rebuildRetryInterval)
		}
	}
	return nil
}

// rebuildEpochs reads the resolved epoch again after each step, so a replica that lags causes little work.
func (r *epochRebuilder) rebuildEpochs(ctx context.Context) error {
	for ctx.Err() == nil {
		resolved := r.store.resolved.Load()
		if resolved == nil {
			return nil
		}
		resolvedEpoch := r.store.layout.EpochOfBlock(resolved.block)
		epoch, err := r.findPrunedEpoch(resolvedEpoch)
		if err := errors.Join(err, r.pruneRebuiltEpochs(resolvedEpoch)); err != nil {
			return err
		}
		switch {
		case epoch == 0:
			if len(r.rebuiltEpochs) == 0 {
				r.ledger = nil
			}
			return nil
		case r.ledger == nil || r.ledgerEpoch >= epoch:
			r.ledger, r.ledgerEpoch = chain.NewLedger(r.store.config.Accounts), 0
			return nil // Just after a snapshot, resolved can be one poll older than that snapshot.
		case r.ledgerEpoch+1 < epoch:
			r.advanceLedger(ctx)
		default:
			if err := r.rebuildEpoch(ctx, epoch); err != nil {
				return err
			}
			r.logger.Info("rebuilt an unresolved epoch", "last_block", uint64(r.store.layout.EpochEndBlock(epoch)))
		}
	}
	return nil
}

// findPrunedEpoch returns the first pruned one of the retainedEpochs after resolvedEpoch, or 0.
func (r *epochRebuilder) findPrunedEpoch(resolvedEpoch protocol.Uint64) (protocol.Uint64, error) {
	s := r.store
	lastEpoch := min(resolvedEpoch+r.retainedEpochs, s.head.Load().Number/s.genesis.BlocksPerEpoch)
	for epoch := resolvedEpoch + 1; epoch <= lastEpoch; epoch++ {
		err := s.readValue(makeEpochKey(epoch, kindCheckpoints, 0), func([]byte) error { return nil })
		if errors.Is(err, errNotFound) {
			return epoch, nil
		} else if err != nil {
			return 0, err
		}
	}
	return 0, nil
}

// pruneRebuiltEpochs deletes those that have resolved to the node's own roots.
func (r *epochRebuilder) pruneRebuiltEpochs(resolvedEpoch protocol.Uint64) (err error) {
	s := r.store
	lastEpoch := min(resolvedEpoch, s.layout.EpochOfBlock(protocol.Uint64(s.matchedBlock.Load())))
	r.rebuiltEpochs = slices.DeleteFunc(r.rebuiltEpochs, func(epoch protocol.Uint64) bool {
		if epoch <= lastEpoch {
			err = errors.Join(err,
				s.db.DeleteRange(makeKey(prefixEpoch, epoch), makeKey(prefixEpoch, epoch+1), pebble.NoSync))
		}
		return epoch <= lastEpoch
	})
	return err
}

// advanceLedger applies one epoch's transfers without hashing. The ledger is invalid once ctx has ended.
func (r *epochRebuilder) advanceLedger(ctx context.Context) {
	layout := &r.store.layout
	r.store.replayTransfers(ctx, r.ledger, layout.EpochEndBlock(r.ledgerEpoch), layout.EpochEndBlock(r.ledgerEpoch+1))
	r.ledgerEpoch++
}

// rebuildEpoch executes the epoch after ledgerEpoch. The checkpoints come last, and mark the epoch as complete.
func (r *epochRebuilder) rebuildEpoch(ctx context.Context, epoch protocol.Uint64) error {
	s := r.store
	parent, parentError := s.getBlock(s.layout.EpochEndBlock(epoch - 1))
	last, lastError := s.getBlock(s.layout.EpochEndBlock(epoch))
	if err := errors.Join(parentError, lastError); err != nil {
		return err
	}
	state, err := chain.OpenState(s.getNode, parent, slices.Clone(r.ledger))
	if err != nil {
		return err
	}
	r.rebuiltEpochs = append(r.rebuiltEpochs, epoch)
	w := &writer{store: s, state: state, batch: s.db.NewBatch()}
	defer w.batch.Close()
	for state.GetHead().Number < last.Number {
		if err := errors.Join(w.repeatBlock(), ctx.Err()); err != nil {
			return err
		}
	}
	if head := state.GetHead(); *head != *last {
		return fmt.Errorf("%w: block %d has hash %s, its execution gives %s",
			chain.ErrStateMismatch, last.Number, last.Hash, head.Hash)
	}
	w.finishEpoch(epoch)
	w.putValue(makeKey(prefixRebuilt, epoch), nil)
	return w.flushBatch()
}

// repeatBlock executes the next block with its stored transactions, and writes what pruning has deleted of it.
func (w *writer) repeatBlock() error {
	parentNumber := w.state.GetHead().Number
	if w.store.findSnapshotBlock(parentNumber) == parentNumber {
		w.putLedger(parentNumber)
		if err := w.flushBatch(); err != nil {
			return err
		}
	}
	inclusions, err := w.store.getInclusions(parentNumber + 1)
	if err != nil {
		return err
	}
	for _, included := range inclusions {
		message, err := included.decodeMessage()
		if err == nil {
			err = w.state.ApplyMessage(message)
		}
		if err != nil {
			return err
		}
	}
	w.transfers = w.store.config.generateTransfers(w.transfers, parentNumber+1)
	block, err := w.state.FinishBlock(w.transfers)
	if err != nil {
		return err
	}
	w.state.TakeNodes() // The store has them, because they are never pruned.
	if block.Number%w.store.genesis.BlocksPerEpoch != 0 {
		w.putEncoded(w.store.makeBlockKey(block.Number), rlp.EncodeToBytes, block)
	}
	w.accumulateHashes(block)
	return nil
}

// flushBatch is commitBatch for data that can be derived again. It leaves the head unchanged.
func (w *writer) flushBatch() error {
	if w.batchErr != nil {
		return w.batchErr
	}
	defer w.batch.Reset()
	return w.batch.Commit(pebble.NoSync)
}
