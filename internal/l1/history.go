package l1

import (
	"context"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// DepositPageSize keeps one read of deposits below 2,000,000 gas.
const DepositPageSize = 256

// ListFinalizedDeposits returns all finalized deposits that follow the first skipCount.
func (c *Contracts) ListFinalizedDeposits(ctx context.Context, skipCount protocol.Uint64) ([]Deposit, error) {
	return listDeposits(ctx, c.Vault.AtBlock(finalizedBlock), skipCount)
}

// ListLatestDeposits is ListFinalizedDeposits, and includes the deposits that a reorganization can still remove.
func (c *Contracts) ListLatestDeposits(ctx context.Context, skipCount protocol.Uint64) ([]Deposit, error) {
	return listDeposits(ctx, c.Vault, skipCount)
}

func listDeposits(ctx context.Context, vault Contract, skipCount protocol.Uint64) ([]Deposit, error) {
	var deposits []Deposit
	for {
		page, err := retryRead(ctx, vault.client, func(ctx context.Context) ([]Deposit, error) {
			return getDeposits(ctx, vault, skipCount+protocol.Uint64(len(deposits)), DepositPageSize)
		})
		deposits = append(deposits, page...)
		if len(page) < DepositPageSize {
			return deposits, err
		}
	}
}

// ListCreditedPayouts returns the payouts numbered first to last, which the vault must have credited.
// Their Sequence is 0.
func (c *Contracts) ListCreditedPayouts(ctx context.Context, first, last protocol.Uint64) ([]protocol.Payout, error) {
	if last < first {
		return nil, nil
	}
	var payouts []protocol.Payout
	for log, err := range c.Client.searchLogs(ctx, ethereum.FilterQuery{
		Addresses: []protocol.Address{c.Vault.Address},
		Topics:    [][]protocol.Hash{{vaultArtifact.ABI.Events[bindings.BondVaultCreditedEventName].ID}},
	}) {
		if err != nil {
			return nil, err
		}
		payout, err := decodePayout(log)
		if err != nil {
			return nil, err
		}
		if payout.Number < last {
			break // The node has omitted a log, which no earlier block can have.
		} else if payout.Number > last {
			continue
		}
		payouts = append(payouts, payout)
		if last == first {
			slices.Reverse(payouts)
			return payouts, nil
		}
		last--
	}
	return nil, fmt.Errorf("the L1 node has no log of payout %d", last)
}

func decodePayout(log types.Log) (protocol.Payout, error) {
	event, err := bindings.Vault.UnpackCreditedEvent(&log)
	if err != nil || event.Amount == nil || protocol.GetPayoutKind(event.Kind) == "" {
		return protocol.Payout{}, fmt.Errorf("transaction %s has a malformed log of a payout", log.TxHash)
	}
	return protocol.Payout{
		Number: protocol.Uint64(event.Number.Uint64()), Kind: protocol.GetPayoutKind(event.Kind), Source: event.Source,
		Recipient: event.Recipient, Amount: ToAmount(event.Amount),
	}, nil
}
