package devnet

import (
	"context"
	"errors"
	"fmt"
	"os/exec"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// sybilLookahead is the number of epochs by which the attackers' deposits precede their attack.
const sybilLookahead = 2

func (d *demo) startL1(ctx context.Context) (err error) {
	if d.GethBinary == "" {
		d.GethBinary, err = geth.BuildBinary(ctx, d.Output)
	}
	if errors.Is(err, exec.ErrNotFound) {
		return fmt.Errorf("%w; install Go, or pass --geth", err)
	} else if err != nil {
		return err
	}
	d.printer.Print("Starting geth and deploying the L1 contracts.")
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	return d.StartL1(ctx, d.GethBinary)
}

// depositFirstBonds bonds the agents and the first attackers together, so that the start waits for finality only once.
func (d *demo) depositFirstBonds(ctx context.Context, summary protocol.Summary) error {
	err := d.CheckVault(ctx)
	if err == nil && d.Sybil {
		err = d.sendSybilBonds(ctx, summary.ResolvedEpoch+1)
	}
	if err != nil {
		return err
	}
	var accounts []protocol.Address
	for _, process := range d.GetProcesses(deployment.Proposer, deployment.Prover) {
		accounts = append(accounts, process.Signer)
	}
	return d.depositVaultBonds(ctx, accounts...)
}

func (d *demo) sendSybilBonds(ctx context.Context, firstEpoch protocol.Uint64) error {
	var accounts []protocol.Address
	for epoch := firstEpoch; epoch <= firstEpoch+sybilLookahead; epoch++ {
		accounts = append(accounts, adversary.ListSybilAddresses(d.Seed, epoch)...)
	}
	return d.L1.sendBonds(ctx, accounts...)
}

func (d *demo) bondSybilEpoch(ctx context.Context, epoch protocol.Uint64) error {
	err := d.sendSybilBonds(ctx, epoch)
	if err != nil {
		return err
	}
	return d.depositVaultBonds(ctx, adversary.ListSybilAddresses(d.Seed, epoch)...)
}

// followL1 reports each root that reaches L1. It returns once the last requested one has.
func (d *demo) followL1(ctx context.Context, start protocol.Summary) error {
	for count := uint64(1); ; count++ {
		epoch := uint64(start.ResolvedEpoch) + count
		err := service.WaitUntil(ctx, L1Schedule.Interval/4, func() error {
			progress, err := d.L1.Contracts.GetProgress(ctx, nil)
			if err == nil && progress.NextEpoch <= epoch {
				return fmt.Errorf("the root of epoch %d is not on L1", epoch)
			}
			return err
		})
		if err != nil {
			return err
		}
		d.printer.Printf("epoch %d is on L1, where the portal accepts withdrawals against it", epoch)
		if count == d.EpochCount {
			return d.reportVault(ctx)
		}
	}
}

func (d *demo) reportVault(ctx context.Context) error {
	state, stateError := d.L1.Contracts.GetVaultState(ctx)
	if err := errors.Join(stateError, d.CheckVault(ctx)); err != nil {
		return err
	}
	d.printer.Printf("Vault: holds %s, which covers the ledger; %d payouts credited", state.Balance, state.PayoutCount)
	return nil
}
