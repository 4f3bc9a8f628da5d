package chaos

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/client"
	"arbiter/internal/harness/history"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// faultFreeTime is the time for which epochs are sealed after the last fault.
	faultFreeTime = 3 * time.Second
	// finalEventCount is less than the number of events that a replica retains. The streams have delivered older ones.
	finalEventCount  = 90_000
	finalReadTimeout = time.Minute
	// finalReadRoundTrips covers the pages of a long run, which are read one after another.
	finalReadRoundTrips = 3000
)

var errWithdrawalInFlight = errors.New("no rollup node acknowledges the last withdrawal")

func (i *injector) endWithdrawals() {
	i.withdrawals.isEnding.Store(true)
	i.waitUntil(func(context.Context) error {
		if !i.withdrawals.hasEnded.Load() {
			return errWithdrawalInFlight
		}
		return nil
	})
}

// settleLastEpochs ends the rollup's chain, waits for its last root, and records the correct checkpoints.
func (i *injector) settleLastEpochs() {
	lastEpoch := i.Domain.EpochOfBlock(i.getRollupHead()) + protocol.Uint64(faultFreeTime/i.epochInterval)
	if i.ctx.Err() != nil {
		return
	}
	i.injectFault(fault{kind: "rollup_restart", inject: func(i *injector) { i.setEpochLimit(lastEpoch) }})
	i.waitForEpoch(lastEpoch)
	for next := protocol.Uint64(1); next <= lastEpoch && i.ctx.Err() == nil; {
		i.waitUntil(func(ctx context.Context) error {
			epochs, err := i.getCheckpoints(ctx, next, lastEpoch)
			for _, checkpoints := range epochs {
				i.recorder.Add(history.Record{Reference: &history.Reference{Epoch: next, Checkpoints: checkpoints}})
				next++
			}
			return err
		})
	}
}

func (i *injector) setEpochLimit(lastEpoch protocol.Uint64) {
	endNoProver := i.beginPeriod(history.PeriodNoProver)
	for _, node := range i.rollups {
		i.killProcess(node.Process)
		i.abortOnError(replaceInConfig(node.Process, "epoch_limit = 0", fmt.Sprintf("epoch_limit = %d", lastEpoch)))
	}
	i.startAll(i.GetProcesses(deployment.Rollup)...)
	endNoProver()
}

func (i *injector) waitForEpoch(epoch protocol.Uint64) {
	i.waitUntil(func(ctx context.Context) error {
		root, err := i.Client.GetLatestRoot(ctx)
		if err == nil && root.Epoch < epoch {
			return fmt.Errorf("the last resolved epoch is %d, expected %d", root.Epoch, epoch)
		}
		return err
	})
}

// readFinalWithdrawals asks every rollup node and every bridge about each acknowledged withdrawal.
func (i *injector) readFinalWithdrawals() {
	acknowledged, _ := i.withdrawals.getLists()
	var readers sync.WaitGroup
	defer readers.Wait()
	for _, node := range i.rollups {
		readers.Go(func() {
			for _, withdrawal := range acknowledged {
				i.waitUntil(func(ctx context.Context) error { return i.readInclusion(ctx, node, withdrawal) })
			}
		})
	}
	for _, source := range i.bridges {
		i.waitUntil(func(ctx context.Context) error {
			status, err := source.client.GetStatus(ctx)
			if err == nil && int(status.ReleaseCount) < len(acknowledged) {
				return fmt.Errorf(
					"%s has %d releases, expected %d",
					source.Name,
					status.ReleaseCount,
					len(acknowledged),
				)
			}
			if err == nil && status.UncreditedCount > 0 {
				return fmt.Errorf("%s has %d uncredited releases, expected 0", source.Name, status.UncreditedCount)
			}
			return err
		})
		for _, withdrawal := range acknowledged {
			i.waitUntil(func(ctx context.Context) error { return i.readBalance(ctx, source, withdrawal.Target, true) })
		}
	}
}

func (c *cluster) readInclusion(ctx context.Context, node *rollupNode, acknowledged history.Withdrawal) error {
	included, err := node.client.GetWithdrawal(ctx, acknowledged.Transaction)
	if err != nil {
		return err
	}
	record := history.Withdrawal{
		Node: node.Name, IsFinal: true, Transaction: acknowledged.Transaction, Target: acknowledged.Target,
	}
	if included != nil {
		record.Value = included.Withdrawal.Value
		record.Hash = included.Withdrawal.Hash()
		record.Block = included.BlockNumber
	}
	c.recorder.Add(history.Record{Withdrawal: &record})
	return nil
}

// withdrawHonestBonds requires that every process is ready, and that each agent can withdraw now that nothing is
// pending.
func (i *injector) withdrawHonestBonds() {
	i.waitUntilReady(i.Processes...)
	for _, agent := range i.listBondedAgents() {
		i.abortOnError(agent.Stop())
		signer, err := agent.GetKey().Load()
		if err != nil {
			i.abort(err)
			return
		}
		i.waitUntil(func(ctx context.Context) error { return withdrawBalance(ctx, i.Client, signer) })
	}
}

func withdrawBalance(ctx context.Context, arbiter *client.Client, owner *protocol.Signer) error {
	account, err := arbiter.GetAccount(ctx, owner.Address())
	if err != nil {
		return err
	}
	submission := &protocol.Submission{Withdraw: &protocol.Withdraw{Version: account.Version}}
	return discardResult(arbiter.SignAndSubmit(ctx, owner, submission))
}

// readFinalStates reads every list and the summary from each replica, for the recording proxies to record. It also
// does so after a failed step, because the lists show whether a promise of safety was broken first.
func (c *cluster) readFinalStates(ctx context.Context) (err error) {
	for _, process := range c.Processes {
		if process.Service != deployment.Node {
			err = errors.Join(err, process.Stop())
		}
	}
	var readers errgroup.Group
	for _, h := range c.hosts {
		readers.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, finalReadTimeout+finalReadRoundTrips*c.options.Remote.RoundTrip)
			defer cancel()
			return service.WaitUntil(ctx, retryInterval, func() error {
				return h.readFinalState(ctx, protocol.Uint64(c.firstEventNumber.Load()))
			})
		})
	}
	return errors.Join(err, readers.Wait())
}

func (h *host) readFinalState(ctx context.Context, oldestEvent protocol.Uint64) error {
	if !h.isRemote && !h.IsRunning() {
		return service.MarkPermanent(h.DescribeExit())
	}
	summary, err := h.client.GetSummary(ctx)
	if err != nil {
		return fmt.Errorf("read the final state of %s: %w", h.Name, err)
	}
	firstEvent := max(oldestEvent, 1+summary.EventCount-min(summary.EventCount, finalEventCount))
	err = errors.Join(
		discardResult(client.CollectItems(ctx, h.client.GetRoots, 0)),
		discardResult(client.CollectItems(ctx, h.client.GetEvents, firstEvent)),
		discardResult(client.CollectItems(ctx, h.client.GetSubmissions, 1)),
		discardResult(client.CollectItems(ctx, h.client.GetDeposits, 1)),
		discardResult(client.CollectItems(ctx, h.client.GetPayouts, 1)),
		discardResult(client.CollectItems(ctx, h.client.GetEliminations, 1)),
		discardResult(client.CollectItems(ctx, h.client.GetReleases, 1)),
		discardResult(h.client.GetConfig(ctx)),
		discardResult(h.client.GetStatus(ctx)),
	)
	if err != nil {
		return err
	}
	// After a failed step, pending epochs can still resolve.
	last, err := h.client.GetSummary(ctx)
	if err == nil && last.EventCount != summary.EventCount {
		return fmt.Errorf("the state of %s changed while it was read", h.Name)
	}
	return err
}

func discardResult[T any](_ T, err error) error { return err }
