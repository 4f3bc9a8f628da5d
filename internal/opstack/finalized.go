package opstack

import (
	"cmp"
	"context"
	"fmt"

	"arbiter/protocol"
)

// GetFinalizedRoot returns the output root of a block, once a majority of the nodes has finalized it with that root.
func (c *Client) GetFinalizedRoot(ctx context.Context, block protocol.Uint64) (protocol.Hash, error) {
	return QueryMajority(ctx, c, func(ctx context.Context, node *Node) (protocol.Hash, error) {
		return node.getOutputRoot(ctx, block)
	})
}

// FindFinalizedBlock returns the last block whose timestamp is at most timestamp, as a majority of the nodes has
// finalized it. The chain's block time must be constant.
func (c *Client) FindFinalizedBlock(ctx context.Context, timestamp protocol.Uint64) (protocol.Uint64, error) {
	return QueryMajority(ctx, c, func(ctx context.Context, node *Node) (protocol.Uint64, error) {
		status, err := node.GetSyncStatus(ctx)
		head := status.FinalizedL2
		if err != nil || head.Number == 0 || head.Timestamp < uint64(timestamp) {
			return 0, cmp.Or(err, fmt.Errorf("%w: timestamp %d is not finalized", ErrLagging, timestamp))
		}
		var parent Output
		if err := node.callMethod(ctx, &parent, outputMethod, protocol.Uint64(head.Number-1)); err != nil {
			return 0, err
		}
		if parent.BlockRef.Timestamp >= head.Timestamp {
			return 0, fmt.Errorf("%w: blocks %d and %d have no increasing timestamps",
				ErrUnknown, head.Number-1, head.Number)
		}
		blockTime := head.Timestamp - parent.BlockRef.Timestamp
		distance := (head.Timestamp - uint64(timestamp) + blockTime - 1) / blockTime
		return protocol.Uint64(head.Number - min(distance, head.Number)), nil
	})
}
