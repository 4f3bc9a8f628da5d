package l1

import (
	"context"
	"fmt"
	"iter"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
)

const (
	// initialLogRange is the number of blocks in the first query of a search.
	initialLogRange = 10_000
	// creationCheckInterval is the number of queries between two checks that the searched contract existed yet.
	creationCheckInterval = 8
	// blockSearchPrecision is the number of blocks by which the result of findBlockBefore can be too low.
	blockSearchPrecision = 1024
)

// searchLogs yields the logs that match the one address and the topics of query, the newest first. Nodes expire old
// logs, so the caller must derive from the contract's state which log is the oldest that it needs, and stop there.
// A repeated command continues an interrupted search.
func (c *Client) searchLogs(ctx context.Context, query ethereum.FilterQuery) iter.Seq2[types.Log, error] {
	return func(yield func(types.Log, error) bool) {
		head, err := retryRead(ctx, c, c.BlockNumber)
		if err != nil {
			yield(types.Log{}, err)
			return
		}
		blockCounts := listLengths{latest: head + 1}
		if c.CheckpointDirectory != "" {
			finalized, _ := c.readBlockID(ctx, rpc.FinalizedBlockNumber) // Without it, no progress is stored.
			blockCounts.finalized = min(uint64(finalized.Number), head)
		}
		logs := scanner[types.Log]{pageSize: initialLogRange, maxPageSize: blockCounts.latest}
		name := fmt.Sprintf("logs %s %s", query.Addresses, query.Topics)
		c.listLogs(ctx, query, logs.readList(ctx, c, name, blockCounts, c.newLogReader(query)))(yield)
	}
}

// searchLogsInRange is searchLogs for a range of blocks, and stores no progress.
func (c *Client) searchLogsInRange(
	ctx context.Context, query ethereum.FilterQuery, blocks indexRange,
) iter.Seq2[types.Log, error] {
	logs := scanner[types.Log]{pageSize: initialLogRange, maxPageSize: blocks.End}
	return c.listLogs(ctx, query, logs.readPages(ctx, c, blocks, c.newLogReader(query)))
}

func (c *Client) newLogReader(query ethereum.FilterQuery) pageReader[types.Log] {
	return func(ctx context.Context, blocks indexRange) ([]types.Log, error) {
		query.FromBlock = new(big.Int).SetUint64(blocks.Start)
		query.ToBlock = new(big.Int).SetUint64(blocks.End - 1)
		logs, err := c.FilterLogs(ctx, query)
		if err != nil {
			return nil, fmt.Errorf("read the logs of L1 block %d: %w", query.ToBlock, err)
		}
		slices.Reverse(logs)
		return logs, nil
	}
}

// listLogs yields the items of pages. It ends at the creation of the query's contract if the node has that state.
func (c *Client) listLogs(
	ctx context.Context, query ethereum.FilterQuery, pages iter.Seq2[page[types.Log], error],
) iter.Seq2[types.Log, error] {
	return func(yield func(types.Log, error) bool) {
		pageCount := 0
		for page, err := range pages {
			if err != nil {
				yield(types.Log{}, err)
				return
			}
			for _, log := range page.items {
				if !yield(log, nil) {
					return
				}
			}
			if pageCount++; pageCount%creationCheckInterval == 0 {
				code, err := c.CodeAt(ctx, query.Addresses[0], new(big.Int).SetUint64(page.Start))
				if err == nil && len(code) == 0 {
					return
				}
			}
		}
	}
}

// findBlockBefore returns a block shortly before timestamp. A block that the node refuses counts as an earlier one,
// because it has expired.
func (c *Client) findBlockBefore(ctx context.Context, head *types.Header, timestamp uint64) (uint64, error) {
	high := head.Number.Uint64()
	low := high - min(high, head.Time-min(timestamp, head.Time)) // Each block adds at least a second.
	for high-low > blockSearchPrecision {
		middle := low + (high-low)/2
		switch header, err := c.HeaderByNumber(ctx, new(big.Int).SetUint64(middle)); {
		case isRejection(err) || (err == nil && header.Time < timestamp):
			low = middle
		case err != nil:
			return 0, err
		default:
			high = middle
		}
	}
	return low, nil
}
