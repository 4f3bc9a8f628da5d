package prover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/executor"
	"arbiter/internal/fleet"
	"arbiter/protocol"
)

const (
	// stallTimeout is the time without progress after which a job is offered to the other executors.
	stallTimeout = time.Second
	// maxFetchDuration is the time after which a job that still downloads is offered to them too. A faulty rollup node
	// can send data forever.
	maxFetchDuration = time.Minute
	// maxProofTimeFactor times the fastest executor's proof time, plus maxFetchDuration, is that time for any stage.
	// A faulty executor can report progress forever.
	maxProofTimeFactor = 4
	penaltyDuration    = time.Minute
)

var (
	errWrongReceipt = errors.New("the receipt does not state the job's transition")
	errNoProgress   = errors.New("the job made no progress")
)

type attemptState int

const (
	// attemptStarting has not reported progress yet or waits in a moving queue, and is not overdue.
	attemptStarting attemptState = iota
	attemptQueued
	attemptAdvancing
	attemptStalled
)

// attempt is one call for a job on one executor.
type attempt struct {
	member *member
	cancel context.CancelCauseFunc
	rank   fleet.Rank
	// isStalled is the attempt's part of member.stalledCount. The pool's mutex guards it and yieldTime.
	isStalled bool
	// yieldTime is when the attempt began, or last waited behind a more urgent job of this prover.
	yieldTime time.Time
	// receipt and err are set before the attempt is reported as finished.
	receipt protocol.Receipt
	err     error

	mutex    sync.Mutex
	progress executor.Progress
	// startTime is when the attempt left the queue, and progressTime when its work last changed.
	startTime, progressTime time.Time
	// firstStartTime is when the attempt first reported a slot. Unlike startTime, no later message resets it.
	firstStartTime time.Time
}

func (p *pool) describeRequest(job *schedule.Job) executor.Job {
	return executor.Job{
		Epoch: job.Epoch, Segment: job.Segment, InputsRoot: job.InputsRoot, PreRoot: job.PreRoot,
		Beneficiary: p.config.RewardAddress,
	}
}

// startAttempt calls an executor, and sends the attempt to finished when the call has returned.
func (p *pool) startAttempt(
	ctx context.Context, job *schedule.Job, m *member, options executor.ProveOptions, finished chan<- *attempt,
) *attempt {
	a := &attempt{member: m, startTime: time.Now(), progressTime: time.Now(), yieldTime: time.Now()}
	a.rank.Epoch = cmp.Or(options.DueEpoch, job.Epoch)
	if options.Purpose == executor.PurposeOptional {
		a.rank.Class = fleet.ClassOptional
	}
	p.mutex.Lock()
	m.attemptCounts[a.rank]++
	p.mutex.Unlock()
	ctx, a.cancel = context.WithCancelCause(ctx)
	options.OnProgress = a.recordProgress
	go func() {
		a.receipt, a.err = m.client.ProveWithOptions(ctx, p.describeRequest(job), options)
		if a.err == nil {
			a.err = p.verifyReceipt(job, &a.receipt)
		} else if errors.Is(context.Cause(ctx), errNoProgress) {
			a.err = context.Cause(ctx)
		}
		finished <- a
	}()
	return a
}

// outlastsCalls reports whether this prover's jobs on m continue after their calls, until they are withdrawn.
func (p *pool) outlastsCalls(m *member) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return m.info.Fleet.SlotCount > 0 && p.config.hasCertificate()
}

// withdrawJob ignores a failure, after which the executor ends the job a few seconds later.
func (p *pool) withdrawJob(ctx context.Context, job *schedule.Job, m *member) {
	if p.outlastsCalls(m) {
		ctx, cancel := context.WithTimeout(ctx, stallTimeout)
		defer cancel()
		_ = m.client.Withdraw(ctx, p.describeRequest(job))
	}
}

func (a *attempt) recordProgress(progress executor.Progress) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if progress.Stage == executor.StageQueued {
		a.startTime = time.Now()
	}
	// A guest's heartbeats are empty until the executor has checked its bond.
	if progress.Stage != executor.StageQueued && progress != (executor.Progress{}) && a.firstStartTime.IsZero() {
		a.firstStartTime = time.Now()
	}
	if progress != a.progress {
		a.progress = progress
		a.progressTime = time.Now()
	}
}

func (a *attempt) isProving() bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.progress.Stage == executor.StageProving
}

// checkAttempt returns an attempt's state, and cancels it if it has made no progress for the executor's timeout.
func (p *pool) checkAttempt(a *attempt) attemptState {
	a.mutex.Lock()
	progress := a.progress
	progressTime := a.progressTime
	idleTime := time.Since(progressTime)
	isFetchOverdue := progress.Stage == executor.StageFetching && time.Since(a.startTime) >= maxFetchDuration
	firstStartTime := a.firstStartTime
	a.mutex.Unlock()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	m := a.member
	isQueued := progress.Stage == executor.StageQueued
	if isQueued && m.hasAttemptBefore(a.rank) {
		a.yieldTime = time.Now()
	}
	maxDuration := p.getMaxJobDuration(m)
	isLate := time.Since(a.yieldTime) >= maxDuration
	isOverdue := isFetchOverdue || (isLate && !firstStartTime.IsZero() && time.Since(firstStartTime) >= maxDuration)
	p.setStalled(a, (isOverdue || idleTime >= m.getStallTimeout()) && !isQueued)
	if !isQueued && progressTime.After(m.progressTime) {
		m.progressTime = progressTime
	}
	// The other executors have no further slot for a job in a queue that moves. Its first job waits for one task.
	isQueueMoving := p.plansForAllSlots(m) &&
		min(idleTime, time.Since(m.progressTime)) < m.getProofTime()+m.getStallTimeout()
	// A faulty planner can pretend that forever. The schedule queues only a few rounds of equally urgent jobs.
	if isQueued && isQueueMoving && isLate {
		isQueueMoving, m.penaltyEndTime = false, time.Now().Add(penaltyDuration)
	}
	switch {
	case a.isStalled:
		if timeout := max(time.Duration(p.config.JobTimeout), m.timeout); idleTime >= timeout {
			m.timeout = 2 * timeout
			a.cancel(fmt.Errorf("%w for %s", errNoProgress, timeout))
		}
		return attemptStalled
	case isQueued && !isQueueMoving:
		return attemptQueued
	case isQueued || progress.Work == 0:
		return attemptStarting
	}
	return attemptAdvancing
}

// getMaxJobDuration returns the time after which a job on m is overdue. It requires the pool's mutex.
func (p *pool) getMaxJobDuration(m *member) time.Duration {
	proofTime := m.getProofTime()
	for _, other := range p.members {
		if other.err == nil {
			proofTime = min(proofTime, other.getProofTime())
		}
	}
	return maxFetchDuration + maxProofTimeFactor*proofTime
}

func (p *pool) areAllStalled(attempts []*attempt) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !slices.ContainsFunc(attempts, func(a *attempt) bool { return !a.isStalled })
}

// setStalled requires the pool's mutex.
func (p *pool) setStalled(a *attempt, isStalled bool) {
	if a.isStalled == isStalled {
		return
	}
	a.isStalled = isStalled
	if isStalled {
		a.member.stalledCount++
	} else {
		a.member.stalledCount--
	}
	p.notifyCapacityChange()
}

// releaseAttempt ends an attempt with a result. After a failure the executor gets no new job until its next health
// check passes. If that check would not have shown the failure, the executor also gets a penalty.
func (p *pool) releaseAttempt(a *attempt, err error) {
	a.cancel(nil)
	a.mutex.Lock()
	duration := time.Since(a.startTime)
	a.mutex.Unlock()

	p.mutex.Lock()
	defer p.mutex.Unlock()
	m := a.member
	if m.attemptCounts[a.rank]--; m.attemptCounts[a.rank] == 0 {
		delete(m.attemptCounts, a.rank)
	}
	hasFailed := err != nil && !errors.Is(err, executor.ErrBusy) && !errors.Is(err, context.Canceled)
	switch {
	case err == nil:
		m.jobDuration = max(duration, m.jobDuration-m.jobDuration/8)
	case (hasFailed || a.isStalled) && !errors.Is(err, executor.ErrUnavailable):
		m.penaltyEndTime = time.Now().Add(penaltyDuration)
	}
	if hasFailed {
		p.setError(m, err)
	}
	p.setStalled(a, false)
}

// verifyReceipt reports a contradiction, because either the executor or the prover's view is wrong then.
func (p *pool) verifyReceipt(job *schedule.Job, receipt *protocol.Receipt) error {
	if err := p.verifySigner(receipt); err != nil {
		return err
	}
	if job.Kind == jobCheck {
		job = new(*job)
		job.PostRoot = receipt.PostRoot
	}
	if job.IsProvenBy(receipt) && receipt.Beneficiary == p.config.RewardAddress {
		return nil
	}
	p.reportContradiction(job.Epoch)
	return fmt.Errorf("%w: it has postRoot %s, expected %s", errWrongReceipt, receipt.PostRoot, job.PostRoot)
}

// verifySigner returns an error unless an executor of the parameters in force has signed the receipt.
func (p *pool) verifySigner(receipt *protocol.Receipt) error {
	signer, err := p.domain.RecoverReceiptSigner(receipt)
	if err != nil {
		return err
	}
	return p.checkKey(signer)
}

// isReceiptUsable reports whether a stored receipt would be accepted and names the prover's beneficiary.
func (p *pool) isReceiptUsable(receipt *protocol.Receipt) bool {
	return receipt.Beneficiary == p.config.RewardAddress && p.verifySigner(receipt) == nil
}
