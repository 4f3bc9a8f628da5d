package prover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/executor"
	"arbiter/protocol"
)

const (
	progressCheckInterval = 100 * time.Millisecond
	// offerRetryInterval is the time after which an executor that was unavailable or had no data can get the job again.
	offerRetryInterval = time.Second
)

var errJobWithdrawn = errors.New("the schedule no longer needs the job")

// dispatch is one job and its attempts, each on another executor. One goroutine owns it.
//
// A job that advances is never restarted, however long it takes. While no attempt advances, the job is offered to the
// other executors, and the first valid receipt wins.
type dispatch struct {
	pool     *pool
	job      *schedule.Job
	urgency  schedule.Urgency
	attempts []*attempt
	finished chan *attempt
	// busy holds the executors that had no slot in the current offer.
	busy []*member
	// failed maps each executor that has failed the job to the earliest time of its next offer.
	failed  map[*member]time.Time
	lastErr error
}

// computeReceipt returns a job's verified receipt. It fails when ctx ends or every usable executor has failed.
// promoted delivers each change of its urgency.
func (p *pool) computeReceipt(
	ctx context.Context, job *schedule.Job, promoted <-chan schedule.Urgency,
) (*protocol.Receipt, error) {
	d := &dispatch{pool: p, job: job, finished: make(chan *attempt, len(p.members)), failed: map[*member]time.Time{}}
	d.urgency = job.Urgency
	defer d.cancelAttempts(ctx)
	ticker := time.NewTicker(progressCheckInterval)
	defer ticker.Stop()
	d.offerJob(ctx)
	for len(d.attempts) > 0 {
		select {
		case a := <-d.finished:
			d.finishAttempt(ctx, a)
			if a.err == nil {
				return &a.receipt, nil
			}
		case d.urgency = <-promoted:
			// A new call states the urgency. That is not worth the loss of a job that ends with its call.
			for _, a := range d.attempts {
				if p.outlastsCalls(a.member) {
					a.cancel(nil)
				}
			}
		case <-ticker.C:
			d.checkProgress(ctx)
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, cmp.Or(ctx.Err(), d.lastErr, errNoExecutor)
}

// offerJob asks the next executor for a free slot, or queues the job there if it plans for all slots. If none has a
// slot and every attempt has stalled, the job waits in the queue of the first.
//
// A failed executor is asked again only beside an open attempt, so that the dispatch can fail.
func (d *dispatch) offerJob(ctx context.Context) {
	var excluded []*member
	for m, retryTime := range d.failed {
		if len(d.attempts) == 0 || time.Now().Before(retryTime) {
			excluded = append(excluded, m)
		}
	}
	for _, a := range d.attempts {
		excluded = append(excluded, a.member)
	}
	m := d.pool.selectMember(d.pool.describeRequest(d.job), slices.Concat(excluded, d.busy))
	isQueued := m == nil && d.pool.areAllStalled(d.attempts)
	if m != nil {
		isQueued = d.pool.isPlanner(m)
	} else if isQueued {
		m = d.pool.selectMember(d.pool.describeRequest(d.job), excluded)
	}
	if m != nil {
		options := executor.ProveOptions{NoWait: !isQueued, DueEpoch: d.urgency.DueEpoch}
		if d.job.Kind == jobCheck {
			options.Purpose = executor.PurposeCheck
		} else if d.urgency.IsOptional {
			options.Purpose = executor.PurposeOptional
		}
		d.attempts = append(d.attempts, d.pool.startAttempt(ctx, d.job, m, options, d.finished))
	}
}

func (d *dispatch) finishAttempt(ctx context.Context, a *attempt) {
	d.attempts = slices.DeleteFunc(d.attempts, func(other *attempt) bool { return other == a })
	d.pool.releaseAttempt(a, a.err)
	switch {
	case a.err == nil || ctx.Err() != nil:
		return
	case errors.Is(a.err, executor.ErrBusy):
		d.busy = append(d.busy, a.member)
	case !errors.Is(a.err, context.Canceled):
		delay := penaltyDuration
		if errors.Is(a.err, executor.ErrUnavailable) || errors.Is(a.err, executor.ErrNoData) {
			delay = offerRetryInterval
		}
		d.failed[a.member] = time.Now().Add(delay)
		d.lastErr = fmt.Errorf("epoch %d segment %d on executor %s: %w",
			d.job.Epoch, d.job.Segment, a.member.address, a.err)
	}
	if len(d.attempts) == 0 || errors.Is(a.err, executor.ErrBusy) {
		d.offerJob(ctx)
	}
}

func (d *dispatch) checkProgress(ctx context.Context) {
	states := make([]attemptState, len(d.attempts))
	for index, a := range d.attempts {
		states[index] = d.pool.checkAttempt(a)
	}
	switch {
	case slices.Contains(states, attemptAdvancing):
		d.cancelRedundantAttempts(states)
	case !slices.Contains(states, attemptStarting):
		d.busy = nil
		d.offerJob(ctx)
	}
}

// cancelRedundantAttempts requires that an attempt advances. It cancels a queued attempt, and those that have started
// after a proving one and still wait for their data, so that a slow rollup node costs no second proof.
func (d *dispatch) cancelRedundantAttempts(states []attemptState) {
	hasEarlierProof := false
	for index, a := range d.attempts {
		isProving := a.isProving()
		if states[index] == attemptQueued || (hasEarlierProof && !isProving) {
			a.cancel(nil)
		}
		hasEarlierProof = hasEarlierProof || (isProving && states[index] == attemptAdvancing)
	}
}

// cancelAttempts withdraws the job, unless the prover stops: the executor then continues it for the prover's restart.
func (d *dispatch) cancelAttempts(ctx context.Context) {
	for _, a := range d.attempts {
		d.pool.releaseAttempt(a, context.Canceled)
		if ctx.Err() == nil || errors.Is(context.Cause(ctx), errJobWithdrawn) {
			go d.pool.withdrawJob(context.WithoutCancel(ctx), d.job, a.member)
		}
	}
}
