package opstack

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/protocol"
)

const (
	// MaxAddressPageSize limits a page of an address's withdrawals.
	MaxAddressPageSize = 100
	// cursorIndexBits is the width of the transaction index in a cursor.
	cursorIndexBits = 20
	// maxLogRangesPerPage bounds the work of one page on a node that limits the block range of eth_getLogs.
	maxLogRangesPerPage = 32
	// rangeDivisor shortens a block range that a node has refused.
	rangeDivisor = 8
)

// The standard bridge's events with the user in a topic. Its withdrawals name only the two messengers.
var (
	// bridgeSenderTopic has the sender in topic 3, for ETH and for tokens.
	bridgeSenderTopic = crypto.Keccak256Hash(
		[]byte("WithdrawalInitiated(address,address,address,address,uint256,bytes)"))
	// bridgeRecipientTopic has the recipient of ETH in topic 2.
	bridgeRecipientTopic = crypto.Keccak256Hash([]byte("ETHBridgeInitiated(address,address,uint256,bytes)"))
)

// MakeAddressCursor returns the cursor of the page that starts before a transaction. Cursor 0 starts at the head.
func MakeAddressCursor(block, transactionIndex protocol.Uint64) protocol.Uint64 {
	return block<<cursorIndexBits | transactionIndex
}

// SplitAddressCursor is the inverse of MakeAddressCursor.
func SplitAddressCursor(cursor protocol.Uint64) (block, transactionIndex protocol.Uint64) {
	return cursor >> cursorIndexBits, cursor & (1<<cursorIndexBits - 1)
}

// AddressQuery selects a page of the withdrawals from or to an address, newest first.
type AddressQuery struct {
	Address protocol.Address
	Cursor  protocol.Uint64
	// Limit is from 1 to MaxAddressPageSize. A page exceeds it only to end with a whole transaction.
	Limit int
}

// AddressPage can be short, or empty, before its Next is nil.
type AddressPage = protocol.Page[IncludedWithdrawal]

// ListAddressWithdrawals returns the page of a majority of the nodes if one agrees, and otherwise that of any node.
func (c *Client) ListAddressWithdrawals(ctx context.Context, query AddressQuery) (AddressPage, error) {
	return queryPreferringMajority(ctx, c, func(ctx context.Context, node *Node) (AddressPage, error) {
		return query.ReadPage(ctx, node.callMethod)
	})
}

// ReadPage asks one node. It uses the reference rollup's index, and on any other node the logs.
func (q AddressQuery) ReadPage(ctx context.Context, call CallFunc) (page AddressPage, err error) {
	err = call(ctx, &page, "rollup_getWithdrawals", q.Address, q.Cursor, protocol.Uint64(q.Limit))
	if !isMethodRefused(err) {
		return page, err
	}
	logs, next, err := q.scanLogs(ctx, call)
	if err != nil {
		return page, err
	}
	page = AddressPage{Items: []IncludedWithdrawal{}, Next: next}
	for index, log := range logs {
		if len(page.Items) >= q.Limit && log.getCursor() != logs[index-1].getCursor() {
			page.Next = new(logs[index-1].getCursor())
			break
		}
		included, err := log.findWithdrawal(ctx, call)
		if err != nil {
			return page, err
		}
		// Both filters, and both of the bridge's events, can find one withdrawal.
		isListed := func(other IncludedWithdrawal) bool { return other.Withdrawal.Nonce == included.Withdrawal.Nonce }
		if included != nil && !slices.ContainsFunc(page.Items, isListed) {
			page.Items = append(page.Items, *included)
		}
	}
	return page, nil
}

// locatedLog is an element of the result of eth_getLogs.
type locatedLog struct {
	receiptLog
	BlockNumber, TransactionIndex, LogIndex protocol.Uint64
	TransactionHash                         protocol.Hash
}

func (l *locatedLog) getCursor() protocol.Uint64 {
	return MakeAddressCursor(l.BlockNumber, l.TransactionIndex)
}

// scanLogs returns the address's logs before the cursor, newest first, and the cursor before the blocks that it read.
func (q AddressQuery) scanLogs(
	ctx context.Context, call CallFunc,
) (logs []locatedLog, next *protocol.Uint64, err error) {
	var head protocol.Uint64
	if err := call(ctx, &head, "eth_blockNumber"); err != nil {
		return nil, nil, err
	}
	cursor := min(cmp.Or(q.Cursor, ^protocol.Uint64(0)), MakeAddressCursor(head+1, 0))
	blockCount := head + 1
	for rangeCount := 0; rangeCount < maxLogRangesPerPage && len(logs) < q.Limit && cursor > 0; rangeCount++ {
		lastBlock, _ := SplitAddressCursor(cursor - 1)
		firstBlock := lastBlock + 1 - min(blockCount, lastBlock+1)
		found, err := q.readLogs(ctx, call, firstBlock, lastBlock)
		if isRangeRefused(err) && firstBlock < lastBlock {
			blockCount = max(1, (lastBlock+1-firstBlock)/rangeDivisor)
			continue
		} else if err != nil {
			return nil, nil, err
		}
		logs = append(logs, slices.DeleteFunc(found, func(log locatedLog) bool { return log.getCursor() >= cursor })...)
		cursor = MakeAddressCursor(firstBlock, 0)
	}
	slices.SortFunc(logs, func(first, second locatedLog) int {
		return cmp.Or(cmp.Compare(second.BlockNumber, first.BlockNumber), cmp.Compare(second.LogIndex, first.LogIndex))
	})
	if cursor > 0 {
		next = &cursor
	}
	return logs, next, nil
}

// isRangeRefused reports whether eth_getLogs may succeed for fewer blocks.
func isRangeRefused(err error) bool {
	return isNodeError(err) || errors.Is(err, errTimeout) || errors.As(err, new(*http.MaxBytesError))
}

// readLogs returns the logs that have the address in topic 2 or 3.
func (q AddressQuery) readLogs(
	ctx context.Context, call CallFunc, firstBlock, lastBlock protocol.Uint64,
) (logs []locatedLog, _ error) {
	address := []protocol.Hash{common.BytesToHash(q.Address[:])}
	for _, topics := range [][][]protocol.Hash{
		{{logTopic, bridgeRecipientTopic}, nil, address},
		{{logTopic, bridgeSenderTopic}, nil, nil, address},
	} {
		var found []locatedLog
		err := call(ctx, &found, "eth_getLogs", map[string]any{
			"fromBlock": firstBlock, "toBlock": lastBlock, "topics": topics,
			"address": []protocol.Address{MessagePasser, standardBridgeAddress},
		})
		if err != nil {
			return nil, err
		}
		logs = append(logs, found...)
	}
	return logs, nil
}

// findWithdrawal returns the log's withdrawal, or nil. The standard bridge starts its own right after its events.
func (l *locatedLog) findWithdrawal(ctx context.Context, call CallFunc) (*IncludedWithdrawal, error) {
	receipt := struct{ Logs []locatedLog }{[]locatedLog{*l}}
	if l.Address == standardBridgeAddress {
		receipt.Logs = nil
		if err := call(ctx, &receipt, "eth_getTransactionReceipt", l.TransactionHash); err != nil {
			return nil, err
		}
	}
	for _, log := range receipt.Logs {
		withdrawal, err := decodeLog(log.receiptLog)
		if err != nil {
			return nil, err
		}
		if withdrawal != nil && log.LogIndex >= l.LogIndex {
			return &IncludedWithdrawal{
				Withdrawal: *withdrawal, BlockNumber: l.BlockNumber, TransactionHash: l.TransactionHash,
			}, nil
		}
	}
	return nil, nil
}
