package opstack

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/protocol"
)

const (
	initialConcurrency = 8
	maxConcurrency     = 16
	maxBatchSize       = 64
	// batchProbeRounds is the number of successful rounds between a failure and the next attempt at a larger batch.
	batchProbeRounds = 16
)

// outputFetcher reads many outputs as fast as a node permits. op-node answers the calls of one batch in sequence, so
// the fetcher prefers concurrent requests to large batches. A failed round halves one limit, and a successful one
// doubles one. It is not safe for concurrent use.
type outputFetcher struct {
	node        *Node
	concurrency int
	batchSize   int
	// probeDelay is the number of successful rounds that must pass before batchSize grows.
	probeDelay int
}

type outputResult struct {
	block protocol.Uint64
	BlockBoundary
	err error
}

func newOutputFetcher(node *Node) outputFetcher {
	return outputFetcher{node: node, concurrency: initialConcurrency, batchSize: 1}
}

// fetchOutputs passes each block's output to accept, in any order. It fails only when a lone call does.
func (f *outputFetcher) fetchOutputs(
	ctx context.Context, blocks []protocol.Uint64, accept func(protocol.Uint64, BlockBoundary),
) error {
	for len(blocks) > 0 {
		batchSize := min(f.batchSize, (len(blocks)+f.concurrency-1)/f.concurrency)
		count := min(len(blocks), batchSize*f.concurrency)
		var failedBlocks []protocol.Uint64
		var firstErr error
		for _, result := range f.runRound(ctx, blocks[:count], batchSize) {
			if result.err == nil {
				accept(result.block, result.BlockBoundary)
			} else {
				failedBlocks = append(failedBlocks, result.block)
				firstErr = cmp.Or(firstErr, result.err)
			}
		}
		switch {
		case firstErr == nil:
			f.raiseLimits()
		case count == 1 || ctx.Err() != nil:
			return firstErr
		default:
			f.lowerLimits(batchSize, count)
		}
		blocks = slices.Concat(failedBlocks, blocks[count:])
	}
	return nil
}

func (f *outputFetcher) raiseLimits() {
	switch {
	case f.concurrency < maxConcurrency:
		f.concurrency = min(2*f.concurrency, maxConcurrency)
	case f.probeDelay > 0:
		f.probeDelay--
	default:
		f.batchSize = min(2*f.batchSize, maxBatchSize)
	}
}

func (f *outputFetcher) lowerLimits(failedBatchSize, callCount int) {
	f.probeDelay = batchProbeRounds
	f.batchSize = max(1, failedBatchSize/2)
	if failedBatchSize == 1 {
		f.concurrency = callCount / 2
	}
}

func (f *outputFetcher) runRound(ctx context.Context, blocks []protocol.Uint64, batchSize int) []outputResult {
	results := make([]outputResult, len(blocks))
	for index, block := range blocks {
		results[index].block = block
	}
	var requests sync.WaitGroup
	for batch := range slices.Chunk(results, batchSize) {
		requests.Go(func() { f.fetchBatch(ctx, batch) })
	}
	requests.Wait()
	return results
}

// fetchBatch sends a single call without the batch syntax, which some gateways refuse.
func (f *outputFetcher) fetchBatch(ctx context.Context, results []outputResult) {
	if len(results) == 1 {
		results[0].BlockBoundary, results[0].err = f.node.getBoundary(ctx, results[0].block)
		return
	}
	outputs := make([]Output, len(results))
	batch := make([]rpc.BatchElem, len(results))
	for index, result := range results {
		batch[index] = rpc.BatchElem{Method: outputMethod, Args: []any{result.block}, Result: &outputs[index]}
	}
	batchErr := f.node.sendRequest(ctx, outputMethod, func(ctx context.Context, client *rpc.Client) error {
		return client.BatchCallContext(ctx, batch)
	})
	for index := range results {
		result := &results[index]
		result.BlockBoundary = outputs[index].getBoundary()
		result.err = f.node.wrapError(outputMethod, cmp.Or(batchErr, batch[index].Error))
		if result.err == nil {
			result.err = checkOutput(&outputs[index], result.block)
		}
	}
}
