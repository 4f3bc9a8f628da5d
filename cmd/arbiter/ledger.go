package main

import (
	"context"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/platform/cliutil"
	"arbiter/protocol"
)

func newAccountCommand() *cli.Command {
	return &cli.Command{
		Name:      "account",
		Usage:     "show one account's balance, or list all accounts",
		ArgsUsage: "[ADDRESS]",
		Flags:     cliutil.NewClientFlags(newLimitFlag(), newCursorFlag()),
		Action:    cliutil.WithClient(showAccounts),
	}
}

func showAccounts(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
	header := []any{"ADDRESS", "BALANCE", "PENDING PROPOSALS", "ELIMINATED"}
	getRow := func(account protocol.Account) []any {
		return []any{account.Address, account.Balance, account.PendingProposals, account.Eliminated}
	}
	if !command.Args().Present() {
		return listPage(ctx, command, arbiter.GetAccounts, header, getRow)
	}
	var address protocol.Address
	if err := cliutil.ParseArgument(command, &address); err != nil {
		return err
	}
	account, err := arbiter.GetAccount(ctx, address)
	if err != nil {
		return err
	}
	return cliutil.Print(command, account, func(table *cliutil.Table) {
		table.AddRow(header...)
		table.AddRow(getRow(account)...)
	})
}

func newLedgerCommand() *cli.Command {
	return &cli.Command{
		Name:   "ledger",
		Usage:  "show the totals of deposited, held and paid funds",
		Flags:  cliutil.NewClientFlags(),
		Action: cliutil.WithClient(showLedger),
		Commands: []*cli.Command{
			{
				Name: "payouts", Usage: "list the payouts that the custodian executes",
				Flags: []cli.Flag{newLimitFlag(), newCursorFlag()}, Action: cliutil.WithClient(listPayouts),
			},
			{
				Name: "eliminations", Usage: "list the eliminated identities",
				Flags: []cli.Flag{newLimitFlag(), newCursorFlag()}, Action: cliutil.WithClient(listEliminations),
			},
		},
	}
}

func showLedger(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
	ledger, err := arbiter.GetLedger(ctx)
	if err != nil {
		return err
	}
	return cliutil.Print(command, ledger, func(table *cliutil.Table) {
		table.AddRow("deposited", ledger.Deposited)
		table.AddRow("held", ledger.Held)
		table.AddRow("paid", ledger.Paid)
		table.AddRow("eliminated identities", ledger.EliminatedCount)
	})
}

func listPayouts(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
	header := []any{"NUMBER", "KIND", "AMOUNT", "RECIPIENT", "SOURCE"}
	return listPage(ctx, command, arbiter.GetPayouts, header, func(payout protocol.Payout) []any {
		return []any{payout.Number, payout.Kind, payout.Amount, payout.Recipient, payout.Source}
	})
}

func listEliminations(ctx context.Context, command *cli.Command, arbiter *client.Client) error {
	header := []any{"NUMBER", "EPOCH", "ACCOUNT", "FORFEITED", "CLAIM"}
	return listPage(ctx, command, arbiter.GetEliminations, header, func(entry protocol.Elimination) []any {
		return []any{entry.Number, entry.Epoch, entry.Account, entry.Forfeited, entry.ClaimID}
	})
}
