package audit

import (
	"context"
	"errors"
	"fmt"

	"arbiter/client"
	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// comparisonResult is how a stock game's claim relates to the chain that the arbiter has settled.
type comparisonResult string

const (
	resultEqual        comparisonResult = "equal"
	resultDifferent    comparisonResult = "different"
	resultMalformed    comparisonResult = "malformed"
	resultUnresolved   comparisonResult = "unresolved"
	resultBeforeAnchor comparisonResult = "before_anchor"
)

// GameComparison is a stock game with its comparisonResult.
type GameComparison struct {
	l1.StockGame
	Epoch  protocol.Uint64  `json:"epoch"`
	Result comparisonResult `json:"result"`
}

// isContradiction is false while a game is in progress, because anyone can start one with a wrong claim.
func (c GameComparison) isContradiction() bool {
	return (c.Result == resultDifferent && c.Status == l1.GameDefenderWins) ||
		(c.Result == resultEqual && c.Status == l1.GameChallengerWins)
}

// CompareStockGames compares the claim of each game with the chain that arbiter has settled.
func CompareStockGames(
	ctx context.Context, games []l1.StockGame, domain *protocol.Domain, arbiter *client.Client, rollup *opstack.Client,
) (comparisons []GameComparison, err error) {
	comparisons = make([]GameComparison, len(games))
	for index, game := range games {
		comparison := &comparisons[index]
		comparison.StockGame = game
		if comparison.Result, err = comparison.compareClaim(ctx, domain, arbiter, rollup); err != nil {
			return nil, fmt.Errorf("compare game %d: %w", game.Index, err)
		}
	}
	return comparisons, nil
}

// CheckComparisons returns an error if a resolved game contradicts the arbiter, or if no game could be compared.
func CheckComparisons(comparisons []GameComparison) error {
	outcome := errors.New("no game has a claim about an epoch that the arbiter has resolved")
	var contradictions []error
	for _, c := range comparisons {
		if c.Result == resultEqual || c.Result == resultDifferent {
			outcome = nil
		}
		if c.isContradiction() {
			contradictions = append(contradictions,
				fmt.Errorf("the outcome of game %d contradicts the arbiter's epoch %d", c.Index, c.Epoch))
		}
	}
	return errors.Join(append(contradictions, outcome)...)
}

// compareClaim sets c.L2BlockNumber and c.Epoch. A game's block rarely ends an epoch, so the rollup nodes link the two:
// they must have the arbiter's root for the epoch, and then supply the root of the game's block.
func (c *GameComparison) compareClaim(
	ctx context.Context, domain *protocol.Domain, arbiter *client.Client, rollup *opstack.Client,
) (_ comparisonResult, err error) {
	if c.Root == (protocol.Hash{}) {
		return resultMalformed, nil
	}
	if c.L2Timestamp != 0 {
		c.L2BlockNumber, err = rollup.FindFinalizedBlock(ctx, c.L2Timestamp)
	}
	switch {
	case errors.Is(err, opstack.ErrLagging):
		return resultUnresolved, nil
	case err != nil:
		return "", err
	case c.L2BlockNumber <= domain.AnchorBlock:
		return resultBeforeAnchor, nil
	}
	c.Epoch = domain.EpochOfBlock(c.L2BlockNumber)
	resolved, err := arbiter.GetRoot(ctx, c.Epoch)
	if err != nil || resolved == nil {
		return resultUnresolved, err
	}
	epochRoot, epochError := rollup.GetEpochRoot(ctx, c.Epoch)
	blockRoot, blockError := rollup.GetFinalizedRoot(ctx, c.L2BlockNumber)
	switch err := errors.Join(epochError, blockError); {
	case err != nil:
		return "", err
	case epochRoot != resolved.Root:
		return "", fmt.Errorf("the rollup nodes contradict the arbiter's root of epoch %d: run `arbiter audit`",
			c.Epoch)
	case blockRoot != c.Root:
		return resultDifferent, nil
	}
	return resultEqual, nil
}
