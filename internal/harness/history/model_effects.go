package history

import (
	"slices"

	"arbiter/protocol"
)

// applySubmission applies a submission that findRejection accepts, and the resolutions that it causes.
// The caller has applied the resolutions that timeMs alone causes.
func (m *model) applySubmission(s protocol.Identified, timeMs protocol.Uint64) protocol.Result {
	m.nowMs = timeMs
	m.sequence++
	result := protocol.Result{ID: s.ID, Kind: s.Kind(), Sender: s.Sender, Sequence: m.sequence, TimeMs: timeMs}
	switch {
	case s.Seal != nil:
		m.seals = append(m.seals, s.Seal.InputsRoot)
		result.Epoch = s.Seal.Epoch
	case s.Deposit != nil:
		m.applyDeposit(*s.Deposit)
		result.Amount = s.Deposit.Amount
	case s.Propose != nil:
		backed := m.applyPropose(s)
		result.Epoch, result.ClaimID, result.DeadlineMs = backed.epoch, backed.id, backed.deadlineMs
	case s.ProveFault != nil:
		result.Epoch = s.ProveFault.Receipt.Epoch
		result.ConvictedCount, result.EliminatedCount = m.convictClaims(m.listConvicted(s.ProveFault), s.ProveFault.Receipt)
	case s.ProveValidity != nil:
		target := m.claims[s.ProveValidity.ClaimID]
		target.proven = true
		siblings := slices.DeleteFunc(m.listChildren(target.parent), func(c *claim) bool { return c == target })
		result.Epoch, result.ClaimID = target.epoch, target.id
		result.ConvictedCount, result.EliminatedCount = m.convictClaims(siblings, s.ProveValidity.Receipts[0])
	case s.Withdraw != nil:
		sender := m.getAccount(s.Sender)
		result.Amount, sender.balance = sender.balance, protocol.Amount{}
		sender.version++
		m.addPayout(protocol.PayoutWithdrawal, s.Sender, s.Sender, result.Amount)
	}
	for m.resolveNext(timeMs) {
		continue
	}
	return result
}

func (m *model) applyDeposit(deposit protocol.Deposit) {
	m.depositIDs[deposit.DepositID] = true
	m.deposited, _ = m.deposited.Add(deposit.Amount)
	m.deposits = append(m.deposits, protocol.DepositRecord{Number: protocol.Uint64(len(m.deposits) + 1), Deposit: deposit, Sequence: m.sequence})
	recipient := m.getAccount(deposit.Account)
	if recipient.eliminated {
		m.addPayout(protocol.PayoutRefund, deposit.Account, deposit.Account, deposit.Amount)
		return
	}
	recipient.balance, _ = recipient.balance.Add(deposit.Amount)
	recipient.version++
}

func (m *model) applyPropose(s protocol.Identified) *claim {
	backed := m.claims[s.ClaimID]
	if !backed.isPending() {
		parent := m.claims[s.Propose.Parent]
		backed = &claim{
			id: s.ClaimID, parent: parent, epoch: parent.epoch + 1, checkpoints: s.Propose.Checkpoints,
			status: protocol.StatusPending, deadlineMs: m.nowMs + m.domain.WindowMs,
		}
		m.claims[backed.id] = backed
		m.pending = append(m.pending, backed)
	}
	backed.backers = append(backed.backers, s.Sender)
	m.getAccount(s.Sender).version++
	return backed
}

func (m *model) convictClaims(convicted []*claim, receipt protocol.Receipt) (convictedCount, eliminatedCount protocol.Uint64) {
	var backers []protocol.Address
	for _, faulty := range convicted {
		backers = append(backers, faulty.backers...)
		m.removeClaim(faulty, protocol.StatusFaulty)
	}
	for _, backer := range backers {
		if !m.getAccount(backer).eliminated {
			m.eliminateAccount(backer, receipt)
			eliminatedCount++
		}
	}
	return protocol.Uint64(len(convicted)), eliminatedCount
}

func (m *model) eliminateAccount(address protocol.Address, receipt protocol.Receipt) {
	state := m.getAccount(address)
	forfeited, reward := state.balance, state.balance.Percent(uint64(m.domain.ProverSharePercent))
	state.eliminated, state.balance = true, protocol.Amount{}
	m.addPayout(protocol.PayoutReward, address, receipt.Beneficiary, reward)
	m.addPayout(protocol.PayoutTreasury, address, m.domain.Treasury, forfeited.Sub(reward))
	m.eliminations = append(m.eliminations, protocol.Elimination{
		Account: address, Epoch: receipt.Epoch, Forfeited: forfeited, Beneficiary: receipt.Beneficiary, TimeMs: m.nowMs, Sequence: m.sequence,
	})
	for _, backed := range m.listProposals(address) {
		backed.backers = slices.DeleteFunc(backed.backers, func(backer protocol.Address) bool { return backer == address })
		if backed.isPending() && len(backed.backers) == 0 && !backed.proven {
			m.removeClaim(backed, protocol.StatusCancelled)
		}
	}
}

// addPayout leaves Number unset, because the rules do not order the payouts of one submission.
func (m *model) addPayout(kind protocol.PayoutKind, source, recipient protocol.Address, amount protocol.Amount) {
	if !amount.IsZero() {
		m.payouts = append(m.payouts, protocol.Payout{Kind: kind, Source: source, Recipient: recipient, Amount: amount, Sequence: m.sequence})
	}
}

// closeClaim ends a pending claim and releases its backers.
func (m *model) closeClaim(closed *claim, status protocol.ClaimStatus) {
	for _, backer := range closed.backers {
		m.getAccount(backer).version++
	}
	closed.status, closed.backers = status, nil
	m.pending = m.selectPending((*claim).isPending)
}

func (m *model) removeClaim(removed *claim, status protocol.ClaimStatus) {
	m.closeClaim(removed, status)
	m.removedIDs = append(m.removedIDs, removed.id)
	for _, child := range m.listChildren(removed) {
		m.removeClaim(child, protocol.StatusOrphaned)
	}
}

// findResolvable returns the claim that resolves next at timeMs, or nil.
func (m *model) findResolvable(timeMs protocol.Uint64) *claim {
	children := m.listChildren(m.resolved[m.getResolvedEpoch()])
	if len(children) == 1 && (children[0].proven || timeMs >= children[0].deadlineMs) {
		return children[0]
	}
	return nil
}

// resolveNext resolves one epoch at the earliest possible time, and returns false if that is after timeMs.
func (m *model) resolveNext(timeMs protocol.Uint64) bool {
	next := m.findResolvable(timeMs)
	if next == nil {
		return false
	}
	if !next.proven {
		m.nowMs = max(m.nowMs, next.deadlineMs)
	}
	next.resolvedMs, next.resolvedSequence = m.nowMs, m.sequence
	m.closeClaim(next, protocol.StatusResolved)
	m.resolved = append(m.resolved, next)
	return true
}
