package opstack

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"arbiter/protocol"
)

const (
	// maxOutputsPerRead bounds the epochs of one read through outputs, so that the first of a backlog arrives early.
	maxOutputsPerRead = 128
	// maxBulkFailures is the number of consecutive failures of rollup_getEpochs after which outputs replace it.
	// Outputs carry no inputs root, so one transient failure must not bypass the comparison with the seal.
	maxBulkFailures = 3
	// bulkRetryInterval is the time for which rollup_getEpochs is not called after it was refused or timed out.
	bulkRetryInterval = 10 * time.Second
)

// Epoch is an element of the result of rollup_getEpochs, the reference rollup's bulk form of optimism_outputAtBlock.
type Epoch struct {
	protocol.Seal
	// Checkpoints is the concatenation of the output roots after each segment.
	Checkpoints hexutil.Bytes `json:"checkpoints"`
}

// FinalizedEpoch is one node's result for an epoch.
type FinalizedEpoch struct {
	// InputsRoot is nil if the node does not report it.
	InputsRoot  *protocol.Hash
	Checkpoints []protocol.Hash
}

// GetRoot returns the last checkpoint.
func (e *FinalizedEpoch) GetRoot() protocol.Hash { return e.Checkpoints[len(e.Checkpoints)-1] }

// epochReader is the state that Node.GetEpochs keeps between calls. One call uses it at a time.
type epochReader struct {
	node    *Node
	outputs *outputCache

	// finalizedBlock is the last reported finalized head.
	finalizedBlock protocol.Uint64
	// isHeadStale is false while a read is repeated after a failure of the connection.
	isHeadStale      bool
	bulkFailureCount int
	bulkRetryTime    time.Time
	// hasServedBulk is set from an answer of rollup_getEpochs until timeouts disable that method.
	hasServedBulk bool
}

func (r *epochReader) readEpochs(ctx context.Context, firstEpoch, count protocol.Uint64) ([]FinalizedEpoch, error) {
	if firstEpoch == 0 || count == 0 {
		return nil, fmt.Errorf("%w: firstEpoch %d and count %d must be positive", ErrUnknown, firstEpoch, count)
	}
	// A retry starts at the request that failed, or a node that answers every second request would never get past this.
	if firstEpoch > countCompleteEpochs(r.node.genesis, r.finalizedBlock) || r.isHeadStale {
		head, err := r.node.getFinalizedBlock(ctx)
		if err != nil {
			return nil, err
		}
		r.finalizedBlock = head
	}
	finalizedBlock := r.finalizedBlock
	finalizedEpoch := countCompleteEpochs(r.node.genesis, finalizedBlock)
	if firstEpoch > finalizedEpoch+1 {
		return nil, newLaggingError(firstEpoch, finalizedBlock)
	}
	// count becomes 0 if only a part of firstEpoch is finalized.
	count = min(count, finalizedEpoch+1-firstEpoch)
	epochs, isAvailable, err := r.readBulk(ctx, firstEpoch, count)
	if !isAvailable {
		epochs, err = r.readOutputs(ctx, firstEpoch, count, finalizedBlock)
	}
	// The refusal may have been a proxy's during an outage, which has ended now that outputs arrive.
	if !isAvailable && r.hasServedBulk && len(epochs) > 0 {
		r.bulkRetryTime = time.Time{}
		withInputs, _, _ := r.readBulk(ctx, firstEpoch, count)
		if len(withInputs) > 0 {
			epochs = withInputs
		}
	}
	// A timeout counts against rollup_getEpochs again only once the node has answered another request.
	r.isHeadStale = err == nil || isDataError(err) || (isAvailable && errors.Is(err, errTimeout))
	if err == nil && len(epochs) == 0 {
		return nil, newLaggingError(firstEpoch, finalizedBlock)
	}
	return epochs, err
}

// readBulk calls rollup_getEpochs even if count is 0, to learn whether outputs must be read ahead.
func (r *epochReader) readBulk(
	ctx context.Context, firstEpoch, count protocol.Uint64,
) (epochs []FinalizedEpoch, isAvailable bool, err error) {
	if time.Now().Before(r.bulkRetryTime) {
		return nil, false, nil
	}
	startTime := time.Now()
	listed, err := r.node.listEpochs(ctx, firstEpoch, max(count, 1))
	switch {
	case err == nil:
		r.bulkFailureCount = 0
		r.hasServedBulk = true
	case isRateLimited(err) || ctx.Err() != nil:
		return nil, true, err
	default:
		r.bulkFailureCount++
		isAvailable = !isMethodRefused(err) && r.bulkFailureCount < maxBulkFailures
		if isMethodRefused(err) || (!isAvailable && errors.Is(err, errTimeout)) {
			r.bulkRetryTime = time.Now().Add(bulkRetryInterval + 20*time.Since(startTime))
			r.hasServedBulk = r.hasServedBulk && isMethodRefused(err)
		}
		return nil, isAvailable, err
	}
	for _, epoch := range listed[:min(len(listed), int(count))] {
		checkpoints := protocol.BytesToHashes(epoch.Checkpoints)
		epochs = append(epochs, FinalizedEpoch{InputsRoot: new(epoch.InputsRoot), Checkpoints: checkpoints})
	}
	return epochs, true, nil
}

func (r *epochReader) readOutputs(
	ctx context.Context, firstEpoch, count, finalizedBlock protocol.Uint64,
) ([]FinalizedEpoch, error) {
	genesis := r.node.genesis
	segmentCount := protocol.Uint64(genesis.SegmentCount())
	var blocks []protocol.Uint64
	for index := range max(1, min(count, maxOutputsPerRead/segmentCount)) * segmentCount {
		block := genesis.SegmentEndBlock(firstEpoch+index/segmentCount, index%segmentCount)
		if block <= finalizedBlock {
			blocks = append(blocks, block)
		}
	}
	roots, err := r.outputs.readRoots(ctx, blocks, finalizedBlock)
	// A node that rebuilds pruned epochs after a restore serves the later ones only once the first has resolved.
	if errors.Is(err, ErrPruned) && len(blocks) > int(segmentCount) {
		roots, err = r.outputs.readRoots(ctx, blocks[:segmentCount], finalizedBlock)
	}
	if err != nil || count == 0 {
		return nil, err
	}
	var epochs []FinalizedEpoch
	for checkpoints := range slices.Chunk(roots, int(segmentCount)) {
		epochs = append(epochs, FinalizedEpoch{Checkpoints: checkpoints})
	}
	r.outputs.clear()
	return epochs, nil
}

// listEpochs returns 0 to count epochs, which need not be finalized.
func (n *Node) listEpochs(ctx context.Context, firstEpoch, count protocol.Uint64) ([]Epoch, error) {
	var epochs []Epoch
	if err := n.callMethod(ctx, &epochs, "rollup_getEpochs", firstEpoch, count); err != nil {
		return nil, err
	}
	expectedSize := n.genesis.SegmentCount() * common.HashLength
	for index, epoch := range epochs {
		offset := protocol.Uint64(index)
		if offset >= count || epoch.Epoch != firstEpoch+offset || len(epoch.Checkpoints) != expectedSize {
			return nil, fmt.Errorf("%w: rollup_getEpochs(%d, %d) has epoch %d at index %d, with %d of %d bytes",
				ErrUnknown, firstEpoch, count, epoch.Epoch, index, len(epoch.Checkpoints), expectedSize)
		}
	}
	return epochs, nil
}
