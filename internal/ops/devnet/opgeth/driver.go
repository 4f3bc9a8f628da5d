package opgeth

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// pollInterval is the time between reads of L1's heads, and between the rounds of an idle rollup node.
	pollInterval = 250 * time.Millisecond
	callTimeout  = 30 * time.Second
)

// Driver sequences one chain, and serves op-node's JSON-RPC API for each of its op-geth nodes.
// All calls of AddNode precede BuildBlock, which one goroutine calls at a time.
type Driver struct {
	log     *blockLog
	traffic traffic
	nodes   []*rollupNode
	// l1 is nil until FollowL1.
	l1 atomic.Pointer[l1Source]
	// l1Status has only the fields that describe L1.
	l1Status atomic.Pointer[opstack.SyncStatus]

	// lifetime ends the goroutines of workers.
	lifetime context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup
}

type l1Source struct {
	*l1.Client
	portal protocol.Address
	// finalized is the latest finalized header.
	finalized atomic.Pointer[types.Header]
}

// OpenDriver creates or resumes the block log in directory.
func OpenDriver(chain Chain, directory string) (*Driver, error) {
	log, err := openBlockLog(directory)
	if err != nil {
		return nil, err
	}
	d := &Driver{log: log}
	d.traffic = traffic{chain: chain, accounts: chain.deriveAccounts(), nonces: map[protocol.Address]uint64{}}
	d.l1Status.Store(new(opstack.SyncStatus))
	d.lifetime, d.cancel = context.WithCancel(context.Background())
	return d, nil
}

// Close stops the rollup nodes.
func (d *Driver) Close() {
	d.cancel()
	d.workers.Wait()
	for _, node := range d.nodes {
		node.engine.Close()
	}
}

// AddNode keeps the running op-geth at ipcPath in sync across its restarts, and serves its rollup node at address.
func (d *Driver) AddNode(ctx context.Context, ipcPath, address string) error {
	connection, err := rpc.DialIPC(ctx, ipcPath)
	if err != nil {
		return err
	}
	node := &rollupNode{
		driver: d, wakeup: make(chan struct{}, 1),
		engine: engineClient{Client: ethclient.NewClient(connection), gasLimit: d.traffic.chain.getGasLimit()},
	}
	d.nodes = append(d.nodes, node)
	if _, err := node.syncWithLog(ctx); err != nil && !errors.Is(err, errBehind) {
		return err
	}
	server := rpc.NewServer()
	if err := server.RegisterName("optimism", node); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	// To its clients, a listener that has failed is a node that is down.
	d.workers.Go(func() { _ = service.ServeHTTP(d.lifetime, listener, &http.Server{Handler: server}) })
	d.workers.Go(func() { d.followLog(node) })
	return nil
}

func (d *Driver) followLog(node *rollupNode) {
	for d.lifetime.Err() == nil {
		if _, err := node.syncWithLog(d.lifetime); errors.Is(err, errBehind) {
			continue
		}
		select {
		case <-node.wakeup:
		case <-time.After(pollInterval):
		case <-d.lifetime.Done():
		}
	}
}

// SetExtraDeposit makes a node add deposit to each further block, as a defective derivation would. The node then
// finalizes a chain of its own.
func (d *Driver) SetExtraDeposit(nodeIndex int, deposit *Deposit) {
	d.nodes[nodeIndex].extraDeposit.Store(deposit)
}

// FollowL1 takes the chain's finality from client, and its deposits from portal. It must precede BuildBlock.
func (d *Driver) FollowL1(ctx context.Context, client *l1.Client, portal protocol.Address) error {
	source := &l1Source{Client: client, portal: portal}
	if err := d.readL1Heads(ctx, source); err != nil {
		return err
	}
	d.l1.Store(source)
	d.workers.Go(func() {
		for service.Sleep(d.lifetime, pollInterval) {
			_ = d.readL1Heads(d.lifetime, source) // While L1 is down, finality does not advance.
		}
	})
	return nil
}

func (d *Driver) readL1Heads(ctx context.Context, source *l1Source) error {
	finalized, finalizedError := source.HeaderByNumber(ctx, big.NewInt(rpc.FinalizedBlockNumber.Int64()))
	head, headError := source.HeaderByNumber(ctx, nil)
	if err := errors.Join(finalizedError, headError); err != nil {
		return fmt.Errorf("read the heads of L1: %w", err)
	}
	if previous := source.finalized.Load(); previous != nil && previous.Number.Cmp(finalized.Number) > 0 {
		finalized = previous // geth lets its finalized block decrease.
	}
	source.finalized.Store(finalized)
	d.l1Status.Store(&opstack.SyncStatus{
		CurrentL1: newBlockRef(head), HeadL1: newBlockRef(head), SafeL1: newBlockRef(finalized),
		CurrentL1Finalized: newBlockRef(finalized), FinalizedL1: newBlockRef(finalized),
	})
	return nil
}

// BuildBlock appends a block with the deposits that L1 has finalized and the generated traffic. The first node that is
// in sync builds it, and adds its pending transactions for poolDuration.
func (d *Driver) BuildBlock(ctx context.Context, poolDuration time.Duration) error {
	ctx, cancel := context.WithTimeout(ctx, poolDuration+callTimeout)
	defer cancel()
	builder, err := d.selectBuilder()
	if err == nil {
		err = d.buildBlockOn(ctx, builder, poolDuration)
	}
	if err != nil {
		clear(d.traffic.nonces)
		return fmt.Errorf("build L2 block %d: %w", d.log.getHeadNumber()+1, err)
	}
	for _, node := range d.nodes {
		select {
		case node.wakeup <- struct{}{}:
		default:
		}
	}
	return nil
}

func (d *Driver) selectBuilder() (*rollupNode, error) {
	errs := []error{errors.New("no node is in sync")}
	for _, node := range d.nodes {
		err := *node.lastError.Load()
		if err == nil && node.extraDeposit.Load() == nil {
			return node, nil
		}
		errs = append(errs, err)
	}
	return nil, errors.Join(errs...)
}

func (d *Driver) buildBlockOn(ctx context.Context, builder *rollupNode, poolDuration time.Duration) error {
	parent, err := builder.syncWithLog(ctx)
	if err != nil {
		return err
	}
	if builder.extraDeposit.Load() != nil { // No other node could import a child of parent.
		return errors.New("the builder has forked since its selection")
	}
	position, deposits, err := d.deriveDeposits(ctx, d.log.getPositions()[parent.Number.Uint64()])
	if err != nil {
		return err
	}
	signed, err := d.traffic.signTransactions(ctx, builder.engine.Client, parent.Number.Uint64()+1)
	if err != nil {
		return err
	}
	payload, err := builder.engine.buildPayload(ctx, parent, append(deposits, signed...), poolDuration)
	if err != nil {
		return err
	}
	return d.log.appendBlock(blockRecord{l1Position: position, Payload: payload})
}

// deriveDeposits returns the start of the block after parent. Unlike op-node, it moves the origin directly to L1's
// finalized block, so that no reorganization of L1 affects the chain, and L1 may be the faster of the two.
func (d *Driver) deriveDeposits(ctx context.Context, parent l1Position) (l1Position, []hexutil.Bytes, error) {
	source := d.l1.Load()
	origin := source.finalized.Load()
	position := l1Position{
		Origin: newBlockRef(origin).BlockID, BatchBlock: max(parent.BatchBlock, d.l1Status.Load().HeadL1.Number),
	}
	if position.Origin.Number < parent.Origin.Number { // geth was killed before the chain was resumed.
		return position, nil, fmt.Errorf("L1 has not finalized the origin %d again", parent.Origin.Number)
	}
	if position.Origin.Number == parent.Origin.Number {
		position.SequenceNumber = parent.SequenceNumber + 1
		return position, encodeL1Info(origin, position.SequenceNumber), nil
	}
	events, err := source.FilterLogs(ctx, ethereum.FilterQuery{
		FromBlock: new(big.Int).SetUint64(parent.Origin.Number + 1), ToBlock: origin.Number,
		Addresses: []protocol.Address{source.portal}, Topics: [][]protocol.Hash{{depositTopic}},
	})
	deposits := encodeL1Info(origin, 0)
	for _, event := range events {
		deposits = append(deposits, decodeDeposit(&event).encodeTransaction())
	}
	return position, deposits, err
}
