package rollup

import (
	"context"
	"sync/atomic"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/inputlog"
	"arbiter/protocol"
)

const (
	// commitInterval is the time over which blocks share one sync, if blocks are more frequent than that.
	commitInterval = 50 * time.Millisecond
	// maxBatchDuration limits the work that a slow commit adds to the next batch.
	maxBatchDuration = 2 * time.Second
	// batchCost is the work that takes about commitInterval, and blockCost that of an empty block, both in transfers.
	batchCost = 100_000
	blockCost = 20
)

var errPaused = &protocol.Error{
	Reason: protocol.ReasonOverloaded,
	Message: "block production is paused: " +
		"epoch_limit is reached, retained_epochs epochs are unresolved or no replica has answered",
}

// producer decides when the sequencer adds blocks to the input log.
type producer struct {
	store         *store
	log           *inputlog.Log
	epochInterval time.Duration
	// epochLimit is the last epoch that may be produced.
	epochLimit atomic.Uint64
}

// produceBlocks runs until the leader's term ends.
func (p *producer) produceBlocks(ctx context.Context, leader *inputlog.Leader) {
	var commitDuration time.Duration
	plan := p.startSchedule()
	for ctx.Err() == nil {
		head := p.log.GetView().CommittedBlock
		limit := p.store.genesis.EpochEndBlock(protocol.Uint64(p.epochLimit.Load()))
		if head >= limit {
			leader.RefuseQueued(errPaused)
			plan = p.startSchedule() // Time spent paused is not made up.
			service.Sleep(ctx, commitInterval)
			continue
		}
		dueBlock := min(limit, plan.getDueBlock(time.Now()))
		lastBlock := min(dueBlock, head+p.computeBatchSize(commitDuration))
		if lastBlock > head {
			start := time.Now()
			err := leader.AppendBlocks(lastBlock)
			commitDuration = time.Since(start)
			// The log stays at most two batches ahead of execution.
			if err != nil || p.store.waitForBlock(ctx, head) != nil {
				return
			}
		}
		if lastBlock == dueBlock {
			service.Sleep(ctx, plan.getDelay(time.Now(), lastBlock))
		}
	}
}

// computeBatchDuration returns the execution time of one batch. It grows with the duration of a commit, so that a slow
// disk or link costs latency and does not hold the chain below its block rate.
func computeBatchDuration(commitDuration time.Duration) time.Duration {
	return min(max(commitInterval, commitDuration), maxBatchDuration)
}

func (p *producer) computeBatchSize(commitDuration time.Duration) protocol.Uint64 {
	cost := int(batchCost * computeBatchDuration(commitDuration) / commitInterval)
	return protocol.Uint64(max(1, cost/(p.store.config.TransfersPerBlock+blockCost)))
}

func (p *producer) startSchedule() schedule {
	return schedule{
		genesis:       p.store.genesis,
		epochInterval: p.epochInterval,
		startTime:     time.Now(),
		startBlock:    p.log.GetView().CommittedBlock,
	}
}
