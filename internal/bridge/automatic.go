package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// This file releases every withdrawal without a claim. It only submits: the arbiter accepts each withdrawal once, and
// the bridge credits what the arbiter lists. So a repetition, a second bridge or a claim can't cause a second payment.

const (
	// maxPreparedEpochCount bounds the open spools.
	maxPreparedEpochCount = 64
	// concurrentBatchCount is the number of batches that are submitted and not yet in the record. Of those,
	// concurrentSubmissionCount can be ahead of another submission in the arbiter's log.
	concurrentBatchCount      = 16
	concurrentSubmissionCount = 2
	// holdPollInterval is the time between two reads of the header, which is in memory.
	holdPollInterval = 20 * time.Millisecond
	// paymentRetryInterval is the time from a failure to the next attempt.
	paymentRetryInterval = time.Second
)

// errPreparationVoid means that the prepared epochs must be prepared again, from the saved cursor.
var errPreparationVoid = errors.New("a prepared epoch has another certified root, or this bridge must not pay it")

func (f *follower) paysAutomatically() bool {
	rules := f.rules.Load()
	return f.withdrawals != nil && f.hasRole() && rules != nil && rules.RuleVersion >= protocol.RuleVersion5 &&
		!f.isPaidOnL1()
}

// isNeverPaid reports whether the root of epoch is denied or belongs to another payer.
func (t Totals) isNeverPaid(epoch protocol.Uint64) bool {
	return t.hasOtherPayer(epoch) || t.Control.IsDenied(epoch)
}

// getLastPayableEpoch returns the last epoch whose hold has ended and that is not denied, or 0.
func (t Totals) getLastPayableEpoch() protocol.Uint64 {
	// The subtraction turns the zero of an unset epoch into the largest value.
	return min(t.ClearedEpoch, t.Control.DeniedEpoch-1, t.SuccessorEpoch-1)
}

// countOverdueEpochs returns the number of epochs that have passed the hold and whose automatic payment is incomplete.
func (f *follower) countOverdueEpochs() protocol.Uint64 {
	recorded := f.store.getHeader()
	if !f.paysAutomatically() || recorded.Control.Paused {
		return 0
	}
	lastEpoch := recorded.getLastPayableEpoch()
	return lastEpoch - min(lastEpoch, protocol.Uint64(f.paidEpoch.Load()))
}

// payAutomatically prepares and pays one epoch after another until ctx ends.
func (f *follower) payAutomatically(ctx context.Context) {
	for f.withdrawals != nil && ctx.Err() == nil {
		group, groupContext := errgroup.WithContext(ctx)
		queue := make(chan *preparedEpoch, maxPreparedEpochCount)
		group.Go(func() error { return f.prepareEpochs(groupContext, queue) })
		group.Go(func() error { return f.payEpochs(groupContext, queue) })
		if err := group.Wait(); ctx.Err() == nil {
			f.logger.Warn("reading the unpaid withdrawals again", "error", err)
		}
		for prepared := range queue {
			prepared.spool.close()
		}
		service.Sleep(ctx, paymentRetryInterval)
	}
}

// prepareEpochs fills queue from the saved cursor on, and closes it when ctx ends.
func (f *follower) prepareEpochs(ctx context.Context, queue chan<- *preparedEpoch) error {
	defer close(queue)
	cursor := f.store.getHeader().PaidUntil
	f.paidEpoch.Store(uint64(cursor.Epoch))
	return service.NewPoller(service.PollerOptions{
		Task: "reading withdrawals", Logger: f.logger, Interval: pollInterval,
	}, func(ctx context.Context) error {
		for {
			prepared, err := f.prepareEpoch(ctx, cursor)
			if errors.Is(err, errNothingToPrepare) {
				return nil
			} else if err != nil {
				service.Sleep(ctx, paymentRetryInterval)
				return err
			}
			select {
			case queue <- prepared:
				cursor = prepared.end
			case <-ctx.Done():
				prepared.spool.close()
				return nil
			}
		}
	}).Run(ctx)
}

// payEpochs returns errPreparationVoid, or nil once ctx ends.
func (f *follower) payEpochs(ctx context.Context, queue <-chan *preparedEpoch) error {
	for prepared := range queue {
		paymentContext, cancel := context.WithCancel(ctx)
		err := service.NewPoller(service.PollerOptions{
			Task: "paying withdrawals", Logger: f.logger, Interval: pollInterval, FatalError: errPreparationVoid,
		}, func(ctx context.Context) error {
			err := f.payEpoch(ctx, prepared)
			if err == nil {
				cancel()
			}
			return err
		}).Run(paymentContext)
		cancel()
		prepared.spool.close()
		if err != nil || ctx.Err() != nil {
			return err
		}
	}
	return nil
}

// payEpoch returns nil once the record has a release for each prepared withdrawal, and has saved the cursor.
func (f *follower) payEpoch(ctx context.Context, prepared *preparedEpoch) error {
	err := service.WaitUntil(ctx, holdPollInterval, func() error {
		err := f.checkIsPayable(prepared)
		if errors.Is(err, errPreparationVoid) {
			return service.MarkPermanent(err)
		}
		return err
	})
	if err != nil {
		return err
	}
	if len(prepared.batches) > 0 {
		if err := f.payBatches(ctx, prepared); err != nil {
			return fmt.Errorf("epoch %d: %w", prepared.end.Epoch, err)
		}
		f.logger.Info("paid the withdrawals of an epoch", "epoch", uint64(prepared.end.Epoch))
	}
	if prepared.end.Count != f.store.getHeader().PaidUntil.Count {
		err = f.store.updateState(func(t *transaction) error {
			t.header.PaidUntil = prepared.end
			return nil
		})
	}
	if err == nil {
		f.paidEpoch.Store(uint64(prepared.end.Epoch))
	}
	return err
}

// checkIsPayable returns nil if the bridge would accept a claim against the root of prepared now.
func (f *follower) checkIsPayable(prepared *preparedEpoch) error {
	epoch, recorded := prepared.end.Epoch, f.store.getHeader()
	if recorded.isNeverPaid(epoch) {
		return errPreparationVoid
	} else if epoch > recorded.Epoch {
		return errHoldActive
	}
	root, err := readValue[acceptedRoot](f.store, tableRoots.makeNumberKey(epoch))
	switch {
	case err != nil:
		return err
	case root.Root.Root != prepared.outputRoot:
		return errPreparationVoid
	case f.clock.ComputeHoldLeft(root.HoldStart, f.hold) > 0:
		return errHoldActive
	case epoch > recorded.ClearedEpoch:
		if !recorded.Control.Paused {
			f.releasePoller.Wake() // It asks a majority of the replicas before it ends a hold.
		}
		return errHoldActive
	}
	return cmp.Or(f.checkControl(epoch), f.checkCanPay())
}

var errHoldActive = protocol.Errorf(ReasonHoldActive, "the root has not passed the hold")

// payBatches removes the batches that it has completed from prepared.
func (f *follower) payBatches(ctx context.Context, prepared *preparedEpoch) error {
	if f.isPortalReported(ctx) {
		return errors.New("a majority of the replicas reports a portal")
	}
	// Each bridge begins at another batch, so that few are submitted twice.
	bridges := f.rules.Load().Parameters.Bridges
	firstIndex := max(0, slices.Index(bridges, f.signer.Address())) * len(prepared.batches) / max(1, len(bridges))
	batches := slices.Concat(prepared.batches[firstIndex:], prepared.batches[:firstIndex])
	submissionSlots := make(chan struct{}, concurrentSubmissionCount)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(concurrentBatchCount)
	for index := 0; index < len(batches) && ctx.Err() == nil; index++ {
		group.Go(func() error {
			err := f.payBatch(ctx, prepared, batches[index], submissionSlots)
			if err == nil {
				batches[index].size = 0
			}
			return err
		})
	}
	err := group.Wait()
	prepared.batches = slices.DeleteFunc(batches, func(batch extent) bool { return batch.size == 0 })
	if len(prepared.batches) > 0 {
		return cmp.Or(err, ctx.Err())
	}
	return nil
}

// payBatch returns nil only if the record has each release, because one replica can report any outcome.
func (f *follower) payBatch(ctx context.Context, prepared *preparedEpoch, batch extent, slots chan struct{}) error {
	slots <- struct{}{}
	releases, err := f.submitBatch(ctx, prepared, batch)
	<-slots
	if err != nil || len(releases) == 0 {
		return err
	}
	if err := f.releasePoller.RequestRound(ctx); err != nil {
		return err
	}
	if releases, err = f.store.removeRecorded(releases, releaseSpent); err == nil && len(releases) > 0 {
		return fmt.Errorf("the arbiter has accepted withdrawal %s, but lists no valid release of it",
			releases[0].WithdrawalHash)
	}
	return err
}

// submitBatch submits the releases of batch that the record lacks, and returns them.
func (f *follower) submitBatch(
	ctx context.Context, prepared *preparedEpoch, batch extent,
) (releases []protocol.Release, err error) {
	if releases, err = prepared.spool.readReleases(batch); err == nil {
		releases, err = f.store.removeRecorded(releases, releaseSpent)
	}
	if err := cmp.Or(err, ctx.Err(), f.checkIsPayable(prepared)); err != nil || len(releases) == 0 {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, waitTimeout)
	defer cancel()
	return releases, f.getSubmitter().submitBatch(ctx, releases)
}
