package rollup_test

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/harness/withdrawalload"
	"arbiter/internal/opstack"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/group"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

func runWithdrawalLoad(t testing.TB, count int, nodes ...*rolluptest.Node) []withdrawalload.Withdrawal {
	options := withdrawalload.Options{ChainID: nodes[0].Domain.ChainID, Funder: nodes[0].User, Seed: 1, Count: count}
	for _, node := range nodes {
		options.URLs = append(options.URLs, node.URL)
	}
	withdrawals, err := withdrawalload.Run(t.Context(), options)
	require.NoError(t, err)
	return withdrawals
}

func toTopic(address protocol.Address) protocol.Hash { return common.BytesToHash(address[:]) }

func TestLogsEqualThoseOfTheReceiptsUnderEveryFilter(t *testing.T) {
	t.Parallel()
	node := newPacedNode(t)
	node.Start(t)
	sent := runWithdrawalLoad(t, 120, node)
	client := ethclient.NewClient(dialNode(t, node))
	var all []types.Log
	for _, withdrawal := range sent {
		receipt, err := client.TransactionReceipt(t.Context(), withdrawal.TransactionHash)
		require.NoError(t, err)
		all = append(all, *receipt.Logs[0])
	}
	slices.SortFunc(all, func(first, second types.Log) int { return first.Topics[1].Cmp(second.Topics[1]) })
	first, last := all[0], all[len(all)-1]
	senders := []protocol.Hash{first.Topics[2], last.Topics[2], first.Topics[2]}
	lastBlock := new(big.Int).SetUint64(last.BlockNumber)
	bySenders := [][]protocol.Hash{nil, nil, senders}
	matchNothing := func(types.Log) bool { return false }
	for name, test := range map[string]struct {
		query   ethereum.FilterQuery
		isMatch func(types.Log) bool
	}{
		"no filter": {ethereum.FilterQuery{}, func(types.Log) bool { return true }},
		"event": {
			ethereum.FilterQuery{
				Addresses: []protocol.Address{{1}, opstack.MessagePasser}, Topics: [][]protocol.Hash{first.Topics[:1]},
			},
			func(types.Log) bool { return true },
		},
		"other address": {ethereum.FilterQuery{Addresses: []protocol.Address{{1}}}, matchNothing},
		"other event":   {ethereum.FilterQuery{Topics: [][]protocol.Hash{{{1}}}}, matchNothing},
		"one block": {
			ethereum.FilterQuery{FromBlock: lastBlock, ToBlock: lastBlock},
			func(log types.Log) bool { return log.BlockNumber == last.BlockNumber },
		},
		"nonce": {
			ethereum.FilterQuery{Topics: [][]protocol.Hash{nil, {last.Topics[1]}}},
			func(log types.Log) bool { return log.TxHash == last.TxHash },
		},
		"senders": {
			ethereum.FilterQuery{Topics: bySenders},
			func(log types.Log) bool { return slices.Contains(senders, log.Topics[2]) },
		},
		"sender in one block": {
			ethereum.FilterQuery{FromBlock: lastBlock, ToBlock: lastBlock, Topics: bySenders},
			func(log types.Log) bool {
				return log.BlockNumber == last.BlockNumber && slices.Contains(senders, log.Topics[2])
			},
		},
		"target": {
			ethereum.FilterQuery{Topics: [][]protocol.Hash{nil, nil, nil, {last.Topics[3]}}},
			func(log types.Log) bool { return log.Topics[3] == last.Topics[3] },
		},
		"sender and target": {
			ethereum.FilterQuery{Topics: [][]protocol.Hash{nil, nil, senders, {last.Topics[3]}}},
			func(log types.Log) bool {
				return log.Topics[3] == last.Topics[3] && slices.Contains(senders, log.Topics[2])
			},
		},
	} {
		logs, err := client.FilterLogs(t.Context(), test.query)
		require.NoError(t, err, name)
		expected := slices.DeleteFunc(slices.Clone(all), func(log types.Log) bool { return !test.isMatch(log) })
		require.Equal(t, expected, logs, name)
	}
	scalarFilter := map[string]any{
		"fromBlock": "earliest", "address": opstack.MessagePasser, "topics": []any{nil, last.Topics[1]},
	}
	require.Equal(t, []types.Log{last}, callMethod[[]types.Log](t, client.Client(), "eth_getLogs", scalarFilter))
}

func TestLogQueriesBeyondTheLimitsAreRefused(t *testing.T) {
	t.Parallel()
	node := newPacedNode(t)
	node.Start(t)
	runWithdrawalLoad(t, 10_001, node)
	connection := dialNode(t, node)
	for expected, filter := range map[string]map[string]any{
		"more than 10000 results":    {"fromBlock": "0x0"},
		"not produced yet":           {"toBlock": "0xffffffff"},
		"expected at most toBlock":   {"fromBlock": "0x2", "toBlock": "0x1"},
		"blockHash is not supported": {"blockHash": protocol.Hash{1}},
		"topics has 5 entries":       {"topics": make([]any, 5)},
		"topics[0] has 17 values":    {"topics": []any{make([]protocol.Hash, 17)}},
		"invalid argument":           {"address": "0x12"},
	} {
		require.ErrorContains(t, connection.Call(nil, "eth_getLogs", filter), expected)
	}
	var limitError rpc.Error
	require.ErrorAs(t, connection.Call(nil, "eth_getLogs", map[string]any{"fromBlock": "0x0"}), &limitError)
	require.Equal(t, -32005, limitError.ErrorCode())
}

func TestStorageNodesAreTheUnionOfTheProofs(t *testing.T) {
	t.Parallel()
	node := newPacedNode(t)
	node.Start(t)
	connection := dialNode(t, node)
	slots := []protocol.Hash{{31: 1}, {0xff}}
	for _, sent := range runWithdrawalLoad(t, 200, node)[:40] {
		included := callMethod[opstack.IncludedWithdrawal](t, connection, "rollup_getWithdrawal", sent.TransactionHash)
		slots = append(slots, opstack.GetStorageSlot(included.Withdrawal.Hash()))
	}
	block := callMethod[protocol.Uint64](t, connection, "eth_blockNumber")
	account := callMethod[opstack.AccountProof](t, connection, "eth_getProof", opstack.MessagePasser, slots, block)
	var expected []hexutil.Bytes
	for _, storage := range account.StorageProof {
		for _, trieNode := range storage.Proof {
			if !slices.ContainsFunc(expected, func(other hexutil.Bytes) bool { return slices.Equal(other, trieNode) }) {
				expected = append(expected, trieNode)
			}
		}
	}
	require.Equal(t, expected,
		callMethod[[]hexutil.Bytes](t, connection, "rollup_getStorageNodes", opstack.MessagePasser, slots, block))
	err := connection.Call(nil, "rollup_getStorageNodes", opstack.MessagePasser, make([]protocol.Hash, 4097), block)
	require.ErrorContains(t, err, "limit 4096")
}

func TestListOfTransactionsTakesEffectOnceUpToEachSendersFirstInvalidOne(t *testing.T) {
	t.Parallel()
	node := newPacedNode(t)
	node.Start(t)
	connection := dialNode(t, node)
	signWithdrawal := func(signer *protocol.Signer, nonce protocol.Uint64) hexutil.Bytes {
		encoded, err := opstack.SignWithdrawal(signer, node.Domain.ChainID, nonce, target, protocol.NewAmount(1)).
			MarshalBinary()
		require.NoError(t, err)
		return encoded
	}
	const validCount = 300 // More than the sequencer queues of one sender.
	list := []hexutil.Bytes{{0x02, 0xc0}, signWithdrawal(protocol.GenerateSigner(), 0)}
	for nonce := range protocol.Uint64(validCount) {
		list = append(list, signWithdrawal(node.User, nonce))
	}
	list = append(list, signWithdrawal(node.User, validCount+1))
	for range 2 {
		results := callMethod[[]rollup.SendResult](t, connection, "rollup_sendTransactions", list)
		require.Len(t, results, len(list))
		require.Contains(t, results[0].Error, "invalid transaction")
		require.Contains(t, results[1].Error, "insufficient funds")
		require.Contains(t, results[len(list)-1].Error, "nonce is 301, expected 300")
		for _, result := range results[2:][:validCount] {
			require.Empty(t, result.Error)
		}
		require.EqualValues(t, validCount,
			callMethod[protocol.Uint64](t, connection, "eth_getTransactionCount", node.User.Address(), "latest"))
	}
	err := connection.Call(nil, "rollup_sendTransactions", make([]hexutil.Bytes, rollup.MaxSentTransactions+1))
	require.ErrorContains(t, err, "limit 1024")
	logs := callMethod[[]types.Log](t, connection, "eth_getLogs",
		map[string]any{"fromBlock": "0x0", "topics": []any{nil, nil, toTopic(node.User.Address())}})
	require.Len(t, logs, validCount)
	requireProvable(t, node, node.Domain.EpochOfBlock(protocol.Uint64(logs[0].BlockNumber)))
}

func TestEveryBlockExecutesFromItsOwnStart(t *testing.T) {
	t.Parallel()
	node := newPacedNode(t)
	node.Start(t)
	sent := runWithdrawalLoad(t, 200, node)
	block := callMethod[opstack.IncludedWithdrawal](t, dialNode(t, node), "rollup_getWithdrawal",
		sent[0].TransactionHash).BlockNumber
	genesis := &node.Domain.Genesis
	span := chain.Span{Epoch: genesis.EpochOfBlock(block)}
	span.Segment = (block - 1) % genesis.BlocksPerEpoch / genesis.BlocksPerSegment
	_, roots := node.GetEpoch(t, span.Epoch)
	witness := node.GetWitness(t, span.Epoch, span.Segment)
	witness.Nodes = nil
	for index := range witness.Bodies {
		_, chunk := node.GetPath(t, chain.FormatChunksPath(span.Epoch, int(span.Segment), index, index+1))
		var err error
		witness.Bodies[index], err = chain.DecodeBody(chunk)
		require.NoError(t, err)
	}
	last := &witness.Parent
	for span.End = 1; span.End <= len(witness.Bodies); span.End++ {
		span.Start, span.PreRoot, span.ParentHash = span.End-1, last.ComputeOutputRoot(), last.ParentHash
		require.NoError(t, witness.ExecuteSpan(t.Context(), genesis, span, func(block *chain.Block) { last = block }))
	}
	require.Equal(t, roots[span.Segment+1], last.ComputeOutputRoot())
}

func TestPagesOfAnAddressHaveEachOfItsWithdrawalsOnce(t *testing.T) {
	t.Parallel()
	node := newPacedNode(t)
	node.Start(t)
	sender := runWithdrawalLoad(t, 40, node)[0].Sender
	var expected []opstack.IncludedWithdrawal
	for _, recipient := range []protocol.Address{target, node.User.Address(), sender, target, node.User.Address()} {
		included, err := node.Client.StartWithdrawal(t.Context(), node.User, recipient, protocol.NewAmount(1))
		require.NoError(t, err)
		expected = slices.Insert(expected, 0, *included)
	}
	listWithdrawals := func(address protocol.Address, limit int) (listed []opstack.IncludedWithdrawal) {
		for cursor := new(protocol.Uint64); cursor != nil; {
			query := opstack.AddressQuery{Address: address, Cursor: *cursor, Limit: limit}
			page, err := node.Client.ListAddressWithdrawals(t.Context(), query)
			require.NoError(t, err)
			require.LessOrEqual(t, len(page.Items), limit)
			listed, cursor = append(listed, page.Items...), page.Next
		}
		return listed
	}
	ofSender := listWithdrawals(sender, opstack.MaxAddressPageSize)
	require.Equal(t, expected[2], ofSender[0])
	require.Greater(t, len(ofSender), 1)
	for _, limit := range []int{1, 2, 5} {
		require.Equal(t, expected, listWithdrawals(node.User.Address(), limit))
		require.Equal(t, []opstack.IncludedWithdrawal{expected[1], expected[4]}, listWithdrawals(target, limit))
		require.Equal(t, ofSender, listWithdrawals(sender, limit))
		require.Empty(t, listWithdrawals(protocol.Address{0xbb}, limit))
	}
}

func TestListsOfTransactionsTakeEffectOnceWhileTheSequencerIsLost(t *testing.T) {
	const count = 6000 // Each worker sends two lists.
	g, a, b, c := startGroup(t)
	g.promoteNode(a, group.Promotion{})
	var sent []withdrawalload.Withdrawal
	var load errgroup.Group
	load.Go(func() (err error) {
		sent, err = withdrawalload.Run(t.Context(), withdrawalload.Options{
			URLs: []string{a.URL, b.URL, c.URL}, ChainID: a.Domain.ChainID, Funder: a.User, Seed: 1, Count: count,
		})
		return err
	})
	connection := dialNode(t, b.Node)
	require.Eventually(t, func() bool {
		var balance protocol.Amount
		err := connection.Call(&balance, "eth_getBalance", opstack.MessagePasser, "latest")
		return err == nil && balance != protocol.Amount{}
	}, rolluptest.Timeout, rolluptest.PollInterval)

	a.stop()

	require.NoError(t, load.Wait())
	expected := map[protocol.Hash]bool{}
	for _, withdrawal := range sent {
		expected[withdrawal.TransactionHash] = true
	}
	for _, m := range []*member{b, c} {
		logs := callMethod[[]types.Log](t, dialNode(t, m.Node), "eth_getLogs", map[string]any{"fromBlock": "0x0"})
		require.Len(t, logs, count, m.name)
		listed := map[protocol.Hash]bool{}
		for _, log := range logs {
			listed[log.TxHash] = true
		}
		require.Equal(t, expected, listed, m.name)
	}
}
