package l1chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"arbiter/internal/finalizer"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// finalizerMinWei exceeds the amount of every newPayment, which therefore stays with `arbiter l1 finalize`.
	finalizerMinWei = 2 * params.Ether / 1000
	// finalizerGasPerBlock is low enough for the backlog after an outage to reach it.
	finalizerGasPerBlock = 6_000_000
	// maxPaymentBlocks is the limit of "Faults on L1" in docs/reference/testing.md.
	maxPaymentBlocks = 12
)

// automaticLoad is withdrawals that nobody but the finalizers takes to L1.
type automaticLoad struct {
	// payable must be paid. The finalizers must not even prove dust, and must not finalize rejected.
	payable, dust, rejected []payment
	crashCount              int
}

func (r *run) configureFinalizers() error {
	return editConfigs(r, deployment.Finalizer, func(c *finalizer.Config) {
		c.L1URL, c.GasPerBlock = r.proxyURL, finalizerGasPerBlock
		c.MinValue = config.Amount(protocol.NewAmount(finalizerMinWei))
	})
}

// withdrawAutomatically starts about one withdrawal in each L1 block, and returns once all payable ones are finalized.
func (w *workload) withdrawAutomatically(ctx context.Context, random *rand.Rand) error {
	for !w.isEnding.Load() && service.Sleep(ctx, w.options.BlockTime) {
		entry := newPayment(random)
		list, target := &w.automatic.dust, entry.recipient.Address()
		if kind := random.IntN(10); kind > 0 {
			entry.amount, _ = entry.amount.Add(protocol.NewAmount(finalizerMinWei))
			list = &w.automatic.payable
			if kind == 1 {
				list, target = &w.automatic.rejected, w.L1.Contracts.Relay.Address
			}
		}
		included, err := w.startWithdrawal(ctx, target, entry.amount)
		if err != nil {
			return err
		}
		entry.hash, entry.epoch = included.Withdrawal.Hash(), w.Domain.EpochOfBlock(included.BlockNumber)
		*list = append(*list, entry)
	}
	for _, entry := range w.automatic.payable {
		err := service.WaitUntil(ctx, pollInterval, func() error {
			isFinalized, err := w.L1.Contracts.IsFinalized(ctx, entry.hash)
			if err == nil && !isFinalized {
				return fmt.Errorf("no finalizer has paid withdrawal %s", entry.hash)
			}
			return err
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// startWithdrawal serializes the transactions of the rollup's only funded key.
func (w *workload) startWithdrawal(
	ctx context.Context, target protocol.Address, amount protocol.Amount,
) (*opstack.IncludedWithdrawal, error) {
	w.userMutex.Lock()
	defer w.userMutex.Unlock()
	return w.rollup.StartWithdrawal(ctx, w.user, target, amount)
}

// crashFinalizers starts the finalizers, and then kills one at a time, beside the other faults. Half of the crashes
// also lose the data directory.
func (w *workload) crashFinalizers(ctx context.Context, random *rand.Rand) (err error) {
	processes := w.GetProcesses(deployment.Finalizer)
	for _, process := range processes {
		err = errors.Join(err, process.Start())
	}
	sleepUpTo := func(blockCount int64) bool {
		return service.Sleep(ctx, time.Duration(random.Int64N(blockCount*int64(w.options.BlockTime))))
	}
	for err == nil && !w.isEnding.Load() && sleepUpTo(8) {
		process := processes[random.IntN(len(processes))]
		process.Kill()
		w.automatic.crashCount++
		if random.IntN(2) == 0 {
			err = os.RemoveAll(process.GetDataDirectory())
		}
		sleepUpTo(3)
		err = errors.Join(err, process.Start())
	}
	return err
}

// checkUnpaid requires that the finalizers have spent nothing on dust, and have lost no rejected payment.
func (w *workload) checkUnpaid(ctx context.Context) error {
	contracts := w.L1.Contracts
	for _, entry := range w.automatic.dust {
		state, err := contracts.GetWithdrawalState(ctx, entry.hash)
		if err != nil {
			return err
		} else if state.IsFinalized || state.TimeLeftMs != nil {
			w.report.addViolation("withdrawal %s is below min_value, but is proven", entry.hash)
		}
	}
	for _, entry := range w.automatic.rejected {
		isFinalized, err := contracts.IsFinalized(ctx, entry.hash)
		if err != nil {
			return err
		} else if isFinalized {
			w.report.addViolation("withdrawal %s is finalized, although its target rejects it", entry.hash)
		}
	}
	return nil
}

// recordFinalizations adds a block's payments to history, and checks the gas of each finalizer.
func (r *run) recordFinalizations(block *types.Block, receipts []*types.Receipt, history *relayHistory) {
	gasBySender := map[protocol.Address]uint64{}
	batcher := r.L1.Contracts.BindBatcher().Address
	for index, transaction := range block.Transactions() {
		if transaction.To() == nil || *transaction.To() != batcher {
			continue
		}
		sender := getSender(transaction)
		gasBySender[sender] += receipts[index].GasUsed
		r.report.FinalizerGasPerBlock = max(r.report.FinalizerGasPerBlock, gasBySender[sender])
		for _, log := range receipts[index].Logs {
			if event, err := bindings.Portal.UnpackWithdrawalFinalizedEvent(log); err == nil {
				history.paymentBlocks[event.WithdrawalHash] = block.NumberU64()
			}
		}
	}
}

// countWorkingBlocks returns the number of blocks after start and up to end that are in no outage.
func countWorkingBlocks(start, end uint64, outages []blockRange) (count uint64) {
	for number := start + 1; number <= end; number++ {
		count++
		for _, outage := range outages {
			if outage.first <= number && number <= outage.last {
				count--
				break
			}
		}
	}
	return count
}
