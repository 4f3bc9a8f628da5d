package schedule

import "arbiter/protocol"

// attacker is an uneliminated identity that backs a wrong child of a correct claim.
type attacker struct {
	address protocol.Address
	// segments holds the first wrong segment of each of its compared claims, in any epoch.
	segments map[*segment]bool
	// coverCount counts the segments that have a job or a receipt. Elimination adds one for good.
	coverCount int
	// hasReceipt is set once one of the segments has a receipt.
	hasReceipt   bool
	isEliminated bool
}

// target is a claim by which a segment's receipt convicts an attacker.
type target struct {
	attacker *attacker
	segment  *segment
	claimID  protocol.Hash
	// isHeld is set if the guard stopped the last proof of this target.
	isHeld bool
}

func (s *Schedule) addTarget(g *segment, p proposal) {
	a := s.attackers[p.backer]
	if a == nil {
		a = &attacker{address: p.backer, segments: map[*segment]bool{}}
		s.attackers[p.backer] = a
	}
	if a.segments[g] {
		return
	}
	a.segments[g] = true
	g.dispute.lastTargetMs = s.nowMs
	t := target{attacker: a, segment: g, claimID: p.claimID}
	g.targets = append(g.targets, t)
	if a.coverCount == 0 {
		s.countUncovered(g, 1)
	}
	if g.isCovering() {
		s.changeCoverage(a, 1)
	}
	if g.receipt != nil {
		s.queueConviction(t)
	}
	s.advanceCover(a)
}

func (s *Schedule) queueConviction(t target) {
	if !t.attacker.hasReceipt && !t.attacker.isEliminated {
		t.attacker.hasReceipt = true
		s.targets = append(s.targets, t)
	}
}

func (s *Schedule) removeAttacker(address protocol.Address) {
	s.eliminated[address] = s.scanNumber
	delete(s.unreported, address)
	a := s.attackers[address]
	if a == nil {
		return
	}
	delete(s.attackers, address)
	a.isEliminated = true
	s.changeCoverage(a, 1)
	a.segments = nil
}

// removeTarget removes the attacker of a claim that is no longer pending, without waiting for the event.
// In an unbacked epoch the claim may only be orphaned, which rescanDisputes finds out.
func (s *Schedule) removeTarget(t target) {
	if s.attackers[t.attacker.address] == t.attacker {
		s.removeAttacker(t.attacker.address)
		s.hasPresumedElimination = true
	}
}

// getClaimAddress returns the attacker that stands for a claim that needs a conviction of its own.
func getClaimAddress(claimID protocol.Hash) protocol.Address { return protocol.Address(claimID[:]) }

// changeCoverage adds delta, which is 1 or -1, to an attacker's coverCount.
func (s *Schedule) changeCoverage(a *attacker, delta int) {
	wasCovered := a.coverCount > 0
	a.coverCount += delta
	if wasCovered != (a.coverCount > 0) {
		for g := range a.segments {
			s.countUncovered(g, -delta)
		}
	}
}

func (s *Schedule) countUncovered(g *segment, delta int) {
	if g.dispute.uncoveredCount == 0 {
		s.faultQueue.addDispute(g.dispute)
	}
	if g.uncoveredCount == 0 {
		g.uncoveredMs = s.nowMs
	}
	g.uncoveredCount += delta
	g.dispute.uncoveredCount += delta
}
