package opstack_test

import (
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/opstack/opstacktest"
	"arbiter/protocol"
)

func connectToChain(t *testing.T, nodes ...opstacktest.Node) *opstack.Client {
	var urls []string
	for _, node := range nodes {
		server := httptest.NewServer(node.NewHandler())
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	client, err := opstack.NewFailoverClient(urls, &protocol.Genesis{BlocksPerEpoch: 1, BlocksPerSegment: 1})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func TestListWithdrawalsReturnsEachOnceWithAProof(t *testing.T) {
	chain := opstacktest.NewChain()
	client := connectToChain(t, opstacktest.Node{Chain: chain})
	var cursor opstack.WithdrawalCursor
	for _, blockSizes := range [][]int{{0}, {1, 0}, {0, 0}, {0, opstacktest.MaxLogCount, 200, 0, 0, 0, 150}} {
		var root protocol.Hash
		expected := cursor
		for _, size := range blockSizes {
			root = chain.AppendBlock(size, protocol.Address{1}, protocol.NewAmount(7))
			expected.Block++
			expected.Count += protocol.Uint64(size)
		}
		listed, next, err := client.ListWithdrawals(t.Context(), cursor, expected.Block, root)
		require.NoError(t, err)
		require.Equal(t, expected, next)
		require.Len(t, listed, int(next.Count-cursor.Count))
		for index, proven := range listed {
			require.Equal(t, opstack.EncodeNonce(uint64(cursor.Count)+uint64(index)), proven.Withdrawal.Nonce)
			require.NoError(t, opstack.VerifyWithdrawal(root, proven.Withdrawal, proven.Proof))
		}
		cursor = next
	}
	_, err := client.FindWithdrawalCursor(t.Context(), cursor.Block, protocol.Hash{1})
	require.ErrorIs(t, err, opstack.ErrInvalidOutputRootProof)
}

func TestNodeCanNeitherAddNorOmitAWithdrawal(t *testing.T) {
	const count = 20
	chain := opstacktest.NewChain()
	root := chain.AppendBlock(count, protocol.Address{1}, protocol.NewAmount(7))
	forgeLog := func(nonce uint64) *types.Log {
		return opstack.Withdrawal{Nonce: opstack.EncodeNonce(nonce), Target: protocol.Address{2}}.NewLog()
	}
	for name, changeLogs := range map[string]func([]*types.Log) []*types.Log{
		"omits all":      func([]*types.Log) []*types.Log { return nil },
		"omits first":    func(logs []*types.Log) []*types.Log { return logs[1:] },
		"omits last":     func(logs []*types.Log) []*types.Log { return logs[:count-1] },
		"repeats one":    func(logs []*types.Log) []*types.Log { return slices.Replace(logs, 5, 6, logs[4]) },
		"replaces one":   func(logs []*types.Log) []*types.Log { return slices.Replace(logs, 5, 6, forgeLog(5)) },
		"adds a new one": func(logs []*types.Log) []*types.Log { return append(logs, forgeLog(count)) },
	} {
		t.Run(name, func(t *testing.T) {
			faulty := opstacktest.Node{Chain: chain, ChangeLogs: changeLogs}
			_, _, err := connectToChain(t, faulty).ListWithdrawals(t.Context(), opstack.WithdrawalCursor{}, 1, root)
			require.ErrorIs(t, err, opstack.ErrUnknown)

			client := connectToChain(t, faulty, opstacktest.Node{Chain: chain})
			listed, _, err := client.ListWithdrawals(t.Context(), opstack.WithdrawalCursor{}, 1, root)
			if err != nil {
				listed, _, err = client.ListWithdrawals(t.Context(), opstack.WithdrawalCursor{}, 1, root)
			}
			require.NoError(t, err)
			require.Len(t, listed, count)
			require.Equal(t, protocol.Address{1}, listed[5].Withdrawal.Target)
		})
	}
}

func TestFaultyNodeThatAnswersFirstDoesNotFailEverySet(t *testing.T) {
	t.Parallel()
	omitLogs := func([]*types.Log) []*types.Log { return nil }
	faulty := opstacktest.Node{Chain: opstacktest.NewChain(), ChangeLogs: omitLogs}
	slow := opstacktest.Node{Chain: opstacktest.NewChain(), ChangeLogs: func(logs []*types.Log) []*types.Log {
		time.Sleep(1500 * time.Millisecond) // The client asks the next node after one second.
		return logs
	}}
	faulty.Chain.AppendBlock(3, protocol.Address{1}, protocol.NewAmount(7))
	root := slow.Chain.AppendBlock(3, protocol.Address{1}, protocol.NewAmount(7))
	client := connectToChain(t, faulty, slow)
	listed, _, err := client.ListWithdrawals(t.Context(), opstack.WithdrawalCursor{}, 1, root)
	if err != nil {
		listed, _, err = client.ListWithdrawals(t.Context(), opstack.WithdrawalCursor{}, 1, root)
	}
	require.NoError(t, err)
	require.Len(t, listed, 3)
}

func TestNodeThatServesOneBlockAtATimeDoesNotServeTheWholeEpoch(t *testing.T) {
	const blockCount = 300
	chain := opstacktest.NewChain()
	var root protocol.Hash
	for range blockCount {
		root = chain.AppendBlock(1, protocol.Address{1}, protocol.NewAmount(7))
	}
	for _, honestLimit := range []uint64{0, 100} {
		var pageCount atomic.Int64
		faulty := opstacktest.Node{Chain: chain, MaxLogBlockCount: 1, ChangeLogs: func(logs []*types.Log) []*types.Log {
			pageCount.Add(1)
			return logs
		}}
		client := connectToChain(t, faulty, opstacktest.Node{Chain: chain, MaxLogBlockCount: honestLimit})
		listed, _, err := client.ListWithdrawals(t.Context(), opstack.WithdrawalCursor{}, blockCount, root)
		require.NoError(t, err)
		require.Len(t, listed, blockCount)
		require.Less(t, pageCount.Load(), int64(blockCount/10))
	}
}
