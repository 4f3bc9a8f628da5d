package chain

import (
	"crypto/sha256"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/prysmaticlabs/gohashtree"

	"arbiter/protocol"
)

const (
	nodeSize = sha256.Size
	pairSize = 2 * nodeSize
	// batchPairCount is the number of sibling pairs in one call to the vectorized SHA-256.
	// A batch fits the L1 cache, and bounds the time in assembly code, which cannot be preempted.
	batchPairCount = 256
)

// merkleTree is a binary SHA-256 tree over a byte array, with each level in one flat array.
type merkleTree struct {
	size int
	// levels[0] is the data and the last level is the root. Zeros pad each other level to whole pairs.
	levels [][]byte
	// dirty has one bit for each pair of levels[0] that changed since the last computeRoot.
	dirty []uint64

	indexes []uint32
	pairs   [batchPairCount * pairSize]byte
	parents [batchPairCount * nodeSize]byte
}

// newMerkleTree hashes data, which is not empty. The tree may share memory with it.
func newMerkleTree(data []byte) *merkleTree {
	tree := &merkleTree{size: len(data)}
	level := slices.Clip(data)
	for len(level) > nodeSize || len(tree.levels) == 0 {
		level = append(level, make([]byte, -len(level)&(pairSize-1))...)
		tree.levels = append(tree.levels, level)
		parents := MakeBuffer(len(level)/2 + nodeSize)[:len(level)/2]
		for start := 0; start < len(level); start += len(tree.pairs) {
			hashPairs(parents[start/2:], level[start:min(start+len(tree.pairs), len(level))])
		}
		level = parents
	}
	tree.levels = append(tree.levels, level)
	tree.dirty = make([]uint64, len(tree.levels[0])/pairSize/64+1)
	return tree
}

// getData returns the hashed array. After a write to it, call markDirty.
func (t *merkleTree) getData() []byte { return t.levels[0][:t.size] }

func (t *merkleTree) markDirty(offset uint64) {
	pair := offset / pairSize
	t.dirty[pair/64] |= 1 << (pair % 64)
}

// computeRoot rehashes each ancestor of a dirty pair once, and returns SHA-256(top node || size).
func (t *merkleTree) computeRoot() protocol.Hash {
	indexes := t.takeDirtyIndexes()
	for depth := range len(t.levels) - 1 {
		for batch := range slices.Chunk(indexes, batchPairCount) {
			t.rehashPairs(t.levels[depth+1], t.levels[depth], batch)
		}
		for position := range indexes {
			indexes[position] /= 2
		}
		indexes = slices.Compact(indexes)
	}
	preimage := append(t.pairs[:0], t.levels[len(t.levels)-1]...)
	return sha256.Sum256(binary.BigEndian.AppendUint64(preimage, uint64(t.size)))
}

// takeDirtyIndexes clears the dirty bits and returns their indexes in ascending order.
func (t *merkleTree) takeDirtyIndexes() []uint32 {
	t.indexes = t.indexes[:0]
	for wordIndex, word := range t.dirty {
		for ; word != 0; word &= word - 1 {
			t.indexes = append(t.indexes, uint32(wordIndex*64+bits.TrailingZeros64(word)))
		}
	}
	clear(t.dirty)
	return t.indexes
}

// rehashPairs gathers the pairs before it hashes any, so that their cache misses overlap.
func (t *merkleTree) rehashPairs(parents, children []byte, indexes []uint32) {
	for position, index := range indexes {
		*(*[pairSize]byte)(t.pairs[position*pairSize:]) = [pairSize]byte(children[int(index)*pairSize:])
	}
	hashPairs(t.parents[:], t.pairs[:len(indexes)*pairSize])
	for position, index := range indexes {
		*(*[nodeSize]byte)(parents[int(index)*nodeSize:]) = [nodeSize]byte(t.parents[position*nodeSize:])
	}
}

func hashPairs(parents, pairs []byte) {
	if err := gohashtree.HashByteSlice(parents[:len(pairs)/2], pairs); err != nil {
		panic(err) // Only a length that is not a multiple of pairSize is an error.
	}
}
