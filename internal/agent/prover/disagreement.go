package prover

import (
	"context"
	"errors"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/agent/prover/schedule"
)

const disagreementCheckInterval = 50 * time.Millisecond

// decideDisagreements lets an executor decide between rollup nodes that have no majority, until ctx ends. A receipt
// depends only on the seal and the pre-root, so each one refutes at least one node.
func (p *prover) decideDisagreements(ctx context.Context) error {
	for ticks := time.Tick(disagreementCheckInterval); agent.Receive(ctx, ticks); {
		view, _ := p.Tracker.Watch()
		disagreement, exists := errors.AsType[*agent.DisagreementError](view.Err)
		if !exists || p.pool.getCapacity().SlotCount == 0 {
			continue
		}
		p.Logger.Warn("starting a job to decide between the rollup nodes", "error", disagreement)
		receipt, err := p.pool.computeReceipt(ctx, &schedule.Job{
			Epoch: disagreement.Epoch, Segment: disagreement.Segment,
			InputsRoot: disagreement.InputsRoot, PreRoot: disagreement.PreRoot,
		})
		if err != nil {
			p.waitAfterFailure(ctx, actionJob, err)
			continue
		}
		p.Tracker.RecordReceipt(receipt)
	}
	return nil
}
