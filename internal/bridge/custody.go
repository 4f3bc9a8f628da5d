package bridge

import (
	"context"
	"errors"
	"fmt"

	"arbiter/protocol"
)

// custody records the bond deposits and executes each payout once. One goroutine at a time may use it.
type custody struct {
	store    *store
	follower *follower
	deposits list[protocol.DepositRecord]
	payouts  list[protocol.Payout]
	// verifier is nil if the vault pays.
	verifier *depositVerifier
	// comparedCount is the number of deposits at the last success of compareDeposits.
	comparedCount protocol.Uint64
}

func newPayoutSource(arbiter arbiterClient, getPageSize func() protocol.Uint64) source[protocol.Payout] {
	return source[protocol.Payout]{
		itemName: "payout", getPage: arbiter.GetPayouts, getPageSize: getPageSize,
		getNumber: func(payout protocol.Payout) protocol.Uint64 { return payout.Number },
	}
}

func newCustody(f *follower) *custody {
	c := &custody{store: f.store, follower: f}
	c.deposits = list[protocol.DepositRecord]{
		source: source[protocol.DepositRecord]{
			itemName: "deposit", getPageSize: f.getPageSize,
			getPage:   f.getReader().GetDeposits,
			getNumber: func(deposit protocol.DepositRecord) protocol.Uint64 { return deposit.Number },
		},
		store: c.store, table: tableDeposits, extendHash: chainDeposit, saveItem: (*transaction).recordDeposit,
		// A custodian that reports a lost deposit again changes its sequence number, and can change its signature.
		isEqual: func(recorded, received protocol.DepositRecord) bool { return recorded.Deposit == received.Deposit },
	}
	c.payouts = list[protocol.Payout]{
		source: newPayoutSource(f.arbiter, f.getPageSize),
		store:  c.store, table: tablePayouts, extendHash: protocol.ChainPayout, saveItem: (*transaction).executePayout,
		isEqual: isSamePayout,
	}
	c.payouts.getPage = f.getReader().GetPayouts
	if f.domain.Vault != nil {
		c.payouts.saveItem = (*transaction).recordPayout // The vault pays on L1.
	} else {
		c.verifier = newDepositVerifier(f)
	}
	return c
}

// synchronizeLists extends the recorded lists if the arbiter agrees with them. If the pages don't match the summary,
// and a majority reports other lists, it follows one of those replicas instead.
func (c *custody) synchronizeLists(ctx context.Context) error {
	summary, err := c.follower.fetchSummary(ctx)
	if err != nil {
		return err
	}
	err = c.extendLists(ctx, summary)
	if err == nil || errors.Is(err, ErrContradiction) {
		return err
	}
	hasOtherLists := func(other protocol.Summary) bool {
		return other.DepositCount != summary.DepositCount || other.DepositHash != summary.DepositHash ||
			other.PayoutCount != summary.PayoutCount || other.PayoutHash != summary.PayoutHash
	}
	other, hasMajority := c.follower.fetchMajoritySummary(ctx, hasOtherLists)
	recorded := c.store.getHeader()
	// Only fetchSummary may report a rollback, or end a pause.
	if !hasMajority || !hasOtherLists(other) ||
		other.DepositCount < recorded.DepositCount || other.PayoutCount < recorded.PayoutCount {
		return err
	}
	other.Bridge.Paused = other.Bridge.Paused || summary.Bridge.Paused
	return c.extendLists(ctx, other)
}

func (c *custody) extendLists(ctx context.Context, summary protocol.Summary) error {
	err := c.checkLists(ctx, summary)
	recorded := c.store.getHeader()
	hasDuePayouts := summary.PayoutCount > recorded.PayoutCount || recorded.UncreditedPayoutCount > 0
	if err == nil && hasDuePayouts && c.verifier != nil {
		summary.Bridge, err = c.follower.confirmForCredit(ctx, summary.Bridge)
	}
	if err == nil {
		err = c.store.updateState(func(t *transaction) error {
			t.header.ArePayoutsPaused = summary.Bridge.Paused
			t.creditPayouts()
			return nil
		})
	}
	// A restore needs every deposit that precedes an executed payout, so deposits are saved before payouts.
	if err == nil {
		err = c.deposits.extendRecord(ctx, recorded.DepositCount, summary.DepositCount)
	}
	if err == nil && hasDuePayouts && c.verifier != nil {
		err = c.verifier.verifyDeposits(ctx, summary.ConfigVersion)
	}
	if err != nil {
		return err
	}
	err = c.payouts.extendRecord(ctx, recorded.PayoutCount, summary.PayoutCount)
	hasMoreDeposits := func(other protocol.Summary) bool { return other.DepositCount > summary.DepositCount }
	if errors.Is(err, ErrContradiction) && c.follower.isConfirmed(ctx, hasMoreDeposits) {
		return fmt.Errorf("a payout exceeds a summary's %d deposits, but a majority has more", summary.DepositCount)
	}
	return err
}

// checkLists returns nil if the arbiter, whose summary is newer than the record, has the recorded deposits and payouts.
func (c *custody) checkLists(ctx context.Context, summary protocol.Summary) error {
	recorded := c.store.getHeader()
	deposits := listHead{summary.DepositCount, summary.DepositHash}
	err := c.deposits.checkPrefix(ctx, listHead{recorded.DepositCount, recorded.DepositHash}, deposits)
	// A record that has one ID twice counts it once, so a payout waits.
	if err == nil && recorded.UncreditedPayoutCount > 0 && c.comparedCount < recorded.DepositCount {
		err = c.compareDeposits(ctx)
	}
	if err != nil {
		return err
	}
	payouts := listHead{summary.PayoutCount, summary.PayoutHash}
	return c.payouts.checkPrefix(ctx, listHead{recorded.PayoutCount, recorded.PayoutHash}, payouts)
}

// compareDeposits reads every recorded deposit again, because the hash chain omits their IDs.
func (c *custody) compareDeposits(ctx context.Context) error {
	count := c.store.getHeader().DepositCount
	err := c.deposits.visitPages(ctx, 1, count, c.deposits.compareItems)
	if err == nil {
		c.comparedCount = count
	}
	return err
}

// isSamePayout ignores the sequence, which a restore can change.
func isSamePayout(recorded, received protocol.Payout) bool {
	return protocol.ChainPayout(protocol.Hash{}, recorded) == protocol.ChainPayout(protocol.Hash{}, received)
}

func chainDeposit(previous protocol.Hash, deposit protocol.DepositRecord) protocol.Hash {
	return protocol.ChainDeposit(previous, deposit.Account, deposit.Amount)
}

func (t *transaction) recordDeposit(deposit protocol.DepositRecord) {
	t.header.DepositCount++
	t.header.DepositHash = chainDeposit(t.header.DepositHash, deposit)
	t.header.Deposited = t.addAmounts(t.header.Deposited, deposit.Amount)
	t.setValue(tableDeposits.makeNumberKey(deposit.Number), deposit)
}

func (t *transaction) recordPayout(payout protocol.Payout) {
	held := t.header.Deposited.Sub(t.header.Paid)
	if payout.Amount.Cmp(held) > 0 {
		t.recordError(fmt.Errorf("%w: payout %d is %s, but the custodian holds %s",
			ErrContradiction, payout.Number, payout.Amount, held))
		return
	}
	t.header.PayoutCount++
	t.header.PayoutHash = protocol.ChainPayout(t.header.PayoutHash, payout)
	t.header.Paid = t.addAmounts(t.header.Paid, payout.Amount)
	t.setValue(tablePayouts.makeNumberKey(payout.Number), payout)
}

func (t *transaction) executePayout(payout protocol.Payout) {
	t.recordPayout(payout)
	t.header.UncreditedPayoutCount++
	t.setValue(tableLastPayouts.makeKey(payout.Recipient[:]...), payout.Number)
	t.creditPayouts()
}

// creditPayouts credits the waiting payouts in order, as far as the verified deposits cover them.
func (t *transaction) creditPayouts() {
	for t.header.UncreditedPayoutCount > 0 && !t.header.ArePayoutsPaused {
		var payout protocol.Payout
		number := t.header.PayoutCount - t.header.UncreditedPayoutCount + 1
		if !t.getValue(tablePayouts.makeNumberKey(number), &payout) || payout.Amount.Cmp(t.header.VerifiedFunds) > 0 {
			return
		}
		t.header.UncreditedPayoutCount--
		t.header.VerifiedFunds = t.header.VerifiedFunds.Sub(payout.Amount)
		t.creditBalance(payout.Recipient, payout.Amount)
	}
}
