package chain

import (
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"arbiter/protocol"
)

// BenchmarkFullSizeTasks measures the real work of a pass and of a leaf of one block. Seven run at once, as on a host
// with 8 cores, in memory that is not mapped yet.
func BenchmarkFullSizeTasks(b *testing.B) {
	const accountCount, blockCount, transferCount, slotCount = 4_000_000, 60, 30_000, 7
	state, err := NewGenesisState(nil, accountCount, nil, protocol.Amount{})
	require.NoError(b, err)
	witness := &Witness{Parent: state.head, Ledger: slices.Clone(state.GetLedger())}
	random := rand.New(rand.NewPCG(1, 1))
	last := Span{Epoch: 1, Start: blockCount - 1, End: blockCount}
	for range blockCount {
		var transfers Transfers
		for range transferCount {
			transfers = transfers.Append(random.Uint32N(accountCount), random.Uint32N(accountCount), 1)
		}
		witness.Bodies = append(witness.Bodies, Body{Transfers: transfers})
		last.PreRoot, last.ParentHash = state.head.ComputeOutputRoot(), state.head.ParentHash
		_, err := state.FinishBlock(transfers)
		require.NoError(b, err)
	}
	genesis := &protocol.Genesis{BlocksPerEpoch: blockCount, BlocksPerSegment: blockCount}
	for name, task := range map[string]func() error{
		"pass": func() error { return witness.ReplayBlocks(b.Context(), blockCount, func(int) {}) },
		"leaf": func() error { return witness.ExecuteSpan(b.Context(), genesis, last, func(*Block) {}) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				debug.FreeOSMemory()
				b.StartTimer()
				var tasks errgroup.Group
				for range slotCount {
					tasks.Go(task)
				}
				require.NoError(b, tasks.Wait())
			}
		})
	}
}
