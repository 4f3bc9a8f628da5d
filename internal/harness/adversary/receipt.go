package adversary

import (
	"arbiter/internal/agent"
	"arbiter/protocol"
)

// ReceiptSigner signs true receipts of one epoch with an executor's key, at no proof cost.
// It represents an attacker that has computed its proofs in advance, or copied them.
type ReceiptSigner struct {
	Domain     *protocol.Domain
	Executor   *protocol.Signer
	Correct    *agent.Claim
	InputsRoot protocol.Hash
}

// SignReceipt returns the receipt of one segment.
func (s *ReceiptSigner) SignReceipt(segment int, beneficiary protocol.Address) protocol.Receipt {
	receipt := protocol.Receipt{
		Epoch: s.Correct.Epoch, Segment: protocol.Uint64(segment), InputsRoot: s.InputsRoot,
		PreRoot: s.Correct.GetPreRoot(protocol.Uint64(segment)), PostRoot: s.Correct.Checkpoints[segment],
		Beneficiary: beneficiary,
	}
	receipt.Signature = s.Executor.SignDigest(s.Domain.HashReceipt(&receipt))
	return receipt
}

// SignAllReceipts returns the receipt of each segment.
func (s *ReceiptSigner) SignAllReceipts(beneficiary protocol.Address) []protocol.Receipt {
	signSegment := func(segment int) protocol.Receipt { return s.SignReceipt(segment, beneficiary) }
	return GenerateInParallel(s.Domain.SegmentCount(), signSegment)
}

// SignFaultProof returns a proof that convicts a proposal and rewards the sender.
func (s *ReceiptSigner) SignFaultProof(sender *protocol.Signer, proposal *Proposal) *protocol.Submission {
	proof := &protocol.ProveFault{
		Receipt: s.SignReceipt(
			proposal.GetFaultSegment(),
			sender.Address(),
		),
		Targets: []protocol.Hash{proposal.ClaimID},
	}
	return MustSign(s.Domain, sender, protocol.Submission{ProveFault: proof}).Submission
}
