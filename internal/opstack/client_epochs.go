package opstack

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/protocol"
)

const (
	methodNotFoundCode = -32601
	// maxBatchSize is below the default batch limit of go-ethereum's RPC server, which is 1,000.
	maxBatchSize = 500
)

// Epoch is an element of the result of rollup_getEpochs, the reference rollup's bulk alternative to optimism_outputAtBlock.
type Epoch struct {
	protocol.Seal
	// Checkpoints is the concatenation of the output roots after each segment.
	Checkpoints hexutil.Bytes `json:"checkpoints"`
}

// GetCheckpoints returns the checkpoints of 1 to count consecutive safe epochs from firstEpoch, or an ErrUnknown.
// The result is shorter than count if the later epochs are not safe or exceed the size of one response.
// If the node lacks rollup_getEpochs, as op-node does, it uses batches of optimism_outputAtBlock.
func (c *Client) GetCheckpoints(ctx context.Context, firstEpoch protocol.Uint64, count int) ([][]protocol.Hash, error) {
	epochs, err := c.getEpochs(ctx, firstEpoch, count)
	if rpcError, ok := errors.AsType[rpc.Error](err); ok && rpcError.ErrorCode() == methodNotFoundCode {
		return c.getCheckpointsFromOutputs(ctx, firstEpoch, count)
	}
	if err != nil {
		return nil, err
	}
	checkpoints := make([][]protocol.Hash, len(epochs))
	for index, epoch := range epochs {
		checkpoints[index] = protocol.BytesToHashes(epoch.Checkpoints)
	}
	return checkpoints, nil
}

// GetSeals returns the seals of exactly count epochs from firstEpoch. It needs the reference rollup.
func (c *Client) GetSeals(ctx context.Context, firstEpoch protocol.Uint64, count int) ([]protocol.Seal, error) {
	var seals []protocol.Seal
	for len(seals) < count {
		epochs, err := c.getEpochs(ctx, firstEpoch+protocol.Uint64(len(seals)), count-len(seals))
		if err != nil {
			return nil, err
		}
		for _, epoch := range epochs {
			seals = append(seals, epoch.Seal)
		}
	}
	return seals, nil
}

func (c *Client) getEpochs(ctx context.Context, firstEpoch protocol.Uint64, count int) ([]Epoch, error) {
	var epochs []Epoch
	if err := c.callMethod(ctx, &epochs, "rollup_getEpochs", firstEpoch, protocol.Uint64(count)); err != nil {
		return nil, err
	}
	if len(epochs) == 0 {
		return nil, newUnsafeEpochError(firstEpoch)
	}
	for index, epoch := range epochs {
		if index >= count || epoch.Epoch != firstEpoch+protocol.Uint64(index) || len(epoch.Checkpoints) != c.genesis.SegmentCount()*common.HashLength {
			return nil, fmt.Errorf("%w: rollup_getEpochs(%d, %d) has epoch %d with %d checkpoint bytes at index %d, for %d segments",
				ErrUnknown, firstEpoch, count, epoch.Epoch, len(epoch.Checkpoints), index, c.genesis.SegmentCount())
		}
	}
	return epochs, nil
}

func (c *Client) getCheckpointsFromOutputs(ctx context.Context, firstEpoch protocol.Uint64, count int) ([][]protocol.Hash, error) {
	safeEpoch, err := c.GetSafeEpoch(ctx)
	if err != nil {
		return nil, err
	}
	if safeEpoch < firstEpoch {
		return nil, newUnsafeEpochError(firstEpoch)
	}
	var blocks []protocol.Uint64
	lastEpoch := min(safeEpoch, firstEpoch+protocol.Uint64(count)-1)
	for epoch := firstEpoch; epoch <= lastEpoch && len(blocks) < maxBatchSize; epoch++ {
		for segment := range protocol.Uint64(c.genesis.SegmentCount()) {
			blocks = append(blocks, c.genesis.SegmentEndBlock(epoch, segment))
		}
	}
	var checkpoints []protocol.Hash
	for batch := range slices.Chunk(blocks, maxBatchSize) {
		roots, err := c.getOutputRoots(ctx, batch)
		if err != nil {
			return nil, err
		}
		checkpoints = append(checkpoints, roots...)
	}
	return slices.Collect(slices.Chunk(checkpoints, c.genesis.SegmentCount())), nil
}

func newUnsafeEpochError(epoch protocol.Uint64) error {
	return fmt.Errorf("%w: epoch %d is not safe", ErrLagging, epoch)
}
