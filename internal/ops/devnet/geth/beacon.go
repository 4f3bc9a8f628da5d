package geth

import (
	"context"
	"crypto/rand"
	"fmt"
	"math/big"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/beacon/engine"
	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/platform/service"
)

// Beacon drives one geth through the Engine API. It is safe for concurrent use.
type Beacon struct {
	client        *ethclient.Client
	amsterdamTime uint64
	// mutex serializes changes of the head.
	mutex sync.Mutex
}

// Schedule describes continuous block production.
type Schedule struct {
	Interval time.Duration
	// FinalityDepth is the distance from the head to the finalized block.
	FinalityDepth uint64
	// IsBackdated counts the timestamps up from the parent's, which on a new chain is far behind the wall clock.
	// Services take such a chain for a node that lags.
	IsBackdated bool
}

// DialBeacon connects to a running node. The connection is reestablished after a restart of the node.
func DialBeacon(ctx context.Context, node Node) (*Beacon, error) {
	amsterdamTime, err := node.readAmsterdamTime()
	if err != nil {
		return nil, err
	}
	connection, err := rpc.DialIPC(ctx, node.IPCPath)
	if err != nil {
		return nil, err
	}
	return &Beacon{client: ethclient.NewClient(connection), amsterdamTime: amsterdamTime}, nil
}

// Close closes the connection.
func (b *Beacon) Close() { b.client.Close() }

// StartBlocks builds and finalizes blocks until stop is called. It skips a block while the node is down.
//
// Timestamps are whole seconds and must rise, so an interval below a second takes them past the wall clock.
func (b *Beacon) StartBlocks(schedule Schedule) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var producer sync.WaitGroup
	producer.Go(func() {
		for service.Sleep(ctx, schedule.Interval) {
			b.produceBlock(schedule)
		}
	})
	return func() {
		cancel()
		producer.Wait()
	}
}

// produceBlock is not cancelled by stop, because the node would still finish the block after stop has returned.
func (b *Beacon) produceBlock(schedule Schedule) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	var timestamp uint64
	if !schedule.IsBackdated {
		timestamp = uint64(time.Now().Unix())
	}
	number, err := b.commitBlock(ctx, timestamp, nil)
	if err == nil && number > schedule.FinalityDepth {
		_ = b.FinalizeBlock(ctx, number-schedule.FinalityDepth) // The next block finalizes it too.
	}
}

// BuildBlock appends a block with the node's pending transactions, and returns its number.
func (b *Beacon) BuildBlock(ctx context.Context) (uint64, error) {
	return b.BuildBlockAt(ctx, uint64(time.Now().Unix()))
}

// BuildBlockAt is BuildBlock for a block whose time is at least timestamp.
func (b *Beacon) BuildBlockAt(ctx context.Context, timestamp uint64) (uint64, error) {
	return b.commitBlock(ctx, timestamp, nil)
}

// BuildBlockWith appends a block with exactly the encoded transactions, and returns its number.
func (b *Beacon) BuildBlockWith(ctx context.Context, transactions ...hexutil.Bytes) (uint64, error) {
	return b.commitBlock(ctx, uint64(time.Now().Unix()), append([]hexutil.Bytes{}, transactions...))
}

// commitBlock takes the transactions from the node's pool if transactions is nil.
func (b *Beacon) commitBlock(ctx context.Context, timestamp uint64, transactions []hexutil.Bytes) (uint64, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	parent, err := b.client.HeaderByNumber(ctx, nil)
	if err != nil {
		return 0, err
	}
	attributes := engine.PayloadAttributes{
		Timestamp: max(timestamp, parent.Time+1), Withdrawals: []*types.Withdrawal{}, BeaconRoot: new(common.Hash),
	}
	if attributes.Timestamp >= b.amsterdamTime {
		attributes.SlotNumber = new(parent.Number.Uint64() + 1)
		attributes.TargetGasLimit = new(uint64(blockGasLimit))
	}
	rand.Read(attributes.Random[:]) // A block that replaces another always gets a different hash.
	err = b.client.Client().CallContext(ctx, nil, "testing_commitBlockV1", attributes, transactions, nil)
	return parent.Number.Uint64() + 1, err
}

// FinalizeBlock marks a block of the canonical chain as safe and finalized.
func (b *Beacon) FinalizeBlock(ctx context.Context, number uint64) error {
	return b.updateForkchoice(ctx, nil, new(big.Int).SetUint64(number))
}

// RewindToBlock removes the blocks after number, which must not precede the finalized block. Their transactions
// become pending again.
func (b *Beacon) RewindToBlock(ctx context.Context, number uint64) error {
	return b.updateForkchoice(ctx, new(big.Int).SetUint64(number), big.NewInt(rpc.FinalizedBlockNumber.Int64()))
}

func (b *Beacon) updateForkchoice(ctx context.Context, headNumber, finalizedNumber *big.Int) error {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	head, err := b.client.HeaderByNumber(ctx, headNumber)
	if err != nil {
		return err
	}
	finalized, err := b.client.HeaderByNumber(ctx, finalizedNumber)
	if err != nil {
		return err
	}
	// geth would answer VALID and do nothing.
	if head.Number.Cmp(finalized.Number) < 0 {
		return fmt.Errorf("block %d precedes the finalized block %d", head.Number, finalized.Number)
	}
	state := engine.ForkchoiceStateV1{
		HeadBlockHash: head.Hash(), SafeBlockHash: finalized.Hash(), FinalizedBlockHash: finalized.Hash(),
	}
	var response engine.ForkChoiceResponse
	err = b.client.Client().CallContext(ctx, &response, "engine_forkchoiceUpdatedV3", state, nil)
	if err == nil && response.PayloadStatus.Status != engine.VALID {
		return fmt.Errorf("the forkchoice update has status %s", response.PayloadStatus.Status)
	}
	return err
}
