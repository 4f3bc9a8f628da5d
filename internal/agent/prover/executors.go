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
	receipt, err := p.computeReceipt(ctx, &schedule.Job{
		Kind: jobCheck, Epoch: claim.Epoch, Segment: segment,
		InputsRoot: claim.InputsRoot, PreRoot: claim.GetPreRoot(segment),
	}, nil)
	if errors.Is(err, executor.ErrRefused) {
		err = errors.Join(agent.ErrJobRefused, err)
	}
	if err != nil {
		return protocol.Hash{}, err
	}
	return receipt.PostRoot, nil
}

// GetSlotCount implements agent.Executors.
func (p *pool) GetSlotCount() int { return p.getCapacity().SlotCount }
