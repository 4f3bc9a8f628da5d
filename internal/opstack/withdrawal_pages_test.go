package opstack_test

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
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
		for _, start := range []opstack.WithdrawalCursor{{}, {Count: 2}, {Block: end.Block, Count: 3}} {
			client, cursor := connectToChain(t, node), opstack.PageCursor{WithdrawalCursor: start}
			nextNonce, pageCount := uint64(cursor.Count), 0
			for attempt := 0; cursor.WithdrawalCursor != end; attempt++ {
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
		t.Context(), opstack.PageCursor{}, end.Block, root)
	require.ErrorIs(t, err, opstack.ErrUnknown)
	require.Empty(t, page)
	require.Zero(t, next)

	omitting := opstacktest.Node{Chain: chain, ChangeLogs: func([]*types.Log) []*types.Log { return nil }}
	client := connectToChain(t, omitting, honest, honest)
	for block, expected := range map[protocol.Uint64]opstack.WithdrawalCursor{
		0: {}, 1: {Block: 2, Count: 3}, 2: {Block: 2, Count: 3}, 5: {Block: 5, Count: end.Count - 7}, 6: end,
	} {
		cursor, err := client.FindCursorInLogs(t.Context(), block, end.Block, root)
		require.NoError(t, err)
		require.Equal(t, expected, cursor)
	}
}

const quietBlockCount = 50_000

// startQuietChain has one withdrawal, in the last of its blocks. Each result of newContext ends, as at a timeout, at
// the request for logs whose number is requestLimit.
func startQuietChain(
	t *testing.T, requestLimit int64,
) (client *opstack.Client, root protocol.Hash, newContext func() context.Context) {
	chain := opstacktest.NewChain()
	for range quietBlockCount - 1 {
		chain.AppendBlock(0, protocol.Address{}, protocol.Amount{})
	}
	root = chain.AppendBlock(1, protocol.Address{1}, protocol.NewAmount(7))
	var countRequest atomic.Pointer[func() error]
	node := opstacktest.Node{Chain: chain, CheckLogRequest: func() error { return (*countRequest.Load())() }}
	return connectToChain(t, node), root, func() context.Context {
		ctx, cancel := context.WithCancel(t.Context())
		t.Cleanup(cancel)
		var requestCount atomic.Int64
		countRequest.Store(new(func() error {
			if requestCount.Add(1) == requestLimit {
				cancel()
			}
			return ctx.Err()
		}))
		return ctx
	}
}

func TestListingContinuesAfterATimeoutInALongRangeWithoutWithdrawals(t *testing.T) {
	client, root, newContext := startQuietChain(t, 3)
	var cursor opstack.PageCursor
	var page []opstack.IncludedWithdrawal
	for attempt := 0; len(page) == 0; attempt++ {
		require.Less(t, attempt, 10)
		page, cursor, _ = client.ListWithdrawalPage(newContext(), cursor, quietBlockCount, root)
	}
	require.EqualValues(t, quietBlockCount, page[0].BlockNumber)
}

func TestCursorSearchContinuesAfterATimeoutInALongRangeWithoutWithdrawals(t *testing.T) {
	client, root, newContext := startQuietChain(t, 16) // The whole search takes 18 requests.
	cursor, err := client.FindCursorInLogs(newContext(), 1, quietBlockCount, root)
	require.Error(t, err)
	for attempt := 0; err != nil; attempt++ {
		require.Less(t, attempt, 10)
		require.Positive(t, cursor.Block)
		cursor, err = client.FindCursorInLogs(newContext(), cursor.Block, quietBlockCount, root)
	}
	require.Zero(t, cursor.Count)
}

func TestFalselyEmptyRangeIsScannedAgain(t *testing.T) {
	chain := opstacktest.NewChain()
	chain.AppendBlock(2, protocol.Address{1}, protocol.NewAmount(7))
	root := chain.AppendBlock(0, protocol.Address{}, protocol.Amount{})
	client := connectToChain(t, opstacktest.Node{Chain: chain})
	_, cursor, err := client.ListWithdrawalPage(t.Context(), opstack.PageCursor{ScannedBlock: 1}, 2, root)
	require.ErrorContains(t, err, "the logs are incomplete")
	page, _, err := client.ListWithdrawalPage(t.Context(), cursor, 2, root)
	require.NoError(t, err)
	require.Len(t, page, 2)
}

func TestOneNodeDoesNotSelectTheFirstCursor(t *testing.T) {
	chain := opstacktest.NewChain()
	chain.AppendBlock(1, protocol.Address{1}, protocol.NewAmount(7))
	root := chain.AppendBlock(5, protocol.Address{1}, protocol.NewAmount(7))
	omitting := opstacktest.Node{Chain: chain, ChangeLogs: func([]*types.Log) []*types.Log { return nil }}
	failing := opstacktest.Node{Chain: chain, CheckLogRequest: func() error { return errors.New("busy") }}
	for _, nodes := range [][]opstacktest.Node{{omitting, failing, failing}, {omitting, {Chain: chain}}} {
		cursor, err := connectToChain(t, nodes...).FindCursorInLogs(t.Context(), 1, 2, root)
		require.Error(t, err, "the cursor %+v omits five withdrawals", cursor)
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
