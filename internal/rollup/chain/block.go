// Package chain is the state transition function of the reference rollup, which its node and the executors share.
//
// The state is an Ethereum state trie. It holds the users' accounts, the OP Stack's message passer, and one account
// whose storage root is the root of the ledger: a binary Merkle tree over the accounts that bulk transfers use.
package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"math/big"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// Block is the result of executing one Body.
type Block struct {
	Number     protocol.Uint64
	Hash       protocol.Hash
	ParentHash protocol.Hash
	BodyHash   protocol.Hash
	// StateRoot is the root of the trie at AccountsRoot after the insertion of the ledger's account with LedgerRoot.
	// The two are separate because only signed transactions change AccountsRoot, so few blocks add trie nodes to store.
	StateRoot    protocol.Hash
	AccountsRoot protocol.Hash
	LedgerRoot   protocol.Hash
	// WithdrawalsRoot is the storage root of the message passer.
	WithdrawalsRoot protocol.Hash
}

// Body is the input of one block.
type Body struct {
	Transactions types.Transactions
	Transfers    Transfers
	// Start is optional in a witness, and no part of the block. See BlockStart.
	Start *BlockStart `rlp:"optional"`
}

// BlockStart is the users' state before one block. A span whose bodies have it needs neither Witness.Nodes nor the
// signed transactions of earlier blocks. It is not trusted: the span's PreRoot commits to AccountsRoot.
type BlockStart struct {
	AccountsRoot protocol.Hash
	// Nodes is the result of CollectNodes for the block.
	Nodes [][]byte
}

// NewHeader returns the Ethereum header whose hash is the block's. Blocks are one second apart, from time 0.
func (b *Block) NewHeader() *types.Header {
	return &types.Header{
		ParentHash: b.ParentHash, UncleHash: types.EmptyUncleHash, Root: b.StateRoot, TxHash: b.BodyHash,
		Difficulty: common.Big0, Number: new(big.Int).SetUint64(uint64(b.Number)), Time: uint64(b.Number),
		BaseFee: common.Big0, WithdrawalsHash: &b.WithdrawalsRoot,
	}
}

// ComputeOutputRoot returns the block's version 0 output root.
func (b *Block) ComputeOutputRoot() protocol.Hash {
	return opstack.OutputRootProof{
		StateRoot:                b.StateRoot,
		MessagePasserStorageRoot: b.WithdrawalsRoot,
		LatestBlockhash:          b.Hash,
	}.Hash()
}

// Hash returns SHA-256(transaction count || transaction hashes || transfers).
func (b Body) Hash() protocol.Hash {
	hashes := make([]protocol.Hash, len(b.Transactions))
	for index, transaction := range b.Transactions {
		hashes[index] = transaction.Hash()
	}
	return hashRecord(uint64(len(hashes)), hashes, b.Transfers)
}

// HashSegment returns the leaf of the inputs tree for the segment that ends at lastBlock.
func HashSegment(lastBlock protocol.Uint64, bodyHashes []protocol.Hash) protocol.Hash {
	return hashRecord(uint64(lastBlock), bodyHashes, nil)
}

// ComputeInputsRoot returns the Merkle root that the sequencer seals.
func ComputeInputsRoot(segmentHashes []protocol.Hash) protocol.Hash {
	return newMerkleTree(protocol.HashesToBytes(segmentHashes)).computeRoot()
}

func hashRecord(number uint64, hashes []protocol.Hash, data []byte) (hash protocol.Hash) {
	hasher := sha256.New()
	hasher.Write(binary.BigEndian.AppendUint64(hash[:0], number))
	hasher.Write(protocol.HashesToBytes(hashes))
	hasher.Write(data)
	hasher.Sum(hash[:0])
	return hash
}
