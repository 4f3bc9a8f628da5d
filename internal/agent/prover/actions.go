package prover

import (
	"context"
	"errors"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/agent/prover/schedule"
	"arbiter/protocol"
)

// retryDelay passes before the schedule learns of a failure, because it repeats the action at once.
const retryDelay = 20 * time.Millisecond

var errProofHeld = errors.New("the proof could release a claim that has not been judged")

func (p *prover) startActions(ctx context.Context, actions schedule.Actions) {
	for _, job := range actions.CancelledJobs {
		p.cancelJob[job]()
	}
	for _, job := range actions.StartedJobs {
		jobCtx, cancel := context.WithCancel(ctx)
		p.cancelJob[job] = cancel
		p.metrics.startedJobs[job.Kind].Inc()
		p.workers.Go(func() { p.runJob(ctx, jobCtx, job) })
	}
	for _, proof := range actions.Proofs {
		p.workers.Go(func() { p.runProof(ctx, proof) })
	}
	for _, query := range actions.Queries {
		p.workers.Go(func() { p.runQuery(ctx, query) })
	}
}

func (p *prover) waitAfterFailure(ctx context.Context, action string, err error) {
	if ctx.Err() == nil {
		p.metrics.failures.WithLabelValues(action).Inc()
		p.Logger.Warn("an action failed and will be retried", "action", action, "error", err)
		agent.Receive(ctx, time.After(retryDelay))
	}
}

func (p *prover) runQuery(ctx context.Context, query *schedule.Query) {
	queryCtx, cancel := context.WithTimeout(ctx, agent.RequestTimeout)
	defer cancel()
	divergences, err := p.Arbiter.GetDivergences(queryCtx, query.ReferenceID, query.ClaimIDs)
	if err != nil {
		p.waitAfterFailure(ctx, actionQuery, err)
	}
	p.sendInput(ctx, func() { p.schedule.FinishQuery(query, divergences) })
}

func (p *prover) runJob(ctx, jobCtx context.Context, job *schedule.Job) {
	p.Logger.Info("starting a job", "kind", job.Kind, "epoch", uint64(job.Epoch), "segment", uint64(job.Segment))
	receipt, err := p.pool.computeReceipt(jobCtx, job)
	if err != nil {
		p.waitAfterFailure(jobCtx, actionJob, err)
	}
	p.sendInput(ctx, func() {
		p.cancelJob[job]()
		delete(p.cancelJob, job)
		p.schedule.FinishJob(job, receipt)
	})
	// The proof does not wait for the disk.
	if receipt != nil {
		if err := p.store.saveReceipt(receipt); err != nil {
			p.Logger.Warn("a receipt was not saved", "error", err)
		}
	}
}

func (p *prover) runProof(ctx context.Context, proof *schedule.Proof) {
	result, err := p.submitProof(ctx, proof)
	switch reason := protocol.GetReason(err); {
	case err == nil:
		p.metrics.acceptedProofs.WithLabelValues(string(result.Kind)).Inc()
		p.metrics.eliminations.Add(float64(result.EliminatedCount))
		p.Logger.Info("proof accepted", "kind", result.Kind, "epoch", uint64(result.Epoch), "eliminated_count", uint64(result.EliminatedCount))
	case reason == protocol.ReasonNoFault, reason == protocol.ReasonClaimNotPending, reason == protocol.ReasonAlreadyProven,
		errors.Is(err, errProofHeld):
		// The events that explain this, such as another prover's proof, have not reached the schedule yet.
		agent.Receive(ctx, time.After(retryDelay))
	default:
		p.waitAfterFailure(ctx, actionProof, err)
	}
	p.sendInput(ctx, func() { p.schedule.FinishProof(proof, err == nil) })
}

func (p *prover) submitProof(ctx context.Context, proof *schedule.Proof) (protocol.Result, error) {
	summary, err := p.Arbiter.GetSummary(ctx)
	if err != nil {
		return protocol.Result{}, err
	}
	if !proof.Guard.Permits(summary) {
		return protocol.Result{}, errProofHeld
	}
	// A claim made after the summary reaches its deadline one window later, so the retries must end before that.
	ctx, cancel := context.WithTimeout(ctx, min(max(p.Domain.Window()/2, time.Second), agent.RequestTimeout))
	defer cancel()
	outcomes, err := p.SubmitAll(ctx, proof.Submission)
	if err != nil {
		return protocol.Result{}, err
	}
	return outcomes[0].Result, outcomes[0].Err
}
