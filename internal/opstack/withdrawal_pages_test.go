package opstack_test

import (
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/opstack/opstacktest"
	"arbiter/protocol"
)

func TestPagesListEachWithdrawalOnceFromAnyCursorBlock(t *testing.T) {
	chain := opstacktest.NewChain()
	var root protocol.Hash
	blockSizes := []int{3, 0, opstacktest.MaxLogCount, 0, opstacktest.MaxLogCount, 7, 0, 0}
	for _, size := range blockSizes {
		root = chain.AppendBlock(size, protocol.Address{1}, protocol.NewAmount(7))
	}
	end := opstack.WithdrawalCursor{Block: protocol.Uint64(len(blockSizes)), Count: 2*opstacktest.MaxLogCount + 10}
	honest := opstacktest.Node{Chain: chain}
	// This node makes each withdrawal seem to be in a future block.
	misplacing := opstacktest.Node{Chain: chain, ChangeLogs: func(logs []*types.Log) []*types.Log {
		logs = slices.Clone(logs)
		for index, log := range logs {
			logs[index] = new(*log)
			logs[index].BlockNumber = 1 << 40
		}
		return logs
	}}
	for _, node := range []opstacktest.Node{honest, misplacing} {
		for _, cursor := range []opstack.WithdrawalCursor{{}, {Count: 2}, {Block: end.Block, Count: 3}} {
			client := connectToChain(t, node)
			nextNonce, pageCount := uint64(cursor.Count), 0
			for attempt := 0; cursor != end; attempt++ {
				require.Less(t, attempt, 20)
				var page []opstack.IncludedWithdrawal
				page, cursor, _ = client.ListWithdrawalPage(t.Context(), cursor, end.Block, root)
				for _, included := range page {
					require.Equal(t, opstack.EncodeNonce(nextNonce), included.Withdrawal.Nonce)
					require.LessOrEqual(t, included.BlockNumber, end.Block)
					nextNonce++
				}
				pageCount += min(len(page), 1)
			}
			require.EqualValues(t, end.Count, nextNonce)
			require.Greater(t, pageCount, 1)
		}
	}

	forging := opstacktest.Node{Chain: chain, ChangeLogs: func([]*types.Log) []*types.Log {
		return []*types.Log{opstack.Withdrawal{Nonce: opstack.EncodeNonce(0)}.NewLog()}
	}}
	page, next, err := connectToChain(t, forging).ListWithdrawalPage(
		t.Context(), opstack.WithdrawalCursor{}, end.Block, root)
	require.ErrorIs(t, err, opstack.ErrUnknown)
	require.Empty(t, page)
	require.Zero(t, next)

	omitting := opstacktest.Node{Chain: chain, ChangeLogs: func([]*types.Log) []*types.Log { return nil }}
	client := connectToChain(t, omitting, honest, honest)
	for block, count := range map[protocol.Uint64]protocol.Uint64{0: 0, 1: 3, 2: 3, 5: end.Count - 7, 6: end.Count} {
		cursor, err := client.FindCursorInLogs(t.Context(), block, end.Block, root)
		require.NoError(t, err)
		require.Equal(t, opstack.WithdrawalCursor{Block: block, Count: count}, cursor)
	}
}

// A lower count would make a finalizer pay withdrawals that a bridge has paid, and a higher one would omit some.
func TestOneOfTwoNodesDoesNotDecideTheFirstCursor(t *testing.T) {
	chain := opstacktest.NewChain()
	chain.AppendBlock(3, protocol.Address{1}, protocol.NewAmount(7))
	root := chain.AppendBlock(3, protocol.Address{1}, protocol.NewAmount(7))
	for _, nonce := range []uint64{0, 5} {
		faulty := opstacktest.Node{Chain: chain, ChangeLogs: func([]*types.Log) []*types.Log {
			return []*types.Log{opstack.Withdrawal{Nonce: opstack.EncodeNonce(nonce)}.NewLog()}
		}}
		_, err := connectToChain(t, faulty, opstacktest.Node{Chain: chain}).FindCursorInLogs(t.Context(), 1, 2, root)
		require.ErrorIs(t, err, opstack.ErrUnknown)
	}
}
