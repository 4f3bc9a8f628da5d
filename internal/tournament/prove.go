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
		return protocol.Errorf(protocol.ReasonInvalidReceipt, "receipt is for epoch %d, which has no seal",
			receipt.Epoch)
	case *inputsRoot != receipt.InputsRoot:
		return protocol.Errorf(protocol.ReasonInvalidReceipt,
			"receipt has inputsRoot %s, but epoch %d is sealed with %s",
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

func (m *Machine) checkFaultProof(command *Command) error {
	proof := command.ProveFault
	if err := m.checkReceiptSeal(&proof.Receipt); err != nil {
		return err
	}
	for range m.findContradictedTargets(proof, 1) {
		return nil
	}
	return protocol.Errorf(protocol.ReasonNoFault,
		"no target is a pending claim that contradicts the receipt for epoch %d segment %d",
		proof.Receipt.Epoch, proof.Receipt.Segment)
}

// findContradictedTargets yields each target that the proof convicts, once. It reads batchLength bodies at a time.
func (m *Machine) findContradictedTargets(proof *protocol.ProveFault, batchLength int) iter.Seq[*claim] {
	return func(yield func(*claim) bool) {
		for batch := range slices.Chunk(m.listPendingTargets(proof), batchLength) {
			for index, body := range m.readBodies(batch) {
				c := batch[index]
				checkpoints := decodeCheckpoints(c.id, body)
				if proof.Receipt.Contradicts(c.parent.root, checkpoints) && !yield(c) {
					return
				}
			}
		}
	}
}

// listPendingTargets returns the distinct targets that are pending in the receipt's epoch.
func (m *Machine) listPendingTargets(proof *protocol.ProveFault) (targets []*claim) {
	visited := map[*claim]bool{}
	for _, id := range proof.Targets {
		if c := m.findPending(id); c != nil && c.epoch == proof.Receipt.Epoch && !visited[c] {
			visited[c] = true
			targets = append(targets, c)
		}
	}
	return targets
}

func (m *Machine) applyFaultProof(command *Command, result *protocol.Result) {
	proof := command.ProveFault
	result.Epoch = proof.Receipt.Epoch
	convicted := slices.Collect(m.findContradictedTargets(proof, m.getBodyBatchLength()))
	m.convictClaims(convicted, proof.Receipt.Beneficiary, result)
	m.saveProof(&protocol.Submission{ProveFault: &protocol.ProveFault{Receipt: proof.Receipt}}, result)
}

func (m *Machine) checkValidityProof(command *Command) error {
	proof := command.ProveValidity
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
	return proof.CheckChain(c.epoch, c.parent.id, c.parent.root)
}

func (m *Machine) applyValidityProof(command *Command, result *protocol.Result) {
	proof := command.ProveValidity
	proven := m.findPending(proof.ClaimID)
	proven.isProven = true
	m.savePendingClaim(proven)
	m.emitEvent(protocol.Event{Kind: protocol.EventProven, Epoch: proven.epoch, ClaimID: proven.id})
	result.Epoch = proven.epoch
	result.ClaimID = proven.id
	m.convictClaims(proven.parent.findOtherChildren(proven), proof.Receipts[0].Beneficiary, result)
	m.saveProof(&protocol.Submission{ProveValidity: proof}, result)
}

// saveProof keeps the receipts of a proof that eliminated an identity.
func (m *Machine) saveProof(proof *protocol.Submission, result *protocol.Result) {
	if result.EliminatedCount > 0 {
		encoded, _ := proof.AppendBinary(nil) // fails only without a body
		m.store.Set(tableProof.makeKey(result.Sequence), encoded)
	}
}
