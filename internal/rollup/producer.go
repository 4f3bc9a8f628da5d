package rollup

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

const (
	// commitInterval is the time over which blocks share one sync, if blocks are more frequent than that.
	commitInterval      = 50 * time.Millisecond
	maxMessagesPerBlock = 16
	maxQueuedMessages   = 256
)

// The reasons, other than chain.ErrInvalidTransaction, for which a transaction is not included.
var (
	errQueueFull = fmt.Errorf("%d transactions are waiting for a block; retry", maxQueuedMessages)
	errPaused    = errors.New("block production is paused: epoch_limit is reached, retained_epochs epochs are unresolved or no replica has answered")
)

// request is a message that waits for a block. result receives nil once the block is durable, or else the rejection.
type request struct {
	message   *chain.Message
	rejection error
	result    chan error
}

// producer decides when blocks are produced and which messages they hold.
type producer struct {
	writer        *writer
	epochInterval time.Duration
	requests      chan *request
	// epochLimit is the last epoch that may be produced.
	epochLimit atomic.Uint64
	// completions is signalled after the last block of an epoch has become visible.
	completions chan struct{}
}

func newProducer(writer *writer, epochInterval time.Duration) *producer {
	return &producer{
		writer: writer, epochInterval: epochInterval,
		requests: make(chan *request, maxQueuedMessages), completions: make(chan struct{}, 1),
	}
}

// includeMessage returns nil once a durable block holds message. If ctx ends first, a block may still include it.
func (p *producer) includeMessage(ctx context.Context, message *chain.Message) error {
	// This check keeps replays and unfunded senders out of the queue.
	if err := message.CheckSender(p.writer.store.getNode, p.writer.store.head.Load()); err != nil {
		return err
	}
	result := make(chan error, 1)
	select {
	case p.requests <- &request{message: message, result: result}:
	default:
		return errQueueFull
	}
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *producer) run(ctx context.Context) error {
	store := p.writer.store
	plan := schedule{genesis: store.genesis, epochInterval: p.epochInterval, startTime: time.Now(), startBlock: store.head.Load().Number}
	for ctx.Err() == nil {
		head, now, delay := store.head.Load().Number, time.Now(), commitInterval
		limit := store.genesis.EpochEndBlock(protocol.Uint64(p.epochLimit.Load()))
		if head >= limit {
			for range len(p.requests) {
				(<-p.requests).result <- errPaused
			}
			plan.startTime, plan.startBlock = now, head // Time spent paused is not made up.
		} else {
			lastBlock := min(limit, plan.getDueBlock(now))
			if err := p.produceBatch(head, lastBlock); err != nil {
				return err
			}
			if head = store.head.Load().Number; head < lastBlock {
				continue
			}
			delay = plan.getDelay(time.Now(), head)
		}
		select {
		case <-time.After(delay):
		case <-ctx.Done():
		}
	}
	return nil
}

// produceBatch commits the blocks after head up to lastBlock, or as many of them as commitInterval permits.
func (p *producer) produceBatch(head, lastBlock protocol.Uint64) error {
	if head >= lastBlock {
		return nil
	}
	completedEpoch, deadline := p.writer.store.getCompletedEpoch(), time.Now().Add(commitInterval)
	var requests []*request
	for ; head < lastBlock && time.Now().Before(deadline); head++ {
		blockRequests, err := p.produceBlock()
		if err != nil {
			return err
		}
		requests = append(requests, blockRequests...)
	}
	if err := p.writer.commitBatch(); err != nil {
		return err
	}
	for _, request := range requests {
		request.result <- request.rejection
	}
	if p.writer.store.getCompletedEpoch() > completedEpoch && len(p.completions) == 0 {
		p.completions <- struct{}{}
	}
	return nil
}

// produceBlock appends one block and returns the requests that it included or rejected.
func (p *producer) produceBlock() ([]*request, error) {
	var requests []*request
	var messages []*chain.Message
	for len(p.requests) > 0 && len(messages) < maxMessagesPerBlock && len(requests) < maxQueuedMessages {
		request := <-p.requests
		requests = append(requests, request)
		request.rejection = p.writer.state.ApplyMessage(request.message)
		if request.rejection == nil {
			messages = append(messages, request.message)
		} else if !errors.Is(request.rejection, chain.ErrInvalidTransaction) {
			return nil, request.rejection
		}
	}
	_, err := p.writer.appendBlock(messages)
	return requests, err
}
