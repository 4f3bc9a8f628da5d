package tournament

import (
	"bytes"

	"arbiter/protocol"
)

// GetEvidence returns the evidence for an elimination, with every signature in the form that Ethereum libraries
// accept. It returns nil if the number is unused, or if a restore inferred the elimination from its payouts.
func (a Archive) GetEvidence(number protocol.Uint64) *protocol.Evidence {
	record := eliminationList.getItem(a.reader, number)
	if record == nil || record.ClaimID == (protocol.Hash{}) {
		return nil
	}
	proof := a.readSubmission(tableProof.makeKey(record.Sequence))
	evidence := &protocol.Evidence{
		Elimination: record.Elimination, Proposal: *a.readConvictedProposal(record), Validity: proof.ProveValidity,
	}
	normalizeSignature(&evidence.Proposal.Signature)
	if proof.ProveFault != nil {
		evidence.Receipt = &proof.ProveFault.Receipt
		normalizeSignature(&evidence.Receipt.Signature)
		return evidence
	}
	for index := range evidence.Validity.Receipts {
		normalizeSignature(&evidence.Validity.Receipts[index].Signature)
	}
	return evidence
}

func normalizeSignature(signature *protocol.Signature) { *signature = signature.Normalize() }

// readConvictedProposal returns the proposal with which an eliminated account backed its faulty claim.
func (a Archive) readConvictedProposal(record *eliminationRecord) *protocol.Submission {
	if own := a.readSubmission(makeEvidenceBodyKey(record.ClaimID, record.Account)); own != nil {
		return own
	}
	proposal := a.readSubmission(tableBody.makeHashKey(record.ClaimID))
	if proposal == nil {
		proposal = a.readSubmission(a.findEvidenceBodyKey(record.ClaimID))
	}
	if proposal.Sender != record.Account {
		proposal.Sender = record.backer.address
		proposal.Signature = record.backer.signature
		proposal.Propose.Nonce = record.backer.nonce
	}
	return proposal
}

// findEvidenceBodyKey returns the first key in tableEvidenceBody of a claim that has one.
func (a Archive) findEvidenceBodyKey(claimID protocol.Hash) []byte {
	for key := range a.reader.Scan(tableEvidenceBody.makeHashKey(claimID), tableEvidenceBody.makeUpperBound()) {
		return bytes.Clone(key)
	}
	return nil
}

func makeEvidenceBodyKey(claimID protocol.Hash, creator protocol.Address) []byte {
	return append(tableEvidenceBody.makeHashKey(claimID), creator[:]...)
}

// preserveEvidenceBody must precede the creation of a claim. If the claim was evidence before a revocation voided its
// conviction, the new instance is about to overwrite the signed proposal in tableBody.
func (m *Machine) preserveEvidenceBody(claimID protocol.Hash, epoch protocol.Uint64) {
	if m.header.compromise.sequence == 0 || epoch > m.header.maxRemovalEpoch {
		return
	}
	if queued := m.claims.getClaim(claimID); queued != nil && !queued.isEvidence {
		return
	}
	if body := m.store.Get(tableBody.makeHashKey(claimID)); body != nil {
		m.store.Set(makeEvidenceBodyKey(claimID, m.findRemovedClaim(claimID).creator), body)
	}
}
