package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/urfave/cli/v3"

	"arbiter/internal/l1"
	"arbiter/internal/ops/l1admin"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func printVaultTransfer(command *cli.Command, verb string, t l1admin.VaultTransfer) error {
	return cliutil.Print(command, t, func(table *cliutil.Table) {
		table.AddRow(verb, t.Amount)
		table.AddRow("account", t.Account)
		table.AddRow("transaction", t.TransactionHash)
	})
}

func newL1DepositCommand() *cli.Command {
	var transfer l1admin.VaultTransfer
	return &cli.Command{
		Name:  "deposit",
		Usage: "pay ETH into the vault, to bond an account",
		Description: "The arbiter credits the deposit once L1 has finalized it, about 15 minutes later on Ethereum.\n" +
			"A wrong proposal forfeits the account's whole balance.",
		Flags: newL1Flags(time.Hour, cliutil.NewKeyFlags(
			cliutil.NewRequiredTextFlag("amount", "`AMOUNT` with a unit, such as 1ETH",
				(*config.Amount)(&transfer.Amount)),
			cliutil.NewTextFlag("account", "`ADDRESS` to credit (default: that of --keystore)", &transfer.Account),
			&cli.BoolFlag{Name: "wait", Usage: "return only once the arbiter has credited the deposit"},
			newNonceFlag(),
			&cli.Uint64Flag{
				Name: "deposit-id", HideDefault: true,
				Usage: "`ID` that was printed with --nonce, which distinguishes that run's deposit from an equal one",
			},
		)...),
		Action: withContracts(func(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
			transfer.Account = cmp.Or(transfer.Account, s.Wallet.Address())
			err := s.CheckDepositAccount(ctx, transfer.Account)
			if err == nil && s.command.Bool("wait") {
				err = s.connectArbiter(ctx)
			}
			if err != nil {
				return err
			}
			retryAdvice, err := sendDeposit(ctx, s, contracts, &transfer)
			if err != nil {
				return err
			}
			err = addRetryAdvice(printVaultTransfer(s.command, "deposited", transfer), "%s", retryAdvice)
			if err != nil || !s.command.Bool("wait") {
				return err
			}
			s.printProgress("Waiting until L1 has finalized the deposit. It is credited even if you stop waiting.")
			return addRetryAdvice(s.WaitForCredit(ctx, transfer.TransactionHash), "%s", retryAdvice)
		}),
	}
}

// sendDeposit sets transfer.TransactionHash, and returns how to repeat the command without a second deposit.
func sendDeposit(
	ctx context.Context, s *l1Session, contracts *l1.Contracts, transfer *l1admin.VaultTransfer,
) (retryAdvice string, err error) {
	switch nonce, id := readOptionalUint(s.command, "nonce"), readOptionalUint(s.command, "deposit-id"); {
	case nonce != nil:
		retryAdvice = "to retry without a second deposit, repeat this command unchanged"
		transfer.TransactionHash, err = s.ResendDeposit(ctx, contracts, *transfer, *nonce, id)
	case id != nil:
		return "", errors.New("--deposit-id requires --nonce")
	default:
		transfer.TransactionHash, err = s.SendDeposit(ctx, contracts, *transfer, func(nonce, id uint64) {
			s.printProgress("sending with --nonce %d --deposit-id %d", nonce, id)
			retryAdvice = fmt.Sprintf("to retry without a second deposit, add --nonce %d --deposit-id %d", nonce, id)
		})
	}
	return retryAdvice, addRetryAdvice(err, "%s", retryAdvice)
}

func newL1ClaimCommand() *cli.Command {
	var account protocol.Address
	return &cli.Command{
		Name:  "claim",
		Usage: "send the rewards and withdrawn bonds that the vault holds for an address to that address",
		Flags: newL1Flags(time.Hour, cliutil.NewKeyFlags(
			cliutil.NewTextFlag("account", "`ADDRESS` to pay (default: that of --keystore)", &account),
			&cli.BoolFlag{Name: "wait", Usage: "first wait until a relayer has delivered all payouts made so far"},
		)...),
		Action: withContracts(func(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
			if s.Domain.Vault == nil {
				return l1admin.ErrNoVault
			}
			if s.command.Bool("wait") {
				if err := waitForPayouts(ctx, s, contracts); err != nil {
					return err
				}
			}
			transfer, err := s.ClaimCredit(ctx, contracts, cmp.Or(account, s.Wallet.Address()))
			if err != nil {
				return err
			}
			return printVaultTransfer(s.command, "claimed", transfer)
		}),
	}
}

func waitForPayouts(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
	if err := s.connectArbiter(ctx); err != nil {
		return err
	}
	return s.WaitForPayouts(ctx, contracts, func() {
		s.printProgress("No new payout reaches the vault while the bridge is paused.")
	})
}
