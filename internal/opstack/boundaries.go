package opstack

import (
	"context"
	"fmt"
	"slices"

	"arbiter/protocol"
)

// BlockBoundary is a block's output root, and the parent hash in its header.
type BlockBoundary struct{ Root, ParentHash protocol.Hash }

func (o *Output) getBoundary() BlockBoundary {
	return BlockBoundary{Root: o.OutputRoot, ParentHash: o.BlockRef.ParentHash}
}

// ListBoundaries returns the boundaries of the longest prefix of blocks on which a majority of the nodes agrees as
// finalized. blocks is ascending, and the result is not empty unless there is an error.
func (c *Client) ListBoundaries(ctx context.Context, blocks []protocol.Uint64) ([]BlockBoundary, error) {
	return QueryMajorityList(ctx, c, IsEqual, func(ctx context.Context, node *Node) ([]BlockBoundary, error) {
		return node.listBoundaries(ctx, blocks)
	})
}

// Transition is the effect of one segment.
type Transition struct{ PreRoot, PostRoot protocol.Hash }

// GetTransition returns what one majority of the nodes has finalized for a segment. Separate queries for its fields
// could combine two chains, because a faulty node can complete the majority of each.
func (c *Client) GetTransition(ctx context.Context, epoch, segment protocol.Uint64) (Transition, error) {
	lastBlock := c.genesis.SegmentEndBlock(epoch, segment)
	return QueryMajority(ctx, c, func(ctx context.Context, node *Node) (t Transition, err error) {
		if t.PreRoot, err = node.getOutputRoot(ctx, lastBlock-c.genesis.BlocksPerSegment); err == nil {
			t.PostRoot, err = node.getOutputRoot(ctx, lastBlock)
		}
		return t, err
	})
}

// CanOutvoteOne reports whether the other nodes are a majority without any one node.
func (c *Client) CanOutvoteOne() bool { return c.canOutvoteOne() }

func (n *Node) listBoundaries(ctx context.Context, blocks []protocol.Uint64) ([]BlockBoundary, error) {
	finalizedBlock, err := n.getFinalizedBlock(ctx)
	if err != nil {
		return nil, err
	}
	count, _ := slices.BinarySearch(blocks, finalizedBlock+1)
	if count == 0 {
		return nil, fmt.Errorf("%w: block %d is after finalized block %d", ErrLagging, blocks[0], finalizedBlock)
	}
	boundaries := make([]BlockBoundary, count)
	fetcher := outputFetcher{node: n, concurrency: 1, batchSize: maxBatchSize}
	return boundaries, fetcher.fetchOutputs(ctx, blocks[:count], func(block protocol.Uint64, boundary BlockBoundary) {
		index, _ := slices.BinarySearch(blocks, block)
		boundaries[index] = boundary
	})
}

func (n *Node) getBoundary(ctx context.Context, block protocol.Uint64) (BlockBoundary, error) {
	var output Output
	if err := n.callMethod(ctx, &output, outputMethod, block); err != nil {
		return BlockBoundary{}, err
	}
	if err := checkOutput(&output, block); err != nil {
		return BlockBoundary{}, err
	}
	return output.getBoundary(), nil
}
