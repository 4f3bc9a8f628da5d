package schedule

import (
	"slices"

	"arbiter/client"
	"arbiter/protocol"
)

// Proof is an unsigned ProveFault or ProveValidity. The caller sends it only if IsSafe returns true.
type Proof struct {
	Submission *protocol.Submission
	// NeedsNewSender is set if the arbiter has acknowledged an equal proof. From the same sender it would be a retry,
	// which has no effect on a claim that was orphaned and proposed again.
	NeedsNewSender bool

	guard guard
	// dispute is set for a validity proof, and targets for a fault proof.
	dispute *dispute
	targets []target
	// retriedCount is the proof's part of Schedule.retriedTargetCount.
	retriedCount int
}

// ProofOutcome is the end of one attempt to submit a proof.
type ProofOutcome int

// The outcomes of a proof.
const (
	// ProofFailed means that the proof may not have taken effect.
	ProofFailed ProofOutcome = iota
	// ProofHeld means that Proof.IsSafe returned false.
	ProofHeld
	// ProofDone means that the proof was accepted.
	ProofDone
	// ProofObsolete means that the proof was rejected because it has nothing left to prove.
	ProofObsolete
)

// ClassifyOutcome returns the outcome of a proof that the arbiter has answered with err, which may be nil.
func ClassifyOutcome(err error) ProofOutcome {
	if err == nil {
		return ProofDone
	}
	reason := client.GetRejection(err)
	if reason == protocol.ReasonNoFault || reason == protocol.ReasonClaimNotPending ||
		reason == protocol.ReasonAlreadyProven {
		return ProofObsolete
	}
	return ProofFailed
}

func (s *Schedule) planProofs() {
	isBacked := s.view.BackedEpoch >= s.view.Chain.LastEpoch
	if !isBacked && s.view.Refusal == nil {
		return
	}
	// Two proofs that are each safe could together leave one wrong claim in an epoch that the prover does not back.
	canSend := func() bool { return isBacked || s.proofCount == 0 }
	groups := s.groupTargets()
	s.targets = nil
	// A held validity proof goes after the fault proofs, and a held fault proof after both, so that each gets a turn.
	s.planValidityProofs(func(d *dispute) bool { return canSend() && (!d.isProofHeld || isBacked || len(groups) == 0) })
	for _, targets := range groups {
		// A replica admits one proof of a segment per commit. Further ones would queue there, so their targets wait
		// here and share the next proof.
		g := targets[0].segment
		if g.proofCount > 0 {
			g.queuedTargets = append(g.queuedTargets, targets...)
			continue
		}
		for batch := range slices.Chunk(targets, protocol.MaxTargets) {
			if canSend() {
				g.proofCount++
				s.sendProof(buildFaultProof(batch))
			} else {
				s.targets = append(s.targets, batch...)
			}
		}
	}
}

func (s *Schedule) planValidityProofs(canSend func(*dispute) bool) {
	queue := s.completeQueue
	s.completeQueue = nil
	for _, d := range queue {
		switch {
		case d.isClosed || !d.canProveValidity() || d.isProofInFlight:
		case canSend(d):
			d.isProofInFlight = true
			s.sendProof(buildValidityProof(d))
		default:
			d.isProofHeld = d.isProofHeld && s.proofCount > 0
			s.completeQueue = append(s.completeQueue, d)
		}
	}
}

func (s *Schedule) sendProof(proof *Proof) {
	proof.guard = guard{chain: s.view.Chain, backedEpoch: s.view.BackedEpoch, marginMs: s.getProofMs()}
	s.proofCount++
	s.retriedTargetCount += proof.retriedCount
	s.actions.Proofs = append(s.actions.Proofs, proof)
}

// groupTargets groups the targets that still need a fault proof by segment.
func (s *Schedule) groupTargets() [][]target {
	var groups [][]target
	indexes := map[*segment]int{}
	for _, t := range s.targets {
		if t.attacker.isEliminated || t.segment.dispute.isClosed {
			continue
		}
		index, exists := indexes[t.segment]
		if !exists {
			index = len(groups)
			indexes[t.segment] = index
			groups = append(groups, nil)
		}
		groups[index] = append(groups[index], t)
	}
	return groups
}

func buildFaultProof(targets []target) *Proof {
	body := &protocol.ProveFault{Receipt: *targets[0].segment.receipt}
	proof := &Proof{Submission: &protocol.Submission{ProveFault: body}, targets: targets}
	for _, t := range targets {
		body.Targets = append(body.Targets, t.claimID)
		if t.isHeld {
			proof.retriedCount++
		}
	}
	return proof
}

func buildValidityProof(d *dispute) *Proof {
	body := &protocol.ProveValidity{ClaimID: d.claim.ID, Receipts: make([]protocol.Receipt, d.receiptCount)}
	for index, g := range d.segments {
		body.Receipts[index] = *g.receipt
	}
	proof := &Proof{Submission: &protocol.Submission{ProveValidity: body}, dispute: d}
	proof.NeedsNewSender = d.hasAcknowledgedProof
	if d.isProofHeld {
		proof.retriedCount = 1
	}
	return proof
}

// FinishProof reports the outcome of a proof. If it failed or was held, the next Plan repeats what is still needed.
func (s *Schedule) FinishProof(proof *Proof, outcome ProofOutcome) {
	isFinal := outcome == ProofDone || outcome == ProofObsolete
	s.proofCount--
	s.retriedTargetCount -= proof.retriedCount
	if d := proof.dispute; d != nil && !d.isClosed {
		d.isProofInFlight = false
		d.isProofHeld = outcome == ProofHeld
		d.hasAcknowledgedProof = d.hasAcknowledgedProof || outcome == ProofDone
		if isFinal {
			d.record.Proven = true
			s.refreshRecord(d)
		}
		s.completeQueue.addDispute(d)
	}
	if len(proof.targets) > 0 {
		g := proof.targets[0].segment
		g.proofCount--
		s.targets = append(s.targets, g.queuedTargets...)
		g.queuedTargets = nil
		if d := g.dispute; outcome == ProofHeld && !d.isClosed && d == s.disputes[0] {
			d.hasHeldFaultProof = true
			if s.needsValidity(d) {
				s.validityQueue.addDispute(d)
			}
		}
	}
	for _, t := range proof.targets {
		t.isHeld = outcome == ProofHeld
		if isFinal {
			isUnreported := outcome == ProofObsolete && s.attackers[t.attacker.address] == t.attacker
			s.removeTarget(t)
			if isUnreported {
				s.unreported[t.attacker.address] = true
			}
		} else {
			s.targets = append(s.targets, t)
		}
	}
}
