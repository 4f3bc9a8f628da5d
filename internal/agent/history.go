package agent

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"time"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

const (
	// historyPageSize is the number of roots that are compared concurrently.
	historyPageSize = 8
	// maxHistoryDelay is the time after which the comparison of further pages no longer delays the first proposal.
	// An agent that waited for years of history would leave the current epoch undefended.
	maxHistoryDelay = 250 * time.Millisecond
	// historyPauseFactor is the ratio of idle to working time from then on.
	historyPauseFactor = 9
	// historyRetryInterval keeps the retries of a failing page from using up a node's rate limit.
	historyRetryInterval = 5 * time.Second
)

// historyCheck compares every resolved root with the rollup, newest first, back to the genesis or to the first root
// that the nodes have pruned. One goroutine owns it.
type historyCheck struct {
	tracker *Tracker

	// generation and resetCount are the tracker's values at startTime.
	generation, resetCount uint64
	startTime              time.Time
	// remainingCount is the number of epochs, from 0, that this generation has not visited.
	remainingCount protocol.Uint64
	// compared has one bit for each epoch whose root is correct or pruned.
	compared big.Int
	// hasPrunedRoot is set if one of those bits is for a pruned root.
	hasPrunedRoot bool
	// hasUsedRecord is set once compared has the epochs that the tracker's record covers.
	hasUsedRecord bool
}

// verifyRoots returns nil when the current generation has no root left to compare.
func (h *historyCheck) verifyRoots(ctx context.Context) error {
	for ctx.Err() == nil {
		if err := h.recheckWrongRoot(ctx); err != nil {
			h.recordResult(err)
			return err
		}
		h.followGeneration()
		if h.remainingCount == 0 {
			return nil
		}
		pageStartTime := time.Now()
		err := h.verifyPage(ctx)
		pause := min(historyPauseFactor*time.Since(pageStartTime), time.Second)
		if err != nil && !errors.Is(err, ErrDiverged) {
			pause = historyRetryInterval
		}
		if h.recordResult(err) {
			h.tracker.waitForView(ctx, pause, func(view View) bool { return view.Generation != h.generation })
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// recheckWrongRoot returns an error while the record has a wrong root. It removes one that a restore has undone or that
// the nodes confirm.
func (h *historyCheck) recheckWrongRoot(ctx context.Context) error {
	record := h.tracker.GetHistoryRecord()
	if !record.HasWrongRoot {
		return nil
	}
	epochs, err := h.tracker.arbiter.getEpochs(ctx, record.WrongEpoch, 1)
	if err == nil && len(epochs) == 1 && epochs[0].Root != nil && *epochs[0].Root == record.WrongRoot {
		err = h.tracker.compareRoot(ctx, record.WrongEpoch, record.WrongRoot)
	}
	if err == nil {
		h.tracker.SetHistoryRecord(HistoryRecord{})
	}
	return err
}

func (h *historyCheck) followGeneration() {
	t := h.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if h.resetCount != t.resetCount {
		*h = historyCheck{tracker: t, resetCount: t.resetCount}
	}
	if h.generation != t.view.Generation {
		h.generation = t.view.Generation
		h.remainingCount = t.view.ResolvedEpoch + 1
		h.startTime = time.Now()
	}
	// Within a generation, only the agent's own claims resolve.
	if h.remainingCount == 0 && !h.hasPrunedRoot {
		t.record = HistoryRecord{VerifiedEpoch: t.resolved.LastEpoch, VerifiedClaimID: t.resolved.LastID}
	}
}

// recordResult reports the result of a page to the tracker, and returns whether the chain may be extended.
func (h *historyCheck) recordResult(err error) bool {
	t := h.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.historyErr = err
	if divergence, isDiverged := errors.AsType[*divergenceError](err); isDiverged && divergence.isConfirmed {
		t.record = HistoryRecord{HasWrongRoot: true, WrongEpoch: divergence.epoch, WrongRoot: divergence.resolvedRoot}
	}
	hasComparedEnough := h.remainingCount == 0 || time.Since(h.startTime) >= maxHistoryDelay
	if err == nil && hasComparedEnough && h.generation == t.view.Generation {
		t.view.isVerified = true
	}
	t.extendChain()
	return t.view.isVerified
}

// skipRecordedRoots marks the epochs before the record's as compared. That one shows whether the rollup has changed.
func (h *historyCheck) skipRecordedRoots(ctx context.Context) error {
	record := h.tracker.GetHistoryRecord()
	if h.hasUsedRecord || record.VerifiedEpoch == 0 {
		return nil
	}
	claim, err := h.tracker.arbiter.getClaim(ctx, record.VerifiedClaimID)
	if err != nil {
		return err
	}
	h.hasUsedRecord = true
	if claim != nil && claim.Status == protocol.StatusResolved {
		one := big.NewInt(1)
		mask := new(big.Int).Lsh(one, uint(claim.Epoch))
		h.compared.Or(&h.compared, mask.Sub(mask, one))
	}
	return nil
}

// verifyPage lowers remainingCount by one page, or returns an error.
func (h *historyCheck) verifyPage(ctx context.Context) error {
	if err := h.skipRecordedRoots(ctx); err != nil {
		return err
	}
	for h.remainingCount > 0 && h.compared.Bit(int(h.remainingCount-1)) == 1 {
		h.remainingCount--
	}
	count := min(h.remainingCount, historyPageSize)
	firstEpoch := h.remainingCount - count
	errs, err := h.compareRoots(ctx, firstEpoch, int(count))
	if err != nil {
		return err
	}
	isPruned := false
	for index, comparisonErr := range errs {
		switch {
		case errors.Is(comparisonErr, ErrDiverged):
			return comparisonErr
		case comparisonErr == nil || errors.Is(comparisonErr, opstack.ErrPruned):
			isPruned = isPruned || comparisonErr != nil
			h.hasPrunedRoot = h.hasPrunedRoot || isPruned
			h.compared.SetBit(&h.compared, int(firstEpoch)+index, 1)
		default:
			err = comparisonErr
		}
	}
	if err != nil {
		return err
	}
	h.remainingCount = firstEpoch
	if isPruned {
		h.remainingCount = 0
	}
	return nil
}

// compareRoots returns the result of compareRoot for each epoch of a page.
func (h *historyCheck) compareRoots(ctx context.Context, firstEpoch protocol.Uint64, count int) ([]error, error) {
	if count == 0 {
		return nil, nil
	}
	epochs, err := h.tracker.arbiter.getEpochs(ctx, firstEpoch, count)
	if err != nil {
		return nil, err
	}
	if len(epochs) != count || epochs[count-1].Root == nil {
		return nil, fmt.Errorf("the arbiter no longer has %d resolved roots from epoch %d", count, firstEpoch)
	}
	errs := make([]error, count)
	var comparisons sync.WaitGroup
	for index, epoch := range epochs {
		if h.compared.Bit(int(epoch.Epoch)) == 0 {
			comparisons.Go(func() { errs[index] = h.tracker.compareRoot(ctx, epoch.Epoch, *epoch.Root) })
		}
	}
	comparisons.Wait()
	return errs, nil
}
