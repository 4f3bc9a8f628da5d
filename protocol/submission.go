package protocol

import (
	"crypto/sha256"
	"unsafe"
)

// MaxTargets is the largest number of claim IDs in one ProveFault.
const MaxTargets = 1024

// Submission is a signed request to change the arbiter's state. Exactly one body is set.
type Submission struct {
	Sender        Address        `json:"sender"`
	Signature     Signature      `json:"signature"`
	Seal          *Seal          `json:"seal,omitempty"`
	Deposit       *Deposit       `json:"deposit,omitempty"`
	Propose       *Propose       `json:"propose,omitempty"`
	ProveFault    *ProveFault    `json:"proveFault,omitempty"`
	ProveValidity *ProveValidity `json:"proveValidity,omitempty"`
	Withdraw      *Withdraw      `json:"withdraw,omitempty"`
	Governance    *Governance    `json:"governance,omitempty"`
	Release       *Release       `json:"release,omitempty"`
	BridgeControl *BridgeControl `json:"bridgeControl,omitempty"`
	ReleaseBatch  *ReleaseBatch  `json:"releaseBatch,omitempty"`
	Internal      *Internal      `json:"-"`
}

// Seal is the sequencer's commitment to the transaction data of one epoch.
type Seal struct {
	Epoch      Uint64 `json:"epoch"`
	InputsRoot Hash   `json:"inputsRoot"`
}

// Deposit is the custodian's report of funds received for an account.
type Deposit struct {
	DepositID Hash    `json:"depositId"`
	Account   Address `json:"account"`
	Amount    Amount  `json:"amount"`
}

// Propose backs the claim (Parent, Checkpoints) with the sender's bond.
type Propose struct {
	Parent      Hash   `json:"parent"`
	Checkpoints []Hash `json:"checkpoints"`
	Nonce       Uint64 `json:"nonce"`
}

// ProveFault convicts each target claim that contradicts the receipt.
type ProveFault struct {
	Receipt Receipt `json:"receipt"`
	Targets []Hash  `json:"targets"`
}

// ProveValidity proves a claim with one receipt per segment.
type ProveValidity struct {
	ClaimID  Hash      `json:"claimId"`
	Receipts []Receipt `json:"receipts"`
}

// Withdraw pays out the sender's balance, if the account is still at Version.
type Withdraw struct {
	Version Uint64 `json:"version"`
}

// Receipt is an executor's statement that a sealed segment takes PreRoot to PostRoot.
type Receipt struct {
	Epoch       Uint64    `json:"epoch"`
	Segment     Uint64    `json:"segment"`
	InputsRoot  Hash      `json:"inputsRoot"`
	PreRoot     Hash      `json:"preRoot"`
	PostRoot    Hash      `json:"postRoot"`
	Beneficiary Address   `json:"beneficiary"`
	Signature   Signature `json:"signature"`
}

// Identified is a well-formed submission with its hashes, which are computed once.
type Identified struct {
	*Submission
	// ID is the EIP-712 digest that the sender signs.
	ID Hash
	// ClaimID is the proposed claim of a Propose, and zero for other kinds.
	ClaimID Hash
	// Cosigners caches the result of Domain.RecoverCosigners. If it is nil, the state machine computes it.
	Cosigners []Address
}

// ComputeClaimID returns SHA-256(parent || checkpoints).
func ComputeClaimID(parent Hash, checkpoints []Hash) (id Hash) {
	hasher := sha256.New()
	hasher.Write(parent[:])
	hasher.Write(HashesToBytes(checkpoints))
	hasher.Sum(id[:0])
	return id
}

// HashesToBytes returns the concatenated hashes. The result shares memory with the argument.
func HashesToBytes(hashes []Hash) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(hashes))), len(hashes)*len(Hash{}))
}

// BytesToHashes returns the whole hashes in data. The result shares memory with the argument.
func BytesToHashes(data []byte) []Hash {
	if len(data) < len(Hash{}) {
		return nil
	}
	return unsafe.Slice((*Hash)(data), len(data)/len(Hash{}))
}
