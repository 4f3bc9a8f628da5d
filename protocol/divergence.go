package protocol

// Divergence locates the first difference between a claim and a reference claim.
type Divergence struct {
	ClaimID Hash `json:"claimId"`
	// Segment is the index of the first differing checkpoint. It is nil if the checkpoints are equal or not stored.
	Segment *Uint64 `json:"segment"`
}
