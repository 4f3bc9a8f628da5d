package tournament

import (
	"slices"
	"sort"

	"arbiter/protocol"
)

// markEndorsed marks a pending claim and adds it to its parent's endorsedChildren.
func (c *claim) markEndorsed() {
	c.isEndorsed = true
	links := c.parent.links
	index := sort.Search(len(links.endorsedChildren), func(index int) bool {
		return links.endorsedChildren[index].deadlineMs > c.deadlineMs
	})
	links.endorsedChildren = slices.Insert(links.endorsedChildren, index, c)
}

// trimEndorsedChildren restores the invariant of endorsedChildren after a child has ended or lost its mark.
func (l *claimLinks) trimEndorsedChildren() {
	for len(l.endorsedChildren) > 0 {
		if first := l.endorsedChildren[0]; first.isPending() && first.isEndorsed {
			return
		}
		l.endorsedChildren = l.endorsedChildren[1:]
	}
	l.endorsedChildren = nil
}

// checkEntryOpen applies the entry cutoff to a proposal of a child of parent. The cutoff is suspended while resolution
// is frozen, because honest agents may need that time to replace identities that forged proofs have eliminated.
func (m *Machine) checkEntryOpen(parent *claim, command *Command) error {
	endorsed := parent.getLinks().endorsedChildren
	if len(endorsed) == 0 || m.nowMs < max(endorsed[0].deadlineMs, m.header.frozenUntilMs) {
		return nil
	}
	if m.rules.Parameters.IsVanguard(command.Sender) {
		return nil
	}
	if existing := m.findPending(command.ClaimID); existing != nil && (existing.isEndorsed || !m.hasVersion3()) {
		return nil
	}
	return protocol.Errorf(protocol.ReasonEntryClosed,
		"the tournament is closed to this proposal: the endorsed claim %s reached its deadline at %d ms",
		endorsed[0].id, endorsed[0].deadlineMs)
}

// endorseVanguardProposals marks the claims that newly appointed vanguards already back. They can't back them again.
func (m *Machine) endorseVanguardProposals() {
	var changed []*claim
	for _, vanguard := range m.findActiveVanguards() {
		for c := range filterPending(vanguard.proposals.entries) {
			if !c.isEndorsed {
				c.markEndorsed()
				changed = append(changed, c)
			}
		}
	}
	m.saveEndorsements(changed, true)
}

// clearEndorsements clears the mark of each claim that a revoked key has backed and that no vanguard backs.
// It scans the pending claims, because an eliminated account no longer lists its proposals.
func (m *Machine) clearEndorsements(revokedKeys []protocol.Address) {
	isRevoked := func(backer *account) bool { return slices.Contains(revokedKeys, backer.address) }
	vanguards := m.findActiveVanguards()
	var changed []*claim
	for c := range filterPending(m.pending.entries) {
		if !c.isEndorsed || slices.ContainsFunc(vanguards, c.hasBacker) {
			continue
		}
		if isRevoked(c.creator) || slices.ContainsFunc(c.getLinks().furtherBackers, isRevoked) {
			c.isEndorsed = false
			c.parent.links.trimEndorsedChildren()
			changed = append(changed, c)
		}
	}
	m.saveEndorsements(changed, false)
}

// findActiveVanguards returns the vanguards that have pending proposals.
func (m *Machine) findActiveVanguards() (active []*account) {
	for _, address := range m.rules.Parameters.Vanguards {
		if vanguard := m.accounts[address]; vanguard != nil && vanguard.proposals.count > 0 {
			active = append(active, vanguard)
		}
	}
	return active
}

func (m *Machine) saveEndorsements(changed []*claim, isEndorsed bool) {
	sortBySequence(changed)
	for batch := range slices.Chunk(changed, protocol.MaxTargets) {
		ids := make([]protocol.Hash, len(batch))
		for index, c := range batch {
			m.savePendingClaim(c)
			ids[index] = c.id
		}
		m.emitEvent(protocol.Event{Kind: protocol.EventEndorsementChanged, Endorsed: isEndorsed, ClaimIDs: ids})
	}
}
