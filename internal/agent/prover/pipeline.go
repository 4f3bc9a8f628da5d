package prover

import (
	"context"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/executor"
	"arbiter/protocol"
)

const pipelineInterval = 200 * time.Millisecond

// runPipeline proves each segment of the first unsealed epoch once its blocks are final, until ctx ends.
//
// The schedule does not know of this work. Its jobs follow the seal as always, and the pool sends each to an executor
// that already has the result. Nothing is staked or signed here, so a wrong or lost result costs only time.
func (p *prover) runPipeline(ctx context.Context) error {
	if !p.pool.config.Validity {
		return nil
	}
	var epoch protocol.Uint64
	var segments []finalSegment
	for ticks := time.Tick(pipelineInterval); agent.Receive(ctx, ticks); {
		view, _ := p.Tracker.Watch()
		p.pool.dropPlacements(view.ResolvedEpoch)
		if epoch != view.SealedEpoch+1 {
			epoch = view.SealedEpoch + 1
			segments = nil
		}
		segments = p.appendFinalSegments(ctx, epoch, segments)
		p.pool.placeSegments(ctx, segments)
	}
	return nil
}

// appendFinalSegments stops at the first root that is unknown. The tracker reports unusable rollup nodes.
func (p *prover) appendFinalSegments(
	ctx context.Context, epoch protocol.Uint64, segments []finalSegment,
) []finalSegment {
	ctx, cancel := context.WithTimeout(ctx, agent.RequestTimeout)
	defer cancel()
	for len(segments) < p.Domain.SegmentCount() {
		index := protocol.Uint64(len(segments))
		lastBlock := p.Domain.SegmentEndBlock(epoch, index)
		postRoot, err := p.Rollup.GetFinalizedRoot(ctx, lastBlock)
		if err != nil {
			break
		}
		preRoot, err := p.Rollup.GetFinalizedRoot(ctx, lastBlock-p.Domain.BlocksPerSegment)
		if err != nil {
			break
		}
		job := executor.Job{Epoch: epoch, Segment: index, PreRoot: preRoot, Beneficiary: p.pool.config.RewardAddress}
		segments = append(segments, finalSegment{job: job.RemoveSeal(), postRoot: postRoot})
	}
	return segments
}
