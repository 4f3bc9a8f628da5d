package l1admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/l1"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// ErrNoVault refuses a deposit or a claim on L1.
var ErrNoVault = errors.New("the deployment has a custodian instead of a vault")

// VaultTransfer is a deposit into the vault, or a claim from it.
type VaultTransfer struct {
	Account         protocol.Address `json:"account"`
	Amount          protocol.Amount  `json:"amount"`
	TransactionHash protocol.Hash    `json:"transactionHash"`
}

// CheckDepositAccount returns an error if a deposit for account could never be withdrawn.
func (s *Session) CheckDepositAccount(ctx context.Context, account protocol.Address) error {
	if s.Domain.Vault == nil {
		return ErrNoVault
	}
	code, err := s.Client.CodeAt(ctx, account, nil)
	_, isDelegated := types.ParseDelegation(code)
	if len(code) > 0 && !isDelegated {
		return fmt.Errorf("account %s is a contract, so it has no key that could withdraw the deposit", account)
	}
	return err
}

// SendDeposit returns the hash of a new deposit's transaction. Before each attempt, it passes reportAttempt the
// arguments with which ResendDeposit makes no second deposit.
func (s *Session) SendDeposit(
	ctx context.Context, contracts *l1.Contracts, transfer VaultTransfer, reportAttempt func(nonce, id uint64),
) (protocol.Hash, error) {
	id := contracts.GenerateDepositID(ctx)
	s.Wallet.ReportNonce = func(nonce uint64) { reportAttempt(nonce, id) }
	receipt, err := s.Wallet.Send(ctx, contracts.NewIdentifiedDepositCall(transfer.Account, transfer.Amount, &id))
	if err != nil {
		return protocol.Hash{}, err
	}
	return receipt.TxHash, nil
}

// ResendDeposit returns the hash of the transaction with which this run or an earlier one has made the deposit.
// If id is nil, any equal deposit with the nonce counts.
func (s *Session) ResendDeposit(
	ctx context.Context, contracts *l1.Contracts, transfer VaultTransfer, nonce uint64, id *uint64,
) (protocol.Hash, error) {
	call := contracts.NewIdentifiedDepositCall(transfer.Account, transfer.Amount, id)
	receipt, sendError := s.Wallet.Resend(ctx, call, nonce)
	if sendError == nil {
		return receipt.TxHash, nil
	} else if errors.As(sendError, new(*l1.UnconfirmedError)) {
		return protocol.Hash{}, sendError
	}
	hash, err := contracts.FindDeposit(ctx, call, transfer.Account, s.Wallet.Address(), nonce)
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

// WaitForCredit returns once the arbiter has credited the deposit of a transaction.
func (s *Session) WaitForCredit(ctx context.Context, transactionHash protocol.Hash) error {
	err := service.WaitUntil(ctx, PollInterval, func() error {
		summary, summaryError := s.Arbiter.GetSummary(ctx)
		number, numberError := s.Client.GetDepositNumber(ctx, transactionHash)
		err := errors.Join(summaryError, numberError)
		if err == nil && number > summary.DepositCount {
			return fmt.Errorf("deposit %d is on L1, and will be credited without another transaction", number)
		}
		return err
	})
	if err != nil {
		return protocol.WrapUnknownOutcome(err, "the credit of transaction %s is unconfirmed", transactionHash)
	}
	return nil
}

// WaitForPayouts returns once the vault has the payouts that the arbiter has now. It calls reportPause if a pause
// delays them.
func (s *Session) WaitForPayouts(ctx context.Context, contracts *l1.Contracts, reportPause func()) error {
	summary, err := s.Arbiter.GetSummary(ctx)
	if err != nil {
		return err
	}
	if summary.Bridge.Paused {
		reportPause()
	}
	return service.WaitUntil(ctx, PollInterval, func() error {
		progress, err := contracts.GetProgress(ctx, nil)
		if err == nil && progress.PayoutCount < uint64(summary.PayoutCount) {
			return fmt.Errorf("the vault has %d of %d payouts; unless `arbiter status` shows a pause, anyone can "+
				"deliver the rest with `arbiter relayer`", progress.PayoutCount, summary.PayoutCount)
		}
		return err
	})
}

// ClaimCredit sends account everything that the vault holds for it.
func (s *Session) ClaimCredit(
	ctx context.Context, contracts *l1.Contracts, account protocol.Address,
) (VaultTransfer, error) {
	credit, err := contracts.GetCredit(ctx, account)
	if err != nil {
		return VaultTransfer{}, err
	}
	if credit.IsZero() {
		return VaultTransfer{}, fmt.Errorf(
			"the vault holds no payout for %s; --wait includes those that are on their way", account)
	}
	receipt, err := s.Wallet.Send(ctx, contracts.NewClaimCall(account))
	if err != nil {
		return VaultTransfer{}, err
	}
	return VaultTransfer{Account: account, Amount: l1.GetClaimedAmount(receipt), TransactionHash: receipt.TxHash}, nil
}
