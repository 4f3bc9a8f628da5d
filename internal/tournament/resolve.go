package tournament

import "arbiter/protocol"

// NextDeadlineMs returns the arbiter time at which the next epoch resolves if no command arrives.
// It returns false if that epoch has no claim or is disputed.
func (m *Machine) NextDeadlineMs() (uint64, bool) {
	if c := m.resolved.children.getOnlyClaim(); c != nil {
		return uint64(c.deadlineMs), true
	}
	return 0, false
}

// EarliestResolutionMs returns an arbiter time before which only a proof can resolve the next epoch.
func (m *Machine) EarliestResolutionMs() uint64 {
	if deadlineMs, ok := m.NextDeadlineMs(); ok {
		return deadlineMs
	}
	return uint64(m.nowMs + m.domain.WindowMs)
}

func (m *Machine) resolveReadyClaims() {
	for {
		c := m.resolved.children.getOnlyClaim()
		if c == nil || (!c.isProven && m.nowMs < c.deadlineMs) {
			return
		}
		m.endClaim(c, protocol.StatusResolved)
		m.appendRoot(c)
	}
}

// appendRoot makes c the resolved claim of the oldest open epoch.
func (m *Machine) appendRoot(c *claim) {
	m.resolved, m.header.resolvedEpoch, m.epochs = c, c.epoch, m.epochs[1:]
	root := protocol.Root{Epoch: c.epoch, Root: c.root, ClaimID: c.id, L2BlockNumber: m.domain.EpochEndBlock(c.epoch)}
	writeRecord(m, tableRoot.makeKey(c.epoch), visitRoot, &root)
	m.emitEvent(protocol.Event{Kind: protocol.EventResolved, Epoch: c.epoch, ClaimID: c.id, Root: c.root, DeadlineMs: c.deadlineMs})
}

// endClaim moves a claim from the pending tree to the garbage queue and releases its backers.
func (m *Machine) endClaim(c *claim, status protocol.ClaimStatus) {
	c.status = status
	if c.backerCount > 0 {
		for _, backer := range c.backers {
			if !backer.isEliminated {
				m.releaseProposal(backer, c)
			}
		}
	}
	c.parent.children.noteEnded()
	m.findOpenEpoch(c.epoch).claims.noteEnded()
	m.pending.noteEnded()
	c.parent, c.furtherBackers, c.backerCount = nil, nil, 0
	m.garbageQueue = append(m.garbageQueue, c)
	m.garbage.appendItem(endedClaim{sequence: c.sequence, status: status, isEvidence: c.isEvidence})
}
