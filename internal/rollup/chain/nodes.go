package chain

import (
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/ethereum/go-ethereum/trie"
	"github.com/ethereum/go-ethereum/trie/trienode"
	"github.com/ethereum/go-ethereum/triedb/database"

	"arbiter/protocol"
)

// NodeLoader returns the trie node with the hash.
type NodeLoader func(hash protocol.Hash) ([]byte, error)

// nodeStore holds immutable Merkle Patricia tries, addressed by root. As in Ethereum, keys are hashed and values are
// RLP.
type nodeStore struct {
	// load, unless it is nil, supplies the nodes that are not in added.
	load  NodeLoader
	added map[protocol.Hash][]byte
}

func newNodeStore(load NodeLoader) *nodeStore {
	return &nodeStore{load: load, added: map[protocol.Hash][]byte{}}
}

func (s *nodeStore) takeAdded() map[protocol.Hash][]byte {
	added := s.added
	s.added = map[protocol.Hash][]byte{}
	return added
}

// NodeReader implements database.NodeDatabase.
func (s *nodeStore) NodeReader(protocol.Hash) (database.NodeReader, error) { return s, nil }

// Node implements database.NodeReader.
func (s *nodeStore) Node(_ protocol.Hash, _ []byte, hash protocol.Hash) ([]byte, error) {
	return s.getNode(hash)
}

func (s *nodeStore) getNode(hash protocol.Hash) ([]byte, error) {
	if node, ok := s.added[hash]; ok {
		return node, nil
	}
	if s.load == nil {
		return nil, fmt.Errorf("no node has hash %s", hash)
	}
	return s.load(hash)
}

func (s *nodeStore) openTrie(root protocol.Hash) (*trie.Trie, error) {
	return trie.New(trie.TrieID(root), s)
}

// getValue decodes the value at key into target. An absent key leaves target unchanged.
func (s *nodeStore) getValue(root protocol.Hash, key []byte, target any) error {
	tree, err := s.openTrie(root)
	if err != nil {
		return err
	}
	return readTrie(tree, key, target)
}

// setValue replaces *root with the root of a trie that has value at key. The former trie stays readable.
func (s *nodeStore) setValue(root *protocol.Hash, key []byte, value any) error {
	tree, err := s.openTrie(*root)
	if err != nil {
		return err
	}
	if err := updateTrie(tree, key, value); err != nil {
		return err
	}
	*root = s.commitTrie(tree)
	return nil
}

// commitTrie adds the changed nodes of tree, which becomes unusable, and returns its root.
func (s *nodeStore) commitTrie(tree *trie.Trie) protocol.Hash {
	root, changes := tree.Commit(false)
	if changes != nil {
		for _, node := range changes.Nodes {
			if !node.IsDeleted() {
				s.added[node.Hash] = node.Blob
			}
		}
	}
	return root
}

// addNodes makes untrusted nodes readable under their own hashes.
func (s *nodeStore) addNodes(nodes [][]byte) {
	for _, node := range nodes {
		s.added[crypto.Keccak256Hash(node)] = node
	}
}

// proveValue is like getValue, and returns the nodes on the path to key.
func (s *nodeStore) proveValue(root protocol.Hash, key []byte, target any) ([]hexutil.Bytes, error) {
	tree, err := s.openTrie(root)
	if err != nil {
		return nil, err
	}
	var nodes trienode.ProofList
	if err := tree.Prove(crypto.Keccak256(key), &nodes); err != nil {
		return nil, err
	}
	proof := make([]hexutil.Bytes, len(nodes))
	for index, node := range nodes {
		proof[index] = hexutil.Bytes(node)
	}
	return proof, s.getValue(root, key, target)
}

func readTrie(tree *trie.Trie, key []byte, target any) error {
	encoded, err := tree.Get(crypto.Keccak256(key))
	if err != nil || encoded == nil {
		return err
	}
	return rlp.DecodeBytes(encoded, target)
}

func updateTrie(tree *trie.Trie, key []byte, value any) error {
	encoded, err := rlp.EncodeToBytes(value)
	if err != nil {
		return err
	}
	return tree.Update(crypto.Keccak256(key), encoded)
}
