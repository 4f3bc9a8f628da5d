package protocol

// Ledger holds the totals. Deposited always equals Held plus Paid.
type Ledger struct {
	Deposited       Amount `json:"deposited"`
	Held            Amount `json:"held"`
	Paid            Amount `json:"paid"`
	EliminatedCount Uint64 `json:"eliminatedCount"`
}

// Account is the state of one identity. An unknown address has the zero state.
type Account struct {
	Address          Address `json:"address"`
	Balance          Amount  `json:"balance"`
	Version          Uint64  `json:"version"`
	PendingProposals Uint64  `json:"pendingProposals"`
	Eliminated       bool    `json:"eliminated"`
}

// DepositRecord is an entry of the permanent list of accepted deposits, numbered from 1.
type DepositRecord struct {
	Number Uint64 `json:"number"`
	Deposit
	// Sequence is the Result.Sequence of the deposit.
	Sequence Uint64 `json:"sequence"`
	// Signature is the custodian's. It is zero for a deposit from before rule version 3, and for one into a vault.
	Signature Signature `json:"signature,omitzero"`
}

// WithoutSignature returns the part of the record that every rule version has.
func (r DepositRecord) WithoutSignature() DepositRecord {
	r.Signature = Signature{}
	return r
}

// IsDepositSignedBy reports whether the record has the signature of custodian. That does not cover Number, so a payer
// must count each DepositID once.
func (d *Domain) IsDepositSignedBy(record DepositRecord, custodian Address) bool {
	submission := &Submission{Sender: custodian, Signature: record.Signature, Deposit: &record.Deposit}
	return d.VerifySignature(d.ComputeHashes(submission)) == nil
}

// PayoutKind is the cause of a payout.
type PayoutKind string

// The payout kinds.
const (
	PayoutWithdrawal PayoutKind = "withdrawal"
	// PayoutRefund returns a deposit to an eliminated identity.
	PayoutRefund PayoutKind = "refund"
	// PayoutReward and PayoutTreasury are the two parts of a forfeited balance.
	PayoutReward   PayoutKind = "reward"
	PayoutTreasury PayoutKind = "treasury"
)

// Payout is an entry of the permanent, gap-free list that the custodian executes, numbered from 1.
type Payout struct {
	Number Uint64     `json:"number"`
	Kind   PayoutKind `json:"kind"`
	// Source is the account whose funds are paid.
	Source    Address `json:"source"`
	Recipient Address `json:"recipient"`
	Amount    Amount  `json:"amount"`
	// Sequence is the Result.Sequence of the submission that caused the payout.
	Sequence Uint64 `json:"sequence"`
}

// Elimination is an entry of the permanent list of eliminated identities, numbered from 1.
type Elimination struct {
	Number      Uint64  `json:"number"`
	Account     Address `json:"account"`
	Epoch       Uint64  `json:"epoch"`
	ClaimID     Hash    `json:"claimId"`
	Forfeited   Amount  `json:"forfeited"`
	Beneficiary Address `json:"beneficiary"`
	TimeMs      Uint64  `json:"timeMs"`
	// Sequence is the Result.Sequence of the proof.
	Sequence Uint64 `json:"sequence"`
}

// Evidence lets anyone verify an elimination offline.
type Evidence struct {
	Elimination
	// Proposal is the signed submission with which the account backed the faulty claim.
	Proposal Submission `json:"proposal"`
	// Receipt contradicts the claim. It is set after a fault proof.
	Receipt *Receipt `json:"receipt,omitempty"`
	// Validity proves a sibling of the claim. It is set after a validity proof.
	Validity *ProveValidity `json:"validity,omitempty"`
}
