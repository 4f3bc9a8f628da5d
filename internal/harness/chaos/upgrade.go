package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"time"

	"arbiter/internal/harness/history"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/protocol"
)

// mixedVersionKinds need no simulated disk, which a replica of the previous release does not have.
var mixedVersionKinds = []string{
	"kill", "pause", "partition", "one_way_partition", "quorum_loss", "wiped_disk", "old_disk", "leadership_transfer",
}

// createOldDeployment runs the previous release's init, so that every file starts in that release's format.
func createOldDeployment(ctx context.Context, options Options) error {
	// This deployment only finds a free block of ports.
	placeholder, err := devnet.Open(options.Binary, options.Directory, devnet.DefaultOptions())
	if err != nil {
		return err
	}
	if err := os.RemoveAll(options.Directory); err != nil {
		return errors.Join(err, placeholder.Close())
	}
	timing := options.getTiming()
	command := exec.CommandContext(ctx, options.OldBinary, "init")
	for flag, value := range map[string]any{
		"dir": options.Directory, "base-port": placeholder.BasePort, "seed": options.Seed,
		"replicas": options.ReplicaCount, "provers": 2, "executors": 2, "executor-slots": 2,
		"proof-cost": proofCost, "validity": options.provesValidity(), "hold": bridgeHold,
		"window": timing.window, "epoch-interval": timing.epochInterval,
		"blocks-per-epoch": segmentCount * timing.blocksPerSegment, "blocks-per-segment": timing.blocksPerSegment,
	} {
		command.Args = append(command.Args, fmt.Sprintf("--%s=%v", flag, value))
	}
	output, err := command.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("%s init: %w: %s", options.OldBinary, err, output)
	}
	return errors.Join(err, placeholder.Close())
}

// getCommand returns the command that runs a process in this release.
func (c *cluster) getCommand(process *devnet.Process) []string {
	program := []string{c.options.Binary, string(process.Service)}
	if process.Service == deployment.Node {
		program = c.options.HostCommand
	}
	return slices.Concat(program, []string{"--config", process.GetConfigPath()})
}

func (c *cluster) getFirstGovernors() *protocol.FirstGovernors {
	first := &protocol.FirstGovernors{Threshold: 2}
	for _, governor := range c.governors {
		first.Governors = append(first.Governors, governor.Address())
	}
	slices.SortFunc(first.Governors, protocol.Address.Cmp)
	return first
}

// upgradeProcesses moves one process at a time to this release, in a random order and with a fault before each. Once
// the rule version has risen, the first governors appoint the agents as vanguards.
func (i *injector) upgradeProcesses() {
	i.governors = i.seed.Derive("governors").NewIdentities(3)
	faults := selectFaults(replicaFaults, &i.options, mixedVersionKinds...)
	endOldReplica := map[*devnet.Process]func(){}
	for _, voter := range i.replicas {
		endOldReplica[voter.Process] = i.beginPeriod(history.PeriodOldReplica, voter)
	}
	// Under rule version 1, an upgraded bridge pays only if its record has a root.
	i.waitForEpoch(2)
	for _, process := range shuffle(i.random, i.Processes) {
		i.injectFault(choose(i.random, faults))
		i.injectFault(fault{kind: "upgrade", inject: func(i *injector) {
			i.upgradeProcess(process, endOldReplica[process])
		}})
		i.sleepBetween(0, time.Second)
	}
	i.appointVanguards()
}

func (i *injector) upgradeProcess(process *devnet.Process, endOldReplica func()) {
	i.logger.Info("upgrading a process", "at", i.recorder.Now(), "name", process.Name)
	if process.Service == deployment.Rollup {
		endNoProver := i.beginPeriod(history.PeriodNoProver)
		defer endNoProver()
	}
	i.abortOnError(process.Stop())
	if process.Service == deployment.Node {
		endOldReplica()
		first := i.getFirstGovernors()
		addresses, err := json.Marshal(first.Governors)
		const nextKey = "\nrpc_listen = "
		settings := fmt.Sprintf("\ngovernors = %s\ngovernor_threshold = %d", addresses, first.Threshold)
		i.abortOnError(errors.Join(err, replaceInConfig(process, nextKey, settings+nextKey)))
	}
	process.Command = i.getCommand(process)
	i.startAll(process)
	i.waitForRecovery()
}

func (i *injector) appointVanguards() {
	i.waitUntil(func(ctx context.Context) error {
		summary, err := i.Client.GetSummary(ctx)
		if err == nil && summary.GovernanceCount == 0 {
			return fmt.Errorf("the upgraded cluster has rule version %d and no governors", summary.RuleVersion)
		}
		return err
	})
	change := i.submitChange(func(parameters *protocol.Parameters) {
		for _, agent := range i.listBondedAgents() {
			parameters.Vanguards = append(parameters.Vanguards, agent.Signer)
		}
		parameters.Vanguards = i.options.Vanguards.GetAddresses(parameters.Vanguards)
	})
	i.waitForArbiterTime(change.EffectiveMs)
}
