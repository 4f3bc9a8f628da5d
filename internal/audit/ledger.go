package audit

import (
	"cmp"
	"context"
	"slices"

	"arbiter/client"
	"arbiter/protocol"
)

// ledgerLists are read after the summary, and the accounts first, so the other lists explain every later change.
type ledgerLists struct {
	accounts     []protocol.Account
	deposits     []protocol.DepositRecord
	eliminations []protocol.Elimination
	payouts      []protocol.Payout
}

func readLists(ctx context.Context, source Source) (lists ledgerLists, err error) {
	lists.accounts, err = client.CollectItems(ctx, source.GetAccounts, 0)
	if err != nil {
		return lists, err
	}
	lists.deposits, err = client.CollectItems(ctx, source.GetDeposits, 0)
	if err != nil {
		return lists, err
	}
	lists.eliminations, err = client.CollectItems(ctx, source.GetEliminations, 0)
	if err != nil {
		return lists, err
	}
	lists.payouts, err = client.CollectItems(ctx, source.GetPayouts, 0)
	return lists, err
}

// ledgerModel derives the payouts that must follow from the deposits, the eliminations and the times of withdrawals.
type ledgerModel struct {
	*auditor
	totals     protocol.Ledger
	balances   map[protocol.Address]protocol.Amount
	eliminated map[protocol.Address]bool
	depositIDs map[protocol.Hash]bool
	payouts    []protocol.Payout
}

func (a *auditor) checkLedger(lists ledgerLists) {
	summary := &a.Summary
	checkNumbering(a, SubjectDeposit, lists.deposits, summary.DepositCount,
		func(d protocol.DepositRecord) protocol.Uint64 { return d.Number })
	checkNumbering(a, SubjectPayout, lists.payouts, summary.PayoutCount,
		func(p protocol.Payout) protocol.Uint64 { return p.Number })
	checkNumbering(a, SubjectElimination, lists.eliminations, summary.Ledger.EliminatedCount,
		func(e protocol.Elimination) protocol.Uint64 { return e.Number })
	deposits := takeFirst(lists.deposits, summary.DepositCount)
	payouts := takeFirst(lists.payouts, summary.PayoutCount)

	model := ledgerModel{
		auditor: a, balances: map[protocol.Address]protocol.Amount{},
		eliminated: map[protocol.Address]bool{}, depositIDs: map[protocol.Hash]bool{},
	}
	model.replayLists(deposits, takeFirst(lists.eliminations, summary.Ledger.EliminatedCount), payouts)
	model.comparePayouts(payouts)
	if model.totals != summary.Ledger {
		a.addViolationf(
			SubjectLedger, 0, "the totals are %+v, but the lists add up to %+v", summary.Ledger, model.totals)
	}
	changedLater := map[protocol.Address]bool{}
	for _, deposit := range lists.deposits[len(deposits):] {
		changedLater[deposit.Account] = true
	}
	for _, payout := range lists.payouts[len(payouts):] {
		changedLater[payout.Source] = true
	}
	model.compareAccounts(lists.accounts, changedLater)
}

func (m *ledgerModel) replayLists(
	deposits []protocol.DepositRecord, eliminations []protocol.Elimination, payouts []protocol.Payout,
) {
	type step struct {
		sequence protocol.Uint64
		apply    func()
	}
	var steps []step
	for _, deposit := range deposits {
		steps = append(steps, step{deposit.Sequence, func() { m.applyDeposit(deposit) }})
	}
	for _, elimination := range eliminations {
		steps = append(steps, step{elimination.Sequence, func() { m.applyElimination(elimination) }})
	}
	for _, p := range payouts {
		if p.Kind == protocol.PayoutWithdrawal {
			withdraw := func() { m.appendPayout(p.Sequence, p.Kind, p.Source, p.Source, m.balances[p.Source]) }
			steps = append(steps, step{p.Sequence, withdraw})
		}
	}
	slices.SortStableFunc(steps, func(a, b step) int { return cmp.Compare(a.sequence, b.sequence) })
	for _, next := range steps {
		next.apply()
	}
}

func (m *ledgerModel) applyDeposit(deposit protocol.DepositRecord) {
	if m.depositIDs[deposit.DepositID] {
		m.addViolationf(SubjectDeposit, deposit.Number, "deposit ID %s was credited before", deposit.DepositID)
	}
	m.depositIDs[deposit.DepositID] = true
	var overflow bool
	m.totals.Deposited, overflow = m.totals.Deposited.Add(deposit.Amount)
	if overflow {
		m.addViolationf(SubjectDeposit, deposit.Number, "amount %s overflows the deposited total", deposit.Amount)
	}
	m.totals.Held, _ = m.totals.Held.Add(deposit.Amount)
	m.balances[deposit.Account], _ = m.balances[deposit.Account].Add(deposit.Amount)
	if m.eliminated[deposit.Account] {
		m.appendPayout(deposit.Sequence, protocol.PayoutRefund, deposit.Account, deposit.Account, deposit.Amount)
	}
}

func (m *ledgerModel) applyElimination(e protocol.Elimination) {
	balance := m.balances[e.Account]
	bond := m.findRequiredBond(e)
	if e.Forfeited != balance || balance.Cmp(bond) < 0 {
		m.addViolationf(SubjectElimination, e.Number,
			"account %s forfeited %s, but its balance was %s and the bond is %s",
			e.Account, e.Forfeited, balance, bond)
	}
	m.eliminated[e.Account] = true
	m.totals.EliminatedCount++
	reward := balance.Percent(uint64(m.domain.ProverSharePercent))
	m.appendPayout(e.Sequence, protocol.PayoutReward, e.Account, e.Beneficiary, reward)
	treasury := m.getParameters(e.Sequence).Treasury
	m.appendPayout(e.Sequence, protocol.PayoutTreasury, e.Account, treasury, balance.Sub(reward))
}

func (m *ledgerModel) appendPayout(
	sequence protocol.Uint64, kind protocol.PayoutKind, source, recipient protocol.Address, amount protocol.Amount,
) {
	if amount.IsZero() {
		return
	}
	m.balances[source] = m.balances[source].Sub(amount)
	m.totals.Held = m.totals.Held.Sub(amount)
	m.totals.Paid, _ = m.totals.Paid.Add(amount)
	m.payouts = append(m.payouts, protocol.Payout{
		Number: protocol.Uint64(len(m.payouts) + 1), Kind: kind,
		Source: source, Recipient: recipient, Amount: amount, Sequence: sequence,
	})
}

// comparePayouts reports only the first difference, since a missing or extra payout shifts all later ones.
func (m *ledgerModel) comparePayouts(listed []protocol.Payout) {
	for index := range max(len(listed), len(m.payouts)) {
		switch number := protocol.Uint64(index + 1); {
		case index == len(listed):
			m.addViolationf(SubjectPayout, number, "the list lacks %+v", m.payouts[index])
		case index == len(m.payouts):
			m.addViolationf(SubjectPayout, number, "nothing justifies %+v", listed[index])
		case listed[index] != m.payouts[index]:
			m.addViolationf(SubjectPayout, number, "the list has %+v, expected %+v", listed[index], m.payouts[index])
		default:
			continue
		}
		return
	}
}

func (m *ledgerModel) compareAccounts(accounts []protocol.Account, changedLater map[protocol.Address]bool) {
	// An account that is not listed has the zero state.
	listed := map[protocol.Address]protocol.Account{}
	for address := range m.balances {
		listed[address] = protocol.Account{}
	}
	for _, account := range accounts {
		listed[account.Address] = account
	}
	for address, account := range listed {
		isEqual := account.Balance == m.balances[address] && account.Eliminated == m.eliminated[address]
		if !isEqual && !changedLater[address] {
			m.addViolationf(SubjectAccount, 0, "account %s has balance %s and eliminated = %t, expected %s and %t",
				address, account.Balance, account.Eliminated, m.balances[address], m.eliminated[address])
		}
	}
}
