package opstack

import (
	"context"
	"fmt"
	"time"

	"arbiter/protocol"
)

// Schedule says when blocks are expected to be finalized, and so sealed. It is the result of rollup_getSchedule.
type Schedule struct {
	FinalizedBlock  protocol.Uint64 `json:"finalizedBlock"`
	BlockIntervalNs protocol.Uint64 `json:"blockIntervalNs"`
}

// EstimateDelayMs returns the time until block is finalized.
func (s Schedule) EstimateDelayMs(block protocol.Uint64) protocol.Uint64 {
	blockCount := block - min(block, s.FinalizedBlock)
	return protocol.Uint64(float64(blockCount) * float64(s.BlockIntervalNs) / float64(time.Millisecond))
}

// GetSchedule returns the schedule of any node.
func (c *Client) GetSchedule(ctx context.Context) (Schedule, error) {
	return queryNodes(ctx, c, func(ctx context.Context, node *Node) (Schedule, error) {
		return ReadSchedule(ctx, node.callMethod)
	})
}

// ReadSchedule asks one node. The reference rollup's timestamps are not real times, and any other node's are.
func ReadSchedule(ctx context.Context, call CallFunc) (schedule Schedule, err error) {
	if err := call(ctx, &schedule, "rollup_getSchedule"); !isMethodRefused(err) {
		return schedule, err
	}
	var finalized, latest, parent struct{ Number, Timestamp protocol.Uint64 }
	err = call(ctx, &finalized, "eth_getBlockByNumber", "finalized", false)
	if err == nil {
		err = call(ctx, &latest, "eth_getBlockByNumber", "latest", false)
	}
	if err == nil {
		err = call(ctx, &parent, "eth_getBlockByNumber", max(latest.Number, 1)-1, false)
	}
	if err == nil && (parent.Number+1 != latest.Number || parent.Timestamp > latest.Timestamp) {
		err = fmt.Errorf("%w: the node has no parent of block %d", ErrUnknown, latest.Number)
	}
	// All blocks of an OP Stack chain have the same interval.
	intervalNs := (latest.Timestamp - parent.Timestamp) * protocol.Uint64(time.Second)
	return Schedule{FinalizedBlock: finalized.Number, BlockIntervalNs: intervalNs}, err
}
