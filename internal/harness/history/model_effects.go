package history

import (
	"slices"

	"arbiter/protocol"
)

// applySubmission applies a submission that findRejection accepts, and the resolutions that it causes.
// The caller has applied the steps that timeMs alone causes.
func (m *model) applySubmission(s protocol.Identified, timeMs protocol.Uint64) protocol.Result {
	m.nowMs = timeMs
	m.sequence++
	result := protocol.Result{ID: s.ID, Kind: s.Kind(), Sender: s.Sender, Sequence: m.sequence, TimeMs: timeMs}
	switch {
	case s.Seal != nil:
		m.seals = append(m.seals, s.Seal.InputsRoot)
		m.addEvent(protocol.Event{Kind: protocol.EventSealed, Epoch: s.Seal.Epoch, InputsRoot: s.Seal.InputsRoot})
		result.Epoch = s.Seal.Epoch
	case s.Deposit != nil:
		m.applyDeposit(*s.Deposit)
		result.Amount = s.Deposit.Amount
	case s.Propose != nil:
		backed := m.applyPropose(s)
		result.Epoch = backed.epoch
		result.ClaimID = backed.id
		result.DeadlineMs = backed.deadlineMs
	case s.ProveFault != nil:
		m.convictClaims(m.listConvicted(s.ProveFault), s.ProveFault.Receipt, &result)
	case s.ProveValidity != nil:
		m.applyValidity(s.ProveValidity, &result)
	case s.Withdraw != nil:
		m.getAccount(s.Sender).version++
		result.Amount = m.takeBalance(s.Sender)
		m.addPayout(protocol.PayoutWithdrawal, s.Sender, s.Sender, result.Amount)
	case s.Governance != nil:
		result.Number = s.Governance.Number
		result.EffectiveMs = m.applyGovernance(s.Governance)
	case s.Release != nil:
		m.applyRelease(*s.Release, &result)
	case s.ReleaseBatch != nil:
		m.applyReleaseBatch(s.ReleaseBatch, &result)
	case s.BridgeControl != nil:
		m.applyBridgeControl(s, &result)
	case s.Internal != nil:
		m.applyInternal(s.Internal)
	}
	for m.resolveNext(timeMs) {
		continue
	}
	m.results[s.ID] = result
	return result
}

func (m *model) addEvent(event protocol.Event) { m.events = append(m.events, event) }

func (m *model) applyDeposit(deposit protocol.Deposit) {
	m.depositIDs[deposit.DepositID] = true
	m.ledger.Deposited, _ = m.ledger.Deposited.Add(deposit.Amount)
	number := protocol.Uint64(len(m.deposits) + 1)
	m.deposits = append(m.deposits, protocol.DepositRecord{Number: number, Deposit: deposit, Sequence: m.sequence})
	m.addEvent(protocol.Event{Kind: protocol.EventDeposited, Account: deposit.Account, Amount: deposit.Amount})
	recipient := m.getAccount(deposit.Account)
	if recipient.eliminated {
		m.addPayout(protocol.PayoutRefund, deposit.Account, deposit.Account, deposit.Amount)
		return
	}
	m.ledger.Held, _ = m.ledger.Held.Add(deposit.Amount)
	recipient.balance, _ = recipient.balance.Add(deposit.Amount)
	recipient.version++
}

func (m *model) takeBalance(address protocol.Address) protocol.Amount {
	balance := m.getAccount(address).balance
	m.getAccount(address).balance = protocol.Amount{}
	m.ledger.Held = m.ledger.Held.Sub(balance)
	return balance
}

func (m *model) createClaim(s protocol.Identified) {
	parent := m.claims[s.Propose.Parent]
	created := &claim{
		id: s.ClaimID, parent: parent, epoch: parent.epoch + 1, checkpoints: s.Propose.Checkpoints,
		status: protocol.StatusPending, children: claimSet{}, markedChildren: claimSet{},
	}
	m.startWindows(created)
	m.claims[created.id] = created
	m.pending[created] = true
	parent.children[created] = true
}

func (m *model) startWindows(pending *claim) {
	pending.windowMs = m.parameters.WindowMs
	pending.deadlineMs = m.nowMs + m.parameters.WindowMs
	pending.fallbackDeadlineMs = pending.deadlineMs
	if m.hasTwoWindows() {
		pending.fallbackDeadlineMs = m.nowMs + m.parameters.FallbackWindowMs
	}
}

func (m *model) applyPropose(s protocol.Identified) *claim {
	if !m.claims[s.ClaimID].isPending() {
		m.createClaim(s)
	}
	backed := m.claims[s.ClaimID]
	backed.backers = append(backed.backers, s.Sender)
	m.proposalCount++
	m.getAccount(s.Sender).proposals[backed] = true
	m.getAccount(s.Sender).version++
	if m.isVanguard(s.Sender) {
		backed.endorsed = true
		backed.parent.markedChildren[backed] = true
	}
	event := protocol.Event{
		Kind: protocol.EventProposed, Account: s.Sender, Epoch: backed.epoch, ClaimID: backed.id,
		Parent: backed.parent.id, Root: backed.getRoot(), DeadlineMs: backed.deadlineMs, Endorsed: backed.endorsed,
	}
	if m.ruleVersion >= protocol.RuleVersion2 {
		event.FallbackDeadlineMs = backed.fallbackDeadlineMs
	}
	m.addEvent(event)
	if _, isProven := m.provenChildren[backed.parent.id]; isProven {
		delete(m.provenChildren, backed.parent.id)
		m.markProven(backed)
	}
	return backed
}

func (m *model) markProven(target *claim) {
	target.proven = true
	target.parent.markedChildren[target] = true
	m.addEvent(protocol.Event{Kind: protocol.EventProven, Epoch: target.epoch, ClaimID: target.id})
}

func (m *model) applyValidity(proof *protocol.ProveValidity, result *protocol.Result) {
	target := m.claims[proof.ClaimID]
	m.markProven(target)
	result.ClaimID = target.id
	siblings := target.parent.children.selectClaims(func(c *claim) bool { return c != target })
	m.convictClaims(siblings, proof.Receipts[0], result)
}

func (m *model) convictClaims(convicted []*claim, receipt protocol.Receipt, result *protocol.Result) {
	result.Epoch = receipt.Epoch
	result.ConvictedCount = protocol.Uint64(len(convicted))
	var backers []protocol.Address
	for _, faulty := range convicted {
		backers = append(backers, faulty.backers...)
		m.removeClaim(faulty, protocol.StatusFaulty)
	}
	for _, backer := range backers {
		if !m.getAccount(backer).eliminated {
			m.eliminateAccount(backer, receipt)
			result.EliminatedCount++
		}
	}
}

func (m *model) eliminateAccount(address protocol.Address, receipt protocol.Receipt) {
	state := m.getAccount(address)
	state.eliminated = true
	m.ledger.EliminatedCount++
	forfeited := m.takeBalance(address)
	reward := forfeited.Percent(uint64(m.domain.ProverSharePercent))
	m.addPayout(protocol.PayoutReward, address, receipt.Beneficiary, reward)
	m.addPayout(protocol.PayoutTreasury, address, m.parameters.Treasury, forfeited.Sub(reward))
	m.eliminations = append(m.eliminations, protocol.Elimination{
		Account: address, Epoch: receipt.Epoch, Forfeited: forfeited, Beneficiary: receipt.Beneficiary,
		TimeMs: m.nowMs, Sequence: m.sequence,
	})
	m.addEvent(
		protocol.Event{Kind: protocol.EventEliminated, Account: address, Amount: forfeited, Epoch: receipt.Epoch},
	)
	for backed := range state.proposals {
		backed.backers = slices.DeleteFunc(
			backed.backers,
			func(backer protocol.Address) bool { return backer == address },
		)
		backed.eliminatedBackers = append(backed.eliminatedBackers, address)
		m.removeProposal(address, backed)
		if len(backed.backers) == 0 && !backed.proven {
			m.removeClaim(backed, protocol.StatusCancelled)
		}
	}
}

// addPayout leaves Number unset, because the rules do not order the payouts of one submission.
func (m *model) addPayout(kind protocol.PayoutKind, source, recipient protocol.Address, amount protocol.Amount) {
	if amount.IsZero() {
		return
	}
	m.ledger.Paid, _ = m.ledger.Paid.Add(amount)
	payout := protocol.Payout{Kind: kind, Source: source, Recipient: recipient, Amount: amount, Sequence: m.sequence}
	m.payouts = append(m.payouts, payout)
	m.addEvent(protocol.Event{Kind: protocol.EventPaid, Account: recipient, Amount: amount})
}

func (m *model) removeProposal(backer protocol.Address, backed *claim) {
	m.proposalCount--
	m.getAccount(backer).version++
	delete(m.getAccount(backer).proposals, backed)
}

// closeClaim ends a pending claim and releases its backers.
func (m *model) closeClaim(closed *claim, status protocol.ClaimStatus) {
	for _, backer := range closed.backers {
		m.removeProposal(backer, closed)
	}
	closed.status = status
	closed.backers = nil
	delete(m.pending, closed)
	delete(closed.parent.children, closed)
	delete(closed.parent.markedChildren, closed)
}

func (m *model) removeClaim(removed *claim, status protocol.ClaimStatus) {
	m.closeClaim(removed, status)
	if removed.proven && status == protocol.StatusOrphaned && m.ruleVersion >= protocol.RuleVersion5 {
		m.provenChildren[removed.parent.id] = removed.id
	}
	m.addEvent(protocol.Event{Kind: protocol.EventRemoved, ClaimID: removed.id, Status: normalizeStatus(status)})
	for child := range removed.children {
		m.removeClaim(child, protocol.StatusOrphaned)
	}
}
