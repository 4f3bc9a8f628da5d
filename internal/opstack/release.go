package opstack

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/protocol"
)

// NewRelease returns the release of a withdrawal that proof shows to be in the root of epoch.
func NewRelease(epoch protocol.Uint64, withdrawal Withdrawal, proof Proof) protocol.Release {
	withdrawal.DeclaredHash = protocol.Hash{} // The release must equal the one that the arbiter lists.
	return protocol.Release{
		WithdrawalHash: withdrawal.Hash(), Epoch: epoch, Target: withdrawal.Target, Value: withdrawal.Value,
		Proof: &protocol.ReleaseProof{
			Withdrawal:      protocol.Withdrawal(withdrawal),
			OutputRootProof: proof.OutputRootProof, WithdrawalProof: proof.WithdrawalProof,
		},
	}
}

// NormalizeProof gives a verified release exactly the proof nodes that the OP Stack's verifier accepts. VerifyRelease
// also accepts some padding, and the omission of embedded nodes.
func NormalizeProof(release *protocol.Release) {
	proof := Proof{OutputRootProof: release.Proof.OutputRootProof, WithdrawalProof: release.Proof.WithdrawalProof}
	release.Proof.WithdrawalProof = nil
	for _, node := range proof.ListPortalNodes(release.WithdrawalHash) {
		release.Proof.WithdrawalProof = append(release.Proof.WithdrawalProof, node)
	}
}

// VerifyRelease returns an invalid_proof error unless outputRoot contains a withdrawal with the release's hash, target
// and value. The state machine applies it, so what it accepts can change only with the rule version.
func VerifyRelease(outputRoot protocol.Hash, release *protocol.Release) error {
	if err := verifyReleaseProof(outputRoot, release); err != nil {
		return protocol.Errorf(protocol.ReasonInvalidProof, "epoch %d: %v", release.Epoch, err)
	}
	return nil
}

func verifyReleaseProof(outputRoot protocol.Hash, release *protocol.Release) error {
	if release.Proof == nil {
		return errors.New("the release has no proof")
	}
	withdrawal := Withdrawal(release.Proof.Withdrawal)
	hash := withdrawal.Hash()
	if hash != release.WithdrawalHash || withdrawal.Target != release.Target || withdrawal.Value != release.Value {
		return fmt.Errorf("the proof is for withdrawal %s of %s to %s, which differs from the release",
			hash, withdrawal.Value, withdrawal.Target)
	}
	proof := Proof{OutputRootProof: release.Proof.OutputRootProof, WithdrawalProof: release.Proof.WithdrawalProof}
	if err := VerifyWithdrawal(outputRoot, withdrawal, proof); err != nil {
		return err
	}
	return proof.checkPath()
}

// checkPath refuses padding, which VerifyWithdrawal ignores and the replicas would store for good.
func (p Proof) checkPath() error {
	parent := p.OutputRootProof.MessagePasserStorageRoot.Bytes()
	for index, node := range p.WithdrawalProof {
		// A parent embeds a child that is shorter than a hash. viem repeats such a child as the last node.
		isEmbedded := len(node) < len(protocol.Hash{}) && bytes.Contains(parent, node)
		if !isEmbedded && !bytes.Contains(parent, crypto.Keccak256(node)) {
			return fmt.Errorf("%w: node %d is not a child of its predecessor", ErrInvalidWithdrawalProof, index)
		}
		parent = node
	}
	return nil
}
