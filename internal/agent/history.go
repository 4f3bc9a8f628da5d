package agent

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync"
	"time"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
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
	// divergedEpoch is at or before a wrong root, or nil. The chain stays unverified until the check has passed it.
	divergedEpoch *protocol.Uint64
}

// verifyRoots returns nil when the current generation has no root left to compare.
func (h *historyCheck) verifyRoots(ctx context.Context) error {
	for ctx.Err() == nil {
		h.followGeneration()
		if h.remainingCount == 0 {
			return nil
		}
		pageStartTime := time.Now()
		err := h.verifyPage(ctx)
		isVerified := h.recordResult(err)
		if err != nil {
			return err
		}
		if isVerified {
			service.Sleep(ctx, min(historyPauseFactor*time.Since(pageStartTime), time.Second))
		}
	}
	return ctx.Err()
}

func (h *historyCheck) followGeneration() {
	t := h.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if h.resetCount != t.resetCount {
		h.resetCount = t.resetCount
		h.compared.SetUint64(0)
	}
	if h.generation != t.view.Generation {
		h.generation = t.view.Generation
		h.remainingCount = t.view.ResolvedEpoch + 1
		h.startTime = time.Now()
	}
}

// recordResult reports the result of a page to the tracker, and returns whether the chain may be extended.
func (h *historyCheck) recordResult(err error) bool {
	t := h.tracker
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if h.generation != t.view.Generation {
		return false
	}
	switch {
	case errors.Is(err, ErrDiverged):
		t.historyErr = err
		if t.view.isVerified {
			t.discardChain()
		}
	case h.divergedEpoch != nil:
	case err != nil:
		t.historyErr = err
	case h.remainingCount == 0 || time.Since(h.startTime) >= maxHistoryDelay:
		t.historyErr = nil
		t.view.isVerified = true
	}
	t.extendChain()
	return t.view.isVerified
}

// verifyPage lowers remainingCount by one page, or returns an error.
func (h *historyCheck) verifyPage(ctx context.Context) error {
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
			h.divergedEpoch = &firstEpoch
			return comparisonErr
		case comparisonErr == nil || errors.Is(comparisonErr, opstack.ErrPruned):
			isPruned = isPruned || comparisonErr != nil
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
	} else if h.divergedEpoch != nil && firstEpoch <= *h.divergedEpoch {
		h.divergedEpoch = nil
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

// compareRoot returns nil as soon as one node confirms a resolved root. Otherwise it joins the nodes' errors.
func (t *Tracker) compareRoot(ctx context.Context, epoch protocol.Uint64, resolvedRoot protocol.Hash) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes, timeout := t.selectHistoryNodes()
	results := make(chan error, len(nodes))
	for _, node := range nodes {
		go func() {
			root, err := node.GetEpochRoot(ctx, epoch)
			if err == nil && root != resolvedRoot {
				err = fmt.Errorf("%w: epoch %d resolved to %s, but %s computes %s",
					ErrDiverged, epoch, resolvedRoot, node, root)
			}
			results <- err
		}()
	}
	var errs []error
	for range nodes {
		err := <-results
		if err == nil {
			return nil
		}
		if errors.Is(err, ErrDiverged) || errors.Is(err, opstack.ErrPruned) {
			time.AfterFunc(timeout, cancel)
		}
		errs = append(errs, err)
	}
	return errors.Join(errs...)
}

// selectHistoryNodes omits the nodes that contradict the last resolved root, if another one confirms it.
func (t *Tracker) selectHistoryNodes() (nodes []RollupNode, comparisonTimeout time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var contradicting []RollupNode
	isConfirmed := false
	for _, s := range t.sources {
		root, isKnown := s.roots[t.resolved.LastEpoch]
		if isKnown && root != t.resolved.LastRoot {
			contradicting = append(contradicting, s.node)
			continue
		}
		nodes = append(nodes, s.node)
		isConfirmed = isConfirmed || isKnown
	}
	if !isConfirmed {
		nodes = append(nodes, contradicting...)
	}
	return nodes, t.getComparisonTimeout()
}
