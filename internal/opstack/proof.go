package opstack

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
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

// ListPortalNodes returns WithdrawalProof in the form that the portal verifies: every node on the withdrawal's path.
// eth_getProof omits the nodes that are shorter than a hash, because their parents embed them. The result ends at the
// first node that is missing or malformed.
func (p Proof) ListPortalNodes(withdrawalHash protocol.Hash) (nodes [][]byte) {
	const branchItemCount, extensionItemCount, leafFlag = 17, 2, 0x20
	nodesByHash := map[string][]byte{}
	for _, node := range p.WithdrawalProof {
		nodesByHash[string(crypto.Keccak256(node))] = node
	}
	var nibbles []byte
	for _, keyByte := range crypto.Keccak256(GetStorageSlot(withdrawalHash).Bytes()) {
		nibbles = append(nibbles, keyByte>>4, keyByte&0xf)
	}
	node := nodesByHash[string(p.OutputRootProof.MessagePasserStorageRoot[:])]
	for {
		var items []rlp.RawValue
		if rlp.DecodeBytes(node, &items) != nil {
			return nodes
		}
		nodes = append(nodes, node)
		var path, childHash []byte
		switch {
		case len(items) == branchItemCount && len(nibbles) > 0:
			node = items[nibbles[0]]
			nibbles = nibbles[1:]
		case len(items) == extensionItemCount && rlp.DecodeBytes(items[0], &path) == nil && len(path) > 0 &&
			path[0]&leafFlag == 0:
			node = items[1]
			// Bit 4 of the first byte says whether that byte holds a nibble of the path.
			nibbles = nibbles[min(2*(len(path)-1)+int(path[0]>>4&1), len(nibbles)):]
		default:
			return nodes
		}
		if rlp.DecodeBytes(node, &childHash) == nil {
			node = nodesByHash[string(childHash)]
		}
	}
}
