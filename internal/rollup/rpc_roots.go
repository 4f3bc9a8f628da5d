package rollup

import (
	"errors"
	"time"

	"arbiter/internal/opstack"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// Limits on one response of rollup_getEpochs.
const (
	maxCheckpointsPerResponse = 1 << 14
	maxEpochsPerResponse      = 1024
)

// optimismAPI is the part of op-node's optimism namespace that gives output roots.
type optimismAPI struct{ store *store }

// SyncStatus reports the head as safe and finalized, because no served block ever changes. The L1 fields are zero.
func (a *optimismAPI) SyncStatus() *opstack.SyncStatus {
	head := newBlockRef(a.store.head.Load())
	return &opstack.SyncStatus{UnsafeL2: head, SafeL2: head, FinalizedL2: head, PendingSafeL2: head}
}

// OutputAtBlock returns a block's output root and its preimage.
func (a *optimismAPI) OutputAtBlock(number protocol.Uint64) (*opstack.Output, error) {
	block, err := a.store.getBlock(number)
	if err != nil {
		return nil, err
	}
	isCopied, err := a.store.isCopied(number)
	if err != nil {
		return nil, err
	}
	var snapshot opstack.SnapshotRoot
	if isCopied {
		if err := a.store.readJSON([]byte{prefixSnapshotRoot}, &snapshot); err != nil {
			return nil, err
		}
		isCopied = !a.store.isRebuilt(number)
	}
	return &opstack.Output{
		OutputRoot: block.ComputeOutputRoot(), BlockRef: newBlockRef(block), Copied: isCopied, Snapshot: snapshot,
		WithdrawalStorageRoot: block.WithdrawalsRoot, StateRoot: block.StateRoot, SyncStatus: a.SyncStatus(),
	}, nil
}

func newBlockRef(block *chain.Block) (ref opstack.L2BlockRef) {
	ref.Hash = block.Hash
	ref.ParentHash = block.ParentHash
	ref.Number = uint64(block.Number)
	ref.SequenceNumber = uint64(block.Number)
	ref.Timestamp = block.NewHeader().Time
	return ref
}

// rollupAPI is the rollup namespace: the methods that the OP Stack does not have.
type rollupAPI struct {
	store  *store
	access *chainAccess
	// epochInterval is the node's own. The sequencer's is expected to be equal.
	epochInterval time.Duration
}

// GetSchedule returns the head and the time between blocks.
func (a *rollupAPI) GetSchedule() opstack.Schedule {
	return opstack.Schedule{
		FinalizedBlock:  a.store.head.Load().Number,
		BlockIntervalNs: protocol.Uint64(a.epochInterval) / a.store.genesis.BlocksPerEpoch,
	}
}

// GetEpochs returns up to count consecutive completed epochs from firstEpoch. A later pruned epoch ends the result,
// because epochRebuilder may reach it only once the earlier ones have resolved.
func (a *rollupAPI) GetEpochs(firstEpoch, count protocol.Uint64) ([]opstack.Epoch, error) {
	count = min(count, maxEpochsPerResponse, protocol.Uint64(maxCheckpointsPerResponse/a.store.genesis.SegmentCount()))
	epochs := []opstack.Epoch{}
	for number := firstEpoch; number-firstEpoch < count && number <= a.store.getCompletedEpoch(); number++ {
		epoch, err := a.store.getEpoch(number)
		if errors.Is(err, errPruned) && len(epochs) > 0 {
			break
		}
		if err != nil {
			return nil, err
		}
		epochs = append(epochs, epoch)
	}
	return epochs, nil
}
