package schedule

import (
	"encoding/binary"
	"slices"

	"arbiter/protocol"
)

// planJobs gives slots to, in this order: faults in the oldest epoch, its fallback, faults in later epochs from the
// lowest, and their fallbacks and optional validity proofs from the lowest.
func (s *Schedule) planJobs() {
	if s.capacity.QueueLength > 0 {
		s.planQueuedJobs()
		return
	}
	for d := s.findUncoveredDispute(); d != nil && s.acquireFaultSlot(d); d = s.findUncoveredDispute() {
		s.startJob(s.chooseFaultSegment(d, func(*segment) bool { return true }), JobFault)
	}
	for s.countFreeSlots() > 0 {
		d := s.findUnprovenDispute()
		if d == nil {
			return
		}
		s.startJob(d.getSegment(d.nextSegment), JobValidity)
	}
}

// findUnprovenDispute returns the dispute that gets the next validity job, or nil.
func (s *Schedule) findUnprovenDispute() *dispute {
	return s.validityQueue.findFirst(func(d *dispute) bool { return s.needsValidity(d) && d.hasUnstartedSegment() })
}

// findUncoveredDispute returns the dispute that gets the next fault job, or nil.
func (s *Schedule) findUncoveredDispute() *dispute {
	d := s.faultQueue.findFirst(func(d *dispute) bool { return d.uncoveredCount > 0 })
	if d == nil {
		return nil
	}
	if oldest := s.disputes[0]; d != oldest && oldest.isFallback && oldest.hasUnstartedSegment() {
		return nil
	}
	return d
}

func (s *Schedule) countFreeSlots() int { return s.capacity.SlotCount - len(s.runningJobs) }

// acquireFaultSlot reports whether a slot is free, after cancelling the newest optional job if none was. A job is
// optional if it covers no attacker, and is not the fallback of the fault's own epoch or an earlier one.
func (s *Schedule) acquireFaultSlot(d *dispute) bool {
	if freeCount := s.countFreeSlots(); freeCount != 0 {
		// The queue of a lost planner can take the remaining slots hours, so its less urgent jobs hold none.
		isBehindQueue := -freeCount > 2*s.capacity.SlotCount
		return freeCount > 0 || (isBehindQueue && s.countRequiredJobs(d) < s.capacity.SlotCount)
	}
	for _, job := range slices.Backward(s.runningJobs) {
		isRequired := job.segment.dispute.isFallback && job.Epoch <= d.claim.Epoch
		if len(job.segment.targets) == 0 && !isRequired {
			s.cancelJob(job)
			return true
		}
	}
	return false
}

// chooseFaultSegment returns the allowed segment that convicts the most uncovered attackers, or nil. Ties go to the
// first segment after an offset that depends on the beneficiary. So independent provers rarely compute the same
// receipt, and those of one operator start the same jobs, which their executors merge. A planner merges those of all.
func (s *Schedule) chooseFaultSegment(d *dispute, isAllowed func(*segment) bool) *segment {
	offset := protocol.Uint64(binary.BigEndian.Uint32(s.options.Beneficiary[:]))
	if s.capacity.QueueLength > 0 {
		offset = 0
	}
	getRank := func(g *segment) protocol.Uint64 {
		return (g.index + offset) % protocol.Uint64(len(d.claim.Checkpoints))
	}
	var best *segment
	for _, g := range d.segments {
		if g.uncoveredCount == 0 || !isAllowed(g) {
			continue
		}
		if best == nil || g.uncoveredCount > best.uncoveredCount ||
			(g.uncoveredCount == best.uncoveredCount && getRank(g) < getRank(best)) {
			best = g
		}
	}
	return best
}
