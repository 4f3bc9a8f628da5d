package chain

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// computeReferenceRoot hashes the whole tree with the standard library.
func computeReferenceRoot(data []byte) protocol.Hash {
	level := data
	for isLeafLevel := true; isLeafLevel || len(level) > nodeSize; isLeafLevel = false {
		var parents []byte
		for chunk := range slices.Chunk(level, pairSize) {
			var pair [pairSize]byte
			copy(pair[:], chunk)
			parent := sha256.Sum256(pair[:])
			parents = append(parents, parent[:]...)
		}
		level = parents
	}
	return sha256.Sum256(binary.BigEndian.AppendUint64(level, uint64(len(data))))
}

func TestIncrementalRootEqualsReferenceRoot(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, size := range []int{1, 32, 64, 65, 192, 4096, 4097, 200_000} {
		data := bytes.Repeat([]byte{7}, size)
		tree := newMerkleTree(bytes.Clone(data))
		for _, writeCount := range []int{0, 1, 17, 3000} {
			for range writeCount {
				offset := random.IntN(size)
				data[offset]++
				tree.getData()[offset]++
				tree.markDirty(uint64(offset))
			}
			require.Equal(t, computeReferenceRoot(data), tree.computeRoot(), "size %d, %d writes", size, writeCount)
		}
	}
}

func TestTransfers(t *testing.T) {
	encodeLedger := func(fields [4]uint64) Ledger {
		encoded, err := binary.Append(nil, binary.LittleEndian, fields)
		require.NoError(t, err)
		return encoded
	}
	initial := [4]uint64{10, 0, 0, 0} // The balance and the nonce of two accounts.
	for name, test := range map[string]struct {
		transfers Transfers
		expected  [4]uint64
	}{
		"whole balance":     {Transfers{}.Append(0, 1, 10), [4]uint64{0, 1, 10, 0}},
		"in order":          {Transfers{}.Append(1, 0, 2).Append(0, 1, 5).Append(1, 0, 1), [4]uint64{6, 1, 4, 1}},
		"to the sender":     {Transfers{}.Append(0, 0, 3), [4]uint64{10, 1, 0, 0}},
		"overdraft":         {Transfers{}.Append(0, 1, 11), initial},
		"unknown sender":    {Transfers{}.Append(math.MaxUint32, 1, 0), initial},
		"unknown recipient": {Transfers{}.Append(0, 2, 1), initial},
		"truncated":         {Transfers{}.Append(0, 1, 1)[:TransferSize-1], initial},
	} {
		ledger := encodeLedger(initial)
		ledger.Apply(test.transfers)
		require.Equal(t, encodeLedger(test.expected), ledger, name)
	}
}

// BenchmarkHashPairs gives the lower bound on the cost of a tree node.
func BenchmarkHashPairs(b *testing.B) {
	tree := new(merkleTree)
	for b.Loop() {
		hashPairs(tree.parents[:], tree.pairs[:])
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/batchPairCount, "ns/pair")
}
