package bridge

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	pollInterval   = 200 * time.Millisecond
	requestTimeout = 3 * time.Second
	// pageSize keeps a page of deposits or payouts below the size for which a replica demotes an unbonded client.
	pageSize = 100
	// completeCheckInterval is the longest time between two comparisons of the whole record with the arbiter.
	completeCheckInterval = 10 * time.Minute
	haltLogInterval       = time.Minute
)

// arbiterReader is the part of client.Client that the bridge uses. It returns only roots with a verified certificate.
type arbiterReader interface {
	GetSummary(ctx context.Context) (protocol.Summary, error)
	GetRoots(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.Root], error)
	GetDeposits(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.DepositRecord], error)
	GetPayouts(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.Payout], error)
}

// follower is the only writer of the recorded roots, deposits and payouts.
type follower struct {
	arbiter   arbiterReader
	store     *store
	roots     list[protocol.Root]
	deposits  list[protocol.DepositRecord]
	payouts   list[protocol.Payout]
	lastError atomic.Pointer[error]
}

func newFollower(arbiter arbiterReader, s *store) *follower {
	f := &follower{arbiter: arbiter, store: s}
	f.roots = list[protocol.Root]{
		itemName: "root", store: s, table: tableRoots, getPage: arbiter.GetRoots,
		getNumber: func(root protocol.Root) protocol.Uint64 { return root.Epoch },
		isEqual:   isSameRoot, saveItem: (*transaction).acceptRoot,
	}
	f.deposits = list[protocol.DepositRecord]{
		itemName: "deposit", store: s, table: tableDeposits, getPage: arbiter.GetDeposits,
		getNumber: func(deposit protocol.DepositRecord) protocol.Uint64 { return deposit.Number },
		isEqual:   isIdentical[protocol.DepositRecord], saveItem: (*transaction).recordDeposit,
	}
	f.payouts = list[protocol.Payout]{
		itemName: "payout", store: s, table: tablePayouts, getPage: arbiter.GetPayouts,
		getNumber: func(payout protocol.Payout) protocol.Uint64 { return payout.Number },
		isEqual:   isIdentical[protocol.Payout], saveItem: (*transaction).executePayout,
	}
	f.lastError.Store(&service.ErrStarting)
	return f
}

// isSameRoot ignores the signatures, which differ between replicas and after a change of signers.
func isSameRoot(first, second protocol.Root) bool {
	return first.Root == second.Root && first.ClaimID == second.ClaimID && first.L2BlockNumber == second.L2BlockNumber
}

func (f *follower) checkReadiness() error {
	if err := f.store.getTotals().CheckNotHalted(); err != nil {
		return err
	}
	return *f.lastError.Load()
}

// run follows the arbiter until ctx ends. A halted bridge keeps running, so that it can report the cause.
func (f *follower) run(ctx context.Context, logger *slog.Logger) error {
	if f.store.getTotals().HaltCause == "" {
		contradiction := f.pollArbiter(ctx, logger)
		if contradiction == nil {
			return nil
		}
		if err := f.store.setHaltCause(contradiction.Error()); err != nil {
			return errors.Join(contradiction, err)
		}
	}
	for isRunning := true; isRunning; isRunning = service.Sleep(ctx, haltLogInterval) {
		logger.Error("the bridge has halted and pays nothing until 'arbiter bridge resume' succeeds", "cause", f.store.getTotals().HaltCause)
	}
	return nil
}

// pollArbiter returns the first contradiction, or nil once ctx ends.
func (f *follower) pollArbiter(ctx context.Context, logger *slog.Logger) error {
	var lastCompleteCheck time.Time
	for isRunning := true; isRunning; isRunning = service.Sleep(ctx, pollInterval) {
		isComplete := time.Since(lastCompleteCheck) >= completeCheckInterval
		err := f.synchronizeRecord(ctx, logger, isComplete)
		f.lastError.Store(&err)
		switch {
		case errors.Is(err, ErrContradiction):
			return err
		case err != nil && ctx.Err() == nil:
			logger.Warn("cannot follow the arbiter", "error", err)
			lastCompleteCheck = time.Time{} // The cluster may return restored from a backup.
		case isComplete:
			lastCompleteCheck = time.Now()
		}
	}
	return nil
}

func (f *follower) synchronizeRecord(ctx context.Context, logger *slog.Logger, isComplete bool) error {
	summary, err := f.checkRecord(ctx, isComplete)
	if err != nil {
		return err
	}
	totals := f.store.getTotals()
	// A restore needs every deposit that precedes an executed payout, so deposits are saved before payouts.
	if err := f.roots.extendRecord(ctx, totals.Epoch, summary.ResolvedEpoch); err != nil {
		return err
	}
	if err := f.deposits.extendRecord(ctx, totals.DepositCount, summary.DepositCount); err != nil {
		return err
	}
	if err := f.payouts.extendRecord(ctx, totals.PayoutCount, summary.PayoutCount); err != nil {
		return err
	}
	if summary.ResolvedEpoch > totals.Epoch || summary.PayoutCount > totals.PayoutCount {
		logger.Info("extended the record", "epoch", uint64(summary.ResolvedEpoch), "payout_count", uint64(summary.PayoutCount))
	}
	return nil
}

// checkRecord returns the arbiter's summary if the arbiter agrees with the record. The summary is linearizable, so a
// count below the recorded one is a rollback and not a lagging replica.
func (f *follower) checkRecord(ctx context.Context, isComplete bool) (protocol.Summary, error) {
	summaryContext, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	summary, err := f.arbiter.GetSummary(summaryContext)
	if err != nil {
		return summary, fmt.Errorf("read the arbiter's summary: %w", err)
	}
	totals := f.store.getTotals()
	// A claim ID commits to its parent, so the last root covers all earlier ones.
	if err := f.roots.checkRecord(ctx, totals.Epoch, summary.ResolvedEpoch, false); err != nil {
		return summary, err
	}
	if err := f.deposits.checkRecord(ctx, totals.DepositCount, summary.DepositCount, isComplete); err != nil {
		return summary, err
	}
	return summary, f.payouts.checkRecord(ctx, totals.PayoutCount, summary.PayoutCount, isComplete)
}

// clearHalt resumes a halted bridge if the arbiter agrees with the whole record.
func (f *follower) clearHalt(ctx context.Context) error {
	if _, err := f.checkRecord(ctx, true); err != nil {
		return err
	}
	return f.store.setHaltCause("")
}
