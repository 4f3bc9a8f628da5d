package opstack

import (
	"context"

	"arbiter/protocol"
)

// GetFinalizedRoot returns the output root of a block, once a majority of the nodes has finalized it with that root.
func (c *Client) GetFinalizedRoot(ctx context.Context, block protocol.Uint64) (protocol.Hash, error) {
	return QueryMajority(ctx, c, func(ctx context.Context, node *Node) (protocol.Hash, error) {
		return node.getOutputRoot(ctx, block)
	})
}
