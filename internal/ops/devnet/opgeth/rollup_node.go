package opgeth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
)

// maxImportsPerRound lets a node that is far behind report its progress.
const maxImportsPerRound = 32

var errBehind = errors.New("the node is behind the block log")

// rollupNode stands in for the op-node of one op-geth. Its exported methods are the JSON-RPC namespace "optimism".
type rollupNode struct {
	driver *Driver
	engine engineClient
	// wakeup has an element if the block log has grown.
	wakeup chan struct{}
	// headMutex serializes the calls that change op-geth's head.
	headMutex sync.Mutex
	// status is that of the last successful round. Like op-node, the node serves it while op-geth is down.
	status atomic.Pointer[opstack.SyncStatus]
	// lastError is the result of the last round.
	lastError    atomic.Pointer[error]
	extraDeposit atomic.Pointer[Deposit]
}

// syncWithLog runs one round. It returns errBehind unless that has brought op-geth to the head of the block log.
func (n *rollupNode) syncWithLog(ctx context.Context) (head *types.Header, err error) {
	n.headMutex.Lock()
	defer n.headMutex.Unlock()
	defer func() { n.lastError.Store(new(err)) }()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	// op-geth may have restarted with fewer blocks, so each round starts at the head that it reports.
	head, err = n.engine.HeaderByNumber(ctx, nil)
	if err != nil {
		return nil, err
	}
	missingCount := n.driver.log.getHeadNumber() - head.Number.Uint64()
	for range min(missingCount, maxImportsPerRound) {
		head, err = n.importChild(ctx, head)
		if err != nil {
			return nil, err
		}
	}
	err = n.updateStatus(ctx, head)
	if err == nil && missingCount > maxImportsPerRound {
		err = errBehind
	}
	return head, err
}

func (n *rollupNode) importChild(ctx context.Context, parent *types.Header) (*types.Header, error) {
	record, err := n.driver.log.getFile(parent.Number.Uint64() + 1).LoadValue()
	if deposit := n.extraDeposit.Load(); err == nil && deposit != nil {
		record.Payload, err = n.rebuildPayload(ctx, parent, record.Payload, deposit)
	}
	if err != nil {
		return nil, err
	}
	return n.engine.importPayload(ctx, record.Payload)
}

func (n *rollupNode) rebuildPayload(
	ctx context.Context, parent *types.Header, payload json.RawMessage, deposit *Deposit,
) (json.RawMessage, error) {
	var block struct{ Transactions []hexutil.Bytes }
	if err := json.Unmarshal(payload, &block); err != nil {
		return nil, err
	}
	return n.engine.buildPayload(ctx, parent, slices.Insert(block.Transactions, 1, deposit.encodeTransaction()), 0)
}

// updateStatus marks head as safe, and as much of the chain as L1 allows as finalized.
func (n *rollupNode) updateStatus(ctx context.Context, head *types.Header) error {
	status := *n.driver.l1Status.Load()
	number := min(head.Number.Uint64(), n.driver.log.findFinalizedNumber(status.FinalizedL1.Number))
	finalized, err := n.engine.HeaderByNumber(ctx, new(big.Int).SetUint64(number))
	if err != nil {
		return err
	}
	_, err = n.engine.updateForkchoice(ctx, engine.ForkchoiceStateV1{
		HeadBlockHash: head.Hash(), SafeBlockHash: head.Hash(), FinalizedBlockHash: finalized.Hash(),
	}, nil)
	if err != nil {
		return err
	}
	status.UnsafeL2 = n.describeBlock(head)
	status.SafeL2 = status.UnsafeL2
	status.PendingSafeL2 = status.UnsafeL2
	status.FinalizedL2 = n.describeBlock(finalized)
	n.status.Store(&status)
	return nil
}

func (n *rollupNode) describeBlock(header *types.Header) opstack.L2BlockRef {
	position := n.driver.log.getPositions()[header.Number.Uint64()]
	return opstack.L2BlockRef{
		L1BlockRef: newBlockRef(header), L1Origin: position.Origin, SequenceNumber: position.SequenceNumber,
	}
}

func newBlockRef(header *types.Header) opstack.L1BlockRef {
	id := opstack.BlockID{Hash: header.Hash(), Number: header.Number.Uint64()}
	return opstack.L1BlockRef{BlockID: id, ParentHash: header.ParentHash, Timestamp: header.Time}
}

// SyncStatus is optimism_syncStatus.
func (n *rollupNode) SyncStatus() *opstack.SyncStatus { return n.status.Load() }

// RollupConfig is optimism_rollupConfig.
func (n *rollupNode) RollupConfig() opstack.RollupConfig {
	config := opstack.RollupConfig{L1ChainID: geth.ChainID, L2ChainID: opstack.ChainID(n.driver.traffic.chain.ChainID)}
	if source := n.driver.l1.Load(); source != nil {
		config.Portal = source.portal
	}
	return config
}

// OutputAtBlock is optimism_outputAtBlock. Since Isthmus, a header has the message passer's storage root.
func (n *rollupNode) OutputAtBlock(ctx context.Context, number hexutil.Uint64) (*opstack.Output, error) {
	status := n.status.Load()
	header, err := n.engine.HeaderByNumber(ctx, new(big.Int).SetUint64(uint64(number)))
	if err != nil {
		return nil, fmt.Errorf("read L2 block %d: %w", number, err)
	}
	output := &opstack.Output{
		BlockRef: n.describeBlock(header), StateRoot: header.Root, WithdrawalStorageRoot: *header.WithdrawalsHash,
		SyncStatus: status,
	}
	output.OutputRoot = output.GetProof().Hash()
	return output, nil
}
