package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/l1"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// l1Status is the output of `l1 status` and `l1 deploy`.
type l1Status struct {
	Portal             protocol.Address     `json:"portal"`
	Lockbox            protocol.Address     `json:"lockbox,omitzero"`
	DisputeGameFactory protocol.Address     `json:"disputeGameFactory"`
	RootRelay          protocol.Address     `json:"rootRelay"`
	BondVault          protocol.Address     `json:"bondVault,omitzero"`
	GameType           uint32               `json:"gameType"`
	IsRespected        bool                 `json:"respected"`
	IsPaused           bool                 `json:"paused"`
	PortalBalance      protocol.Amount      `json:"portalBalance"`
	WithdrawalDelay    config.Duration      `json:"withdrawalDelay"`
	Problems           []protocol.L1Problem `json:"problems"`
	l1.Progress
	Vault *l1.VaultState `json:"vault,omitempty"`
}

func newL1StatusCommand() *cli.Command {
	return &cli.Command{
		Name:   "status",
		Usage:  "show the contracts' addresses and state",
		Flags:  newL1Flags(time.Minute),
		Action: withContracts(printL1Status),
	}
}

func printL1Status(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
	status, err := readL1Status(ctx, contracts)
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

func readL1Status(ctx context.Context, contracts *l1.Contracts) (l1Status, error) {
	progress, progressError := contracts.GetProgress(ctx, nil)
	isRespected, respectedError := contracts.IsRespected(ctx)
	portal, portalError := contracts.GetStatus(ctx, protocol.Amount{})
	lockbox, lockboxError := contracts.GetLockbox(ctx)
	if err := errors.Join(progressError, respectedError, portalError, lockboxError); err != nil {
		return l1Status{}, err
	}
	status := l1Status{
		Portal: contracts.Portal.Address, Lockbox: lockbox, DisputeGameFactory: contracts.Factory.Address,
		RootRelay: contracts.Relay.Address, BondVault: contracts.Vault.Address,
		GameType: l1.GetGameType(contracts.Domain), IsRespected: isRespected, Progress: progress,
		IsPaused: portal.HasProblem(protocol.L1PortalPaused), PortalBalance: portal.PortalBalance,
		WithdrawalDelay: config.Duration(time.Duration(portal.WithdrawalDelayMs) * time.Millisecond),
		Problems:        portal.Problems,
	}
	if contracts.Domain.Vault == nil {
		return status, nil
	}
	vault, err := contracts.GetVaultState(ctx)
	status.Vault = &vault
	return status, err
}
