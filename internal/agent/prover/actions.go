package prover

import (
	"context"
	"errors"
	"time"

	"arbiter/client"
	"arbiter/internal/agent"
	"arbiter/internal/agent/prover/schedule"
	"arbiter/protocol"
)

// The delays pass before the schedule learns of a failure or of a held proof, because it repeats the action at once.
const (
	retryDelay = 20 * time.Millisecond
	holdDelay  = 100 * time.Millisecond
)

var errProofHeld = errors.New("the proof could release a wrong or unjudged claim")

func (p *prover) startActions(ctx context.Context, actions schedule.Actions) {
	p.changeJobs(actions)
	for _, proof := range actions.Proofs {
		p.workers.Go(func() { p.runProof(ctx, proof) })
	}
	for _, scan := range actions.Scans {
		p.workers.Go(func() { p.runScan(ctx, scan) })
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

func (p *prover) runScan(ctx context.Context, scan *schedule.Scan) {
	result, err := scan.Run(ctx, p.Arbiter)
	if err != nil {
		p.waitAfterFailure(ctx, actionQuery, err)
	}
	p.sendInput(ctx, func() { p.schedule.FinishScan(scan, result) })
}

func (p *prover) runQuery(ctx context.Context, query *schedule.Query) {
	divergences, err := query.Run(ctx, p.Arbiter)
	if err != nil {
		p.waitAfterFailure(ctx, actionQuery, err)
	}
	p.sendInput(ctx, func() { p.schedule.FinishQuery(query, divergences) })
}

func (p *prover) runProof(ctx context.Context, proof *schedule.Proof) {
	result, err := p.submitProof(ctx, proof)
	outcome := schedule.ClassifyOutcome(err)
	switch {
	case err == nil:
		p.metrics.acceptedProofs.WithLabelValues(string(result.Kind)).Inc()
		p.metrics.eliminations.Add(float64(result.EliminatedCount))
		p.Logger.Info("proof accepted",
			"kind", result.Kind, "epoch", uint64(result.Epoch), "eliminated_count", uint64(result.EliminatedCount))
	case outcome == schedule.ProofObsolete:
		// Another proof was first.
	case errors.Is(err, errProofHeld):
		outcome = schedule.ProofHeld
		agent.Receive(ctx, time.After(holdDelay))
	default:
		p.waitAfterFailure(ctx, actionProof, err)
	}
	p.sendInput(ctx, func() {
		p.schedule.FinishProof(proof, outcome)
		// A job can deliver a receipt just after the review that followed the revocation of its executor.
		if client.GetRejection(err) == protocol.ReasonInvalidReceipt {
			p.schedule.ReviewRules(p.pool.isReceiptUsable)
		}
	})
}

func (p *prover) submitProof(ctx context.Context, proof *schedule.Proof) (protocol.Result, error) {
	startTime := time.Now()
	isSafe, err := proof.IsSafe(ctx, p.Arbiter)
	if err != nil {
		return protocol.Result{}, err
	}
	if !isSafe {
		return protocol.Result{}, errProofHeld
	}
	// A claim made after the check reaches its deadline one window later, so the retries should end before that.
	// A cluster that needed longer for the check itself gets time in proportion.
	timeout := max(p.GetParameters().Window()/2, time.Second, 4*time.Since(startTime))
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	if proof.NeedsNewSender {
		// Before rule version 5, an orphaned claim loses its proof, whose repetition counts as a retry. Anyone may send
		// a proof, and its receipts name the beneficiary.
		if _, err := p.Domain.Sign(proof.Submission, protocol.GenerateSigner()); err != nil {
			return protocol.Result{}, err
		}
		return p.Arbiter.Submit(ctx, proof.Submission)
	}
	outcomes, err := p.SubmitAll(ctx, proof.Submission)
	if err != nil {
		return protocol.Result{}, err
	}
	return outcomes[0].Result, outcomes[0].Err
}
