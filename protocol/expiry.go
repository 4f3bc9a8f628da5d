package protocol

// From rule version 5, a proposal's nonce that starts with the three bytes "EXP" has an arbiter time in the other five.
const (
	expiryBitCount = 40
	expiryPrefix   = 0x455850
	// MaxExpiryMs is the latest expiry, about 34 years of arbiter time.
	MaxExpiryMs = 1<<expiryBitCount - 1
)

// NewExpiringNonce returns the nonce of a proposal that cannot take effect after the arbiter time expiryMs, which is
// limited to MaxExpiryMs. Each rejection of such a proposal is final for all of its copies. Before rule version 5 the
// nonce has no special meaning.
func NewExpiringNonce(expiryMs Uint64) Uint64 {
	return expiryPrefix<<expiryBitCount | min(expiryMs, MaxExpiryMs)
}

// GetExpiryMs returns the argument of NewExpiringNonce, or false if the proposal has another nonce.
func (p *Propose) GetExpiryMs() (Uint64, bool) {
	return p.Nonce & MaxExpiryMs, p.Nonce>>expiryBitCount == expiryPrefix
}

// HasFinalRejections reports whether, from rule version 5, no copy of the submission can take effect after one has been
// rejected. While one still can, a replica answers outcome_unknown instead.
func (s *Submission) HasFinalRejections() bool {
	if s.Propose != nil {
		_, hasExpiry := s.Propose.GetExpiryMs()
		return hasExpiry
	}
	return s.Withdraw != nil
}
