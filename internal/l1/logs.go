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

// searchLogs yields the logs that match the addresses and topics of query, from the latest block back to the first.
// The range of a request doubles until the node refuses one, and from then on halves at each refusal.
func (c *Client) searchLogs(ctx context.Context, query ethereum.FilterQuery) iter.Seq2[types.Log, error] {
	return func(yield func(types.Log, error) bool) {
		head, err := c.BlockNumber(ctx)
		if err != nil {
			yield(types.Log{}, err)
			return
		}
		blockCount := uint64(initialLogRange)
		wasRefused := false
		for end := head + 1; end > 0; {
			blockCount = min(blockCount, end)
			query.FromBlock = new(big.Int).SetUint64(end - blockCount)
			query.ToBlock = new(big.Int).SetUint64(end - 1)
			logs, err := c.FilterLogs(ctx, query)
			if err != nil && blockCount == 1 {
				yield(types.Log{}, fmt.Errorf("read the logs of L1 block %d: %w", query.FromBlock, err))
				return
			} else if err != nil {
				wasRefused = true
				blockCount /= 2
				continue
			}
			for _, log := range slices.Backward(logs) {
				if !yield(log, nil) {
					return
				}
			}
			end -= blockCount
			if !wasRefused {
				blockCount *= 2
			}
		}
	}
}
