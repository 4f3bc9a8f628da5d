package opstack

import (
	"context"
	"errors"
	"sync/atomic"

	"arbiter/protocol"
)

// IsPrunedOrEqual reports whether some nodes have pruned an epoch, and form a majority with those that have root for
// it. No majority can then contradict root. Treating that like ErrPruned gives a lying node no power, because it could
// as well report the epoch as pruned.
func (c *Client) IsPrunedOrEqual(ctx context.Context, epoch protocol.Uint64, root protocol.Hash) bool {
	var hasPrunedNode atomic.Bool
	isUncontested, err := QueryMajority(ctx, c, func(ctx context.Context, node *Node) (bool, error) {
		computed, err := node.GetEpochRoot(ctx, epoch)
		if errors.Is(err, ErrPruned) {
			hasPrunedNode.Store(true)
			return true, nil
		}
		return computed == root, err
	})
	return err == nil && isUncontested && hasPrunedNode.Load()
}
