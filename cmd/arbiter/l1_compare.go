package main

import (
	"context"
	"errors"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/audit"
	"arbiter/internal/l1"
	"arbiter/internal/platform/cliutil"
)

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
	comparisons, err := audit.CompareStockGames(ctx, games, s.Domain, s.Arbiter, rollup)
	if err != nil {
		return err
	}
	err = cliutil.Print(s.command, comparisons, func(table *cliutil.Table) {
		table.AddRow("GAME", "STATUS", "L2 BLOCK", "EPOCH", "CLAIM")
		for _, c := range comparisons {
			table.AddRow(c.Index, c.Status, c.L2BlockNumber, c.Epoch, c.Result)
		}
	})
	return errors.Join(audit.CheckComparisons(comparisons), err)
}
