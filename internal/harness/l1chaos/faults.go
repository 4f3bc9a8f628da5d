package l1chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"

	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/geth"
)

// recoveryBlockCount is the least number of blocks between faults. It exceeds the limits on a root's delay, so that no
// fault excuses a slow recovery from the previous one.
const recoveryBlockCount = 5

// faults maps each kind to a function that injects it, builds blocks for its duration, and ends it.
var faults = map[string]func(*run, context.Context) error{
	"fee_spike":            (*run).raiseBaseFee,
	"tip_spike":            (*run).raiseTips,
	"stuck_transactions":   (*run).outpriceTransactions,
	"relayer_crash":        (*run).restartStuckRelayers,
	"reorganization":       (*run).reorganizeChain,
	"low_balance":          (*run).lowerBalances,
	"empty_wallet":         (*run).emptyWallets,
	"lagging_node":         (*run).delayHead,
	"dropped_transactions": newNodeFault(dropTransactions),
	"rate_limit":           newNodeFault(limitRate),
	"lost_responses":       newNodeFault(loseResponses),
	"node_outage":          newNodeFault(func([]byte, geth.Handler) []byte { return nil }),
}

// ListFaultKinds returns the kinds in alphabetical order.
func ListFaultKinds() []string { return slices.Sorted(maps.Keys(faults)) }

func (r *run) injectFaults(ctx context.Context) error {
	for end := time.Now().Add(r.options.Duration); ; {
		for _, index := range r.random.Perm(len(r.options.FaultKinds)) {
			if err := r.builder.buildBlocks(ctx, recoveryBlockCount+r.random.IntN(3)); err != nil {
				return err
			}
			kind := r.options.FaultKinds[index]
			r.options.Logger.Info("injecting a fault", "kind", kind, "l1_block", r.builder.headNumber.Load())
			if err := faults[kind](r, ctx); err != nil {
				return fmt.Errorf("inject %s: %w", kind, err)
			}
			r.options.Logger.Info("the fault has ended", "l1_block", r.builder.headNumber.Load())
			r.report.FaultsInjected[kind]++
		}
		if time.Now().After(end) {
			return r.builder.buildBlocks(ctx, recoveryBlockCount)
		}
	}
}

// buildOutage builds blocks that no root can reach.
func (r *run) buildOutage(ctx context.Context, blockCount int) error {
	first := r.builder.headNumber.Load() + 1
	err := r.builder.buildBlocks(ctx, blockCount)
	r.outages = append(r.outages, blockRange{first, r.builder.headNumber.Load()})
	return err
}

// raiseBaseFee multiplies the base fee by 3 to 8. That excuses no delay.
func (r *run) raiseBaseFee(ctx context.Context) error {
	r.builder.market.baseFee = math.MaxInt64
	defer func() { r.builder.market = usualMarket }()
	return r.builder.buildBlocks(ctx, 10+r.random.IntN(9))
}

// raiseTips fills the blocks with 4 to 15 times the usual tip. Only the first of them can surprise a sender.
func (r *run) raiseTips(ctx context.Context) error {
	r.builder.market = market{baseFee: math.MaxInt64, tip: usualTip * (4 + r.random.Uint64N(12))}
	defer func() { r.builder.market = usualMarket }()
	return errors.Join(r.buildOutage(ctx, 1), r.builder.buildBlocks(ctx, 4+r.random.IntN(6)))
}

// outpriceTransactions includes nothing until the base fee has more than doubled.
func (r *run) outpriceTransactions(ctx context.Context) error {
	r.builder.market = market{baseFee: math.MaxInt64, tip: usualTip, isExclusive: true}
	defer func() { r.builder.market = usualMarket }()
	return r.buildOutage(ctx, 9+r.random.IntN(4))
}

// restartStuckRelayers makes the relayers forget transactions that have become underpriced while they were down.
func (r *run) restartStuckRelayers(ctx context.Context) error {
	r.builder.market.isExclusive = true
	err := r.buildOutage(ctx, 2)
	for _, process := range r.GetProcesses(deployment.Relayer) {
		process.Kill()
	}
	err = errors.Join(err, r.outpriceTransactions(ctx))
	for _, process := range r.GetProcesses(deployment.Relayer) {
		err = errors.Join(err, process.Start())
	}
	return err
}

func (r *run) reorganizeChain(ctx context.Context) error {
	depth := 1 + r.random.Uint64N(finalityDepth-1)
	head := r.builder.headNumber.Load()
	r.outages = append(r.outages, blockRange{head - depth + 1, head})
	return r.builder.replaceBlocks(ctx, depth)
}

// lowerBalances leaves the relayers enough for the roots of its duration. The transfer displaces their transactions
// once.
func (r *run) lowerBalances(ctx context.Context) error {
	const blockCount = 5
	refills, err := r.drainRelayers(ctx, (blockCount+2)*maxGasPerRoot)
	err = errors.Join(err, r.buildOutage(ctx, 1), r.builder.buildBlocks(ctx, blockCount))
	r.builder.transfers = refills
	return err
}

func (r *run) emptyWallets(ctx context.Context) error {
	refills, err := r.drainRelayers(ctx, 0)
	err = errors.Join(err, r.buildOutage(ctx, 3+r.random.IntN(4)))
	r.builder.transfers = refills
	return errors.Join(err, r.buildOutage(ctx, 1))
}

// drainRelayers makes the next block leave each relayer the price of gas, and returns the transfers that undo that.
func (r *run) drainRelayers(ctx context.Context, gas uint64) (refills []transfer, _ error) {
	price := new(big.Int).Add(l1.GetNextBaseFee(r.builder.head), big.NewInt(usualTip))
	remainder := new(big.Int).Mul(price, new(big.Int).SetUint64(gas+params.TxGas))
	for _, instance := range r.GetInstances(deployment.Relayer) {
		key, keyError := instance.GetKey().Load()
		balance, balanceError := r.L1.Client.BalanceAt(ctx, instance.Signer, nil)
		if err := errors.Join(keyError, balanceError); err != nil {
			return nil, err
		}
		wei := new(big.Int).Sub(balance, remainder)
		r.builder.transfers = append(r.builder.transfers, transfer{key, r.builder.key.Address(), wei})
		refills = append(refills, transfer{r.builder.key, key.Address(), wei})
	}
	return refills, nil
}

func (r *run) delayHead(ctx context.Context) error {
	lag := 1 + r.random.Uint64N(finalityDepth)
	return newNodeFault(func(request []byte, forward geth.Handler) []byte {
		number := hexutil.EncodeUint64(r.builder.headNumber.Load() - lag)
		return forward(bytes.ReplaceAll(request, []byte("latest"), []byte(number)))
	})(r, ctx)
}

func newNodeFault(intercept geth.Interceptor) func(*run, context.Context) error {
	return func(r *run, ctx context.Context) error {
		r.nodeFault.Store(&intercept)
		defer r.nodeFault.Store(nil)
		return r.buildOutage(ctx, 4+r.random.IntN(6))
	}
}

// interceptRequest is the L1 node of every service and user.
func (r *run) interceptRequest(request []byte, forward geth.Handler) []byte {
	if intercept := r.nodeFault.Load(); intercept != nil {
		return (*intercept)(request, forward)
	}
	return forward(request)
}

func dropTransactions(request []byte, forward geth.Handler) []byte {
	if geth.IsBroadcast(request) {
		return []byte(`{"jsonrpc": "2.0", "id": 1, "result": null}`)
	}
	return forward(request)
}

// limitRate refuses every transaction, and a tenth of the other requests.
func limitRate(request []byte, forward geth.Handler) []byte {
	if geth.IsBroadcast(request) || crypto.Keccak256(request)[0]%10 == 0 {
		return geth.NewErrorResponse(-32005, "limit exceeded")
	}
	return forward(request)
}

func loseResponses(request []byte, forward geth.Handler) []byte {
	response := forward(request)
	if geth.IsBroadcast(request) {
		return nil
	}
	return response
}
