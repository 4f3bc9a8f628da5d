package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/urfave/cli/v3"

	"arbiter/internal/l1"
	"arbiter/internal/platform/cliutil"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const l1PollInterval = 500 * time.Millisecond

// vaultTransfer is the output of `l1 deposit` and `l1 claim`.
type vaultTransfer struct {
	Account         protocol.Address `json:"account"`
	Amount          protocol.Amount  `json:"amount"`
	TransactionHash protocol.Hash    `json:"transactionHash"`
}

func (t *vaultTransfer) print(command *cli.Command, verb string) error {
	return cliutil.Print(command, t, func(table *cliutil.Table) {
		table.AddRow(verb, t.Amount)
		table.AddRow("account", t.Account)
		table.AddRow("transaction", t.TransactionHash)
	})
}

func newL1DepositCommand() *cli.Command {
	var transfer vaultTransfer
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
			transfer.Account = cmp.Or(transfer.Account, s.wallet.Address())
			err := checkDepositAccount(ctx, s, transfer.Account)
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
			err = addRetryAdvice(transfer.print(s.command, "deposited"), "%s", retryAdvice)
			if err != nil || !s.command.Bool("wait") {
				return err
			}
			s.printProgress("Waiting until L1 has finalized the deposit. It is credited even if you stop waiting.")
			err = service.WaitUntil(ctx, l1PollInterval, func() error {
				return checkDepositCredited(ctx, s, transfer.TransactionHash)
			})
			if err != nil {
				return fmt.Errorf("%w: %w; %s", protocol.Errorf(protocol.ReasonOutcomeUnknown,
					"the credit of transaction %s is unconfirmed", transfer.TransactionHash), err, retryAdvice)
			}
			return nil
		}),
	}
}

// sendDeposit sets transfer.TransactionHash, and returns how to repeat the command without a second deposit.
func sendDeposit(
	ctx context.Context, s *l1Session, contracts *l1.Contracts, transfer *vaultTransfer,
) (retryAdvice string, err error) {
	if nonce := readNonceFlag(s.command); nonce != nil {
		retryAdvice = "to retry without a second deposit, repeat this command unchanged"
		transfer.TransactionHash, err = resendDeposit(ctx, s, contracts, *transfer, *nonce)
	} else if s.command.IsSet("deposit-id") {
		return "", errors.New("--deposit-id requires --nonce")
	} else {
		id := contracts.GenerateDepositID(ctx)
		s.wallet.ReportNonce = func(nonce uint64) {
			s.printProgress("sending with --nonce %d --deposit-id %d", nonce, id)
		}
		var receipt *types.Receipt
		receipt, err = s.wallet.Send(ctx, contracts.NewIdentifiedDepositCall(transfer.Account, transfer.Amount, &id))
		if err == nil {
			transfer.TransactionHash = receipt.TxHash
		}
		retryAdvice = fmt.Sprintf("to retry without a second deposit, add --nonce %d --deposit-id %d",
			s.wallet.LastNonce, id)
	}
	if err != nil && protocol.GetReason(err) == protocol.ReasonOutcomeUnknown {
		err = fmt.Errorf("%w; %s", err, retryAdvice)
	}
	return retryAdvice, err
}

// resendDeposit returns the hash of the transaction with which this run or an earlier one has made the deposit.
func resendDeposit(
	ctx context.Context, s *l1Session, contracts *l1.Contracts, transfer vaultTransfer, nonce uint64,
) (protocol.Hash, error) {
	var id *uint64
	if s.command.IsSet("deposit-id") {
		id = new(s.command.Uint64("deposit-id"))
	}
	call := contracts.NewIdentifiedDepositCall(transfer.Account, transfer.Amount, id)
	receipt, sendError := s.wallet.Resend(ctx, call, nonce)
	if sendError == nil {
		return receipt.TxHash, nil
	} else if errors.As(sendError, new(*l1.UnconfirmedError)) {
		return protocol.Hash{}, sendError
	}
	hash, err := contracts.FindDeposit(ctx, call, transfer.Account, s.wallet.Address(), nonce)
	if errors.Is(err, l1.ErrNonceTaken) {
		return hash, fmt.Errorf("no run with nonce %d has made this deposit, so repeat it without --nonce and "+
			"--deposit-id: %w", nonce, err)
	} else if err != nil {
		unknown := protocol.Errorf(protocol.ReasonOutcomeUnknown,
			"this run deposited nothing, and has not found a deposit of an earlier run with nonce %d", nonce)
		return hash, errors.Join(unknown, sendError, err)
	}
	return hash, nil
}

func checkDepositAccount(ctx context.Context, s *l1Session, account protocol.Address) error {
	if s.Domain.Vault == nil {
		return errNoVault
	}
	code, err := s.Client.CodeAt(ctx, account, nil)
	_, isDelegated := types.ParseDelegation(code)
	if len(code) > 0 && !isDelegated {
		return fmt.Errorf("account %s is a contract, so it has no key that could withdraw the deposit", account)
	}
	return err
}

func checkDepositCredited(ctx context.Context, s *l1Session, transactionHash protocol.Hash) error {
	summary, summaryError := s.Arbiter.GetSummary(ctx)
	number, numberError := s.Client.GetDepositNumber(ctx, transactionHash)
	err := errors.Join(summaryError, numberError)
	if err == nil && number > summary.DepositCount {
		return fmt.Errorf("deposit %d is on L1, and will be credited without another transaction", number)
	}
	return err
}

func newL1ClaimCommand() *cli.Command {
	var transfer vaultTransfer
	return &cli.Command{
		Name:  "claim",
		Usage: "send the rewards and withdrawn bonds that the vault holds for an address to that address",
		Flags: newL1Flags(time.Hour, cliutil.NewKeyFlags(
			cliutil.NewTextFlag("account", "`ADDRESS` to pay (default: that of --keystore)", &transfer.Account),
			&cli.BoolFlag{Name: "wait", Usage: "first wait until a relayer has delivered all payouts made so far"},
		)...),
		Action: withContracts(func(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
			if s.Domain.Vault == nil {
				return errNoVault
			}
			transfer.Account = cmp.Or(transfer.Account, s.wallet.Address())
			if s.command.Bool("wait") {
				err := waitForPayouts(ctx, s, contracts)
				if err != nil {
					return err
				}
			}
			credit, err := contracts.GetCredit(ctx, transfer.Account)
			if err != nil {
				return err
			}
			if credit.IsZero() {
				return fmt.Errorf("the vault holds no payout for %s; --wait includes those that are on their way",
					transfer.Account)
			}
			receipt, err := s.wallet.Send(ctx, contracts.NewClaimCall(transfer.Account))
			if err != nil {
				return err
			}
			transfer.Amount = l1.GetClaimedAmount(receipt)
			transfer.TransactionHash = receipt.TxHash
			return transfer.print(s.command, "claimed")
		}),
	}
}

func waitForPayouts(ctx context.Context, s *l1Session, contracts *l1.Contracts) error {
	summary, err := s.getSummary(ctx)
	if err != nil {
		return err
	}
	if summary.Bridge.Paused {
		s.printProgress("No new payout reaches the vault while the bridge is paused.")
	}
	return service.WaitUntil(ctx, l1PollInterval, func() error {
		progress, err := contracts.GetProgress(ctx, nil)
		if err == nil && progress.PayoutCount < uint64(summary.PayoutCount) {
			return fmt.Errorf("the vault has %d of %d payouts; unless `arbiter status` shows a pause, anyone can "+
				"deliver the rest with `arbiter relayer`", progress.PayoutCount, summary.PayoutCount)
		}
		return err
	})
}

// findVault returns the contracts of a deployment that has a vault or a portal, for a command with newL1URLFlag.
func findVault(
	ctx context.Context, command *cli.Command, network config.Network, domain *protocol.Domain,
) (*l1.Contracts, error) {
	client, err := newL1Client(command, network)
	if err != nil {
		return nil, fmt.Errorf("the deployment has L1 contracts: %w", err)
	}
	return client.FindCurrentContracts(ctx, domain, network.Portal)
}
