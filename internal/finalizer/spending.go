package finalizer

import (
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/protocol"
)

const secondsPerDay = 24 * 60 * 60

// spending adds up the decreases of the key's balance. So it needs no receipts, and it also counts what was spent
// between its last saved value and a crash. A deposit hides the fees since the previous balance.
type spending struct {
	Account protocol.Address
	// Balance is that after Block.
	Block   uint64
	Balance protocol.Amount
	// Fees is the sum for Day, which counts the days since 1970 by L1's clock.
	Day  uint64
	Fees protocol.Amount
}

// recordBalance ignores a head that is not new, so that a node that lags counts no fee twice.
func (s *spending) recordBalance(account protocol.Address, head *types.Header, balance protocol.Amount) {
	if account != s.Account {
		s.Account, s.Block, s.Balance = account, 0, balance
	}
	if head.Number.Uint64() <= s.Block {
		return
	}
	if day := head.Time / secondsPerDay; day > s.Day {
		s.Day, s.Fees = day, protocol.Amount{}
	}
	s.Fees, _ = s.Fees.Add(subtractOrZero(s.Balance, balance)) // A sum of balances cannot overflow.
	s.Block, s.Balance = head.Number.Uint64(), balance
}

// getReserve returns the part of the balance that dailyLimit forbids spending today.
func (s *spending) getReserve(dailyLimit protocol.Amount) protocol.Amount {
	return subtractOrZero(s.Balance, subtractOrZero(dailyLimit, s.Fees))
}

func subtractOrZero(a, b protocol.Amount) protocol.Amount {
	if a.Cmp(b) < 0 {
		return protocol.Amount{}
	}
	return a.Sub(b)
}
