package protocol

import (
	"errors"
	"fmt"
	"slices"
)

// ErrInvalidCertificate means that a root lacks valid signatures from a majority of the pinned signers.
var ErrInvalidCertificate = errors.New("invalid root certificate")

// Root is the resolved output root of one epoch.
type Root struct {
	Epoch         Uint64 `json:"epoch"`
	Root          Hash   `json:"root"`
	ClaimID       Hash   `json:"claimId"`
	L2BlockNumber Uint64 `json:"l2BlockNumber"`
	// Signatures is the certificate: replicas' signatures over Domain.HashRoot.
	Signatures []Signature `json:"signatures,omitempty"`
}

// Extends reports whether checkpoints show that the root's claim is a child of the claim parentID. A faulty host can
// get two forks of a chain certified, so a certificate alone does not show that a root continues the accepted ones.
func (r Root) Extends(parentID Hash, checkpoints []Hash) bool {
	if len(checkpoints) == 0 || checkpoints[len(checkpoints)-1] != r.Root {
		return false
	}
	return ComputeClaimID(parentID, checkpoints) == r.ClaimID
}

// Majority returns the smallest majority of memberCount members.
func Majority(memberCount int) int { return memberCount/2 + 1 }

// VerifyCertificate checks offline that a majority of signers signed the root. Other signatures are ignored.
func (d *Domain) VerifyCertificate(root Root, signers []Address) error {
	digest := d.HashRoot(root)
	required := Majority(len(signers))
	verified := make([]Address, 0, required)
	for _, signature := range root.Signatures {
		signer, err := signature.RecoverSigner(digest)
		if err == nil && slices.Contains(signers, signer) && !slices.Contains(verified, signer) {
			verified = append(verified, signer)
		}
		if len(verified) == required {
			return nil
		}
	}
	return fmt.Errorf("%w: epoch %d has %d valid signatures, expected %d of %d signers",
		ErrInvalidCertificate, root.Epoch, len(verified), required, len(signers))
}

// CanCompleteCertificate reports whether a majority of voters signed the root, and voters include a majority of pinned.
// After a voter's replacement, such a certificate is invalid for the previous signers only until more voters sign.
func (d *Domain) CanCompleteCertificate(root Root, pinned, voters []Address) bool {
	isRemoved := func(signer Address) bool { return !slices.Contains(voters, signer) }
	remaining := slices.DeleteFunc(slices.Clone(pinned), isRemoved)
	return len(remaining) >= Majority(len(pinned)) && d.VerifyCertificate(root, voters) == nil
}
