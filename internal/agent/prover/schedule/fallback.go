package schedule

import (
	"slices"

	"arbiter/protocol"
)

const (
	// fallbackSafetyFactor is the ratio of the time reserved for a validity proof to its expected duration.
	fallbackSafetyFactor = 2
	fallbackMarginMs     = 500
)

// setRecord takes the arbiter's record of a correct claim, or nil if it has none.
func (s *Schedule) setRecord(d *dispute, record *protocol.Claim) {
	d.record = protocol.Claim{}
	if record != nil {
		d.record = *record
	}
	if d.canProveValidity() && !d.isProofInFlight {
		s.completeQueue.addDispute(d)
	}
	if s.options.ProvesEveryEpoch {
		s.validityQueue.addDispute(d)
	}
	if !d.isFallback || d.record.NeedsEndorsement() {
		return
	}
	d.isFallback = false
	for _, job := range slices.Clone(s.runningJobs) {
		if job.segment.dispute == d && len(job.segment.targets) == 0 && !s.needsValidity(d) {
			s.cancelJob(job)
		}
	}
}

// startFallbacks selects the unendorsed correct claims whose validity proofs must start now to finish by their
// deadlines. Epochs are proved in order, so each waits for the work of those before it. A vanguard gets at most half
// of the window to make the work needless, which leaves room for an estimate of P that is too low.
func (s *Schedule) startFallbacks() {
	slotCount := max(s.capacity.SlotCount, 1)
	segmentCount := 0
	dueCount := 0
	for index, d := range s.disputes {
		if !d.record.NeedsEndorsement() {
			continue
		}
		segmentCount += len(d.claim.Checkpoints) - d.receiptCount
		workMs := protocol.Uint64((segmentCount+slotCount-1)/slotCount) * s.getProofMs()
		leadMs := max(fallbackSafetyFactor*workMs+fallbackMarginMs, s.view.Rules.Parameters.WindowMs/2)
		if s.nowMs+leadMs >= d.record.DeadlineMs {
			dueCount = index + 1
		}
	}
	for _, d := range s.disputes[:dueCount] {
		if d.record.NeedsEndorsement() && !d.isFallback {
			d.isFallback = true
			s.validityQueue.addDispute(d)
		}
	}
}

// needsValidity reports whether a dispute gets idle slots without an escalation. A validity proof removes all wrong
// claims at once, so it also replaces the fault proofs that are held in an epoch that the prover does not back.
func (s *Schedule) needsValidity(d *dispute) bool {
	return d.isFallback || s.options.ProvesEveryEpoch ||
		(d.hasHeldFaultProof && d.claim.Epoch > s.view.BackedEpoch && !d.record.Endorsed)
}

// getProofMs returns P in milliseconds.
func (s *Schedule) getProofMs() protocol.Uint64 {
	return protocol.Uint64(s.capacity.ProofTime.Milliseconds())
}
