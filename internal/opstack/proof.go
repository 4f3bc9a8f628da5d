package opstack

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"

	"arbiter/protocol"
)

// The errors of VerifyWithdrawal.
var (
	ErrInvalidOutputRootProof = errors.New("invalid outputRootProof")
	ErrInvalidWithdrawalProof = errors.New("invalid withdrawalProof")
)

// Proof shows that an output root includes a withdrawal. Its JSON field names are those of viem's buildProveWithdrawal.
type Proof struct {
	OutputRootProof OutputRootProof `json:"outputRootProof"`
	// WithdrawalProof holds the nodes of the message passer's storage trie, from the root to the withdrawal's slot.
	WithdrawalProof []hexutil.Bytes `json:"withdrawalProof"`
}

// VerifyWithdrawal returns nil if proof shows that the state with outputRoot includes the withdrawal.
func VerifyWithdrawal(outputRoot protocol.Hash, withdrawal Withdrawal, proof Proof) error {
	preimage := proof.OutputRootProof
	if preimage.Version != (protocol.Hash{}) {
		return fmt.Errorf("%w: version is %s, expected 0", ErrInvalidOutputRootProof, preimage.Version)
	}
	if actual := preimage.Hash(); actual != outputRoot {
		return fmt.Errorf("%w: its hash is %s, expected %s", ErrInvalidOutputRootProof, actual, outputRoot)
	}
	nodes := make(trienode.ProofList, len(proof.WithdrawalProof))
	for index, node := range proof.WithdrawalProof {
		nodes[index] = []byte(node)
	}
	hash := withdrawal.Hash()
	value, err := trie.VerifyProof(
		preimage.MessagePasserStorageRoot, crypto.Keccak256(GetStorageSlot(hash).Bytes()), nodes.Set(),
	)
	if err != nil {
		return fmt.Errorf("%w for withdrawal %s: %w", ErrInvalidWithdrawalProof, hash, err)
	}
	if !bytes.Equal(value, []byte{1}) {
		return fmt.Errorf(
			"%w: the message passer's storage does not include withdrawal %s", ErrInvalidWithdrawalProof, hash)
	}
	return nil
}
