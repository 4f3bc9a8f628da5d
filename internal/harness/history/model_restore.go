package history

import "arbiter/protocol"

// restoreRoot resolves the next epoch to a claim that a bridge has recorded.
func (m *model) restoreRoot(claimID protocol.Hash, checkpoints []protocol.Hash) {
	parent := m.resolved[m.getResolvedEpoch()]
	if !m.claims[claimID].isPending() {
		proposal := &protocol.Propose{Parent: parent.id, Checkpoints: checkpoints}
		m.createClaim(protocol.Identified{Submission: &protocol.Submission{Propose: proposal}, ClaimID: claimID})
	}
	winner := m.claims[claimID]
	for _, rival := range parent.children.selectClaims(func(c *claim) bool { return c != winner }) {
		m.removeClaim(rival, protocol.StatusOrphaned)
	}
	if winner.epoch > protocol.Uint64(len(m.seals)) {
		m.seals = append(m.seals, protocol.Hash{})
	}
	winner.resolvedMs, winner.resolvedSequence = m.nowMs, m.sequence
	m.closeClaim(winner, protocol.StatusResolved)
	m.resolved = append(m.resolved, winner)
}

// restorePayout repeats the withdrawal or the elimination behind a payout that a bridge has recorded.
func (m *model) restorePayout(payout protocol.Payout) {
	if len(m.getAccount(payout.Source).proposals) > 0 {
		for child := range m.resolved[m.getResolvedEpoch()].children {
			m.removeClaim(child, protocol.StatusOrphaned)
		}
	}
	if payout.Kind == protocol.PayoutWithdrawal {
		m.getAccount(payout.Source).version++
		m.addPayout(payout.Kind, payout.Source, payout.Source, m.takeBalance(payout.Source))
	} else {
		m.eliminateAccount(payout.Source, protocol.Receipt{Beneficiary: payout.Recipient})
	}
}

// restartAfterRestore gives every pending claim full windows, and makes every earlier version stale.
func (m *model) restartAfterRestore(numberOffset protocol.Uint64) {
	m.versionOffset, m.bridge.Version = numberOffset, numberOffset+1
	for pending := range m.pending {
		m.startWindows(pending)
	}
	for m.resolveNext(m.nowMs) {
		continue
	}
	m.events = nil
}
