package schedule

import (
	"slices"

	"arbiter/protocol"
)

// A disputed tournament stays open past its deadline, and an identity that enters it at a segment without a job costs
// a further proving time. The entry cutoff does not prevent that: anyone may back an admitted claim, and a vanguard may
// add one. So the oldest dispute computes those receipts before anyone needs them. This is called speculation.

// speculationLeadMs is the time before the deadline at which speculation starts. It covers the age of Schedule.nowMs.
const speculationLeadMs = 250

// isOverdue reports whether d is the oldest dispute, and attackers hold it at or after its deadline.
func (s *Schedule) isOverdue(d *dispute) bool {
	return d == s.disputes[0] && d.liveCount > 0 && d.isPending() && s.nowMs+speculationLeadMs >= d.record.DeadlineMs
}

// startSpeculativeJobs starts every segment if the epoch takes one round of jobs, because its validity proof then ends
// any attack in one proving time. With fewer slots it starts only the segments of admitted claims, if the entry cutoff
// confines attackers to those.
func (s *Schedule) startSpeculativeJobs(oldest *dispute) {
	switch {
	case !s.isOverdue(oldest):
	case len(oldest.claim.Checkpoints) <= s.capacity.SlotCount:
		for oldest.hasUnstartedSegment() && s.acquireOverdueSlot(oldest) {
			s.startJob(oldest.getSegment(oldest.nextSegment), JobValidity)
		}
	case oldest.record.Endorsed && oldest.countReservedSlots() == 0:
		g := oldest.findDisputedSegment()
		for g != nil && s.acquireOverdueSlot(oldest) {
			s.startJob(g, JobValidity)
			g = oldest.findDisputedSegment()
		}
	}
}

// findDisputedSegment returns the first segment without a job or a receipt at which a claim goes wrong, or nil.
func (d *dispute) findDisputedSegment() (first *segment) {
	if d.liveCount == 0 {
		return nil
	}
	for _, g := range d.segments {
		if g.liveCount > 0 && !g.isCovering() && (first == nil || g.index < first.index) {
			first = g
		}
	}
	return first
}

// getProofMs returns P in milliseconds.
func (s *Schedule) getProofMs() protocol.Uint64 {
	return protocol.Uint64(s.capacity.ProofTime.Milliseconds())
}

// canWait reports whether a job of d that starts later can still end by the deadline of d.
func (s *Schedule) canWait(d *dispute) bool {
	return d.record.DeadlineMs > s.nowMs+s.getProofMs()+speculationLeadMs
}

// mayNeedSlots reports whether the oldest dispute can be overdue before a job that starts now ends. Faults that can
// wait then do, because a fault job is never preempted, and decoys would otherwise hold every slot at the deadline.
func (s *Schedule) mayNeedSlots(oldest *dispute) bool {
	return s.isOverdue(oldest) || (!s.canWait(oldest) && s.nowMs < oldest.record.DeadlineMs+speculationLeadMs)
}

// acquireOverdueSlot reports whether a slot is free. An overdue dispute takes that of a validity job that can wait.
func (s *Schedule) acquireOverdueSlot(d *dispute) bool {
	return s.acquireSlot(func(job *Job) bool {
		return job.Kind == JobValidity && s.isOverdue(d) && s.canWait(job.segment.dispute)
	})
}

// isSpeculative reports whether neither a known attacker nor a required validity proof depends on a job.
func (s *Schedule) isSpeculative(job *Job) bool {
	d := job.segment.dispute
	if job.Kind == JobFault || !s.isOverdue(d) || len(d.lateBackers) > 0 || d.isFallback {
		return false
	}
	return !slices.ContainsFunc(job.segment.targets, func(t target) bool {
		return !t.attacker.isEliminated && t.attacker.coverCount == 1
	})
}
