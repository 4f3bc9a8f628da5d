package tournament

import (
	"math"

	"arbiter/protocol"
)

// getResolutionMs returns the arbiter time from which c resolves if it is the only child of the last resolved claim.
func (m *Machine) getResolutionMs(c *claim) protocol.Uint64 {
	return max(m.getWindowEndMs(c, c.isEndorsed), m.header.frozenUntilMs)
}

func (m *Machine) getWindowEndMs(c *claim, isEndorsed bool) protocol.Uint64 {
	switch {
	case c.isProven && (isEndorsed || !m.rules.RequiresEndorsement()):
		return 0
	case c.isProven || isEndorsed:
		return c.deadlineMs
	default:
		return c.fallbackDeadlineMs
	}
}

// getNextChangeMs returns the arbiter time at which the parameters change next, or math.MaxUint64.
func (m *Machine) getNextChangeMs() protocol.Uint64 {
	if len(m.rules.PendingChanges) == 0 {
		return math.MaxUint64
	}
	return m.rules.PendingChanges[0].EffectiveMs
}

// NextDeadlineMs returns the arbiter time at which the next epoch resolves or the parameters change, if no command
// arrives. It returns false if time alone does neither.
func (m *Machine) NextDeadlineMs() (uint64, bool) {
	deadlineMs := m.getNextChangeMs()
	if c := m.resolved.getChildren().getOnlyClaim(); c != nil {
		deadlineMs = min(deadlineMs, m.getResolutionMs(c))
	}
	if deadlineMs == math.MaxUint64 {
		return 0, false
	}
	return uint64(deadlineMs), true
}

// EarliestResolutionMs returns an arbiter time before which the next epoch resolves only by a command for which
// protocol.CanResolveAtAnyTime holds. It allows for a proposal that endorses the epoch's only claim, and for one whose
// claim has an orphaned proof.
func (m *Machine) EarliestResolutionMs() uint64 {
	if m.findProvenChild(m.resolved) != nil {
		return 0
	}
	earliestMs := m.nowMs + m.rules.Parameters.WindowMs
	if c := m.resolved.getChildren().getOnlyClaim(); c != nil {
		earliestMs = m.getWindowEndMs(c, true)
	}
	return uint64(min(earliestMs, m.getNextChangeMs()))
}

func (m *Machine) resolveReadyClaims() {
	for {
		c := m.resolved.getChildren().getOnlyClaim()
		if c == nil || m.nowMs < m.getResolutionMs(c) || m.isResolutionWithheld(c) {
			return
		}
		m.endClaim(c, statusResolved)
		m.appendRoot(c)
	}
}

// appendRoot makes c the resolved claim of the oldest open epoch.
func (m *Machine) appendRoot(c *claim) {
	m.resolved = c
	m.header.resolvedEpoch = c.epoch
	m.epochs = m.epochs[1:]
	m.deleteResolvedProofs()
	root := protocol.Root{Epoch: c.epoch, Root: c.root, ClaimID: c.id, L2BlockNumber: m.domain.EpochEndBlock(c.epoch)}
	writeRecord(m, tableRoot.makeKey(c.epoch), visitRoot, &root)
	m.emitEvent(protocol.Event{
		Kind: protocol.EventResolved, Epoch: c.epoch, ClaimID: c.id, Root: c.root, DeadlineMs: c.deadlineMs,
	})
}

// endClaim moves a claim from the pending tree to the garbage queue and releases its backers.
func (m *Machine) endClaim(c *claim, status claimStatus) {
	c.status = status
	if c.backerCount > 0 {
		for _, backer := range c.scanBackers(0) {
			m.removeProposal(backer, c)
		}
		c.backerCount = 0
	}
	c.parent.links.children.noteEnded()
	if c.isEndorsed {
		c.parent.links.trimEndorsedChildren()
	}
	m.findOpenEpoch(c.epoch).claims.noteEnded()
	m.pending.noteEnded()
	m.garbageQueue = append(m.garbageQueue, c)
	m.garbage.appendItem(endedClaim{sequence: c.sequence, status: status, isEvidence: c.isEvidence})
}
