package schedule

import (
	"slices"

	"arbiter/protocol"
)

// Guard is the condition under which a proof can't release a claim that the prover has not judged.
type Guard struct {
	backedEpoch protocol.Uint64
	// expiryMs is the arbiter time from which such a claim may be near its deadline.
	expiryMs protocol.Uint64
}

// Permits reports whether the condition holds in the arbiter's state of a summary.
func (g Guard) Permits(summary protocol.Summary) bool {
	return summary.SealedEpoch <= g.backedEpoch || summary.NowMs < g.expiryMs
}

// Proof is an unsigned ProveFault or ProveValidity. The caller sends it only if Guard permits a fresh, linearizable
// summary, because the schedule's own may be arbitrarily old after a pause or a partition.
type Proof struct {
	Submission *protocol.Submission
	Guard      Guard

	dispute *dispute
	targets []target
}

func (s *Schedule) computeGuard() Guard {
	// A claim that the tree lacks has a deadline of at least tree.NowMs + W.
	guard := Guard{backedEpoch: s.getBackedEpoch(), expiryMs: s.tree.NowMs + s.options.Genesis.WindowMs/2}
	if deadlineMs, exists := s.tree.GetEarliestDeadline(s.chain.LastID); exists {
		marginMs := protocol.Uint64(s.capacity.ProofTime.Milliseconds())
		guard.expiryMs = min(guard.expiryMs, deadlineMs-min(deadlineMs, marginMs))
	}
	return guard
}

func (s *Schedule) planProofs() {
	if len(s.targets) == 0 && len(s.completeQueue) == 0 {
		return
	}
	guard := s.computeGuard()
	if guard.backedEpoch != s.chain.LastEpoch || !guard.Permits(protocol.Summary{SealedEpoch: s.tree.SealedEpoch, NowMs: s.nowMs}) {
		return
	}
	for _, d := range s.completeQueue {
		if !d.isClosed && !d.pending.IsProven {
			s.actions.Proofs = append(s.actions.Proofs, buildValidityProof(d, guard))
		}
	}
	for _, targets := range groupTargets(s.targets) {
		for batch := range slices.Chunk(targets, protocol.MaxTargets) {
			s.actions.Proofs = append(s.actions.Proofs, buildFaultProof(batch, guard))
		}
	}
	s.targets, s.completeQueue = nil, nil
}

// groupTargets groups the targets that still need a fault proof by segment.
func groupTargets(targets []target) [][]target {
	var groups [][]target
	indexes := map[*segment]int{}
	for _, t := range targets {
		if t.attacker.isEliminated || t.segment.dispute.isClosed || t.segment.dispute.hasAllReceipts() {
			continue
		}
		if _, exists := indexes[t.segment]; !exists {
			indexes[t.segment], groups = len(groups), append(groups, nil)
		}
		groups[indexes[t.segment]] = append(groups[indexes[t.segment]], t)
	}
	return groups
}

func buildFaultProof(targets []target, guard Guard) *Proof {
	body := &protocol.ProveFault{Receipt: *targets[0].segment.receipt}
	for _, t := range targets {
		body.Targets = append(body.Targets, t.claimID)
	}
	return &Proof{Submission: &protocol.Submission{ProveFault: body}, Guard: guard, targets: targets}
}

func buildValidityProof(d *dispute, guard Guard) *Proof {
	body := &protocol.ProveValidity{ClaimID: d.claim.ID, Receipts: make([]protocol.Receipt, d.receiptCount)}
	for index, g := range d.segments {
		body.Receipts[index] = *g.receipt
	}
	return &Proof{Submission: &protocol.Submission{ProveValidity: body}, Guard: guard, dispute: d}
}

// FinishProof reports whether the arbiter accepted a proof. Otherwise the next Plan repeats what is still needed.
func (s *Schedule) FinishProof(proof *Proof, isAccepted bool) {
	switch {
	case isAccepted:
	case proof.Submission.ProveValidity != nil:
		s.completeQueue.addDispute(proof.dispute)
	default:
		s.targets = append(s.targets, proof.targets...)
	}
}
