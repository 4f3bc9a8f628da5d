package opstack

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/holiman/uint256"

	"arbiter/internal/wire/quorum"
	"arbiter/protocol"
)

var errWithdrawalNotFound = errors.New("the withdrawal was not found")

// receiptLog is an element of the logs of eth_getTransactionReceipt.
type receiptLog struct {
	Address protocol.Address
	Topics  []protocol.Hash
	Data    hexutil.Bytes
}

// decodeLog is the inverse of Withdrawal.NewLog. It returns nil for any other event. Any contract can emit an event
// with the same signature, so the address must match too.
func decodeLog(log receiptLog) (*Withdrawal, error) {
	const topicCount = 4
	if log.Address != MessagePasser || len(log.Topics) != topicCount || log.Topics[0] != logTopic {
		return nil, nil
	}
	values, err := logArguments.Unpack(log.Data)
	if err != nil {
		return nil, fmt.Errorf("%w: decode a MessagePassed event: %w", ErrUnknown, err)
	}
	return &Withdrawal{
		Nonce:    hexutil.U256(*new(uint256.Int).SetBytes(log.Topics[1][:])),
		Sender:   common.BytesToAddress(log.Topics[2][:]),
		Target:   common.BytesToAddress(log.Topics[3][:]),
		Value:    protocol.AmountFromBytes(common.BigToHash(values[0].(*big.Int))),
		GasLimit: hexutil.U256(*uint256.MustFromBig(values[1].(*big.Int))),
		Data:     values[2].([]byte),
	}, nil
}

// listWithdrawals returns the withdrawals that the transaction with hash has started, in order. The reference rollup
// also finds a withdrawal by its own hash. The result is empty if no node that answers has any.
func (c *Client) listWithdrawals(ctx context.Context, hash protocol.Hash) ([]*IncludedWithdrawal, error) {
	var isMissing atomic.Bool
	queryNode := func(ctx context.Context, node *Node) ([]*IncludedWithdrawal, error) {
		withdrawals, err := node.listWithdrawals(ctx, hash)
		if len(withdrawals) == 0 && (err == nil || isMissing.Load()) {
			isMissing.Store(true)
			return nil, errWithdrawalNotFound
		}
		return withdrawals, err
	}
	withdrawals, err := queryPreferringMajority(ctx, c, queryNode)
	if isMissing.Load() {
		return withdrawals, nil
	}
	return withdrawals, err
}

// listConfirmedWithdrawals is listWithdrawals with the answer of a majority, which can be that there are none.
func (c *Client) listConfirmedWithdrawals(ctx context.Context, hash protocol.Hash) ([]*IncludedWithdrawal, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var mutex sync.Mutex
	missingIDs := map[*Node]NodeID{}
	queryNode := func(ctx context.Context, node *Node) ([][]*IncludedWithdrawal, error) {
		nodeContext, getNodeID := TrackNodeID(ctx)
		withdrawals, err := node.listWithdrawals(nodeContext, hash)
		quorum.RecordNodeID(ctx, getNodeID())
		if err != nil || len(withdrawals) > 0 {
			return [][]*IncludedWithdrawal{withdrawals}, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		missingIDs[node] = getNodeID()
		if IsMajority(CountDistinctNodes(slices.Collect(maps.Values(missingIDs))), len(c.nodes)) {
			cancel(errWithdrawalNotFound)
		}
		// The node may only lag. With errTimeout it is queried again soon, and still counts towards either majority.
		return nil, fmt.Errorf("%w that has the withdrawal from %s", errTimeout, node)
	}
	results, err := QueryMajorityList(ctx, c, isDeepEqual, queryNode)
	switch {
	case err == nil:
		return results[0], nil
	case errors.Is(context.Cause(ctx), errWithdrawalNotFound):
		return nil, nil
	}
	return nil, err
}

func (n *Node) listWithdrawals(ctx context.Context, hash protocol.Hash) (withdrawals []*IncludedWithdrawal, err error) {
	var receipt *struct {
		BlockNumber protocol.Uint64
		Logs        []receiptLog
	}
	if err := n.callMethod(ctx, &receipt, "eth_getTransactionReceipt", hash); err != nil {
		return nil, err
	}
	if receipt == nil {
		return n.findByWithdrawalHash(ctx, hash)
	}
	for _, log := range receipt.Logs {
		withdrawal, err := decodeLog(log)
		if err != nil {
			return nil, err
		}
		if withdrawal != nil {
			withdrawals = append(withdrawals,
				&IncludedWithdrawal{Withdrawal: *withdrawal, BlockNumber: receipt.BlockNumber, TransactionHash: hash})
		}
	}
	return withdrawals, nil
}

// findByWithdrawalHash finds nothing on a standard node, because no standard method indexes that hash.
func (n *Node) findByWithdrawalHash(ctx context.Context, hash protocol.Hash) ([]*IncludedWithdrawal, error) {
	var included *IncludedWithdrawal
	err := n.callMethod(ctx, &included, "rollup_getWithdrawal", hash)
	switch {
	case isMethodRefused(err):
		return nil, nil
	case err != nil || included == nil:
		return nil, err
	}
	return []*IncludedWithdrawal{included}, nil
}
