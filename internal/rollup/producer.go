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
	maxBatchSize := protocol.Uint64(max(1, batchCost/(p.store.config.TransfersPerBlock+blockCost)))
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
		lastBlock := min(dueBlock, head+maxBatchSize)
		// The log stays at most two batches ahead of execution.
		if lastBlock > head && (leader.AppendBlocks(lastBlock) != nil || p.store.waitForBlock(ctx, head) != nil) {
			return
		}
		if lastBlock == dueBlock {
			service.Sleep(ctx, plan.getDelay(time.Now(), lastBlock))
		}
	}
}

func (p *producer) startSchedule() schedule {
	return schedule{
		genesis:       p.store.genesis,
		epochInterval: p.epochInterval,
		startTime:     time.Now(),
		startBlock:    p.log.GetView().CommittedBlock,
	}
}
