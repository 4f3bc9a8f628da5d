package prover

import (
	"context"
	"errors"

	"arbiter/internal/agent"
	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/executor"
	"arbiter/protocol"
)

// jobCheck is the kind of a job for the tracker, whose receipt may have any post-root.
const jobCheck schedule.JobKind = "check"

// ComputePostRoot implements agent.Executors.
func (p *pool) ComputePostRoot(
	ctx context.Context, claim *agent.Claim, segment protocol.Uint64,
) (protocol.Hash, error) {
	p.logger.Info("starting a job", "kind", jobCheck, "epoch", uint64(claim.Epoch), "segment", uint64(segment))
	j := p.newJob(&schedule.Job{
		Epoch: claim.Epoch, Segment: segment, InputsRoot: claim.InputsRoot, PreRoot: claim.GetPreRoot(segment),
	}, nil)
	j.purpose, j.postRoot = executor.PurposeCheck, nil
	receipt, err := p.computeReceipt(ctx, j)
	if errors.Is(err, executor.ErrRefused) {
		err = errors.Join(agent.ErrJobRefused, err)
	}
	if err != nil {
		return protocol.Hash{}, err
	}
	return receipt.PostRoot, nil
}

// computeReceipt starts a job and waits for its end. It withdraws the job when ctx ends.
func (p *pool) computeReceipt(ctx context.Context, j *poolJob) (*protocol.Receipt, error) {
	ended := make(chan endedJob, 1)
	j.onEnd = func(receipt *protocol.Receipt, err error) { ended <- endedJob{receipt: receipt, err: err} }
	p.startJobs(j)
	select {
	case result := <-ended:
		return result.receipt, result.err
	case <-ctx.Done():
		p.withdrawJob(j)
		return nil, ctx.Err()
	}
}

// GetSlotCount implements agent.Executors.
func (p *pool) GetSlotCount() int { return p.getCapacity().SlotCount }
