package chaos

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/bridge"
	"arbiter/internal/harness/history"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const withdrawalInterval = 100 * time.Millisecond

// withdrawals tracks a rollup user's withdrawals.
type withdrawals struct {
	// isEnding asks the user to stop, and hasEnded means that it has no transaction in flight.
	isEnding, hasEnded atomic.Bool

	mutex        sync.Mutex
	acknowledged []history.Withdrawal
	released     []bridge.WithdrawalClaim
}

func (w *withdrawals) getLists() (acknowledged []history.Withdrawal, released []bridge.WithdrawalClaim) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Clip(w.acknowledged), slices.Clip(w.released)
}

// startWithdrawals sends one withdrawal after another, each to a new target. It starts the claim of every second one,
// which races the automatic payment. Nobody claims the others.
func (w *workload) startWithdrawals(ctx context.Context) error {
	user, err := w.GetAdminKey(deployment.UserKey).Load()
	if err != nil {
		return err
	}
	for nonce := protocol.Uint64(0); nonce == 0 || !w.withdrawals.isEnding.Load(); nonce++ {
		record := history.Withdrawal{
			Start:  w.recorder.Now(),
			Target: w.seed.Derive("target", nonce).NewIdentity().Address(),
			Value:  protocol.NewAmount(1000 + uint64(nonce)),
		}
		transaction := opstack.SignWithdrawal(user, w.Domain.ChainID, nonce, record.Target, record.Value)
		record.Transaction = transaction.Hash()
		err := w.callAnyRollup(ctx, func(ctx context.Context, node *rollupNode) error {
			record.Node = node.Name
			return node.wallet.SendTransaction(ctx, transaction)
		})
		if err != nil {
			return err
		}
		record.End = w.recorder.Now()
		w.recorder.Add(history.Record{Withdrawal: &record})
		w.withdrawals.mutex.Lock()
		w.withdrawals.acknowledged = append(w.withdrawals.acknowledged, record)
		w.withdrawals.mutex.Unlock()
		if nonce%2 == 1 {
			w.runClient(ctx, func(ctx context.Context) error { return w.claimUntilReleased(ctx, record.Transaction) })
		}
		service.Sleep(ctx, withdrawalInterval)
	}
	w.withdrawals.hasEnded.Store(true)
	return nil
}

// buildClaim waits until the epoch of a withdrawal has resolved, and proves the withdrawal against its root.
func (w *workload) buildClaim(ctx context.Context, hash protocol.Hash) (claim bridge.WithdrawalClaim, err error) {
	err = w.callAnyRollup(ctx, func(ctx context.Context, node *rollupNode) error {
		included, err := node.client.GetWithdrawal(ctx, hash)
		if err != nil {
			return err
		}
		if included == nil {
			return fmt.Errorf("%s lacks transaction %s", node.Name, hash)
		}
		claim.Withdrawal = included.Withdrawal
		claim.Epoch = w.Domain.EpochOfBlock(included.BlockNumber)
		return nil
	})
	if err != nil {
		return claim, err
	}
	for w.getLastEvent(protocol.EventResolved).Epoch < claim.Epoch && ctx.Err() == nil {
		service.Sleep(ctx, retryInterval)
	}
	err = w.callAnyRollup(ctx, func(ctx context.Context, node *rollupNode) (err error) {
		claim.Proof, err = node.client.BuildProof(ctx, claim.Withdrawal.Hash(), w.Domain.EpochEndBlock(claim.Epoch))
		return err
	})
	return claim, err
}

// claimUntilReleased claims a withdrawal on all bridges at once, so that they race to release it.
func (w *workload) claimUntilReleased(ctx context.Context, transactionHash protocol.Hash) error {
	claim, err := w.buildClaim(ctx, transactionHash)
	if err != nil {
		return err
	}
	var isReleased atomic.Bool
	// The first attempt is near the end of the hold, when the automatic payment begins too.
	for delay := bridgeHold; !isReleased.Load(); {
		if !service.Sleep(ctx, delay) {
			return ctx.Err()
		}
		delay = 3 * retryInterval
		var calls sync.WaitGroup
		for _, target := range w.bridges {
			calls.Go(func() {
				err := w.claimWithdrawal(ctx, target, claim)
				if err == nil || protocol.GetReason(err) == bridge.ReasonAlreadyReleased {
					isReleased.Store(true)
				}
			})
		}
		calls.Wait()
	}
	w.withdrawals.mutex.Lock()
	defer w.withdrawals.mutex.Unlock()
	w.withdrawals.released = append(w.withdrawals.released, claim)
	return nil
}

func (w *workload) claimWithdrawal(ctx context.Context, target *bridgeNode, claim bridge.WithdrawalClaim) error {
	ctx, cancel := context.WithTimeout(ctx, w.getOperationTimeout())
	defer cancel()
	record := &history.BridgeClaim{Bridge: target.Name, Start: w.recorder.Now(), Target: claim.Withdrawal.Target}
	release, err := target.client.ClaimWithdrawal(ctx, claim)
	record.End = w.recorder.Now()
	record.ReleaseNumber = release.Number
	if err != nil {
		record.Error = err.Error()
	}
	w.recorder.Add(history.Record{BridgeClaim: record})
	return err
}

func (w *workload) readBalance(ctx context.Context, source *bridgeNode, target protocol.Address, isFinal bool) error {
	balance, err := source.client.GetBalance(ctx, target)
	if err != nil {
		return err
	}
	w.recorder.Add(history.Record{BridgeBalance: &history.BridgeBalance{
		Bridge: source.Name, Time: w.recorder.Now(), Target: target, Balance: balance, IsFinal: isFinal,
	}})
	return nil
}

// repeatClaim claims a released withdrawal again. It prefers recent ones, which a rolled-back bridge has forgotten.
func (o *operation) repeatClaim(ctx context.Context) {
	_, released := o.withdrawals.getLists()
	if len(released) == 0 {
		return
	}
	if o.random.IntN(2) == 0 {
		released = released[len(released)-1:]
	}
	claim := choose(o.random, released)
	target := choose(o.random, o.bridges)
	_ = o.claimWithdrawal(ctx, target, claim)
	_ = o.readBalance(ctx, target, claim.Withdrawal.Target, false)
}
