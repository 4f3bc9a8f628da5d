package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"arbiter/internal/harness/history"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/protocol"
)

// mixedVersionKinds need no simulated disk, which a replica of the previous version does not have.
var mixedVersionKinds = []string{
	"kill", "pause", "partition", "one_way_partition", "quorum_loss", "wiped_disk", "old_disk", "leadership_transfer",
}

// createOldDeployment runs the previous version's init, so that every file starts in that version's format.
func createOldDeployment(ctx context.Context, options Options) error {
	timing := options.getTiming()
	created, err := devnet.Initialize(ctx, options.OldBinary, options.Directory, map[string]any{
		"seed":     options.Seed,
		"replicas": options.ReplicaCount, "rollup-nodes": 3, "provers": 2, "executors": 2, "executor-slots": 2,
		"proof-cost": proofCost, "validity": options.provesValidity(), "hold": bridgeHold,
		"window": timing.window, "epoch-interval": timing.epochInterval,
		"blocks-per-epoch": segmentCount * timing.blocksPerSegment, "blocks-per-segment": timing.blocksPerSegment,
	})
	if err != nil {
		return err
	}
	return created.Close()
}

// getCommand returns the command that runs a process in this version.
func (c *cluster) getCommand(process *devnet.Process) []string {
	program := []string{c.options.Binary, string(process.Service)}
	if process.Service == deployment.Node {
		program = c.options.HostCommand
	}
	return slices.Concat(program, []string{"--config", process.GetConfigPath()})
}

// upgradeProcesses moves one process at a time to this version, in a random order and with a fault before each.
func (i *injector) upgradeProcesses() {
	staged, err := i.StageConfigs(func() error {
		_, err := i.Upgrade()
		return err
	})
	if err != nil {
		i.abortOnError(err)
		return
	}
	faults := selectFaults(replicaFaults, &i.options, mixedVersionKinds...)
	endOldReplica := map[*devnet.Process]func(){}
	for _, voter := range i.replicas {
		endOldReplica[voter.Process] = i.beginPeriod(history.PeriodOldReplica, voter)
	}
	for _, process := range shuffle(i.random, slices.Clone(i.Processes)) {
		i.injectFault(choose(i.random, faults))
		i.injectFault(fault{kind: "upgrade", inject: func(i *injector) {
			i.upgradeProcess(process, staged, endOldReplica[process])
		}})
		i.sleepBetween(0, time.Second)
	}
	i.waitUntil(func(ctx context.Context) error {
		summary, err := i.Client.GetSummary(ctx)
		if err == nil && summary.RuleVersion < protocol.LatestRuleVersion {
			return fmt.Errorf("the upgraded cluster still has rule version %d", summary.RuleVersion)
		}
		return err
	})
}

// upgradeProcess restarts process with its new file. endOldReplica is nil unless that is a replica.
func (i *injector) upgradeProcess(process *devnet.Process, staged devnet.StagedConfigs, endOldReplica func()) {
	i.logger.Info("upgrading a process", "at", i.recorder.Now(), "name", process.Name)
	i.abortOnError(process.Stop())
	i.abortOnError(staged.Install(process))
	process.Command = i.getCommand(process)
	if endOldReplica != nil {
		endOldReplica()
	}
	i.startAll(process)
	i.waitForRecovery()
}
