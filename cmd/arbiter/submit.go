package main

import (
	"context"
	"crypto/rand"
	"fmt"

	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

// addRetryAdvice appends to an outcome_unknown how to repeat the command safely. It returns other errors unchanged.
func addRetryAdvice(err error, format string, arguments ...any) error {
	if protocol.GetReason(err) != protocol.ReasonOutcomeUnknown {
		return err
	}
	return fmt.Errorf("%w; %s", err, fmt.Sprintf(format, arguments...))
}

func newDepositCommand() *cli.Command {
	var deposit protocol.Deposit
	return &cli.Command{
		Name:  "deposit",
		Usage: "credit funds to an account, with the custodian's key",
		Flags: cliutil.NewClientFlags(cliutil.NewKeyFlags(
			cliutil.NewRequiredTextFlag("account", "`ADDRESS` to credit", &deposit.Account),
			cliutil.NewRequiredTextFlag(
				"amount",
				"`AMOUNT` with a unit, such as 1.5ETH",
				(*config.Amount)(&deposit.Amount),
			),
			cliutil.NewTextFlag("deposit-id", "unique 32-byte `ID`, such as the L1 transaction hash (default: random)",
				&deposit.DepositID),
		)...),
		Action: cliutil.WithSigner(func(
			ctx context.Context, command *cli.Command, arbiter *client.Client, signer protocol.DigestSigner,
		) error {
			if !command.IsSet("deposit-id") {
				rand.Read(deposit.DepositID[:])
				// A run that is killed, or can't write its result, must have named the ID too.
				fmt.Fprintf(command.Root().ErrWriter, "sending with --deposit-id %s\n", deposit.DepositID)
			}
			result, err := arbiter.SignAndSubmit(ctx, signer, &protocol.Submission{Deposit: &deposit})
			if err != nil {
				return addRetryAdvice(err, "to retry without a second credit, add --deposit-id %s", deposit.DepositID)
			}
			return cliutil.Print(command, result, func(table *cliutil.Table) {
				table.AddRow("deposited", result.Amount)
				table.AddRow("account", deposit.Account)
				table.AddRow("deposit ID", deposit.DepositID)
			})
		}),
	}
}

func newWithdrawCommand() *cli.Command {
	return &cli.Command{
		Name:  "withdraw",
		Usage: "pay out the whole balance of an account that has no pending proposal",
		Flags: cliutil.NewClientFlags(cliutil.NewKeyFlags()...),
		Action: cliutil.WithSigner(func(
			ctx context.Context, command *cli.Command, arbiter *client.Client, signer protocol.DigestSigner,
		) error {
			account, err := arbiter.GetAccount(ctx, signer.Address())
			if err != nil {
				return err
			}
			submission := &protocol.Submission{Withdraw: &protocol.Withdraw{Version: account.Version}}
			result, err := arbiter.SignAndSubmit(ctx, signer, submission)
			if err != nil {
				return addRetryAdvice(err, "it is safe to run the command again, and no_balance then means that "+
					"'arbiter ledger payouts' lists the payout")
			}
			return cliutil.Print(command, result, func(table *cliutil.Table) {
				table.AddRow("withdrawn", result.Amount)
				table.AddRow("recipient", result.Sender)
			})
		}),
	}
}
