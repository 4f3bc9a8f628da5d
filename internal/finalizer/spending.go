package finalizer

import (
	"context"
	"errors"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/l1"
	"arbiter/protocol"
)

const (
	secondsPerDay = 24 * 60 * 60
	// replayedBlockCount is the number of blocks from which a missing record is rebuilt. Every node has their state.
	replayedBlockCount = 32
)

// spending is a leaky bucket of the decreases of the key's balance. So it needs no receipts, and it also counts what
// was spent between its last saved value and a crash. A deposit hides the fees since the previous balance.
//
// The bucket holds an allowance, and drains by that amount in a day. So any 24 hours cost at most twice the allowance.
type spending struct {
	Account protocol.Address
	// Balance is that after Block.
	Block   uint64
	Balance protocol.Amount
	// Fees is the bucket's level at the L1 timestamp Time. It is at most the allowance.
	Time uint64
	Fees protocol.Amount
}

// getAllowance returns the capacity with which spending keeps any 24 hours within DailyFeeLimit.
func (c *Config) getAllowance() protocol.Amount {
	return l1.ToAmount(new(big.Int).Rsh(l1.ToWei(protocol.Amount(c.DailyFeeLimit)), 1))
}

// followHead records account's balance after head. It ignores a head that is not new, so that a node that lags counts
// no fee twice.
func (s *spending) followHead(
	ctx context.Context, client *l1.Client, account protocol.Address, head *types.Header, allowance protocol.Amount,
) error {
	firstBlock := head.Number.Uint64()
	if account != s.Account {
		if err := s.resetBucket(ctx, client, account, head, allowance); err != nil {
			return fmt.Errorf("rebuild the record of the fees: %w", err)
		}
	}
	if firstBlock-min(firstBlock, replayedBlockCount) <= s.Block { // A deposit then hides at most one block's fees.
		firstBlock = s.Block + 1
	}
	s.drainBucket(head.Time, allowance)
	for block := firstBlock; block <= head.Number.Uint64(); block++ {
		wei, err := client.BalanceAt(ctx, account, new(big.Int).SetUint64(block))
		if err != nil {
			return err
		}
		balance := l1.ToAmount(wei)
		s.Fees, _ = s.Fees.Add(subtractOrZero(s.Balance, balance)) // A sum of balances cannot overflow.
		// Only a reorganization, a transfer by hand or a lowered limit can overflow the bucket.
		s.Fees = s.Fees.Sub(subtractOrZero(s.Fees, allowance))
		s.Block, s.Balance = block, balance
	}
	return nil
}

// resetBucket starts replayedBlockCount blocks before head. It assumes that a key which had sent a transaction by then
// had used up its allowance, so no loss of the record lets it spend more.
func (s *spending) resetBucket(
	ctx context.Context, client *l1.Client, account protocol.Address, head *types.Header, allowance protocol.Amount,
) error {
	block := new(big.Int).SetUint64(head.Number.Uint64() - min(head.Number.Uint64(), replayedBlockCount))
	header, headerError := client.HeaderByNumber(ctx, block)
	balance, balanceError := client.BalanceAt(ctx, account, block)
	nonce, nonceError := client.NonceAt(ctx, account, block)
	if err := errors.Join(headerError, balanceError, nonceError); err != nil {
		return err
	}
	*s = spending{Account: account, Block: block.Uint64(), Balance: l1.ToAmount(balance), Time: header.Time}
	if nonce > 0 {
		s.Fees = allowance
	}
	return nil
}

func (s *spending) drainBucket(timestamp uint64, allowance protocol.Amount) {
	if timestamp > s.Time {
		drained := new(big.Int).SetUint64(min(timestamp-s.Time, secondsPerDay))
		drained.Mul(drained, l1.ToWei(allowance)).Div(drained, big.NewInt(secondsPerDay))
		s.Time, s.Fees = timestamp, subtractOrZero(s.Fees, l1.ToAmount(drained))
	}
}

// getReserve returns the part of the balance that allowance forbids spending now.
func (s *spending) getReserve(allowance protocol.Amount) protocol.Amount {
	return subtractOrZero(s.Balance, subtractOrZero(allowance, s.Fees))
}

func subtractOrZero(a, b protocol.Amount) protocol.Amount {
	if a.Cmp(b) < 0 {
		return protocol.Amount{}
	}
	return a.Sub(b)
}
