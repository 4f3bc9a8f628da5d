package history

import (
	"slices"

	"arbiter/protocol"
)

// findRejection returns the reason for which the present state rejects a new, correctly signed submission, or "".
func (m *model) findRejection(s protocol.Identified) protocol.Reason {
	for _, receipt := range listReceipts(s.Submission) {
		if receipt.Epoch == 0 || receipt.Epoch > protocol.Uint64(len(m.seals)) || m.seals[receipt.Epoch-1] != receipt.InputsRoot {
			return protocol.ReasonInvalidReceipt
		}
	}
	switch {
	case s.Seal != nil && s.Seal.Epoch != protocol.Uint64(len(m.seals)+1):
		return protocol.ReasonSealOutOfOrder
	case s.Deposit != nil:
		return m.checkDeposit(s.Deposit)
	case s.Propose != nil:
		return m.checkPropose(s)
	case s.ProveFault != nil && len(m.listConvicted(s.ProveFault)) == 0:
		return protocol.ReasonNoFault
	case s.ProveValidity != nil:
		return m.checkValidity(s.ProveValidity)
	case s.Withdraw != nil:
		return m.checkWithdraw(s)
	}
	return ""
}

func listReceipts(s *protocol.Submission) []protocol.Receipt {
	switch {
	case s.ProveFault != nil:
		return []protocol.Receipt{s.ProveFault.Receipt}
	case s.ProveValidity != nil:
		return s.ProveValidity.Receipts
	}
	return nil
}

func (m *model) checkDeposit(deposit *protocol.Deposit) protocol.Reason {
	if _, overflow := m.deposited.Add(deposit.Amount); overflow {
		return protocol.ReasonMalformed
	}
	if m.depositIDs[deposit.DepositID] {
		return protocol.ReasonDepositConflict
	}
	return ""
}

func (m *model) checkPropose(s protocol.Identified) protocol.Reason {
	sender, parent, existing := m.getAccount(s.Sender), m.claims[s.Propose.Parent], m.claims[s.ClaimID]
	isProvenSibling := func(c *claim) bool { return c.proven && c.id != s.ClaimID }
	switch {
	case sender.eliminated:
		return protocol.ReasonEliminated
	case sender.balance.Cmp(m.domain.Bond) < 0:
		return protocol.ReasonInsufficientBond
	case parent == nil || !parent.isPending() && parent.status != protocol.StatusResolved:
		return protocol.ReasonInvalidParent
	case parent.epoch < m.getResolvedEpoch():
		return protocol.ReasonEpochResolved
	case parent.epoch >= protocol.Uint64(len(m.seals)):
		return protocol.ReasonEpochNotSealed
	case existing != nil && existing.status == protocol.StatusFaulty, slices.ContainsFunc(m.listChildren(parent), isProvenSibling):
		return protocol.ReasonClaimFaulty
	case existing.isPending() && slices.Contains(existing.backers, s.Sender):
		return protocol.ReasonAlreadyProposed
	case m.exceedsProposalLimit(s.Sender, parent.epoch+1):
		return protocol.ReasonProposalLimit
	}
	return ""
}

func (m *model) exceedsProposalLimit(sender protocol.Address, epoch protocol.Uint64) bool {
	proposals, epochs := m.listProposals(sender), map[protocol.Uint64]bool{}
	for _, proposal := range proposals {
		epochs[proposal.epoch] = true
	}
	return epochs[epoch] && protocol.Uint64(len(proposals)-len(epochs)) >= m.domain.MaxExtraProposals
}

func (m *model) checkValidity(proof *protocol.ProveValidity) protocol.Reason {
	target := m.claims[proof.ClaimID]
	if !target.isPending() {
		return protocol.ReasonClaimNotPending
	}
	if target.proven {
		return protocol.ReasonAlreadyProven
	}
	for index, receipt := range proof.Receipts {
		segment := protocol.Uint64(index)
		if receipt.Epoch != target.epoch || receipt.Segment != segment || receipt.PreRoot != target.getPreRoot(segment) ||
			receipt.PostRoot != target.checkpoints[segment] || receipt.Beneficiary != proof.Receipts[0].Beneficiary {
			return protocol.ReasonInvalidReceipt
		}
	}
	return ""
}

func (m *model) checkWithdraw(s protocol.Identified) protocol.Reason {
	switch sender := m.describeAccount(s.Sender); {
	case sender.Eliminated:
		return protocol.ReasonEliminated
	case sender.PendingProposals > 0:
		return protocol.ReasonProposalsPending
	case sender.Balance.IsZero():
		return protocol.ReasonNoBalance
	case sender.Version != s.Withdraw.Version:
		return protocol.ReasonStaleVersion
	}
	return ""
}
