package tournament

import (
	"iter"
	"slices"

	"arbiter/protocol"
)

// checkReceiptSeal returns an invalid_receipt error unless the receipt was computed from its epoch's sealed inputs.
func (m *Machine) checkReceiptSeal(receipt *protocol.Receipt) error {
	switch inputsRoot := m.findSeal(receipt.Epoch); {
	case inputsRoot == nil:
		return protocol.Errorf(protocol.ReasonInvalidReceipt, "receipt is for epoch %d, which has no seal", receipt.Epoch)
	case *inputsRoot != receipt.InputsRoot:
		return protocol.Errorf(protocol.ReasonInvalidReceipt, "receipt has inputsRoot %s, but epoch %d is sealed with %s",
			receipt.InputsRoot, receipt.Epoch, *inputsRoot)
	}
	return nil
}

func (m *Machine) findSeal(epoch protocol.Uint64) *protocol.Hash {
	if open := m.findOpenEpoch(epoch); open != nil {
		return new(open.inputsRoot)
	}
	return m.archive.GetSeal(epoch)
}

func (m *Machine) checkFaultProof(proof *protocol.ProveFault) error {
	if err := m.checkReceiptSeal(&proof.Receipt); err != nil {
		return err
	}
	for range m.findContradictedTargets(proof) {
		return nil
	}
	return protocol.Errorf(protocol.ReasonNoFault, "no target is a pending claim that contradicts the receipt for epoch %d segment %d",
		proof.Receipt.Epoch, proof.Receipt.Segment)
}

// findContradictedTargets yields each target that the proof convicts, once.
func (m *Machine) findContradictedTargets(proof *protocol.ProveFault) iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		visited := map[*claim]bool{}
		for _, id := range proof.Targets {
			c := m.findPending(id)
			if c == nil || c.epoch != proof.Receipt.Epoch || visited[c] {
				continue
			}
			visited[c] = true
			if proof.Receipt.Contradicts(c.parent.root, m.archive.GetCheckpoints(id)) && !yield(c) {
				return
			}
		}
	}
}

func (m *Machine) applyFaultProof(proof *protocol.ProveFault, result *protocol.Result) {
	result.Epoch = proof.Receipt.Epoch
	m.convictClaims(slices.Collect(m.findContradictedTargets(proof)), proof.Receipt.Beneficiary, result)
	m.saveProof(&protocol.Submission{ProveFault: &protocol.ProveFault{Receipt: proof.Receipt}}, result)
}

func (m *Machine) checkValidityProof(proof *protocol.ProveValidity) error {
	var previous *protocol.Receipt
	for index := range proof.Receipts {
		receipt := &proof.Receipts[index]
		if previous == nil || receipt.Epoch != previous.Epoch || receipt.InputsRoot != previous.InputsRoot {
			if err := m.checkReceiptSeal(receipt); err != nil {
				return err
			}
		}
		previous = receipt
	}
	c := m.findPending(proof.ClaimID)
	if c == nil {
		return protocol.Errorf(protocol.ReasonClaimNotPending, "claim %s is not pending", proof.ClaimID)
	}
	if c.isProven {
		return protocol.Errorf(protocol.ReasonAlreadyProven, "claim %s is already proven", proof.ClaimID)
	}
	return proof.CheckChain(c.epoch, c.parentID, c.parent.root)
}

func (m *Machine) applyValidityProof(proof *protocol.ProveValidity, result *protocol.Result) {
	proven := m.findPending(proof.ClaimID)
	proven.isProven = true
	m.savePendingClaim(proven)
	m.emitEvent(protocol.Event{Kind: protocol.EventProven, Epoch: proven.epoch, ClaimID: proven.id})
	result.Epoch, result.ClaimID = proven.epoch, proven.id
	m.convictClaims(findOtherChildren(proven.parent, proven), proof.Receipts[0].Beneficiary, result)
	m.saveProof(&protocol.Submission{ProveValidity: proof}, result)
}

func findOtherChildren(parent, excluded *claim) []*claim {
	others := make([]*claim, 0, parent.children.count)
	for c := range filterPending(parent.children.entries) {
		if c != excluded {
			others = append(others, c)
		}
	}
	return others
}

// saveProof keeps the receipts of a proof that eliminated an identity.
func (m *Machine) saveProof(proof *protocol.Submission, result *protocol.Result) {
	if result.EliminatedCount > 0 {
		encoded, _ := proof.AppendBinary(nil) // fails only without a body
		m.store.Set(tableProof.makeKey(result.Sequence), encoded)
	}
}
