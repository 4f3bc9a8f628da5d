package monitor

import (
	"context"
	"errors"
	"fmt"

	"arbiter/client"
	"arbiter/protocol"
)

// ledgerCheck compares the ledger's totals with each other, and with the lists of deposits and payouts.
type ledgerCheck struct {
	arbiter           *client.Client
	deposits, payouts listSum
}

// listSum is the total amount of the first count entries of an append-only list.
type listSum struct {
	count  protocol.Uint64
	amount protocol.Amount
}

func extendSum[T any](ctx context.Context, sum *listSum, count protocol.Uint64, getPage client.PageFunc[T], getAmount func(T) protocol.Amount) error {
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

func (c *ledgerCheck) findProblem(ctx context.Context) (string, error) {
	summary, err := c.arbiter.GetSummary(ctx)
	if err != nil {
		return "", err
	}
	if err := errors.Join(
		extendSum(ctx, &c.deposits, summary.DepositCount, c.arbiter.GetDeposits, func(d protocol.DepositRecord) protocol.Amount { return d.Amount }),
		extendSum(ctx, &c.payouts, summary.PayoutCount, c.arbiter.GetPayouts, func(p protocol.Payout) protocol.Amount { return p.Amount }),
	); err != nil {
		return "", err
	}
	return describeImbalance(summary, c.deposits, c.payouts), nil
}

func describeImbalance(summary protocol.Summary, deposits, payouts listSum) string {
	ledger := summary.Ledger
	switch total, overflow := ledger.Held.Add(ledger.Paid); {
	case overflow || total != ledger.Deposited:
		return fmt.Sprintf("deposited is %s, but held is %s and paid is %s", ledger.Deposited, ledger.Held, ledger.Paid)
	case deposits != listSum{summary.DepositCount, ledger.Deposited}:
		return fmt.Sprintf("deposited is %s in %d deposits, but the list has %s in %d", ledger.Deposited, summary.DepositCount, deposits.amount, deposits.count)
	case payouts != listSum{summary.PayoutCount, ledger.Paid}:
		return fmt.Sprintf("paid is %s in %d payouts, but the list has %s in %d", ledger.Paid, summary.PayoutCount, payouts.amount, payouts.count)
	}
	return ""
}
