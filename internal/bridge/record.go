package bridge

import (
	"fmt"
	"time"

	"arbiter/protocol"
)

// acceptedRoot is a certified root and the wall-clock time at which its hold started.
type acceptedRoot struct {
	protocol.Root
	AcceptedAt time.Time `json:"acceptedAt"`
}

func (r *acceptedRoot) computeHoldLeft(hold time.Duration) time.Duration {
	return max(0, hold-max(0, time.Since(r.AcceptedAt)))
}

func (t *transaction) acceptRoot(root protocol.Root) {
	t.totals.Epoch++
	t.setValue(tableRoots.makeNumberKey(root.Epoch), acceptedRoot{Root: root, AcceptedAt: time.Now()})
}

func (t *transaction) recordDeposit(deposit protocol.DepositRecord) {
	t.totals.DepositCount++
	t.totals.Deposited = t.addAmounts(t.totals.Deposited, deposit.Amount)
	t.setValue(tableDeposits.makeNumberKey(deposit.Number), deposit)
}

func (t *transaction) executePayout(payout protocol.Payout) {
	if held := t.totals.Deposited.Sub(t.totals.Paid); payout.Amount.Cmp(held) > 0 {
		t.recordError(fmt.Errorf("%w: payout %d is %s, but the custodian holds %s", ErrContradiction, payout.Number, payout.Amount, held))
		return
	}
	t.totals.PayoutCount++
	t.totals.Paid = t.addAmounts(t.totals.Paid, payout.Amount)
	t.setValue(tablePayouts.makeNumberKey(payout.Number), payout)
	t.creditBalance(payout.Recipient, payout.Amount)
}

// setHaltCause halts the bridge, or resumes it if cause is empty.
func (s *store) setHaltCause(cause string) error {
	return s.updateState(func(t *transaction) error {
		t.totals.HaltCause = cause
		return nil
	})
}
