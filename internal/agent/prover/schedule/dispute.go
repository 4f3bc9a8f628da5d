package schedule

import (
	"cmp"
	"slices"

	"arbiter/internal/agent"
	"arbiter/protocol"
)

// dispute is the tournament of one epoch on the correct chain. It may have no wrong claim.
type dispute struct {
	claim *agent.Claim
	// record is the arbiter's last description of claim. It is zero if there is none.
	record protocol.Claim
	// isClosed is set once the epoch has resolved or the schedule has been reloaded.
	isClosed bool
	scan     scanState
	// knownProposals holds the proposals that have entered uncompared since the last complete scan.
	knownProposals map[proposal]bool

	// uncompared holds the wrong proposals whose first wrong segment is unknown and in no query.
	uncompared []proposal

	segments     map[protocol.Uint64]*segment
	receiptCount int
	// Every segment before nextSegment has a job or a receipt.
	nextSegment protocol.Uint64
	// uncoveredCount is the sum over segments.
	uncoveredCount int
	// lastTargetMs is the arbiter time at which a segment last got a target.
	lastTargetMs protocol.Uint64
	// fullMs is the last arbiter time at which the limit on jobs kept an attacker uncovered.
	fullMs protocol.Uint64

	// isFallback is set while the claim gets a validity proof because no vanguard endorses it.
	isFallback bool
	// hasHeldFaultProof is set once the guard has stopped a fault proof while this was the oldest dispute.
	hasHeldFaultProof bool
	// These describe the validity proof.
	isProofInFlight, isProofHeld, hasAcknowledgedProof bool
}

// segment is the work for one receipt, and the attackers whose claims first go wrong there.
type segment struct {
	dispute *dispute
	index   protocol.Uint64
	// At most one of job and receipt is set. Either covers the targets.
	job     *Job
	receipt *protocol.Receipt
	// targets holds one claim per attacker: its elimination cancels the others.
	targets []target
	// uncoveredCount counts the targets whose attacker no job or receipt covers.
	uncoveredCount int
	// uncoveredMs is the arbiter time since which uncoveredCount is positive.
	uncoveredMs protocol.Uint64
	// proofCount counts the fault proofs in flight, and queuedTargets wait for their end.
	proofCount    int
	queuedTargets []target
}

func (g *segment) isCovering() bool { return g.job != nil || g.receipt != nil }

func (d *dispute) getSegment(index protocol.Uint64) *segment {
	if d.segments[index] == nil {
		d.segments[index] = &segment{dispute: d, index: index}
	}
	return d.segments[index]
}

func (d *dispute) isPending() bool { return d.record.Status == protocol.StatusPending }

// canProveValidity reports whether a validity proof is complete and would be accepted.
func (d *dispute) canProveValidity() bool {
	return d.receiptCount == len(d.claim.Checkpoints) && d.isPending() && !d.record.Proven
}

// hasUnstartedSegment reports whether a validity proof needs segment nextSegment, after skipping the started ones.
func (d *dispute) hasUnstartedSegment() bool {
	for d.segments[d.nextSegment] != nil && d.segments[d.nextSegment].isCovering() {
		d.nextSegment++
	}
	return d.isPending() && !d.record.Proven && int(d.nextSegment) < len(d.claim.Checkpoints)
}

func (s *Schedule) findDispute(epoch protocol.Uint64) *dispute {
	if len(s.disputes) == 0 {
		return nil
	}
	if index := epoch - s.disputes[0].claim.Epoch; index < protocol.Uint64(len(s.disputes)) {
		return s.disputes[index]
	}
	return nil
}

func (s *Schedule) openDisputes() {
	lastEpoch := s.view.BackedEpoch
	if s.view.Refusal != nil {
		lastEpoch = s.view.Chain.LastEpoch
	}
	for _, claim := range s.view.Chain.GetClaimsAfter(s.view.ResolvedEpoch + protocol.Uint64(len(s.disputes))) {
		if claim.Epoch > lastEpoch {
			return
		}
		s.openDispute(claim)
	}
}

func (s *Schedule) openDispute(claim *agent.Claim) {
	d := &dispute{claim: claim, segments: map[protocol.Uint64]*segment{}, knownProposals: map[proposal]bool{}}
	d.scan.rescanMs = s.nowMs
	d.scan.eliminatedCount = s.stream.summary.Ledger.EliminatedCount
	s.disputes = append(s.disputes, d)
	for _, receipt := range s.storedReceipts[d.claim.Epoch] {
		if g := d.getSegment(receipt.Segment); g.receipt == nil && s.describeJob(g).IsProvenBy(&receipt) {
			s.setReceipt(g, &receipt)
		}
	}
	delete(s.storedReceipts, d.claim.Epoch)
	s.requestScan(d, 0)
}

func (s *Schedule) closeOldestDispute() {
	d := s.disputes[0]
	d.isClosed = true
	s.disputes[0] = nil
	s.disputes = s.disputes[1:]
	// The epoch has resolved, so its attackers are eliminated, even if the events that say so were missed.
	for _, g := range d.segments {
		for _, t := range g.targets {
			s.removeTarget(t)
			delete(s.unreported, t.attacker.address)
		}
	}
	for _, job := range slices.Clone(s.runningJobs) {
		if job.Epoch == d.claim.Epoch {
			s.cancelJob(job)
		}
	}
}

// disputeQueue is a set of disputes in epoch order.
type disputeQueue []*dispute

func (q *disputeQueue) addDispute(d *dispute) {
	compareEpochs := func(a, b *dispute) int { return cmp.Compare(a.claim.Epoch, b.claim.Epoch) }
	index, isPresent := slices.BinarySearchFunc(*q, d, compareEpochs)
	switch {
	case d.isClosed:
	case isPresent:
		// The entry may be a closed dispute of the same epoch, from before a reload.
		(*q)[index] = d
	default:
		*q = slices.Insert(*q, index, d)
	}
}

// findFirst returns the lowest unresolved dispute that has work, or nil. It drops the disputes before that one.
func (q *disputeQueue) findFirst(hasWork func(*dispute) bool) *dispute {
	for len(*q) > 0 {
		if d := (*q)[0]; !d.isClosed && hasWork(d) {
			return d
		}
		(*q)[0] = nil
		*q = (*q)[1:]
	}
	return nil
}
