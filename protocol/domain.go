package protocol

import (
	"fmt"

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
	return d.computeDigest(
		hashWords(rootType, encodeUint(root.Epoch), encodeUint(root.L2BlockNumber), root.Root, root.ClaimID))
}

// HashChallenge returns the digest with which sender proves its identity on one connection.
func (d *Domain) HashChallenge(sender Address, challenge Hash) Hash {
	return d.computeDigest(hashWords(challengeType, encodeAddress(sender), challenge))
}

// Identify checks the submission's shape and computes its hashes. It checks no signature.
func (d *Domain) Identify(submission *Submission) (Identified, error) {
	if err := d.CheckShape(submission); err != nil {
		return Identified{}, err
	}
	return d.ComputeHashes(submission), nil
}

// ComputeHashes is Identify for a trusted submission, whose shape it does not check. Exactly one body must be set.
func (d *Domain) ComputeHashes(submission *Submission) Identified {
	identified := Identified{Submission: submission}
	if propose := submission.Propose; propose != nil {
		identified.ClaimID = ComputeClaimID(propose.Parent, propose.Checkpoints)
	}
	content := kinds[submission.findTag()].ensureBody(submission)
	identified.ID = d.computeDigest(content.hashStruct(encodeAddress(submission.Sender), identified.ClaimID))
	return identified
}

// Sign sets the submission's sender and signature with a key in memory. SignAll takes any DigestSigner.
func (d *Domain) Sign(submission *Submission, signer *Signer) (Identified, error) {
	submission.Sender = signer.Address()
	identified, err := d.Identify(submission)
	if err == nil {
		submission.Signature = signer.SignDigest(identified.ID)
	}
	return identified, err
}

// VerifySignature returns an unauthorized error unless the sender signed the submission. Roles depend on state:
// see Parameters.CheckSender.
func (d *Domain) VerifySignature(s Identified) error {
	if signer, err := s.Signature.RecoverSigner(s.ID); err != nil || signer != s.Sender {
		return Errorf(ReasonUnauthorized, "signature is not by sender %s for genesis %s", s.Sender, d.GenesisHash)
	}
	return nil
}

// RecoverReceiptSigner returns the address that signed a receipt, or an invalid_receipt error if the segment index or
// the signature is invalid. The caller compares the address with Parameters.Executors.
func (d *Domain) RecoverReceiptSigner(receipt *Receipt) (Address, error) {
	if receipt.Segment >= Uint64(d.SegmentCount()) {
		return Address{}, Errorf(ReasonInvalidReceipt, "receipt segment is %d, expected less than %d",
			receipt.Segment, d.SegmentCount())
	}
	signer, err := receipt.Signature.RecoverSigner(d.HashReceipt(receipt))
	if err != nil {
		return Address{}, Errorf(ReasonInvalidReceipt, "receipt for epoch %d segment %d: %v",
			receipt.Epoch, receipt.Segment, err)
	}
	return signer, nil
}

// RecoverCosigners returns the distinct signers of a proof's receipts or of a governance action, and nil for the other
// kinds. It costs one signature recovery per receipt or governor.
func (d *Domain) RecoverCosigners(s *Submission) ([]Address, error) {
	switch {
	case s.ProveFault != nil:
		return d.recoverReceiptSigners([]Receipt{s.ProveFault.Receipt})
	case s.ProveValidity != nil:
		return d.recoverReceiptSigners(s.ProveValidity.Receipts)
	case s.Governance != nil:
		return d.RecoverGovernanceSigners(s.Governance)
	}
	return nil, nil
}

// CountCosignatures returns the largest number of signatures that Domain.RecoverCosigners recovers.
func (s *Submission) CountCosignatures() int {
	switch {
	case s.ProveFault != nil:
		return 1
	case s.ProveValidity != nil:
		return len(s.ProveValidity.Receipts)
	case s.Governance != nil:
		return len(s.Governance.Signatures)
	}
	return 0
}

func (d *Domain) recoverReceiptSigners(receipts []Receipt) (signers []Address, err error) {
	for index := range receipts {
		signer, err := d.RecoverReceiptSigner(&receipts[index])
		if err != nil {
			return nil, err
		}
		signers = AppendMissing(signers, signer)
	}
	return signers, nil
}

// RecoverGovernanceSigners returns the distinct addresses that signed an action, or an unauthorized error.
func (d *Domain) RecoverGovernanceSigners(action *Governance) (signers []Address, err error) {
	digest := d.HashGovernance(action)
	for index, signature := range action.Signatures {
		signer, err := signature.RecoverSigner(digest)
		if err != nil {
			return nil, Errorf(ReasonUnauthorized, "signature %d of governance action %d: %v",
				index, action.Number, err)
		}
		signers = AppendMissing(signers, signer)
	}
	return signers, nil
}
