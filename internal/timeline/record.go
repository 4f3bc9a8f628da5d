package timeline

import "slices"

// Milestone is the end of a phase.
type Milestone int

// The milestones, in their order. Each implies all earlier ones.
const (
	// FirstBlock is the last block of the previous epoch, or the start of the recording.
	FirstBlock Milestone = iota
	LastBlock
	Finalized
	Sealed
	Proposed
	// Deadline is that of the first claim.
	Deadline
	Resolved
	Certified
	// Delivered is when a bridge or L1 has the root.
	Delivered
	Cleared
	Paid
	MilestoneCount
)

// Delivery describes what follows the certificate.
type Delivery struct {
	// LastMilestone is the last one that the replica can observe in its deployment.
	LastMilestone Milestone `json:"lastMilestone"`
	HasPortal     bool      `json:"portal,omitzero"`
	HoldMs        int64     `json:"holdMs"`
}

// Record is what a replica observes about an epoch, apart from its tasks. It is a stored format.
type Record struct {
	Epoch uint64 `json:"epoch"`
	// Times holds when each Milestone was first observed, or 0.
	Times [MilestoneCount]int64 `json:"times"`
	Delivery
	WindowMs int64 `json:"windowMs"`
	// FirstDeadlineMs is the deadline of the first claim, in arbiter time. That of the claim which has resolved was
	// LateClaimMs later.
	FirstDeadlineMs uint64 `json:"firstDeadlineMs"`
	LateClaimMs     int64  `json:"lateClaimMs,omitzero"`
	// IsProven is set if a validity proof has resolved the epoch before that claim's deadline.
	IsProven bool `json:"proven,omitzero"`
	// LacksEndorsement is set if the only claim had no endorsement after its deadline.
	LacksEndorsement bool `json:"lacksEndorsement,omitzero"`
	// ParentResolvedUnixMs is when the previous epoch resolved, or 0 until then.
	ParentResolvedUnixMs int64 `json:"parentResolvedUnixMs"`
	UsualDurations
	// Proofs spans the tasks. It is zero without any.
	Proofs           Interval `json:"proofs,omitzero"`
	TaskCount        int      `json:"tasks,omitzero"`
	OmittedTaskCount int      `json:"omittedTasks,omitzero"`
	Outages          []Outage `json:"outages,omitzero"`
}

// ReachMilestone sets the time of a milestone and of each earlier one that has none, and reports whether it had none.
func (r *Record) ReachMilestone(milestone Milestone, unixMs int64) bool {
	if r.Times[milestone] != 0 {
		return false
	}
	unixMs = max(unixMs, slices.Max(r.Times[:])) // The wall clock can go backward.
	for earlier := range milestone + 1 {
		if r.Times[earlier] == 0 {
			r.Times[earlier] = unixMs
		}
	}
	return true
}

// IsComplete reports whether the record has its last milestone.
func (r *Record) IsComplete() bool { return r.Times[r.LastMilestone] != 0 }

// ListPhases returns the phases that have started, without their delays.
func (r *Record) ListPhases(nowUnixMs int64) []Phase {
	names := [MilestoneCount]PhaseName{
		LastBlock: PhaseBlocks, Finalized: PhaseFinalization, Sealed: PhaseSeal, Proposed: PhaseProposal,
		Deadline: PhaseWindow, Resolved: PhaseResolution, Certified: PhaseCertificate, Delivered: PhaseBridge,
		Cleared: PhaseHold, Paid: PhasePayment,
	}
	times, last := r.Times, r.LastMilestone
	if r.LateClaimMs > 0 { // The window is that of the claim which has resolved.
		times[Deadline] = min(times[Deadline]+r.LateClaimMs, times[Resolved])
	}
	if r.HasPortal { // The portal's delay is a constant, which needs no observation.
		names[Delivered], last, times[Cleared] = PhaseL1, max(last, Cleared), 0
		if r.hasPortalDelayEnded(nowUnixMs) {
			times[Cleared] = times[Delivered] + r.HoldMs
		}
		if times[Paid] != 0 { // An epoch without withdrawals counts as paid during its hold.
			times[Paid] = max(times[Paid], times[Cleared])
		}
	}
	phases := []Phase{}
	for milestone := LastBlock; milestone <= last && times[milestone-1] != 0; milestone++ {
		if milestone == Resolved && r.TaskCount > 0 {
			phases = append(phases, r.getProofPhase(nowUnixMs))
		}
		phase := Phase{Name: names[milestone], Interval: Interval{times[milestone-1], times[milestone], false}}
		if phase.EndUnixMs == 0 {
			phase.EndUnixMs, phase.IsOpen = max(nowUnixMs, phase.StartUnixMs), true
		}
		phases = append(phases, phase)
	}
	if r.Times[Deadline] == 0 && r.TaskCount > 0 {
		phases = append(phases, r.getProofPhase(nowUnixMs))
	}
	return phases
}

func (r *Record) hasPortalDelayEnded(nowUnixMs int64) bool {
	return r.Times[Delivered] != 0 && r.Times[Delivered]+r.HoldMs <= nowUnixMs
}

// OmitFuturePayment completes a record that is closed during a portal's hold, so that it shows no endless payment.
func (r *Record) OmitFuturePayment(nowUnixMs int64) {
	if r.HasPortal && r.Times[Delivered] != 0 && !r.IsComplete() && !r.hasPortalDelayEnded(nowUnixMs) {
		r.LastMilestone = Delivered
	}
}

func (r *Record) getProofPhase(nowUnixMs int64) Phase {
	phase := Phase{Name: PhaseProofs, Interval: r.Proofs}
	if r.Times[Resolved] == 0 {
		phase.EndUnixMs, phase.IsOpen = max(nowUnixMs, phase.EndUnixMs), true
	}
	return phase
}

// isInGap reports whether the outage makes the phase's times unreliable.
func (p Phase) isInGap(outage Outage) bool {
	return outage.Service == ServiceRecorder && p.Overlaps(outage.Interval)
}

// ListObservedPhases returns the phases that have ended, and during which the replica was running.
func (r *Record) ListObservedPhases(nowUnixMs int64) []Phase {
	return slices.DeleteFunc(r.ListPhases(nowUnixMs), func(phase Phase) bool {
		return phase.IsOpen || slices.ContainsFunc(r.Outages, phase.isInGap)
	})
}
