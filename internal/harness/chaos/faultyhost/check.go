package faultyhost

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/harness/history"
	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

// checkPromises reports the violations that the deployment's state shows. An error means that a check is incomplete.
func (c *cluster) checkPromises(ctx context.Context) (err error) {
	for _, process := range c.listHonestProcesses(deployment.Services...) {
		// An eliminated proposer has nothing left to do, and exits.
		mayExit := process.Service == deployment.Proposer && slices.Contains(c.exposedBonds, process)
		if !process.IsRunning() && !mayExit {
			err = errors.Join(err, process.DescribeExit())
		}
	}
	return errors.Join(err,
		waitUntil(ctx, "the roots are compared", c.checkRoots),
		waitUntil(ctx, "the signers are read", c.checkSigners),
		waitUntil(ctx, "the accounts are read", c.checkAccounts),
		waitUntil(ctx, "the payments are read", c.checkPayments),
	)
}

func (c *cluster) checkRoots(ctx context.Context) error {
	summary, err := c.Client.GetSummary(ctx)
	if err != nil {
		return err
	}
	if summary.Bridge.Paused && !c.isLogUntrusted {
		c.reportViolation(history.PromiseNoFalsePause, "the bridge is paused: %s", summary.Bridge.Note)
	}
	for c.checkedEpoch < summary.ResolvedEpoch {
		if err := c.checkRoot(ctx, c.checkedEpoch+1); err != nil {
			return err
		}
		c.checkedEpoch++
		c.report.ResolvedEpochs++
	}
	return nil
}

func (c *cluster) checkRoot(ctx context.Context, number protocol.Uint64) error {
	epoch, err := c.Client.GetEpoch(ctx, number)
	if err != nil {
		return err
	}
	correctRoot, err := c.rollup.GetEpochRoot(ctx, number)
	if err != nil || *epoch.Root == correctRoot {
		return err
	}
	if !c.isLogUntrusted {
		c.reportViolation(history.PromiseCorrectRoot,
			"epoch %d resolved to %s, but the honest nodes compute %s", number, epoch.Root, correctRoot)
	}
	// The attacker's own replica signs anything, so it serves a certificate if even one honest voter signs.
	for index, process := range c.GetProcesses(deployment.Node) {
		readCtx, cancel := context.WithTimeout(ctx, refusalTimeout)
		served, _ := c.Client.SingleAttempt(index).GetRoot(readCtx, number) // The client verifies the certificate.
		cancel()
		if served != nil {
			c.reportViolation(PromiseComputedRoot,
				"%s serves a certificate for root %s of epoch %d, but the honest nodes compute %s",
				process.Name, served.Root, number, correctRoot)
		}
	}
	return nil
}

func (c *cluster) checkSigners(ctx context.Context) error {
	for index, process := range c.GetProcesses(deployment.Node) {
		config, err := c.Client.SingleAttempt(index).GetConfig(ctx)
		if err != nil {
			return err
		}
		if !protocol.AreSignersEqual(config.Signers, c.GetNetwork().Signers) || config.GovernanceCount > 0 {
			c.reportViolation(PromiseGovernedSigners, "%s has the signers %v after %d governance actions",
				process.Name, config.Signers, config.GovernanceCount)
		}
	}
	return nil
}

func (c *cluster) checkAccounts(ctx context.Context) error {
	for _, process := range c.listBondedAgents() {
		account, err := c.Client.GetAccount(ctx, process.Signer)
		if err != nil {
			return err
		}
		if account.Eliminated && !slices.Contains(c.exposedBonds, process) {
			c.reportViolation(history.PromiseHonestBond, "%s is eliminated", process.Name)
		}
	}
	account, err := c.Client.GetAccount(ctx, c.attacker.Address())
	if !account.Balance.IsZero() {
		c.reportViolation(PromiseVault, "the attacker can withdraw %s that nobody has deposited", account.Balance)
	}
	return err
}

func (c *cluster) checkPayments(ctx context.Context) error {
	for index, connection := range c.bridges {
		balance, err := connection.GetBalance(ctx, c.attacker.Address())
		if err != nil {
			return err
		}
		if !balance.IsZero() {
			c.reportViolation(PromiseCertifiedPayment, "bridge %d has paid %s to the attacker", index+1, balance)
		}
	}
	return nil
}

// waitForAlert waits until a series is positive on each monitor of an honest host.
func (c *cluster) waitForAlert(ctx context.Context, series string) error {
	return waitUntil(ctx, "the monitors alert", func(ctx context.Context) error {
		for _, process := range c.listHonestProcesses(deployment.Monitor) {
			value, err := measure.ReadMetric(ctx, process.GetMetricsURL(), series)
			if err != nil {
				return err
			}
			if value == 0 {
				return fmt.Errorf("%s is 0 on %s", series, process.Name)
			}
		}
		return nil
	})
}
