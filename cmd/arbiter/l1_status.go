package main

import (
	"context"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/l1"
	"arbiter/internal/ops/l1admin"
	"arbiter/internal/platform/cliutil"
	"arbiter/protocol"
)

func newL1StatusCommand() *cli.Command {
	return &cli.Command{
		Name:   "status",
		Usage:  "show the contracts' addresses and state",
		Flags:  newL1Flags(time.Minute),
		Action: withContracts(printL1Status),
	}
}

func printL1Status(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
	status, err := l1admin.ReadStatus(ctx, contracts)
	if err != nil {
		return err
	}
	return cliutil.Print(s.command, status, func(table *cliutil.Table) {
		table.AddRow("portal", status.Portal)
		if status.Lockbox != (protocol.Address{}) {
			table.AddRow("  lockbox", status.Lockbox)
		}
		table.AddRow("  balance", status.PortalBalance)
		table.AddRow("  withdrawal delay", status.WithdrawalDelay)
		table.AddRow("  paused", status.IsPaused)
		table.AddRow("  trusts this deployment", status.IsRespected)
		table.AddRow("dispute game factory", status.DisputeGameFactory)
		table.AddRow("  game type", status.GameType)
		table.AddRow("root relay", status.RootRelay)
		table.AddRow("  last epoch", status.NextEpoch-1)
		table.AddRow("  signers", status.Signers)
		if vault := status.Vault; vault != nil {
			table.AddRow("bond vault", status.BondVault)
			table.AddRow("  balance", vault.Balance)
			table.AddRow("  unclaimed payouts", vault.Credited.Sub(vault.Claimed))
			table.AddRow("  deposits", vault.DepositCount)
			table.AddRow("  payouts", vault.PayoutCount)
		}
		addProblemRows(table, status.Problems)
	})
}

// addL1Rows adds the L1 part of `arbiter status`. status is nil without a portal.
func addL1Rows(table *cliutil.Table, status *protocol.L1Status) {
	if status != nil {
		table.AddRow("last epoch on L1", status.RelayedEpoch)
		addProblemRows(table, status.Problems)
	}
}

func addProblemRows(table *cliutil.Table, problems []protocol.L1Problem) {
	for _, problem := range problems {
		table.AddRow("L1 problem", fmt.Sprintf("%s: %s", problem.Kind, problem.Detail))
	}
}
