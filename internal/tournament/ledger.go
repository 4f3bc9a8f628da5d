package tournament

import "arbiter/protocol"

func (m *Machine) findDepositResult(depositID protocol.Hash) *protocol.Result {
	return readRecord(m.store, tableDepositID.makeHashKey(depositID), visitResult)
}

func (m *Machine) checkDeposit(command *Command) error {
	deposit := command.Deposit
	if err := m.checkDepositAmount(deposit.Amount); err != nil {
		return err
	}
	if first := m.findDepositResult(deposit.DepositID); first != nil {
		return protocol.Errorf(protocol.ReasonDepositConflict,
			"deposit ID %s was used by submission %s, which has other content", deposit.DepositID, first.ID)
	}
	return nil
}

func (m *Machine) checkDepositAmount(amount protocol.Amount) error {
	if _, overflow := m.header.deposited.Add(amount); overflow {
		return protocol.Errorf(protocol.ReasonMalformed, "deposit amount %s overflows the deposited total of %s",
			amount, m.header.deposited)
	}
	return nil
}

// addAmount adds to a balance or total. Each is at most the deposited total, which never overflows.
func addAmount(total *protocol.Amount, amount protocol.Amount) { *total, _ = total.Add(amount) }

func (m *Machine) applyDeposit(command *Command, result *protocol.Result) {
	m.creditDeposit(command.Deposit, result)
	if m.hasVersion3() {
		m.store.Set(tableDepositProof.makeKey(m.deposits.count), command.Signature[:])
	}
}

func (m *Machine) creditDeposit(deposit *protocol.Deposit, result *protocol.Result) {
	a := m.findAccount(deposit.Account)
	if a.number == 0 {
		m.header.accountCount++
		a.number = m.header.accountCount
		m.store.Set(tableAccountIndex.makeKey(a.number), a.address[:])
	}
	m.markDirty(a)
	// Anyone can deposit into a vault, so that must not invalidate a withdrawal that would have been accepted.
	if a.balance.IsZero() || m.domain.Vault == nil || !m.hasVersion4() {
		a.baseVersion++
	}
	addAmount(&a.balance, deposit.Amount)
	addAmount(&m.header.deposited, deposit.Amount)
	addAmount(&m.header.held, deposit.Amount)

	result.Amount = deposit.Amount
	writeRecord(m, tableDepositID.makeHashKey(deposit.DepositID), visitResult, new(*result))
	m.deposits.appendItem(protocol.DepositRecord{Deposit: *deposit, Sequence: result.Sequence})
	m.extendDepositChain(deposit)
	m.emitEvent(protocol.Event{Kind: protocol.EventDeposited, Account: a.address, Amount: deposit.Amount})
	if a.isEliminated {
		m.appendPayout(protocol.PayoutRefund, a, a.address, deposit.Amount)
	}
}

func checkNotEliminated(a *account) error {
	if a.isEliminated {
		return protocol.Errorf(protocol.ReasonEliminated, "account %s is eliminated", a.address)
	}
	return nil
}

func (m *Machine) checkWithdrawal(command *Command) error {
	a := m.findAccount(command.Sender)
	if err := checkNotEliminated(a); err != nil {
		return err
	}
	switch withdraw := command.Withdraw; {
	case a.proposals.count > 0:
		return protocol.Errorf(protocol.ReasonProposalsPending, "account %s has %d pending proposals",
			a.address, a.proposals.count)
	case a.balance.IsZero():
		return protocol.Errorf(protocol.ReasonNoBalance, "account %s has no balance", a.address)
	case withdraw.Version != m.getVersion(a):
		return protocol.Errorf(protocol.ReasonStaleVersion,
			"withdrawal is for version %d, but account %s is at version %d",
			withdraw.Version, a.address, m.getVersion(a))
	}
	return nil
}

func (m *Machine) applyWithdrawal(command *Command, result *protocol.Result) {
	result.Amount = m.withdrawBalance(m.findAccount(command.Sender))
}

func (m *Machine) withdrawBalance(a *account) protocol.Amount {
	amount := a.balance
	a.baseVersion++
	m.appendPayout(protocol.PayoutWithdrawal, a, a.address, amount)
	return amount
}

// appendPayout is the only way in which funds leave an account. An amount of zero makes no payout.
func (m *Machine) appendPayout(
	kind protocol.PayoutKind, source *account, recipient protocol.Address, amount protocol.Amount,
) {
	if amount.IsZero() {
		return
	}
	m.markDirty(source)
	source.balance = source.balance.Sub(amount)
	m.header.held = m.header.held.Sub(amount)
	addAmount(&m.header.paid, amount)
	payout := protocol.Payout{
		Kind: kind, Source: source.address, Recipient: recipient, Amount: amount, Sequence: m.getSequence(),
	}
	m.payouts.appendItem(payout)
	m.extendPayoutChain(payout)
	m.emitEvent(protocol.Event{
		Kind: protocol.EventPaid, PayoutNumber: m.payouts.count, Account: recipient, Amount: amount,
	})
}

func (m *Machine) extendDepositChain(deposit *protocol.Deposit) {
	if m.hasVersion2() {
		m.header.depositHash = protocol.ChainDeposit(m.header.depositHash, deposit.Account, deposit.Amount)
	}
	if m.domain.Vault != nil {
		m.depositChain.appendItem(chainLink{hash: m.header.depositHash})
	}
}

func (m *Machine) extendPayoutChain(payout protocol.Payout) {
	if m.hasVersion2() {
		m.header.payoutHash = protocol.ChainPayout(m.header.payoutHash, payout)
	}
	if m.domain.Vault != nil {
		m.payoutChain.appendItem(chainLink{hash: m.header.payoutHash})
	}
}
