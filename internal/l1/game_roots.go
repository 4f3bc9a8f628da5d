package l1

import (
	"context"

	"arbiter/protocol"
)

// ReadGameRoots maps the L2 block of each of the deployment's games to its root.
func (c *Contracts) ReadGameRoots(ctx context.Context) (map[protocol.Uint64]protocol.Hash, error) {
	roots := map[protocol.Uint64]protocol.Hash{}
	count, err := c.getGameCount(ctx, nil)
	for index := uint64(0); err == nil && index < count; index++ {
		var claim *gameClaim
		if claim, err = c.readGameClaim(ctx, index); claim != nil {
			roots[claim.l2BlockNumber] = claim.root
		}
	}
	return roots, err
}
