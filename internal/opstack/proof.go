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
	if err := checkPreimage(outputRoot, preimage); err != nil {
		return err
	}
	hash := withdrawal.Hash()
	value, err := trie.VerifyProof(preimage.MessagePasserStorageRoot, GetTrieKey(hash).Bytes(), proof.indexNodes())
	if err != nil {
		return fmt.Errorf("%w for withdrawal %s: %w", ErrInvalidWithdrawalProof, hash, err)
	}
	if !bytes.Equal(value, []byte{1}) {
		return fmt.Errorf(
			"%w: the message passer's storage does not include withdrawal %s", ErrInvalidWithdrawalProof, hash)
	}
	return nil
}

func checkPreimage(outputRoot protocol.Hash, preimage OutputRootProof) error {
	if preimage.Version != (protocol.Hash{}) {
		return fmt.Errorf("%w: version is %s, expected 0", ErrInvalidOutputRootProof, preimage.Version)
	}
	if actual := preimage.Hash(); actual != outputRoot {
		return fmt.Errorf("%w: its hash is %s, expected %s", ErrInvalidOutputRootProof, actual, outputRoot)
	}
	return nil
}

func (p Proof) indexNodes() *trienode.ProofSet {
	nodes := make(trienode.ProofList, len(p.WithdrawalProof))
	for index, node := range p.WithdrawalProof {
		nodes[index] = []byte(node)
	}
	return nodes.Set()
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
	for _, keyByte := range GetTrieKey(withdrawalHash) {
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
