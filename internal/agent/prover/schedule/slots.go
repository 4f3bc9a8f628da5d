package schedule

import (
	"cmp"
	"encoding/binary"
	"slices"

	"arbiter/protocol"
)

// planJobs gives slots to, in this order: faults in the oldest epoch, its escalation or fallback, faults in later
// epochs from the lowest, and their fallbacks and optional validity proofs from the lowest. The oldest epoch's
// speculation comes before the faults that can wait, and after the others.
func (s *Schedule) planJobs() {
	if len(s.disputes) == 0 {
		return
	}
	oldest := s.disputes[0]
	hasDeferredFaults := s.startFaultJobs(oldest)
	s.startSpeculativeJobs(oldest)
	if oldest.isEscalated() && !oldest.hasComparedInitialClaims() {
		return
	}
	for s.countFreeSlots() > oldest.countReservedSlots() {
		d := oldest
		// The slots that deferred faults leave idle shorten an escalation, should one follow.
		if !oldest.isEscalated() && !hasDeferredFaults {
			d = s.validityQueue.findFirst(s.hasValidityWork)
		}
		if d == nil || !d.hasUnstartedSegment() {
			return
		}
		s.startJob(cmp.Or(d.findDisputedSegment(), d.getSegment(d.nextSegment)), JobValidity)
	}
}

func (s *Schedule) hasValidityWork(d *dispute) bool {
	return s.needsValidity(d) && d.hasUnstartedSegment()
}

// startFaultJobs reports whether it deferred the faults of later epochs, as it does from the oldest epoch's first
// late identity on. Their jobs could otherwise hold slots for most of a proving time after the second one has
// entered, which breaks the bound of ceil(S / C) + 3 proving times.
func (s *Schedule) startFaultJobs(oldest *dispute) bool {
	for {
		d := s.faultQueue.findFirst(func(d *dispute) bool { return d.uncoveredCount > 0 })
		isOldestUrgent := len(oldest.lateBackers) > 0 || (oldest.isFallback && oldest.hasUnstartedSegment())
		if d != nil && d != oldest && isOldestUrgent {
			return true
		}
		if d == nil || (s.canWait(d) && s.mayNeedSlots(oldest)) || !s.acquireFaultSlot(d) {
			return false
		}
		s.startJob(s.chooseFaultSegment(d), JobFault)
	}
}

func (s *Schedule) countFreeSlots() int { return s.capacity.SlotCount - len(s.runningJobs) }

// acquireFaultSlot reports whether a slot is free, after cancelling a less urgent job if none was.
// Waiting for that job would add up to one proving time to the bound of W + N x P.
// The fallback of the fault's own epoch or an earlier one is not optional.
func (s *Schedule) acquireFaultSlot(d *dispute) bool {
	isOptional := func(job *Job) bool {
		other := job.segment.dispute
		isNeeded := other.isEscalated() || (other.isFallback && other.claim.Epoch <= d.claim.Epoch)
		return len(job.segment.targets) == 0 && s.needsValidity(other) && !isNeeded
	}
	return s.acquireSlot(isOptional) || s.acquireOverdueSlot(d) || (!s.canWait(d) && s.acquireSlot(s.isSpeculative))
}

// acquireSlot reports whether a slot is free, after cancelling the newest job that canCancel accepts if none was.
func (s *Schedule) acquireSlot(canCancel func(*Job) bool) bool {
	if s.countFreeSlots() == 0 {
		for _, job := range slices.Backward(s.runningJobs) {
			if canCancel(job) {
				s.cancelJob(job)
				break
			}
		}
	}
	return s.countFreeSlots() > 0
}

// chooseFaultSegment returns the segment that convicts the most uncovered attackers. Ties go to the first segment
// after an offset that depends on the beneficiary. So independent provers rarely compute the same receipt, and those of
// one operator start the same jobs, which their executors merge.
func (s *Schedule) chooseFaultSegment(d *dispute) *segment {
	offset := protocol.Uint64(binary.BigEndian.Uint32(s.options.Beneficiary[:]))
	getRank := func(g *segment) protocol.Uint64 {
		return (g.index + offset) % protocol.Uint64(len(d.claim.Checkpoints))
	}
	var best *segment
	for _, g := range d.segments {
		if best == nil || g.uncoveredCount > best.uncoveredCount ||
			(g.uncoveredCount == best.uncoveredCount && getRank(g) < getRank(best)) {
			best = g
		}
	}
	return best
}

// hasComparedInitialClaims reports whether the claims known at its first call after a complete scan have been
// compared. An escalation waits for that, so that their faults get slots before arbitrary segments do.
func (d *dispute) hasComparedInitialClaims() bool {
	if !d.scan.hasLastPage {
		return false
	}
	d.initialCount = cmp.Or(d.initialCount, d.addedCount)
	return d.comparedCount >= d.initialCount
}

// reservation keeps one slot from validity work between the end of a job and the comparison of every claim that
// entered before its proof took effect. An identity that enters in that interval would otherwise find all slots
// just refilled, and cost two proving times.
type reservation struct {
	// attacker is convicted by the job's receipt. It is nil once its elimination has been observed.
	attacker *attacker
	// addedCount is dispute.addedCount at that moment, or at the end of the job if that came later.
	addedCount int
}

func (d *dispute) countReservedSlots() int {
	if a := d.reservation.attacker; a != nil && a.isEliminated {
		d.reservation = reservation{addedCount: d.addedCount}
	}
	if d.reservation.attacker != nil || d.comparedCount < d.reservation.addedCount {
		return 1
	}
	return 0
}
