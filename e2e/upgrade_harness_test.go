package e2e

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/protocol"
)

// upgrader is the operator of a deployment that an earlier version created. Each process starts with oldBinary.
type upgrader struct {
	*operator
	oldBinary string
	// initCommand has created the deployment, on three hosts.
	initCommand string
	staged      devnet.StagedConfigs
}

func newUpgrader(t *testing.T) *upgrader {
	u := &upgrader{oldBinary: devnettest.GetPreviousBinary(t)} // The build does not count against the timeout.
	u.operator, u.initCommand = newOperator(t)
	return u
}

// newSerialUpgrader is for a test that needs every core. The earlier version has no race detector, so its replicas
// accept a load that the upgraded ones can't apply on shared cores.
func newSerialUpgrader(t *testing.T) *upgrader {
	u := &upgrader{oldBinary: devnettest.GetPreviousBinary(t)}
	u.operator, u.initCommand = newSerialOperator(t)
	return u
}

// createDeployment starts nothing.
func (u *upgrader) createDeployment(flags string) {
	u.runOldCommand(u.initCommand + " " + flags)
	u.attachProcesses()
}

// attachProcesses gives each instance of the directory a stopped process of oldBinary.
func (u *upgrader) attachProcesses() {
	u.reloadManifest()
	for _, process := range u.Processes {
		process.Command[0] = u.oldBinary
		u.running[process.Name] = process
		u.t.Cleanup(func() {
			devnettest.CheckLogs(u.t, process)
			assert.NoError(u.t, process.Stop())
		})
	}
}

// runOldCommand is runCommand with the earlier version.
func (u *upgrader) runOldCommand(line string) {
	u.t.Helper()
	output, err := u.tryOldCommand(line)
	require.NoError(u.t, err, "arbiter %s: %s", line, output)
}

func (u *upgrader) tryOldCommand(line string) (string, error) {
	command := exec.CommandContext(u.ctx, u.oldBinary, strings.Fields(line)...)
	command.Dir = u.directory
	command.Env = slices.Concat(os.Environ(), []string{fmt.Sprint("ARBITER_TIMEOUT=", hangTimeout)}, u.environment)
	output, err := command.CombinedOutput()
	return string(output), err
}

// upgradeWorkstation runs init --upgrade, whose files reach a process only with its new binary.
func (u *upgrader) upgradeWorkstation() {
	var err error
	u.staged, err = u.StageConfigs(func() error {
		assert.NotContains(u.t, u.runCommand("init --dir . --upgrade"), "Not updated")
		return nil
	})
	require.NoError(u.t, err)
}

// upgradeHost upgrades one process at a time.
func (u *upgrader) upgradeHost(host string) {
	for _, process := range u.Processes {
		if process.Host == host {
			u.upgradeProcess(process)
		}
	}
}

// upgradeProcess also changes the metadata of every file, as a container runtime does when it mounts a volume.
func (u *upgrader) upgradeProcess(process *devnet.Process) {
	u.restartTogether(devnettest.GetBinary(u.t), []*devnet.Process{process}, func(*devnet.Process) {
		require.NoError(u.t, u.staged.Install(process))
		owner := strconv.Itoa(os.Getuid())
		require.NoError(u.t, exec.CommandContext(u.ctx, "chown", "-R", owner, process.Directory).Run())
	})
}

func (u *upgrader) restartTogether(binary string, processes []*devnet.Process, whileStopped func(*devnet.Process)) {
	for _, process := range processes {
		require.NoError(u.t, process.Stop())
		whileStopped(process)
		process.Command[0] = binary
		require.NoError(u.t, process.Start())
	}
	for _, process := range processes {
		require.NoError(u.t, process.WaitUntilReady(u.ctx))
	}
}

func (u *upgrader) wipeData(process *devnet.Process) {
	require.NoError(u.t, os.RemoveAll(process.GetDataDirectory()))
}

func (u *upgrader) readLog(process *devnet.Process) string {
	log, err := os.ReadFile(process.LogPath)
	require.NoError(u.t, err)
	return string(log)
}

func (u *upgrader) waitForLatestRules() {
	u.waitUntil(func() bool { return u.getSummary().RuleVersion == protocol.LatestRuleVersion })
}

// waitForEachReplicaToServe ends at each replica's first answer, whatever its content. The fastest replicas set the
// rate of a load, so a slower one can have a backlog after it, and answers "recovering" until it has applied that.
func (u *upgrader) waitForEachReplicaToServe() {
	deadline := time.Now().Add(20 * time.Second)
	for index := range u.GetProcesses(deployment.Node) {
		replica := u.Client.SingleAttempt(index)
		require.NoError(u.t, replica.Connect(u.ctx))
		u.waitUntil(func() bool {
			_, err := replica.GetSummary(u.ctx)
			if err != nil {
				require.ErrorContains(u.t, err, "has not caught up with a majority")
				require.True(u.t, time.Now().Before(deadline), "replica %d keeps its backlog", index)
			}
			return err == nil
		})
	}
}

// requireUnharmed requires that epochs still settle, that each voter checks them, and that no honest bond was lost.
func (u *upgrader) requireUnharmed() {
	u.requireSettled(u.getSummary().SealedEpoch + 1)
	for index, process := range u.GetProcesses(deployment.Node) {
		require.NotContains(u.t, u.readLog(process), "diverged")
		u.waitUntil(func() bool {
			status, err := u.Client.SingleAttempt(index).GetStatus(u.ctx)
			return err == nil && status.RootCheck.ConfirmedEpoch > 0 && status.RootCheck.Problem == ""
		})
	}
	for _, agent := range u.GetProcesses(deployment.Proposer, deployment.Prover) {
		account, err := u.Client.GetAccount(u.ctx, agent.Signer)
		require.NoError(u.t, err)
		require.False(u.t, account.Eliminated, agent.Name)
	}
	require.False(u.t, u.getSummary().Bridge.Paused)
}
