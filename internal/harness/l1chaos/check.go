package l1chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

// The limits of "Faults on L1" in docs/reference/testing.md.
const (
	maxRootBlocks           = 2
	maxRootBlocksAfterFault = 3
	// maxBacklogBlocks is the three blocks whose gas the backlog needs, and one in which the relayers start.
	maxBacklogBlocks = 4
	maxFeeRatio      = 1.25
	// maxGasPerRoot is a tenth above the floor that TestGasPerRoot of internal/l1 measures.
	maxGasPerRoot = 870_000
)

// Report is the result of a run.
type Report struct {
	Violations     []string       `json:"violations"`
	FaultsInjected map[string]int `json:"faultsInjected"`
	RelayedRoots   int            `json:"relayedRoots"`
	Withdrawals    int            `json:"withdrawals"`
	Bonds          int            `json:"bonds"`
	// MaxRootBlocks counts from a root's resolution, and MaxRootBlocksAfterFault from the end of an outage that delayed
	// it.
	MaxRootBlocks           uint64 `json:"maxRootBlocks"`
	MaxRootBlocksAfterFault uint64 `json:"maxRootBlocksAfterFault"`
	// BacklogBlocks counts from the start of the relayers until L1 has the first 200 roots.
	BacklogBlocks         uint64 `json:"backlogBlocks"`
	PauseBlocksAfterFault uint64 `json:"pauseBlocksAfterFault"`
	// FeeRatio is all fees of both relayers, over the price of their useful gas at each block's base fee and market
	// tip.
	FeeRatio float64 `json:"feeRatio"`
	// GasPerRoot is the most gas of a transaction with one root.
	GasPerRoot uint64 `json:"gasPerRoot"`
	// AutomaticWithdrawals is the number that the finalizers had to pay. MaxPaymentBlocks counts the blocks from the
	// root of one to its payment, except those of an outage.
	AutomaticWithdrawals int    `json:"automaticWithdrawals"`
	MaxPaymentBlocks     uint64 `json:"maxPaymentBlocks"`
	// FinalizerGasPerBlock is the most gas of one finalizer's batches in one block.
	FinalizerGasPerBlock uint64 `json:"finalizerGasPerBlock"`
}

func (r *Report) addViolation(format string, arguments ...any) {
	r.Violations = append(r.Violations, fmt.Sprintf(format, arguments...))
}

// blockRange includes both bounds.
type blockRange struct{ first, last uint64 }

// addRootDelay records a root that resolved after the block head, and that the block inclusion has. outages are in
// order.
func (r *Report) addRootDelay(epoch protocol.Uint64, head, inclusion uint64, outages []blockRange) {
	start, limit, maximum := head, uint64(maxRootBlocks), &r.MaxRootBlocks
	for _, outage := range outages {
		// An outage that starts after the root was due excuses nothing.
		if outage.last >= start && outage.first <= min(start+limit, inclusion) {
			start, limit, maximum = outage.last, maxRootBlocksAfterFault, &r.MaxRootBlocksAfterFault
		}
	}
	delay := max(inclusion, start) - start
	*maximum = max(*maximum, delay)
	if delay > limit {
		r.addViolation("epoch %d resolved after L1 block %d, was due in block %d, and is not in a block before %d",
			epoch, head, start+limit, inclusion)
	}
}

// checkPause has a guardian pause the bridge while the node drops the monitor's transactions.
func (r *run) checkPause(ctx context.Context) error {
	checkPaused := func() error {
		isPaused, err := r.L1.Contracts.IsPaused(ctx)
		if err == nil && !isPaused {
			return errors.New("the monitor has not paused the portal")
		}
		return err
	}
	if checkPaused() == nil {
		r.report.addViolation("the monitor has paused the portal, although every root is correct")
	}
	guardian, err := r.GetAdminKey(deployment.GuardianKey).Load()
	if err == nil {
		err = r.Client.ControlBridge(ctx, guardian, protocol.BridgeControl{Action: protocol.BridgePause})
	}
	if err == nil {
		err = newNodeFault(dropTransactions)(r, ctx)
	}
	if err != nil {
		return err
	}
	start := r.builder.headNumber.Load()
	err = r.builder.buildUntil(ctx, checkPaused)
	r.report.PauseBlocksAfterFault = r.builder.headNumber.Load() - start
	return err
}

// relayHistory is what the canonical chain has of the relayers' and the finalizers' transactions.
type relayHistory struct {
	inclusionBlocks map[protocol.Uint64]uint64
	paymentBlocks   map[protocol.Hash]uint64
	// paidWei and referenceWei are the terms of Report.FeeRatio.
	paidWei, referenceWei float64
}

func (r *run) checkChain(ctx context.Context) error {
	history := relayHistory{inclusionBlocks: map[protocol.Uint64]uint64{}, paymentBlocks: map[protocol.Hash]uint64{}}
	for number := range r.builder.marketTips {
		if err := r.readBlock(ctx, number, &history); err != nil {
			return err
		}
	}
	report := &r.report
	report.RelayedRoots = len(history.inclusionBlocks)
	report.FeeRatio = history.paidWei / history.referenceWei
	for _, epoch := range slices.Sorted(maps.Keys(r.resolutionHeads)) {
		inclusion := cmp.Or(history.inclusionBlocks[epoch], r.builder.headNumber.Load()+1)
		report.addRootDelay(epoch, r.resolutionHeads[epoch], inclusion, r.outages)
	}
	for _, entry := range r.automatic.payable {
		paymentBlock, isPaid := history.paymentBlocks[entry.hash]
		if !isPaid {
			report.addViolation("no batch of a finalizer has paid withdrawal %s", entry.hash)
		}
		delay := countWorkingBlocks(history.inclusionBlocks[entry.epoch], paymentBlock, r.outages)
		report.MaxPaymentBlocks = max(report.MaxPaymentBlocks, delay)
	}
	checkLimit(report, "maxPaymentBlocks", report.MaxPaymentBlocks, maxPaymentBlocks)
	checkLimit(report, "finalizerGasPerBlock", report.FinalizerGasPerBlock, finalizerGasPerBlock)
	checkLimit(report, "backlogBlocks", report.BacklogBlocks, maxBacklogBlocks)
	checkLimit(report, "pauseBlocksAfterFault", report.PauseBlocksAfterFault, maxRootBlocksAfterFault)
	checkLimit(report, "feeRatio", report.FeeRatio, maxFeeRatio)
	checkLimit(report, "gasPerRoot", report.GasPerRoot, maxGasPerRoot)
	findings, err := r.L1.Contracts.VerifyGames(ctx, l1.RootSources{Rollup: r.rollup, Arbiter: r.Client})
	for _, finding := range findings {
		report.addViolation("%v", finding)
	}
	return err
}

func checkLimit[T uint64 | float64](report *Report, name string, value, limit T) {
	if value > limit {
		report.addViolation("%s is %v, expected at most %v", name, value, limit)
	}
}

func (r *run) readBlock(ctx context.Context, number uint64, history *relayHistory) error {
	block, blockError := r.L1.Client.BlockByNumber(ctx, new(big.Int).SetUint64(number))
	receipts, receiptsError := r.L1.Client.BlockReceipts(ctx, rpc.BlockNumberOrHashWithNumber(rpc.BlockNumber(number)))
	if err := errors.Join(blockError, receiptsError); err != nil {
		return err
	}
	r.recordFinalizations(block, receipts, history)
	referencePrice := float64(block.BaseFee().Uint64() + r.builder.marketTips[number])
	for index, transaction := range block.Transactions() {
		if !r.isFromRelayer(transaction) {
			continue
		}
		receipt := receipts[index]
		history.paidWei += float64(receipt.GasUsed) * float64(receipt.EffectiveGasPrice.Uint64())
		if len(receipt.Logs) > 0 { // Neither a reverted call nor a cancellation has a log.
			history.referenceWei += float64(receipt.GasUsed) * referencePrice
		}
		rootCount := 0
		for _, log := range receipt.Logs {
			if event, err := bindings.Relay.UnpackRootRelayedEvent(log); err == nil {
				history.inclusionBlocks[protocol.Uint64(event.Epoch)] = number
				rootCount++
			}
		}
		if rootCount == 1 {
			r.report.GasPerRoot = max(r.report.GasPerRoot, receipt.GasUsed)
		}
	}
	return nil
}

// isFromRelayer is false for the transfers with which a fault drains a relayer.
func (r *run) isFromRelayer(transaction *types.Transaction) bool {
	sender := getSender(transaction)
	isSender := func(instance *deployment.Instance) bool { return instance.Signer == sender }
	return slices.ContainsFunc(r.GetInstances(deployment.Relayer), isSender) &&
		*transaction.To() != r.builder.key.Address()
}

func getSender(transaction *types.Transaction) protocol.Address {
	sender, _ := types.Sender(types.LatestSignerForChainID(transaction.ChainId()), transaction) // A block has it.
	return sender
}
