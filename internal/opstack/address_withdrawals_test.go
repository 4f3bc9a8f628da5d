package opstack_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// logServer is a standard node, whose eth_getLogs may limit the block range. Its blocks are 2 s apart.
type logServer struct {
	logs                []*types.Log
	head, maxBlockCount uint64
}

func (s *logServer) BlockNumber() protocol.Uint64 { return protocol.Uint64(s.head) }

func (s *logServer) GetBlockByNumber(number rpc.BlockNumber, _ bool) map[string]protocol.Uint64 {
	tags := map[rpc.BlockNumber]uint64{rpc.LatestBlockNumber: s.head, rpc.FinalizedBlockNumber: s.head - 100}
	block, isTag := tags[number]
	if !isTag {
		block = uint64(number)
	}
	return map[string]protocol.Uint64{"number": protocol.Uint64(block), "timestamp": protocol.Uint64(1e9 + 2*block)}
}

func (s *logServer) GetLogs(filter struct {
	FromBlock, ToBlock protocol.Uint64
	Address            []protocol.Address
	Topics             [][]protocol.Hash
},
) ([]*types.Log, error) {
	first, last := uint64(filter.FromBlock), uint64(filter.ToBlock)
	if last-first >= s.maxBlockCount || last > s.head {
		return nil, errors.New("invalid block range")
	}
	return slices.DeleteFunc(slices.Clone(s.logs), func(log *types.Log) bool {
		for index, values := range filter.Topics {
			if index >= len(log.Topics) || (len(values) > 0 && !slices.Contains(values, log.Topics[index])) {
				return true
			}
		}
		return log.BlockNumber < first || log.BlockNumber > last || !slices.Contains(filter.Address, log.Address)
	}), nil
}

func (s *logServer) GetTransactionReceipt(hash protocol.Hash) map[string]any {
	isOther := func(log *types.Log) bool { return log.TxHash != hash }
	return map[string]any{"logs": slices.DeleteFunc(slices.Clone(s.logs), isOther)}
}

// addWithdrawal appends the events and then a withdrawal's log to a transaction.
func (s *logServer) addWithdrawal(
	block uint64, index uint, sender, target protocol.Address, events ...*types.Log,
) opstack.IncludedWithdrawal {
	included := opstack.IncludedWithdrawal{
		Withdrawal: opstack.Withdrawal{
			Nonce: opstack.EncodeNonce(uint64(len(s.logs))), Sender: sender, Target: target, Data: []byte{},
		},
		BlockNumber: protocol.Uint64(block), TransactionHash: protocol.Hash{byte(block), byte(block >> 8), byte(index)},
	}
	for _, log := range append(events, included.Withdrawal.NewLog()) {
		log.BlockNumber, log.TxIndex, log.TxHash, log.Index = block, index, included.TransactionHash, uint(len(s.logs))
		s.logs = append(s.logs, log)
	}
	return included
}

func newBridgeEvent(signature string, addresses ...protocol.Address) *types.Log {
	log := &types.Log{
		Address: common.HexToAddress("0x4200000000000000000000000000000000000010"),
		Topics:  []protocol.Hash{crypto.Keccak256Hash([]byte(signature))},
	}
	for _, address := range addresses {
		log.Topics = append(log.Topics, common.BytesToHash(address[:]))
	}
	return log
}

func TestStandardNodeListsEveryWithdrawalOfAnAddressOnce(t *testing.T) {
	user, other, messenger := protocol.Address{1}, protocol.Address{2}, protocol.Address{3}
	newBridgeEvents := func(from, to protocol.Address) []*types.Log {
		return []*types.Log{
			newBridgeEvent("WithdrawalInitiated(address,address,address,address,uint256,bytes)", other, other, from),
			newBridgeEvent("ETHBridgeInitiated(address,address,uint256,bytes)", from, to),
		}
	}
	server := &logServer{head: 10_000}
	var expected []opstack.IncludedWithdrawal
	for _, block := range []uint64{1, 2, 700, 10_000} {
		expected = append(expected,
			server.addWithdrawal(block, 0, user, user),
			server.addWithdrawal(block, 1, user, other),
			server.addWithdrawal(block, 1, other, user),
			server.addWithdrawal(block, 2, messenger, messenger, newBridgeEvents(user, user)...))
		server.addWithdrawal(block, 2, messenger, messenger, newBridgeEvents(other, other)...)
		expected = append(expected,
			server.addWithdrawal(block, 2, messenger, messenger, newBridgeEvents(other, user)...),
			server.addWithdrawal(block, 3, messenger, messenger, newBridgeEvents(user, other)...))
		server.addWithdrawal(block, 4, other, other)
	}
	slices.Reverse(expected)
	for _, maxBlockCount := range []uint64{1 << 20, 100} {
		limited := *server
		limited.maxBlockCount = maxBlockCount
		client := connectServices(t, &limited)
		for _, limit := range []int{1, 2, 5, opstack.MaxAddressPageSize} {
			var listed []opstack.IncludedWithdrawal
			for cursor := new(protocol.Uint64); cursor != nil; {
				query := opstack.AddressQuery{Address: user, Cursor: *cursor, Limit: limit}
				page, err := client.ListAddressWithdrawals(t.Context(), query)
				require.NoError(t, err)
				require.LessOrEqual(t, len(page.Items), limit+1)
				listed, cursor = append(listed, page.Items...), page.Next
			}
			require.Equal(t, expected, listed, "%d blocks a call, limit %d", maxBlockCount, limit)
		}
	}
}

func TestScheduleOfAStandardNodeCountsFromItsFinalizedBlock(t *testing.T) {
	schedule, err := connectServices(t, &logServer{head: 1000}).GetSchedule(t.Context())
	require.NoError(t, err)
	require.Equal(t, opstack.Schedule{FinalizedBlock: 900, BlockIntervalNs: protocol.Uint64(2 * time.Second)}, schedule)
	require.EqualValues(t, 600_000, schedule.EstimateDelayMs(1200))
	require.Zero(t, schedule.EstimateDelayMs(800))
}
