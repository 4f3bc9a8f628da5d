package l1chaos

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"sync/atomic"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"arbiter/internal/l1"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/protocol"
)

const (
	usualBaseFee = 5 * params.GWei
	usualTip     = params.GWei / 2
	// finalityDepth exceeds the depth of every reorganization.
	finalityDepth = 4
)

// market describes the transactions of the chain's other users.
type market struct {
	// baseFee is what their demand moves the base fee toward. They all pay tip, and a lower tip is not included.
	baseFee, tip uint64
	// isExclusive keeps all other transactions out of the blocks.
	isExclusive bool
}

var usualMarket = market{baseFee: usualBaseFee, tip: usualTip}

// builder builds a block at each tick of its clock, whatever the services have sent by then.
type builder struct {
	chain *devnet.L1Chain
	// key sends the market's transactions.
	key    *protocol.Signer
	ticks  <-chan time.Time
	market market
	// batcher is the contract that the finalizers call.
	batcher protocol.Address
	// transfers precede all other transactions of the next block.
	transfers []transfer
	// marketTips has market.tip for each block number.
	marketTips map[uint64]uint64
	head       *types.Header
	// headNumber is the only field that other goroutines read.
	headNumber atomic.Uint64
}

// transfer moves ETH behind the back of the key's owner.
type transfer struct {
	from *protocol.Signer
	to   protocol.Address
	wei  *big.Int
}

// newBuilder returns once the base fee and the node's suggested tip are those of usualMarket.
func newBuilder(
	ctx context.Context, chain *devnet.L1Chain, key *protocol.Signer, blockTime time.Duration,
) (*builder, error) {
	b := &builder{chain: chain, key: key, market: usualMarket, marketTips: map[uint64]uint64{}}
	err := b.readHead(ctx)
	for err == nil && b.head.BaseFee.Uint64() < usualBaseFee {
		err = b.buildBlock(ctx)
	}
	b.ticks = time.Tick(blockTime)
	return b, err
}

func (b *builder) readHead(ctx context.Context) (err error) {
	b.head, err = b.chain.Client.GetHead(ctx)
	if err == nil {
		b.headNumber.Store(b.head.Number.Uint64())
	}
	return err
}

func (b *builder) buildBlocks(ctx context.Context, count int) error {
	for range count {
		select {
		case <-b.ticks:
		case <-ctx.Done():
			return ctx.Err()
		}
		if err := b.buildBlock(ctx); err != nil {
			return err
		}
		if err := b.chain.FinalizeBlock(ctx, b.headNumber.Load()-finalityDepth); err != nil {
			return err
		}
	}
	return nil
}

// buildUntil builds blocks until check returns nil, or returns its error after maxSettlementBlockCount blocks.
func (b *builder) buildUntil(ctx context.Context, check func() error) error {
	for range maxSettlementBlockCount {
		if check() == nil {
			return nil
		}
		if err := b.buildBlocks(ctx, 1); err != nil {
			return err
		}
	}
	return check()
}

// replaceBlocks replaces the last depth blocks with ones that have only the market's transactions.
func (b *builder) replaceBlocks(ctx context.Context, depth uint64) error {
	if err := b.chain.RewindToBlock(ctx, b.headNumber.Load()-depth); err != nil {
		return err
	}
	b.market.isExclusive = true
	err := b.readHead(ctx)
	for ; err == nil && depth > 0; depth-- {
		err = b.buildBlock(ctx)
	}
	b.market.isExclusive = false
	return err
}

// blockDraft is the content of the next block.
type blockDraft struct {
	transactions []hexutil.Bytes
	freeGas      uint64
	// transferCounts has the number of transfers of each sender. They invalidate its pending transactions.
	transferCounts map[protocol.Address]uint64
}

func (d *blockDraft) addTransaction(transaction *types.Transaction) {
	encoded, _ := transaction.MarshalBinary() // It cannot fail for a signed transaction.
	d.transactions = append(d.transactions, encoded)
	d.freeGas -= transaction.Gas()
}

func (b *builder) buildBlock(ctx context.Context) error {
	draft := &blockDraft{freeGas: b.head.GasLimit, transferCounts: map[protocol.Address]uint64{}}
	for _, add := range []func(context.Context, *blockDraft) error{b.addTransfers, b.addPending, b.addFillers} {
		if err := add(ctx, draft); err != nil {
			return err
		}
	}
	number, err := b.chain.BuildBlockWith(ctx, draft.transactions...)
	if err != nil {
		return fmt.Errorf("build L1 block %d: %w", number, err)
	}
	b.marketTips[number] = b.market.tip
	return b.readHead(ctx)
}

func (b *builder) addTransfers(ctx context.Context, draft *blockDraft) error {
	fees := l1.Fees{Tip: new(big.Int), Cap: l1.GetNextBaseFee(b.head)}
	for _, entry := range b.transfers {
		wallet := b.chain.Client.NewWallet(entry.from)
		nonce, err := b.chain.Client.NonceAt(ctx, wallet.Address(), nil)
		if err != nil {
			return err
		}
		nonce += draft.transferCounts[wallet.Address()]
		call := l1.Call{To: entry.to, Value: l1.ToAmount(entry.wei)}
		transaction, err := wallet.SignTransaction(ctx, call, nonce, params.TxGas, fees)
		if err != nil {
			return err
		}
		draft.addTransaction(transaction)
		draft.transferCounts[wallet.Address()]++
	}
	b.transfers = nil
	return nil
}

func (b *builder) addPending(ctx context.Context, draft *blockDraft) error {
	var pool struct {
		Pending map[protocol.Address]map[uint64]*types.Transaction
	}
	err := b.chain.Client.Client.Client().CallContext(ctx, &pool, "txpool_content")
	if err != nil || b.market.isExclusive {
		return err
	}
	for sender, transactions := range pool.Pending {
		if draft.transferCounts[sender] == 0 {
			err = errors.Join(err, b.addPendingOfSender(ctx, draft, sender, transactions))
		}
	}
	return err
}

// addPendingOfSender checks nonces and funds itself, because the node's pool follows the head asynchronously.
func (b *builder) addPendingOfSender(
	ctx context.Context, draft *blockDraft, sender protocol.Address, transactions map[uint64]*types.Transaction,
) error {
	nonce, nonceError := b.chain.Client.NonceAt(ctx, sender, nil)
	funds, fundsError := b.chain.Client.BalanceAt(ctx, sender, nil)
	if err := errors.Join(nonceError, fundsError); err != nil {
		return err
	}
	for ; transactions[nonce] != nil; nonce++ {
		transaction := transactions[nonce]
		funds.Sub(funds, transaction.Cost())
		tip, _ := transaction.EffectiveGasTip(l1.GetNextBaseFee(b.head))
		canPay := transaction.GasFeeCap().Cmp(l1.GetNextBaseFee(b.head)) >= 0 && funds.Sign() >= 0
		if !canPay || tip.Uint64() < b.market.tip || transaction.Gas() > draft.freeGas {
			break
		}
		draft.addTransaction(transaction)
		if *transaction.To() == b.batcher { // A real builder also fills the gas that a transaction leaves unused.
			draft.freeGas += l1.BatcherHeadroom
		}
	}
	return nil
}

// addFillers fills the block while the base fee is below the market's, and otherwise less than half of it.
func (b *builder) addFillers(ctx context.Context, draft *blockDraft) error {
	gas := draft.freeGas
	switch baseFee := l1.GetNextBaseFee(b.head).Uint64(); {
	case baseFee > 2*b.market.baseFee:
		gas = min(gas, b.head.GasLimit/10)
	case baseFee >= b.market.baseFee:
		gas = min(gas, b.head.GasLimit*4/10)
	}
	nonce, err := b.chain.Client.NonceAt(ctx, b.key.Address(), nil)
	nonce += draft.transferCounts[b.key.Address()]
	fillers := geth.SignFillers(b.key, nonce, gas, new(big.Int).SetUint64(b.market.tip))
	draft.transactions = append(draft.transactions, fillers...)
	return err
}
