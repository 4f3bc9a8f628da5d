package rollup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/gateway"
	"arbiter/protocol"
)

// The limits of one call of eth_getLogs. A single block is within all of them.
const (
	maxLogCount = 10_000
	// maxLogDataSize limits the sum of the logs' data, which takes twice as many bytes in JSON.
	maxLogDataSize = 5 << 20
	// maxScannedCount limits the transactions that a call reads, whether or not they match.
	maxScannedCount = 50_000
	// maxTopicAlternatives limits the values of one topic.
	maxTopicAlternatives = 16
)

// The indexes of the topics of MessagePassed that the store indexes, and the number of its topics.
const (
	senderTopicIndex = 2
	targetTopicIndex = 3
	topicCount       = 4
)

// logLimitError has the code with which Ethereum providers refuse a query that is too large.
type logLimitError string

func (e logLimitError) Error() string { return string(e) + "; request a smaller block range" }

func (logLimitError) ErrorCode() int { return -32005 }

// alternatives is a filter field, which is null, one value or a list. If it is empty, every value matches.
type alternatives[T comparable] []T

// UnmarshalJSON implements json.Unmarshaler.
func (a *alternatives[T]) UnmarshalJSON(data []byte) error {
	var values []*T
	if !bytes.HasPrefix(data, []byte("[")) {
		data = slices.Concat([]byte("["), data, []byte("]"))
	}
	if err := json.Unmarshal(data, &values); err != nil || slices.Contains(values, nil) {
		return err
	}
	for _, value := range values {
		*a = append(*a, *value)
	}
	return nil
}

func (a *alternatives[T]) matchValue(value T) bool { return len(*a) == 0 || slices.Contains(*a, value) }

// LogFilter is the parameter of eth_getLogs. An omitted block is the latest.
type LogFilter struct {
	FromBlock *rpc.BlockNumber               `json:"fromBlock"`
	ToBlock   *rpc.BlockNumber               `json:"toBlock"`
	BlockHash *protocol.Hash                 `json:"blockHash"`
	Address   alternatives[protocol.Address] `json:"address"`
	Topics    []alternatives[protocol.Hash]  `json:"topics"`
}

func (f *LogFilter) checkShape() error {
	if f.BlockHash != nil {
		return errors.New("blockHash is not supported; use fromBlock and toBlock, because no block ever changes")
	}
	if len(f.Topics) > topicCount {
		return fmt.Errorf("topics has %d entries, limit %d", len(f.Topics), topicCount)
	}
	for index, values := range f.Topics {
		if len(values) > maxTopicAlternatives {
			return fmt.Errorf("topics[%d] has %d values, limit %d", index, len(values), maxTopicAlternatives)
		}
	}
	return nil
}

func (f *LogFilter) matchTopics(topics []protocol.Hash) bool {
	for index, values := range f.Topics {
		if !values.matchValue(topics[index]) {
			return false
		}
	}
	return true
}

// listAddressRanges returns index ranges that cover all matches, or nil if the filter has no sender and no target.
func (f *LogFilter) listAddressRanges(firstBlock, lastBlock protocol.Uint64) (ranges []addressRange) {
	prefixes := [topicCount]byte{senderTopicIndex: prefixSender, targetTopicIndex: prefixTarget}
	for index := senderTopicIndex; index < len(f.Topics) && ranges == nil; index++ {
		for _, topic := range f.Topics[index] {
			ranges = append(ranges, addressRange{
				prefix: prefixes[index], address: common.BytesToAddress(topic[:]),
				start: makePosition(firstBlock, 0), end: makePosition(lastBlock+1, 0),
			})
		}
	}
	return ranges
}

// GetLogs returns the matching MessagePassed events, which are the chain's only logs and are never pruned.
func (a *ethAPI) GetLogs(ctx context.Context, filter LogFilter) ([]*types.Log, error) {
	if err := filter.checkShape(); err != nil {
		return nil, err
	}
	if to := filter.ToBlock; to == nil || *to < 0 || protocol.Uint64(*to) > a.store.head.Load().Number {
		release, err := a.access.resumeWhenCurrent(ctx, "eth_getLogs")
		if err != nil {
			return nil, err
		}
		defer release()
	}
	head := a.store.head.Load().Number
	firstBlock, lastBlock := resolveBlockNumber(filter.FromBlock, head), resolveBlockNumber(filter.ToBlock, head)
	switch {
	case lastBlock > head:
		// A partial result would look like blocks without withdrawals.
		return nil, fmt.Errorf("toBlock %d is after block %d: %w", lastBlock, head, errNotProduced)
	case firstBlock > lastBlock:
		return nil, fmt.Errorf("fromBlock is %d, expected at most toBlock, which is %d", firstBlock, lastBlock)
	case !filter.Address.matchValue(opstack.MessagePasser):
		return []*types.Log{}, nil
	}
	return a.store.findLogs(&filter, firstBlock, lastBlock)
}

// resumeWhenCurrent is waitUntilCurrent for a call that has much work left, and so needs its CPU slot again.
func (a *chainAccess) resumeWhenCurrent(ctx context.Context, method string) (release func(), err error) {
	if err := a.waitUntilCurrent(ctx); err != nil {
		return nil, err
	}
	return gateway.AcquireSlot(ctx, method)
}

func resolveBlockNumber(number *rpc.BlockNumber, head protocol.Uint64) protocol.Uint64 {
	if number == nil || (*number < 0 && *number != rpc.EarliestBlockNumber) {
		return head
	}
	return protocol.Uint64(max(*number, 0))
}

func (s *store) findLogs(filter *LogFilter, firstBlock, lastBlock protocol.Uint64) ([]*types.Log, error) {
	collector := logCollector{filter: filter, logs: []*types.Log{}}
	ranges := filter.listAddressRanges(firstBlock, lastBlock)
	if ranges == nil {
		err := s.scanInclusions(firstBlock, lastBlock, collector.addInclusion)
		return collector.logs, cmp.Or(err, collector.checkLimits())
	}
	positions, err := s.listLatestPositions(ranges, maxScannedCount+1)
	if err != nil {
		return nil, err
	}
	slices.Reverse(positions)
	err = s.visitInclusions(positions, collector.addInclusion)
	return collector.logs, cmp.Or(err, collector.checkLimits())
}

type logCollector struct {
	filter                 *LogFilter
	logs                   []*types.Log
	scannedCount, dataSize int
}

// addInclusion reports whether the call is still within its limits.
func (c *logCollector) addInclusion(included *inclusion) bool {
	c.scannedCount++
	if included.Withdrawal != nil {
		if log := included.newLog(); c.filter.matchTopics(log.Topics) {
			c.logs = append(c.logs, log)
			c.dataSize += len(log.Data)
		}
	}
	return c.checkLimits() == nil
}

func (c *logCollector) checkLimits() error {
	switch {
	case len(c.logs) > maxLogCount:
		return logLimitError(fmt.Sprintf("query returned more than %d results", maxLogCount))
	case c.dataSize > maxLogDataSize:
		return logLimitError(fmt.Sprintf("query returned more than %d bytes of data", maxLogDataSize))
	case c.scannedCount > maxScannedCount:
		return logLimitError(fmt.Sprintf("query covers more than %d transactions", maxScannedCount))
	}
	return nil
}

// newLog returns the event of an inclusion that has a withdrawal.
func (i *inclusion) newLog() *types.Log {
	log := i.getWithdrawal().NewLog()
	log.BlockNumber, log.BlockTimestamp, log.BlockHash = uint64(i.BlockNumber), uint64(i.BlockNumber), i.BlockHash
	log.TxHash, log.TxIndex, log.Index = i.Hash, i.Index, i.LogIndex
	return log
}
