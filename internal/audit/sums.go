package audit

import (
	"context"
	"errors"
	"fmt"

	"arbiter/client"
	"arbiter/protocol"
)

// LedgerSums compares the ledger's totals with each other and with the lists of deposits and payouts. It reads each
// list entry once, so repeated checks cost only the new entries. The zero value is ready for use by one goroutine.
type LedgerSums struct {
	deposits listSum
	payouts  listSum
}

// listSum is the total amount of the first count entries of an append-only list.
type listSum struct {
	count  protocol.Uint64
	amount protocol.Amount
}

// FindImbalance describes an imbalance of the ledger in summary, or returns "". After an error, it can be called again
// and continues from the entry that failed.
func (s *LedgerSums) FindImbalance(ctx context.Context, source Source, summary protocol.Summary) (string, error) {
	isIncremental := *s != LedgerSums{}
	getDeposited := func(deposit protocol.DepositRecord) protocol.Amount { return deposit.Amount }
	getPaid := func(payout protocol.Payout) protocol.Amount { return payout.Amount }
	err := errors.Join(
		extendSum(ctx, &s.deposits, summary.DepositCount, source.GetDeposits, getDeposited),
		extendSum(ctx, &s.payouts, summary.PayoutCount, source.GetPayouts, getPaid),
	)
	if err != nil {
		return "", err
	}
	imbalance := s.describeImbalance(summary)
	if imbalance != "" && isIncremental {
		*s = LedgerSums{} // A restore may have replaced the entries of earlier calls.
		return s.FindImbalance(ctx, source, summary)
	}
	return imbalance, nil
}

func extendSum[T any](
	ctx context.Context, sum *listSum, count protocol.Uint64,
	getPage client.PageFunc[T], getAmount func(T) protocol.Amount,
) error {
	if sum.count >= count {
		return nil
	}
	for entry, err := range client.IterateItems(ctx, getPage, sum.count+1) {
		if err != nil || sum.count == count {
			return err
		}
		sum.amount, _ = sum.amount.Add(getAmount(entry))
		sum.count++
	}
	return nil
}

func (s *LedgerSums) describeImbalance(summary protocol.Summary) string {
	ledger := summary.Ledger
	total, overflow := ledger.Held.Add(ledger.Paid)
	switch {
	case overflow || total != ledger.Deposited:
		return fmt.Sprintf("deposited is %s, but held is %s and paid is %s", ledger.Deposited, ledger.Held, ledger.Paid)
	case s.deposits != listSum{summary.DepositCount, ledger.Deposited}:
		return fmt.Sprintf("deposited is %s in %d deposits, but the list has %s in %d",
			ledger.Deposited, summary.DepositCount, s.deposits.amount, s.deposits.count)
	case s.payouts != listSum{summary.PayoutCount, ledger.Paid}:
		return fmt.Sprintf("paid is %s in %d payouts, but the list has %s in %d",
			ledger.Paid, summary.PayoutCount, s.payouts.amount, s.payouts.count)
	}
	return ""
}
