package main

import (
	"context"
	"fmt"

	"github.com/urfave/cli/v3"

	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/platform/cliutil"
	"arbiter/protocol"
)

func newWithdrawalListCommand() *cli.Command {
	return &cli.Command{
		Name: "list", Usage: "show the withdrawals from or to an address, paid or not, newest first",
		ArgsUsage: "ADDRESS",
		Flags: newWithdrawalFlags(
			&cli.UintFlag{Name: "limit", Value: 100, Usage: "`COUNT` of withdrawals to show; 0 shows all"},
			&cli.Uint64Flag{
				Name: "cursor", Usage: "`CURSOR` at which an earlier run has stopped", HideDefault: true,
			},
		),
		Action: func(ctx context.Context, command *cli.Command) error {
			var address protocol.Address
			if err := cliutil.ParseArgument(command, &address); err != nil {
				return err
			}
			return withWithdrawalClient(func(ctx context.Context, command *cli.Command, c *withdrawal.Client) error {
				page, err := c.ListStatuses(ctx, address, protocol.Uint64(command.Uint64("cursor")),
					command.Uint("limit"), command.Duration("timeout"))
				if err != nil {
					return err
				}
				return cliutil.Print(command, page, func(table *cliutil.Table) { addWithdrawalRows(table, page) })
			})(ctx, command)
		},
	}
}

func addWithdrawalRows(table *cliutil.Table, page protocol.Page[withdrawal.Status]) {
	if len(page.Items) == 0 {
		table.AddRow("No withdrawal is from or to this address.")
		return
	}
	table.AddRow("TRANSACTION", "EPOCH", "VALUE", "RECIPIENT", "STATE", "TIME LEFT")
	for _, status := range page.Items {
		recipient := status.Target
		if status.Transfer != nil {
			recipient = status.Transfer.Recipient
		}
		table.AddRow(status.TransactionHash, status.Epoch, formatWithdrawalValue(status), recipient, status.State,
			formatWithdrawalTimeLeft(status.Progress))
	}
	if page.Next != nil {
		table.AddRow(fmt.Sprintf("For older ones, add --cursor %d", *page.Next))
	}
}
