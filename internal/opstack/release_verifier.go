package opstack

import (
	"bytes"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"

	"arbiter/protocol"
)

const (
	branchChildCount = 16
	emptyRLPString   = 0x80
	hashRLPPrefix    = emptyRLPString + 32
)

// ReleaseVerifier has the results of VerifyRelease. It hashes no node that the previous proof had at the same depth,
// so it is several times faster for releases in the order of their trie keys. The zero value is ready for use. Proofs
// must not change between calls.
type ReleaseVerifier struct {
	preimage   OutputRootProof
	outputRoot protocol.Hash
	// path holds the decoded nodes of the previous proofs, by depth.
	path []decodedNode
}

// decodedNode is a trie node without embedded children.
type decodedNode struct {
	encoded []byte
	hash    protocol.Hash
	// isValid is false if the node is malformed or has an unusual form.
	isValid, isBranch bool
	// children holds the hashes in a branch.
	children [branchChildCount][]byte
	// compactKey and value are the items of an extension or a leaf.
	compactKey, value []byte
}

// VerifyRelease returns what the function VerifyRelease returns.
func (v *ReleaseVerifier) VerifyRelease(outputRoot protocol.Hash, release *protocol.Release) error {
	if v.isPlainProof(outputRoot, release) {
		return nil
	}
	return VerifyRelease(outputRoot, release)
}

// isPlainProof accepts a subset of the valid proofs: those without embedded nodes and without padding.
func (v *ReleaseVerifier) isPlainProof(outputRoot protocol.Hash, release *protocol.Release) bool {
	proof := release.Proof
	if proof == nil || proof.OutputRootProof.Version != (protocol.Hash{}) ||
		proof.Withdrawal.Target != release.Target || proof.Withdrawal.Value != release.Value ||
		Withdrawal(proof.Withdrawal).Hash() != release.WithdrawalHash {
		return false
	}
	if v.outputRoot == (protocol.Hash{}) || v.preimage != proof.OutputRootProof {
		v.preimage, v.outputRoot = proof.OutputRootProof, proof.OutputRootProof.Hash()
	}
	key, nibbleIndex := GetTrieKey(release.WithdrawalHash), 0
	expectedHash := proof.OutputRootProof.MessagePasserStorageRoot[:]
	for depth, encoded := range proof.WithdrawalProof {
		node := v.decodeAtDepth(depth, encoded)
		if !node.isValid || !bytes.Equal(node.hash[:], expectedHash) {
			return false
		}
		var isLeaf bool
		expectedHash, nibbleIndex, isLeaf = node.followKey(key, nibbleIndex)
		if isLeaf {
			return v.outputRoot == outputRoot && depth == len(proof.WithdrawalProof)-1 &&
				bytes.Equal(expectedHash, []byte{1})
		}
	}
	return false
}

func (v *ReleaseVerifier) decodeAtDepth(depth int, encoded []byte) *decodedNode {
	if depth == len(v.path) {
		v.path = append(v.path, decodedNode{})
	}
	node := &v.path[depth]
	if !bytes.Equal(node.encoded, encoded) {
		node.decodeFrom(encoded)
	}
	return node
}

func (n *decodedNode) decodeFrom(encoded []byte) {
	*n = decodedNode{encoded: encoded, hash: crypto.Keccak256Hash(encoded)}
	items, rest, err := rlp.SplitList(encoded)
	if err != nil || len(rest) > 0 {
		return
	}
	if n.isBranch = n.decodeBranch(items); n.isBranch {
		n.isValid = true
		return
	}
	if n.compactKey, items, err = rlp.SplitString(items); err == nil {
		n.value, rest, err = rlp.SplitString(items)
	}
	n.isValid = err == nil && len(rest) == 0 && len(n.compactKey) > 0
}

func (n *decodedNode) decodeBranch(items []byte) bool {
	const hashItemSize = 1 + len(protocol.Hash{})
	for index := range n.children {
		switch {
		case len(items) > hashItemSize && items[0] == hashRLPPrefix:
			n.children[index], items = items[1:hashItemSize], items[hashItemSize:]
		case len(items) > 1 && items[0] == emptyRLPString:
			items = items[1:]
		default:
			return false
		}
	}
	return len(items) == 1 && items[0] == emptyRLPString
}

// followKey returns the hash of the next node and the index of its first nibble in key, or the value of key's leaf.
// The reference is nil if the node does not lead to key.
func (n *decodedNode) followKey(key protocol.Hash, nibbleIndex int) (reference []byte, nextIndex int, isLeaf bool) {
	const keyNibbleCount, oddFlag, leafFlag = 2 * len(key), 1, 2
	if n.isBranch {
		if nibbleIndex == keyNibbleCount {
			return nil, 0, false
		}
		return n.children[getNibble(key[:], nibbleIndex)], nibbleIndex + 1, false
	}
	flags := getNibble(n.compactKey, 0)
	if flags > oddFlag|leafFlag {
		return nil, 0, false
	}
	for index := 2 - int(flags&oddFlag); index < 2*len(n.compactKey); index++ {
		if nibbleIndex == keyNibbleCount || getNibble(n.compactKey, index) != getNibble(key[:], nibbleIndex) {
			return nil, 0, false
		}
		nibbleIndex++
	}
	if flags&leafFlag != 0 && nibbleIndex < keyNibbleCount {
		return nil, 0, false
	}
	return n.value, nibbleIndex, flags&leafFlag != 0
}

func getNibble(data []byte, index int) byte { return data[index/2] >> (4 - index%2*4) & 0xf }
