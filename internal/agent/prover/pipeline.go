package prover

import (
	"context"
	"time"

	"arbiter/internal/agent"
	"arbiter/internal/executor"
	"arbiter/protocol"
)

const pipelineInterval = 200 * time.Millisecond

// runPipeline proves the blocks of the first unsealed epoch as they become final, until ctx ends.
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
		p.pool.placeSegments(segments)
	}
	return nil
}

// appendFinalSegments stops at the first root that is unknown, so only the last segment can lack its post-root. The
// tracker reports unusable rollup nodes.
func (p *prover) appendFinalSegments(
	ctx context.Context, epoch protocol.Uint64, segments []finalSegment,
) []finalSegment {
	ctx, cancel := context.WithTimeout(ctx, agent.RequestTimeout)
	defer cancel()
	segmentCount := p.Domain.SegmentCount()
	for len(segments) < segmentCount || segments[segmentCount-1].postRoot == nil {
		index := protocol.Uint64(len(segments))
		root, err := p.Rollup.GetFinalizedRoot(ctx, p.Domain.EpochEndBlock(epoch-1)+index*p.Domain.BlocksPerSegment)
		if err != nil {
			break
		}
		if index > 0 {
			segments[index-1].postRoot = &root
		}
		if len(segments) < segmentCount {
			job := executor.Job{Epoch: epoch, Segment: index, PreRoot: root, Beneficiary: p.pool.config.RewardAddress}
			segments = append(segments, finalSegment{job: job.RemoveSeal()})
		}
	}
	return segments
}
