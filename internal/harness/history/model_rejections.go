package history

import (
	"slices"

	"arbiter/protocol"
)

// findRejection returns the reason for which the present state rejects a new, correctly signed submission, or "".
// The caller has set its Cosigners, and the state is current at timeMs.
func (m *model) findRejection(s protocol.Identified, timeMs protocol.Uint64) protocol.Reason {
	needsVersion2 := s.Governance != nil || s.Release != nil || s.BridgeControl != nil
	switch {
	case needsVersion2 && m.ruleVersion < protocol.RuleVersion2:
		return protocol.ReasonRuleVersion
	case s.ReleaseBatch != nil && m.ruleVersion < protocol.RuleVersion5:
		return protocol.ReasonRuleVersion
	case !m.isAuthorized(s):
		return protocol.ReasonUnauthorized
	case isProof(s.Kind()) && !m.hasValidReceipts(s):
		return protocol.ReasonInvalidReceipt
	case s.Governance != nil:
		return m.checkGovernance(s)
	case s.Release != nil:
		return m.checkRelease(s.Sender, s.Release)
	case s.ReleaseBatch != nil:
		return m.checkReleaseBatch(s.Sender, s.ReleaseBatch)
	case s.BridgeControl != nil:
		return m.checkBridgeControl(s.BridgeControl)
	case s.Seal != nil && s.Seal.Epoch != protocol.Uint64(len(m.seals)+1):
		return protocol.ReasonSealOutOfOrder
	case s.Deposit != nil:
		return m.checkDeposit(s.Deposit)
	case s.Propose != nil:
		return m.checkPropose(s, timeMs)
	case s.ProveFault != nil && len(m.listConvicted(s.ProveFault)) == 0:
		return protocol.ReasonNoFault
	case s.ProveValidity != nil:
		return m.checkValidity(s.ProveValidity)
	case s.Withdraw != nil:
		return m.checkWithdraw(s)
	}
	return ""
}

func (m *model) isAuthorized(s protocol.Identified) bool {
	isBridge := slices.Contains(m.parameters.Bridges, s.Sender)
	isGuardian := slices.Contains(m.parameters.Guardians, s.Sender)
	switch {
	case s.Seal != nil:
		return s.Sender == m.parameters.Sequencer
	case s.Deposit != nil:
		return s.Sender == m.parameters.Custodian
	case s.Release != nil:
		return isBridge || isGuardian && (s.Release.Imported || s.Release.Proof != nil)
	case s.ReleaseBatch != nil:
		return isBridge || isGuardian
	case s.BridgeControl == nil:
		return true
	case s.BridgeControl.Action == protocol.BridgePause:
		return isGuardian || isBridge || slices.Contains(m.parameters.Monitors, s.Sender)
	}
	return isGuardian || s.BridgeControl.Action == protocol.BridgeOpen && isBridge
}

func (m *model) hasValidReceipts(s protocol.Identified) bool {
	for _, receipt := range listReceipts(s.Submission) {
		isSealed := receipt.Epoch > 0 && receipt.Epoch <= protocol.Uint64(len(m.seals))
		if !isSealed || m.seals[receipt.Epoch-1] != receipt.InputsRoot {
			return false
		}
	}
	return len(subtractAddresses(s.Cosigners, m.parameters.Executors)) == 0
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
	if _, overflow := m.ledger.Deposited.Add(deposit.Amount); overflow {
		return protocol.ReasonMalformed
	}
	if m.depositIDs[deposit.DepositID] {
		return protocol.ReasonDepositConflict
	}
	return ""
}

func (m *model) checkPropose(s protocol.Identified, timeMs protocol.Uint64) protocol.Reason {
	sender := m.getAccount(s.Sender)
	parent := m.claims[s.Propose.Parent]
	existing := m.claims[s.ClaimID]
	isProvenSibling := func(c *claim) bool { return c.proven && c.id != s.ClaimID }
	closesEntry := func(c *claim) bool { return c.endorsed && timeMs >= max(c.deadlineMs, m.frozenUntilMs) }
	isExempt := m.isVanguard(s.Sender) ||
		existing.isPending() && (existing.endorsed || m.ruleVersion < protocol.RuleVersion3)
	provenID, hasOrphanedProof := m.provenChildren[s.Propose.Parent]
	expiryMs, hasExpiry := m.getExpiryMs(s.Submission)
	switch {
	case sender.eliminated:
		return protocol.ReasonEliminated
	case sender.balance.Cmp(m.parameters.Bond) < 0:
		return protocol.ReasonInsufficientBond
	case parent == nil || !parent.isPending() && parent.status != protocol.StatusResolved:
		return protocol.ReasonInvalidParent
	case parent.epoch < m.getResolvedEpoch():
		return protocol.ReasonEpochResolved
	case parent.epoch >= protocol.Uint64(len(m.seals)):
		return protocol.ReasonEpochNotSealed
	case existing != nil && existing.status == protocol.StatusFaulty, hasOrphanedProof && provenID != s.ClaimID,
		len(parent.markedChildren.selectClaims(isProvenSibling)) > 0:
		return protocol.ReasonClaimFaulty
	case existing.isPending() && slices.Contains(existing.backers, s.Sender):
		return protocol.ReasonAlreadyProposed
	case m.exceedsProposalLimit(sender, parent):
		return protocol.ReasonProposalLimit
	case !isExempt && len(parent.markedChildren.selectClaims(closesEntry)) > 0:
		return protocol.ReasonEntryClosed
	case hasExpiry && timeMs > expiryMs:
		return protocol.ReasonExpired
	}
	return ""
}

func (m *model) getExpiryMs(s *protocol.Submission) (protocol.Uint64, bool) {
	if s.Propose == nil || m.ruleVersion < protocol.RuleVersion5 || s.Propose.Nonce>>40 != 0x455850 {
		return 0, false
	}
	return s.Propose.Nonce % (1 << 40), true
}

// findAnswer is findRejection, except that it returns outcome_unknown for a rejection that must be final and is not.
func (m *model) findAnswer(s protocol.Identified, timeMs protocol.Uint64) protocol.Reason {
	reason := m.findRejection(s, timeMs)
	if reason == "" || reason == protocol.ReasonEliminated || reason == protocol.ReasonEpochResolved {
		return reason
	}
	expiryMs, hasExpiry := m.getExpiryMs(s.Submission)
	isFutureWithdrawal := s.Withdraw != nil && m.ruleVersion >= protocol.RuleVersion5 &&
		s.Withdraw.Version > m.getVersion(m.getAccount(s.Sender)) && s.Withdraw.Version < 1<<63
	if isFutureWithdrawal || hasExpiry && timeMs <= expiryMs {
		return protocol.ReasonOutcomeUnknown
	}
	return reason
}

func (m *model) exceedsProposalLimit(sender *account, parent *claim) bool {
	if m.ruleVersion >= protocol.RuleVersion2 && m.proposalCount >= min(100_000, 1<<23/m.domain.SegmentCount()) {
		for ancestor := parent; ancestor.isPending(); ancestor = ancestor.parent {
			if !sender.proposals[ancestor] {
				return true
			}
		}
	}
	epochs := map[protocol.Uint64]bool{}
	for proposal := range sender.proposals {
		epochs[proposal.epoch] = true
	}
	return epochs[parent.epoch+1] &&
		protocol.Uint64(len(sender.proposals)-len(epochs)) >= m.parameters.MaxExtraProposals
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
		if receipt.Epoch != target.epoch || receipt.Segment != segment ||
			receipt.PreRoot != target.getPreRoot(segment) || receipt.PostRoot != target.checkpoints[segment] ||
			receipt.Beneficiary != proof.Receipts[0].Beneficiary {
			return protocol.ReasonInvalidReceipt
		}
	}
	return ""
}

func (m *model) checkWithdraw(s protocol.Identified) protocol.Reason {
	switch sender := m.getAccount(s.Sender); {
	case sender.eliminated:
		return protocol.ReasonEliminated
	case len(sender.proposals) > 0:
		return protocol.ReasonProposalsPending
	case sender.balance.IsZero():
		return protocol.ReasonNoBalance
	case m.getVersion(sender) != s.Withdraw.Version:
		return protocol.ReasonStaleVersion
	}
	return ""
}
