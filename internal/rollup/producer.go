package rollup

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group"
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
	// stallTimeout is the time between the searches of a stalled sequencer for a successor.
	stallTimeout = time.Second
)

var errPaused = &protocol.Error{
	Reason: protocol.ReasonOverloaded,
	Message: "block production is paused: " +
		"epoch_limit is reached, retained_epochs epochs are unresolved or no replica has answered",
}

var errReplaced = errors.New("the node is no longer the sequencer")

// producer decides when the sequencer adds blocks to the input log.
type producer struct {
	store         *store
	log           *group.Log
	logger        *slog.Logger
	epochInterval time.Duration
	// epochLimit is the last epoch that may be produced.
	epochLimit atomic.Uint64
}

// getLimit returns the last block that the node could produce.
func (p *producer) getLimit() protocol.Uint64 {
	return p.store.genesis.EpochEndBlock(protocol.Uint64(p.epochLimit.Load()))
}

// produceBlocks adds blocks whenever the node is the sequencer, until ctx ends.
func (p *producer) produceBlocks(ctx context.Context) error {
	for ctx.Err() == nil {
		p.log.RefuseQueued(p.followSchedule(ctx))
		service.Sleep(ctx, commitInterval)
	}
	return nil
}

// followSchedule returns why production has stopped. Each call starts a new schedule, so lost time is not made up.
func (p *producer) followSchedule(ctx context.Context) error {
	var commitDuration time.Duration
	if !p.log.IsSequencer() {
		return errReplaced
	}
	plan := p.startSchedule()
	for p.log.IsSequencer() && ctx.Err() == nil {
		head := p.log.GetView().CommittedBlock
		limit := p.getLimit()
		if head >= limit {
			return errPaused
		}
		dueBlock := min(limit, plan.getDueBlock(time.Now()))
		lastBlock := min(dueBlock, head+p.computeBatchSize(commitDuration))
		if lastBlock > head {
			start := time.Now()
			err := p.log.AppendBlocks(ctx, head, lastBlock)
			commitDuration = time.Since(start)
			// The log stays at most two batches ahead of execution.
			if err != nil || p.store.waitForBlock(ctx, head) != nil {
				break
			}
		}
		if lastBlock == dueBlock {
			service.Sleep(ctx, min(plan.getDelay(time.Now(), lastBlock), stallTimeout))
		}
	}
	return errReplaced
}

// transferWhenStalled gives the leadership away if the node cannot produce a block or admit a transaction, and another
// voter could. Raft elects a node whatever its backlog or chain, and whether or not it reaches a replica. Two
// consecutive searches must agree, because the nodes learn of a higher limit at slightly different times.
func (p *producer) transferWhenStalled(ctx context.Context, checkAdmission func() error) error {
	hadSuccessor := false
	for head := p.log.GetView().CommittedBlock; service.Sleep(ctx, stallTimeout); {
		previousHead := head
		head = p.log.GetView().CommittedBlock
		isStalled := head == previousHead && (head >= p.getLimit() || p.store.head.Load().Number < head)
		var successor string
		if (isStalled || checkAdmission() != nil) && p.log.IsSequencer() {
			successor = p.log.FindSuccessor(ctx, previousHead)
		}
		if successor != "" && hadSuccessor {
			err := p.log.TransferLeadership(ctx, successor)
			p.logger.Warn("the sequencer cannot extend the chain, and transfers its role",
				"to", successor, "error", err)
			p.log.RefuseQueued(errReplaced)
		}
		hadSuccessor = successor != ""
	}
	return nil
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
