package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"arbiter/client"
	"arbiter/internal/harness/history"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/rollup"
	"arbiter/protocol"
)

// faultFreeEpochCount is the number of epochs that are sealed after the last fault.
const faultFreeEpochCount = 3

// settleLastEpochs ends the rollup's chain, waits for its last root, and records the correct checkpoints.
func (i *injector) settleLastEpochs() {
	safeEpoch, err := i.rollupClient.GetSafeEpoch(i.ctx)
	if i.abortOnError(err); err != nil {
		return
	}
	lastEpoch := safeEpoch + faultFreeEpochCount
	i.abortOnError(i.rollup.Stop())
	i.abortOnError(deployment.EditConfig(i.rollup.Instance, func(config *rollup.Config) { config.EpochLimit = uint64(lastEpoch) }))
	i.abortOnError(i.rollup.Start())
	i.waitUntil(func(ctx context.Context) error {
		root, err := i.Client.GetLatestRoot(ctx)
		if err == nil && root.Epoch < lastEpoch {
			return fmt.Errorf("the last resolved epoch is %d, expected %d", root.Epoch, lastEpoch)
		}
		return err
	})
	epochs, err := i.rollupClient.GetCheckpoints(i.ctx, 1, int(lastEpoch))
	i.abortOnError(err)
	for index, checkpoints := range epochs {
		i.recorder.Add(history.Record{Reference: &history.Reference{Epoch: protocol.Uint64(index + 1), Checkpoints: checkpoints}})
	}
}

// withdrawHonestBonds requires that each agent can withdraw, now that nothing is pending.
func (i *injector) withdrawHonestBonds() {
	for _, agent := range slices.Concat(i.proposers, i.provers) {
		i.waitUntilReady(agent)
		i.abortOnError(agent.Stop())
		signer, err := agent.GetKey().Load()
		if i.abortOnError(err); err == nil {
			i.waitUntil(func(ctx context.Context) error { return withdrawBalance(ctx, i.Client, signer) })
		}
	}
}

func withdrawBalance(ctx context.Context, arbiter *client.Client, owner *protocol.Signer) error {
	account, err := arbiter.GetAccount(ctx, owner.Address())
	if err == nil {
		_, err = arbiter.SignAndSubmit(ctx, owner, &protocol.Submission{Withdraw: &protocol.Withdraw{Version: account.Version}})
	}
	return err
}

// readFinalState reads every list and the summary, for the recording proxy to record.
func (h *host) readFinalState(ctx context.Context) error {
	return errors.Join(
		discardResult(client.CollectItems(ctx, h.client.GetRoots, 0)),
		discardResult(client.CollectItems(ctx, h.client.GetEvents, 1)),
		discardResult(client.CollectItems(ctx, h.client.GetSubmissions, 1)),
		discardResult(client.CollectItems(ctx, h.client.GetDeposits, 1)),
		discardResult(client.CollectItems(ctx, h.client.GetPayouts, 1)),
		discardResult(client.CollectItems(ctx, h.client.GetEliminations, 1)),
		discardResult(h.client.GetStatus(ctx)),
		discardResult(h.client.GetSummary(ctx)),
	)
}

func discardResult[T any](_ T, err error) error { return err }
