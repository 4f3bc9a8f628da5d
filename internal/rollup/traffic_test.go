package rollup

import (
	"encoding/binary"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

var fullSize = ChainConfig{Accounts: 4_000_000, TransfersPerBlock: 30_000}

func TestTrafficIsUneven(t *testing.T) {
	countBySender := map[uint32]int{}
	for transfer := range slices.Chunk(fullSize.generateTransfers(nil, 1), chain.TransferSize) {
		countBySender[binary.LittleEndian.Uint32(transfer)]++
	}
	require.Less(t, slices.Max(slices.Collect(maps.Keys(countBySender))), uint32(fullSize.Accounts))
	require.Greater(t, slices.Max(slices.Collect(maps.Values(countBySender))), fullSize.TransfersPerBlock/30)
	require.Greater(t, len(countBySender), fullSize.TransfersPerBlock/3)
}

// Data directories depend on the generator and on the state transition function. If this root changes, so must
// formatVersion.
func TestChainMatchesFormatVersion(t *testing.T) {
	settings := DefaultConfig().Chain
	settings.FundedUsers = []protocol.Address{{1}}
	state, err := settings.newGenesisState(nil)
	require.NoError(t, err)
	block, err := state.FinishBlock(settings.generateTransfers(nil, 1))
	require.NoError(t, err)
	require.Equal(
		t,
		"0xcb3fef6f7d2c65a9610abe250559793436b62ed8cddfbbef0d8783bf671d5d2b",
		block.ComputeOutputRoot().Hex(),
	)
}

func BenchmarkBlock(b *testing.B) {
	for name, settings := range map[string]ChainConfig{"small": DefaultConfig().Chain, "full": fullSize} {
		state, err := settings.newGenesisState(nil)
		require.NoError(b, err)
		runStage := func(stage string, consume func(chain.Transfers)) {
			b.Run(name+"/"+stage, func(b *testing.B) {
				var transfers chain.Transfers
				for block := protocol.Uint64(1); b.Loop(); block++ {
					transfers = settings.generateTransfers(transfers, block)
					consume(transfers)
				}
			})
		}
		runStage("generate", func(chain.Transfers) {})
		runStage("replay", chain.NewLedger(settings.Accounts).Apply)
		runStage("execute", func(transfers chain.Transfers) { _, err = state.FinishBlock(transfers) })
		require.NoError(b, err)
	}
}
