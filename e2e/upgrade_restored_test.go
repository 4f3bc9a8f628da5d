package e2e

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
)

func TestClusterThatTheSecondReleaseRestoredUpgradesAllAtOnce(t *testing.T) {
	u := newUpgrader(t, devnettest.GetRelease2Binary)
	u.createDeployment("")
	require.NoError(t, u.Start(u.ctx, deployment.Services...))
	nodes := u.GetProcesses(deployment.Node)
	u.requireSettled(1)
	u.runOldCommand("backup --tls-dir admin/operator --output arbiter.backup --peer " + nodes[0].PeerAddress)
	u.requireSettled(u.getSummary().SealedEpoch + 1)
	u.runOldCommand("withdrawal claim --network . --wait " + u.startWithdrawal().Hex())
	for _, process := range u.Processes {
		require.NoError(t, process.Stop())
	}
	restore := "restore --genesis genesis.toml --source arbiter.backup --output restored"
	for _, bridge := range u.GetProcesses(deployment.Bridge) {
		restore += " --bridge " + bridge.GetDataDirectory()
	}
	u.runOldCommand(restore)
	u.installRestoredDirectories()
	require.NoError(t, u.Start(u.ctx, deployment.Services...))
	require.Contains(t, u.runCommand("audit --network ."), "no checkpoints link it")

	u.upgradeWorkstation()
	u.restartTogether(devnettest.GetBinary(t), u.Processes, func(process *devnet.Process) {
		require.NoError(t, u.staged.Install(process))
		if process.Service == deployment.Bridge {
			u.wipeData(process)
		}
	})
	u.waitForLatestRules()
	u.claimWithdrawal(u.startWithdrawal())
	u.requireEachReleasedOnce()
	u.runCommand("roots 1 --network .")
}

func (o *operator) installRestoredDirectories() {
	for _, node := range o.GetInstances(deployment.Node) {
		require.NoError(o.t, os.RemoveAll(node.GetDataDirectory()))
		require.NoError(o.t, os.Rename(filepath.Join(o.directory, "restored", node.Name), node.GetDataDirectory()))
	}
}
