package prover

import (
	"context"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/agent/prover/schedule"
	"arbiter/protocol"
)

// jobRetryDelay passes before the schedule learns of a failed job, because it repeats the job at once.
const jobRetryDelay = 200 * time.Millisecond

// endedJob has a verified receipt or an error.
type endedJob struct {
	job     *schedule.Job
	receipt *protocol.Receipt
	err     error
}

// changeJobs passes the schedule's jobs, promotions and withdrawals to the pool.
func (p *prover) changeJobs(actions schedule.Actions) {
	for _, job := range actions.CancelledJobs {
		p.pool.withdrawJob(p.jobs[job])
		delete(p.jobs, job)
	}
	var started []*poolJob
	for _, job := range actions.StartedJobs {
		p.Logger.Info("starting a job", "kind", job.Kind, "epoch", uint64(job.Epoch), "segment", uint64(job.Segment))
		p.metrics.startedJobs[job.Kind].Inc()
		p.jobs[job] = p.pool.newJob(job, func(receipt *protocol.Receipt, err error) {
			if err != nil {
				time.AfterFunc(jobRetryDelay, func() { p.endedJobs.Put(endedJob{job: job, err: err}) })
				return
			}
			p.endedJobs.Put(endedJob{job: job, receipt: receipt})
			p.unsavedReceipts.Put(receipt)
		})
		started = append(started, p.jobs[job])
	}
	p.pool.startJobs(started...)
	for _, promotion := range actions.Promotions {
		p.pool.promoteJob(p.jobs[promotion.Job], promotion.Urgency)
	}
}

// finishJobs reports the ended jobs to the schedule. A lost executor can fail thousands, so it logs one error.
func (p *prover) finishJobs() {
	var lastErr error
	failureCount := 0
	for _, ended := range p.endedJobs.TakeAll() {
		if ended.err != nil {
			lastErr = ended.err
			failureCount++
		}
		delete(p.jobs, ended.job)
		p.schedule.FinishJob(ended.job, ended.receipt)
	}
	if failureCount > 0 {
		p.metrics.failures.WithLabelValues(actionJob).Add(float64(failureCount))
		p.Logger.Warn("an action failed and will be retried",
			"action", actionJob, "count", failureCount, "error", lastErr)
	}
}

// saveReceipts stores the new receipts until ctx ends. No proof waits for it.
func (p *prover) saveReceipts(ctx context.Context) error {
	for isRunning := true; isRunning; {
		isRunning = agent.Receive(ctx, p.unsavedReceipts.Ready())
		if err := p.store.saveReceipts(p.unsavedReceipts.TakeAll()...); err != nil {
			p.Logger.Warn("a receipt was not saved", "error", err)
		}
	}
	return nil
}
