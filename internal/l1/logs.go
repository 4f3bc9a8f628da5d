package l1

import (
	"context"
	"fmt"
	"iter"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
)

// initialLogRange is the number of blocks in the first query of a search.
const initialLogRange = 10_000

// searchLogs yields the logs that match the addresses and topics of query, the newest first. Nodes expire old logs, so
// the caller must derive from the contract's state which log is the oldest that it needs, and stop there.
func (c *Client) searchLogs(ctx context.Context, query ethereum.FilterQuery) iter.Seq2[types.Log, error] {
	readLogs := func(ctx context.Context, blocks indexRange) ([]types.Log, error) {
		query.FromBlock = new(big.Int).SetUint64(blocks.Start)
		query.ToBlock = new(big.Int).SetUint64(blocks.End - 1)
		logs, err := c.FilterLogs(ctx, query)
		if err != nil {
			return nil, fmt.Errorf("read the logs of L1 block %d: %w", query.ToBlock, err)
		}
		slices.Reverse(logs)
		return logs, nil
	}
	return func(yield func(types.Log, error) bool) {
		head, err := retryRead(ctx, c, c.BlockNumber)
		if err != nil {
			yield(types.Log{}, err)
			return
		}
		logs := scanner[types.Log]{pageSize: initialLogRange, maxPageSize: head + 1}
		for page, err := range logs.readPages(ctx, c, indexRange{End: head + 1}, readLogs) {
			if err != nil {
				yield(types.Log{}, err)
			}
			for _, log := range page.items {
				if !yield(log, nil) {
					return
				}
			}
		}
	}
}
