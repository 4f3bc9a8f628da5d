package chaos

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"arbiter/internal/bridge"
	"arbiter/internal/harness/history"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/protocol"
)

// mixedVersionKinds need no simulated disk, which a replica of the previous version does not have.
var mixedVersionKinds = []string{
	"kill", "pause", "partition", "one_way_partition", "quorum_loss", "wiped_disk", "old_disk", "leadership_transfer",
}

// createOldDeployment runs the previous version's init, so that every file starts in that release's format.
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

// requestTransfer makes target the leader. The releases have different admin APIs, so it runs the previous version's
// command until a voter is upgraded.
func (c *cluster) requestTransfer(ctx context.Context, target *host) error {
	isUpgraded := func(voter *host) bool { return voter.Command[0] != c.options.OldBinary }
	if slices.ContainsFunc(c.replicas, isUpgraded) {
		return discardResult(c.admin.TransferLeadership(ctx, target.Name))
	}
	command := exec.CommandContext(ctx, c.options.OldBinary, "member", "transfer", "--name", target.Name,
		"--peer", target.PeerAddress, "--tls-dir", filepath.Dir(string(c.GetOperatorTLS().Cert)))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return nil
}

// upgradeProcesses moves one process at a time to this version, in a random order and with a fault before each. The
// rollup nodes move together, because the two releases replicate the chain differently.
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
	groups := [][]*devnet.Process{i.GetProcesses(deployment.Rollup)}
	for _, process := range i.Processes {
		if process.Service != deployment.Rollup {
			groups = append(groups, []*devnet.Process{process})
		}
	}
	for _, group := range shuffle(i.random, groups) {
		i.injectFault(choose(i.random, faults))
		i.injectFault(fault{kind: "upgrade", inject: func(i *injector) {
			i.upgradeGroup(group, staged, endOldReplica[group[0]])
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

// upgradeGroup restarts processes of one service. endOldReplica is nil unless that is a replica.
func (i *injector) upgradeGroup(group []*devnet.Process, staged devnet.StagedConfigs, endOldReplica func()) {
	if group[0].Service == deployment.Rollup {
		endNoProver := i.beginPeriod(history.PeriodNoProver)
		defer endNoProver()
	}
	for _, process := range group {
		i.logger.Info("upgrading a process", "at", i.recorder.Now(), "name", process.Name)
		i.abortOnError(process.Stop())
		// The other services' new files name the private listeners, which an old replica does not have.
		if process.Service == deployment.Node {
			i.abortOnError(staged.Install(process))
		}
		if process.Service == deployment.Bridge {
			addRollupURLs := func(settings *bridge.Config) { settings.RollupURLs = i.GetNetwork().GetRollupURLs() }
			i.abortOnError(deployment.EditConfig(process.Instance, addRollupURLs))
		}
		process.Command = i.getCommand(process)
	}
	if endOldReplica != nil {
		endOldReplica()
	}
	i.startAll(group...)
	i.waitForRecovery()
}
