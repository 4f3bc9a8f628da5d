package protocol

// Contradicts reports whether a claim of the receipt's epoch has the receipt's pre-root before its segment and
// another root after it. parentRoot is the root of the claim's parent.
func (r *Receipt) Contradicts(parentRoot Hash, checkpoints []Hash) bool {
	if r.Segment >= Uint64(len(checkpoints)) {
		return false
	}
	preRoot := parentRoot
	if r.Segment > 0 {
		preRoot = checkpoints[r.Segment-1]
	}
	return preRoot == r.PreRoot && checkpoints[r.Segment] != r.PostRoot
}

// CheckChain returns an invalid_receipt error unless the receipts have one beneficiary and lead, segment by segment,
// from parentRoot through the checkpoints of the claim. It checks neither signatures nor the seal.
func (p *ProveValidity) CheckChain(epoch Uint64, parentID, parentRoot Hash) error {
	checkpoints := make([]Hash, len(p.Receipts))
	preRoot := parentRoot
	for index := range p.Receipts {
		switch receipt := &p.Receipts[index]; {
		case receipt.Epoch != epoch || receipt.Segment != Uint64(index):
			return Errorf(ReasonInvalidReceipt, "receipt %d is for epoch %d segment %d, expected epoch %d segment %d",
				index, receipt.Epoch, receipt.Segment, epoch, index)
		case receipt.PreRoot != preRoot:
			return Errorf(ReasonInvalidReceipt, "receipt %d has preRoot %s, expected %s",
				index, receipt.PreRoot, preRoot)
		case receipt.Beneficiary != p.Receipts[0].Beneficiary:
			return Errorf(ReasonInvalidReceipt, "receipt %d has beneficiary %s, expected %s as in receipt 0",
				index, receipt.Beneficiary, p.Receipts[0].Beneficiary)
		default:
			checkpoints[index] = receipt.PostRoot
			preRoot = receipt.PostRoot
		}
	}
	if provenID := ComputeClaimID(parentID, checkpoints); provenID != p.ClaimID {
		return Errorf(ReasonInvalidReceipt, "the receipts' post-roots prove claim %s, not claim %s",
			provenID, p.ClaimID)
	}
	return nil
}
