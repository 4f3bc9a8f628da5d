package monitor

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"arbiter/internal/audit"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

// recentEpochCount is the number of resolved epochs that a starting monitor compares before it follows new ones.
const recentEpochCount = 8

// addRootChecks compares every resolved claim with the rollup twice: one cursor starts near the newest epoch, and one
// at the end of the history that earlier runs have found correct.
func (m *monitor) addRootChecks(historyRollup *opstack.Client) (*wrongRoots, error) {
	wrong, err := loadWrongRoots(m)
	if err != nil {
		return nil, err
	}
	m.addCheck("save_wrong_root", wrong.saveClaim).getTrigger = wrong.getChanged
	history := &historyCheck{file: getStateFile[protocol.Root](m, "verified_root", statefile.Recompute)}
	history.cursor = rootCursor{monitor: m, rollup: historyRollup, wrong: wrong}
	history.cursor.last, _ = history.file.LoadValue()
	m.addAlertCheck(AlertHistoryUnverified, history.findProblem)

	recent := &rootCursor{monitor: m, rollup: m.Rollup, wrong: wrong}
	recentCheck := m.addCheck(AlertWrongRootResolved, recent.followRecentEpochs)
	recentCheck.getTrigger = func() <-chan struct{} {
		_, changed := m.Tracker.Watch()
		return changed
	}
	m.addCheck("later_roots", (&laterRootCheck{blocked: recent}).compareNewestEpochs)
	return wrong, nil
}

// rootCursor compares resolved epochs in order. One goroutine owns it.
type rootCursor struct {
	monitor *monitor
	rollup  *opstack.Client
	wrong   *wrongRoots
	// last is the root before the next epoch to compare. It has only its epoch if that epoch was skipped.
	last protocol.Root
	// attemptedEpoch is the first epoch of a comparison that runs or has failed, or 0. Other goroutines may read it.
	attemptedEpoch atomic.Uint64
}

func (c *rootCursor) followRecentEpochs(ctx context.Context) error {
	c.attemptedEpoch.CompareAndSwap(0, uint64(c.last.Epoch)) // The last root is compared again first.
	resolvedEpoch, err := c.resetIfHistoryChanged(ctx)
	if err == nil && c.last.Epoch == 0 {
		c.last.Epoch = resolvedEpoch - min(resolvedEpoch, recentEpochCount)
	}
	for err == nil && c.last.Epoch < resolvedEpoch {
		_, err = c.compareNextEpochs(ctx, resolvedEpoch)
	}
	if err == nil {
		c.attemptedEpoch.Store(0)
		c.wrong.recordComparison(1, audit.Comparison{})
	}
	return err
}

// resetIfHistoryChanged returns the last resolved epoch. It moves the cursor to epoch 0 if the arbiter or the rollup
// has replaced the last compared epoch, whose claim ID and root commit to all earlier ones.
func (c *rootCursor) resetIfHistoryChanged(ctx context.Context) (protocol.Uint64, error) {
	summary, err := c.monitor.Arbiter.GetSummary(ctx)
	if err != nil {
		return 0, err
	}
	hasChanged := summary.ResolvedEpoch < c.last.Epoch
	if !hasChanged && c.last.ClaimID != (protocol.Hash{}) {
		hasChanged, err = c.hasLastRootChanged(ctx)
	}
	if hasChanged {
		c.last = protocol.Root{}
	}
	return summary.ResolvedEpoch, err
}

func (c *rootCursor) hasLastRootChanged(ctx context.Context) (bool, error) {
	resolved, err := c.monitor.Arbiter.GetClaim(ctx, c.last.ClaimID)
	switch {
	case err != nil:
		return false, err
	case resolved == nil || resolved.Status != protocol.StatusResolved:
		return true, nil
	case c.wrong.getWrongClaim().HasWrongRoot:
		return false, nil
	}
	computed, err := c.rollup.GetEpochRoot(ctx, c.last.Epoch)
	if errors.Is(err, opstack.ErrPruned) {
		return false, nil
	}
	return err == nil && computed != c.last.Root, err
}

func (c *rootCursor) compareNextEpochs(ctx context.Context, lastEpoch protocol.Uint64) (audit.Comparison, error) {
	firstEpoch := c.last.Epoch + 1
	c.attemptedEpoch.Store(uint64(firstEpoch))
	comparison, err := audit.CompareRoots(ctx, c.monitor.Arbiter, c.rollup, firstEpoch, lastEpoch)
	if err != nil {
		return comparison, fmt.Errorf("compare epoch %d: %w", firstEpoch, err)
	}
	c.wrong.recordComparison(firstEpoch, comparison)
	c.last = comparison.Last
	return comparison, nil
}

// historyCheck compares all epochs, and reports those that no rollup node retains.
type historyCheck struct {
	cursor rootCursor
	// file holds the last root up to which every claim has been compared and is correct.
	file    statefile.File[protocol.Root]
	problem string
}

func (c *historyCheck) findProblem(ctx context.Context) (string, error) {
	resolvedEpoch, err := c.cursor.resetIfHistoryChanged(ctx)
	for err == nil && c.cursor.last.Epoch < resolvedEpoch {
		err = c.compareNextEpochs(ctx, resolvedEpoch)
	}
	return c.problem, err
}

func (c *historyCheck) compareNextEpochs(ctx context.Context, lastEpoch protocol.Uint64) error {
	comparison, err := c.cursor.compareNextEpochs(ctx, lastEpoch)
	if comparison.IsPruned {
		c.problem = fmt.Sprintf("the rollup nodes have pruned epochs up to %d, which this monitor has never compared",
			comparison.Last.Epoch)
	}
	if err != nil || c.problem != "" || c.cursor.wrong.getWrongClaim().Epoch != 0 {
		return err
	}
	return c.file.SaveValue(comparison.Last)
}
