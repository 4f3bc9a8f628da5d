package l1

import (
	"context"
	"fmt"

	"arbiter/protocol"
)

// historyPageSize is the number of games in one request, which then needs about 10,000,000 gas.
const historyPageSize = 1024

// VerifyGames compares every game of the deployment with the sources, the newest first. It returns an error for each
// game that is wrong or undecided, and one if the portal still trusts a game of an earlier type. If it cannot finish,
// it returns the findings so far together with err.
func (c *Contracts) VerifyGames(ctx context.Context, sources RootSources) (findings []error, err error) {
	err = c.visitAllGames(ctx, func(claims []gameClaim) error {
		for _, finding := range sources.verifyClaims(ctx, c.Domain, claims) {
			if ctx.Err() != nil {
				return fmt.Errorf("verify the roots on L1: %w", context.Cause(ctx))
			} else if finding != nil {
				findings = append(findings, finding)
			}
		}
		return nil
	})
	if err != nil {
		return findings, err
	}
	game, err := c.findUnretiredGame(ctx)
	if game != (protocol.Address{}) {
		findings = append(findings, fmt.Errorf("%w is possible: the portal still trusts game %s of an earlier game "+
			"type, which no monitor verifies; run `arbiter l1 deploy`, which retires it", ErrWrongGame, game))
	}
	return findings, err
}

// ReadGameRoots maps the L2 block of each of the deployment's games to its root. Of two games, the newer one counts.
func (c *Contracts) ReadGameRoots(ctx context.Context) (map[protocol.Uint64]protocol.Hash, error) {
	roots := map[protocol.Uint64]protocol.Hash{}
	return roots, c.visitAllGames(ctx, func(claims []gameClaim) error {
		for _, claim := range claims {
			if _, exists := roots[claim.L2BlockNumber]; !exists {
				roots[claim.L2BlockNumber] = claim.Root
			}
		}
		return nil
	})
}

// visitAllGames passes all claims to visit, the newest first.
func (c *Contracts) visitAllGames(ctx context.Context, visit func([]gameClaim) error) error {
	counts, err := retryRead(ctx, c.Client, c.readGameCounts)
	if err != nil {
		return err
	}
	games := scanner[gameClaim]{pageSize: historyPageSize, maxPageSize: historyPageSize}
	name := fmt.Sprintf("games %s %s", c.Factory.Address, c.Domain.GenesisHash)
	for page, err := range games.readList(ctx, c.Client, name, counts, c.readGameClaims) {
		if err == nil {
			err = visit(page.items)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
