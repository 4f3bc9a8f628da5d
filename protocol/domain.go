package protocol

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/crypto"
)

// Domain signs and checks messages for one deployment. It is immutable and safe for concurrent use.
type Domain struct {
	Genesis
	// GenesisHash is the EIP-712 salt and the claim ID of epoch 0.
	GenesisHash Hash
	separator   Hash
}

// NewDomain validates the genesis and returns its signature domain.
func NewDomain(genesis Genesis) (*Domain, error) {
	if err := genesis.Validate(); err != nil {
		return nil, fmt.Errorf("invalid genesis: %w", err)
	}
	salt := genesis.Hash()
	separator := hashWords(domainType, hashText(DomainName), hashText(DomainVersion), encodeUint(genesis.ChainID), salt)
	return &Domain{Genesis: genesis, GenesisHash: salt, separator: separator}, nil
}

func (d *Domain) computeDigest(structHash Hash) Hash {
	return crypto.Keccak256Hash([]byte{0x19, 0x01}, d.separator[:], structHash[:])
}

// HashReceipt returns the digest that an executor signs.
func (d *Domain) HashReceipt(receipt *Receipt) Hash { return d.computeDigest(receipt.hashStruct()) }

// HashRoot returns the digest that a replica signs once the root has resolved.
func (d *Domain) HashRoot(root Root) Hash {
	return d.computeDigest(hashWords(rootType, encodeUint(root.Epoch), encodeUint(root.L2BlockNumber), root.Root, root.ClaimID))
}

// HashChallenge returns the digest with which sender proves its identity on one connection.
func (d *Domain) HashChallenge(sender Address, challenge Hash) Hash {
	return d.computeDigest(hashWords(challengeType, encodeAddress(sender), challenge))
}

// CheckShape returns a malformed error unless the submission has one body of a permitted size.
func (d *Domain) CheckShape(s *Submission) error {
	switch {
	case s.Kind() == "":
		return Errorf(ReasonMalformed, "a submission must have exactly one of %v", kinds)
	case s.Propose != nil && len(s.Propose.Checkpoints) != d.SegmentCount():
		return Errorf(ReasonMalformed, "checkpoints has %d entries, expected %d", len(s.Propose.Checkpoints), d.SegmentCount())
	case s.ProveFault != nil && len(s.ProveFault.Targets) > MaxTargets:
		return Errorf(ReasonMalformed, "targets has %d entries, limit %d", len(s.ProveFault.Targets), MaxTargets)
	case s.ProveValidity != nil && len(s.ProveValidity.Receipts) != d.SegmentCount():
		return Errorf(ReasonMalformed, "receipts has %d entries, expected %d", len(s.ProveValidity.Receipts), d.SegmentCount())
	case s.Deposit != nil && s.Deposit.Amount.IsZero():
		return Errorf(ReasonMalformed, "deposit amount must be positive")
	}
	return nil
}

// Identify checks the submission's shape and computes its hashes. It checks no signature.
func (d *Domain) Identify(submission *Submission) (Identified, error) {
	if err := d.CheckShape(submission); err != nil {
		return Identified{}, err
	}
	identified := Identified{Submission: submission}
	if propose := submission.Propose; propose != nil {
		identified.ClaimID = ComputeClaimID(propose.Parent, propose.Checkpoints)
	}
	identified.ID = d.computeDigest(identified.hashStruct())
	return identified, nil
}

// Sign sets the submission's sender and signature.
func (d *Domain) Sign(submission *Submission, signer *Signer) (Identified, error) {
	submission.Sender = signer.Address()
	identified, err := d.Identify(submission)
	if err == nil {
		submission.Signature = signer.SignDigest(identified.ID)
	}
	return identified, err
}

// VerifySender returns an unauthorized error unless the sender signed the submission and may send its kind.
func (d *Domain) VerifySender(s Identified) error {
	if s.Seal != nil && s.Sender != d.Sequencer {
		return Errorf(ReasonUnauthorized, "sender %s is not the sequencer %s", s.Sender, d.Sequencer)
	}
	if s.Deposit != nil && s.Sender != d.Custodian {
		return Errorf(ReasonUnauthorized, "sender %s is not the custodian %s", s.Sender, d.Custodian)
	}
	if signer, err := s.Signature.RecoverSigner(s.ID); err != nil || signer != s.Sender {
		return Errorf(ReasonUnauthorized, "signature is not by sender %s for genesis %s", s.Sender, d.GenesisHash)
	}
	return nil
}

// VerifyReceipt returns an invalid_receipt error unless the segment index is in range and a genesis executor
// signed the receipt. The comparison with the epoch's seal depends on state and is not made here.
func (d *Domain) VerifyReceipt(receipt *Receipt) error {
	if receipt.Segment >= Uint64(d.SegmentCount()) {
		return Errorf(ReasonInvalidReceipt, "receipt segment is %d, expected less than %d", receipt.Segment, d.SegmentCount())
	}
	signer, err := receipt.Signature.RecoverSigner(d.HashReceipt(receipt))
	if err != nil || !slices.Contains(d.Executors, signer) {
		return Errorf(ReasonInvalidReceipt, "receipt for epoch %d segment %d is not signed by a genesis executor",
			receipt.Epoch, receipt.Segment)
	}
	return nil
}
