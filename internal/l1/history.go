package l1

import (
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

const (
	// DepositPageSize keeps one read of deposits below 2,000,000 gas.
	DepositPageSize = 256
	// initialLogRange is the number of blocks in a log query, until the node refuses one.
	initialLogRange = 10_000
)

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
		page, err := getDeposits(ctx, vault, skipCount+protocol.Uint64(len(deposits)), DepositPageSize)
		deposits = append(deposits, page...)
		if len(page) < DepositPageSize {
			return deposits, err
		}
	}
}

// ListCreditedPayouts returns the payouts numbered first to last, which the vault must have credited. Their Sequence is
// 0. It searches the logs backward from the latest block, and halves the range of a query that the node refuses.
func (c *Contracts) ListCreditedPayouts(ctx context.Context, first, last protocol.Uint64) ([]protocol.Payout, error) {
	head, err := c.Client.BlockNumber(ctx)
	if err != nil {
		return nil, err
	}
	var payouts []protocol.Payout
	blockCount := uint64(initialLogRange)
	for end := head + 1; last >= first; {
		if end == 0 {
			return nil, fmt.Errorf("the L1 node has no log of payout %d", last)
		}
		start := end - min(end, blockCount)
		logs, err := c.Client.FilterLogs(ctx, ethereum.FilterQuery{
			FromBlock: new(big.Int).SetUint64(start), ToBlock: new(big.Int).SetUint64(end - 1),
			Addresses: []protocol.Address{c.Vault.Address},
			Topics:    [][]protocol.Hash{{vaultArtifact.ABI.Events[bindings.BondVaultCreditedEventName].ID}},
		})
		if err != nil && blockCount == 1 {
			return nil, fmt.Errorf("read the logs of L1 block %d: %w", start, err)
		} else if err != nil {
			blockCount /= 2
			continue
		}
		for _, log := range slices.Backward(logs) {
			payout, err := decodePayout(log)
			if err != nil {
				return nil, err
			}
			if payout.Number == last && last >= first {
				payouts = append(payouts, payout)
				last--
			}
		}
		end = start
	}
	slices.Reverse(payouts)
	return payouts, nil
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
