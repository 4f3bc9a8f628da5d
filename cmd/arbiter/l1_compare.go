package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/cliutil"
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

// gameComparison is one row of `l1 compare`.
type gameComparison struct {
	l1.StockGame
	Epoch  protocol.Uint64  `json:"epoch"`
	Result comparisonResult `json:"result"`
}

// isContradiction is false while a game is in progress, because anyone can start one with a wrong claim.
func (c gameComparison) isContradiction() bool {
	return (c.Result == resultDifferent && c.Status == l1.GameDefenderWins) ||
		(c.Result == resultEqual && c.Status == l1.GameChallengerWins)
}

func newL1CompareCommand() *cli.Command {
	return &cli.Command{
		Name:  "compare",
		Usage: "during a trial, compare the chain's latest dispute games with the arbiter's roots",
		Description: "It reads games of output roots and of super roots.\n" +
			"It fails if a resolved game contradicts the arbiter, or if it could compare no game.",
		Flags:  newL1Flags(10*time.Minute, newRollupURLFlag(), newLimitFlag()),
		Action: withContracts(compareStockGames),
	}
}

func compareStockGames(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
	games, err := contracts.ListStockGames(l1.WithQuotaWait(ctx), s.command.Int("limit"))
	if err := errors.Join(err, s.connectArbiter(ctx)); err != nil {
		return err
	}
	rollup, err := s.newRollupClient()
	if err != nil {
		return err
	}
	defer rollup.Close()
	comparisons := []gameComparison{}
	outcome := errors.New("no game has a claim about an epoch that the arbiter has resolved")
	var contradictions []error
	for _, game := range games {
		comparison := gameComparison{StockGame: game}
		if comparison.Result, err = comparison.compareClaim(ctx, s, rollup); err != nil {
			return fmt.Errorf("compare game %d: %w", game.Index, err)
		}
		comparisons = append(comparisons, comparison)
		if comparison.Result == resultEqual || comparison.Result == resultDifferent {
			outcome = nil
		}
		if comparison.isContradiction() {
			contradictions = append(contradictions,
				fmt.Errorf("the outcome of game %d contradicts the arbiter's epoch %d", game.Index, comparison.Epoch))
		}
	}
	err = cliutil.Print(s.command, comparisons, func(table *cliutil.Table) {
		table.AddRow("GAME", "STATUS", "L2 BLOCK", "EPOCH", "CLAIM")
		for _, c := range comparisons {
			table.AddRow(c.Index, c.Status, c.L2BlockNumber, c.Epoch, c.Result)
		}
	})
	return errors.Join(append(contradictions, err, outcome)...)
}

// compareClaim sets c.L2BlockNumber and c.Epoch. A game's block rarely ends an epoch, so the rollup nodes link the two:
// they must have the arbiter's root for the epoch, and then supply the root of the game's block.
func (c *gameComparison) compareClaim(
	ctx context.Context, s *l1Session, rollup *opstack.Client,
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
	case c.L2BlockNumber <= s.domain.AnchorBlock:
		return resultBeforeAnchor, nil
	}
	c.Epoch = s.domain.EpochOfBlock(c.L2BlockNumber)
	resolved, err := s.arbiter.GetRoot(ctx, c.Epoch)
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
