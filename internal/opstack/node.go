package opstack

import (
	"context"
	"errors"
	"fmt"
	"math"

	"arbiter/internal/wire/redact"
	"arbiter/protocol"
)

const outputMethod = "optimism_outputAtBlock"

// Node reads finalized roots from one rollup node. It is safe for concurrent use.
type Node struct {
	*connection
	genesis *protocol.Genesis
	// idleReader holds the reader while no call of GetEpochs uses it.
	idleReader chan *epochReader
}

// Close releases the connections.
func (n *Node) Close() { n.close() }

// String returns the node's URL without its credentials.
func (n *Node) String() string { return redact.URL(n.url) }

// GetSyncStatus returns the node's heads.
func (n *Node) GetSyncStatus(ctx context.Context) (status SyncStatus, err error) {
	err = n.callMethod(ctx, &status, "optimism_syncStatus")
	return status, err
}

func (n *Node) getFinalizedBlock(ctx context.Context) (protocol.Uint64, error) {
	status, err := n.GetSyncStatus(ctx)
	return protocol.Uint64(status.FinalizedL2.Number), err
}

// GetEpochRoot returns the output root of a finalized epoch's last block. Epoch 0 gives the genesis root.
func (n *Node) GetEpochRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	if epoch > countCompleteEpochs(n.genesis, math.MaxUint64) {
		return protocol.Hash{}, fmt.Errorf("%w: the block numbers of epoch %d exceed 64 bits", ErrLagging, epoch)
	}
	block := n.genesis.EpochEndBlock(epoch)
	root, err := n.getOutputRoot(ctx, block)
	if !isUnexplained(err) {
		return root, err
	}
	finalizedBlock, err := n.getFinalizedBlock(ctx)
	if err != nil {
		return root, err
	}
	if finalizedBlock < block {
		return root, newLaggingError(epoch, finalizedBlock)
	}
	// A node that serves a later block between two refusals of this one has pruned it, in whatever words.
	if _, err := n.getOutputRoot(ctx, finalizedBlock); err != nil {
		return root, err
	}
	root, err = n.getOutputRoot(ctx, block)
	if isUnexplained(err) && !errors.Is(err, ErrPruned) {
		return root, fmt.Errorf("%w: %w", ErrPruned, err)
	}
	return root, err
}

// GetExecutedRoot returns the output root of a sealed epoch, if the node has finalized and itself executed the block.
func (n *Node) GetExecutedRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	block := n.genesis.EpochEndBlock(epoch)
	var output Output
	if err := n.callMethod(ctx, &output, outputMethod, block); err != nil {
		return protocol.Hash{}, err
	}
	if output.Copied {
		return protocol.Hash{}, fmt.Errorf("%w: it has copied block %d from a snapshot", ErrPruned, block)
	}
	return output.OutputRoot, checkOutput(&output, block)
}

// GetSnapshotRoot returns the zero value if the node has copied no epoch.
func (n *Node) GetSnapshotRoot(ctx context.Context) (SnapshotRoot, error) {
	var output Output
	err := n.callMethod(ctx, &output, outputMethod, n.genesis.EpochEndBlock(1))
	return output.Snapshot, err
}

// GetEpochs returns 1 to count consecutive finalized epochs from firstEpoch, or an ErrUnknown.
//
// If the node lacks rollup_getEpochs, as op-node does, each checkpoint costs a call. The results of those calls
// survive a failure, and those of an epoch that is only partly finalized are read ahead, so repeating GetEpochs
// always makes progress.
func (n *Node) GetEpochs(ctx context.Context, firstEpoch protocol.Uint64, count int) ([]FinalizedEpoch, error) {
	select {
	case reader := <-n.idleReader:
		defer func() { n.idleReader <- reader }()
		return reader.readEpochs(ctx, firstEpoch, protocol.Uint64(count))
	case <-ctx.Done():
		return nil, fmt.Errorf("%w: %w", ErrUnknown, ctx.Err())
	}
}

func (n *Node) getOutputRoot(ctx context.Context, block protocol.Uint64) (protocol.Hash, error) {
	boundary, err := n.getBoundary(ctx, block)
	return boundary.Root, err
}

func checkOutput(output *Output, block protocol.Uint64) error {
	switch {
	case output.SyncStatus == nil || output.GetProof().Hash() != output.OutputRoot:
		return fmt.Errorf("%w: the output of block %d is incomplete or inconsistent", ErrUnknown, block)
	case output.BlockRef.Number != uint64(block):
		return fmt.Errorf("%w: the output is for block %d, expected %d", ErrUnknown, output.BlockRef.Number, block)
	case output.SyncStatus.FinalizedL2.Number < uint64(block):
		return fmt.Errorf("%w: block %d is after finalized block %d",
			ErrLagging, block, output.SyncStatus.FinalizedL2.Number)
	}
	return nil
}

// countCompleteEpochs returns the last epoch that ends at or before block.
func countCompleteEpochs(genesis *protocol.Genesis, block protocol.Uint64) protocol.Uint64 {
	return (block - min(block, genesis.AnchorBlock)) / genesis.BlocksPerEpoch
}
