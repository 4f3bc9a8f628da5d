package storage

import (
	"encoding/binary"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage/raftlog"
)

// newLargeFixture returns a closed store with 1 GB in a list, and an index of that.
func newLargeFixture(b *testing.B) *fixture {
	const itemCount, itemSize, indexKeySize = 1_000_000, 950, 33
	snapshot := Snapshot{Position: Position{Index: 9, Term: 1}, Pairs: func(yield func(key, value []byte) bool) {
		value := make([]byte, itemSize)
		for table, sizes := range [][2]int{{1 + 8, itemSize}, {indexKeySize, 8}} {
			key := make([]byte, sizes[0])
			key[0] = byte(table)
			for number := range uint64(itemCount) {
				binary.BigEndian.PutUint64(key[1:], number)
				yield(key, value[:sizes[1]])
			}
		}
	}}
	f := newFixture(b)
	f.closeStore()
	require.NoError(b, f.directory.Install(snapshot, raftlog.HardState{Term: 1}, func(*Manifest) {}))
	b.SetBytes(itemCount * (itemSize + indexKeySize + 17))
	return f
}

// BenchmarkVerification measures the check at a start, which precedes a replay of the log.
func BenchmarkVerification(b *testing.B) {
	f := newLargeFixture(b)
	f.openStore()
	f.store.isVerified = false
	for b.Loop() {
		require.NoError(b, f.store.VerifyState(b.Context()))
	}
}

// BenchmarkComparison measures both sides of a patch between equal states.
func BenchmarkComparison(b *testing.B) {
	receiver, source := newLargeFixture(b), newLargeFixture(b)
	source.openStore()
	for b.Loop() {
		_, err := receiver.pullPatch(source, math.MaxInt64)
		require.NoError(b, err)
	}
}
