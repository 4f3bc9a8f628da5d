package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
)

func TestReplacedClusterCannotStartAgain(t *testing.T) {
	h := startHarness(t, newQuickOptions(), deployment.Node)
	nodes := h.GetProcesses(deployment.Node)
	for _, process := range nodes {
		process.Kill()
		require.NoError(t, os.Rename(process.GetDataDirectory(), process.GetDataDirectory()+".old"))
	}
	h.restoreCluster(nodes, "--source", nodes[0].GetDataDirectory()+".old", "--no-bridge")
	// The last replica has moved to a new host, so it copies its state from the others.
	require.NoError(t, os.Remove(string(nodes[2].GetKey().Keystore)+".fence"))
	require.NoError(t, h.Start(h.ctx, deployment.Node))

	for _, process := range nodes {
		process.Kill()
		dataDir := process.GetDataDirectory()
		require.NoError(t, os.Rename(dataDir, dataDir+".new"))
		require.NoError(t, os.Rename(dataDir+".old", dataDir))
		require.Contains(t, runFailingArbiter(t, "node", "--config", process.GetConfigPath()), "a restore has replaced")

		// A restored cluster that has run no longer needs its fences.
		require.NoError(t, os.RemoveAll(dataDir))
		require.NoError(t, os.Rename(dataDir+".new", dataDir))
		require.NoError(t, os.Remove(string(process.GetKey().Keystore)+".fence"))
	}
	require.NoError(t, h.Start(h.ctx, deployment.Node))
}

// The steps are those of "Restore with new keys" in docs/runbooks/restore.md.
func TestRestoreOnNewHostsNeedsNewSigners(t *testing.T) {
	o := installDeployment(t)
	nodes := o.GetInstances(deployment.Node)
	o.runCommand("backup --tls-dir admin/operator --output arbiter.backup --peer " + nodes[0].PeerAddress)
	o.claimWithdrawal(o.startWithdrawal())
	for _, process := range o.running {
		process.Kill()
	}
	for _, node := range nodes {
		require.NoError(t, os.Remove(string(node.GetKey().Keystore)+".fence"))
	}
	report := o.runCommand("restore --genesis genesis.toml --source arbiter.backup --no-bridge --output restored")
	require.Contains(t, report, "--replace-signers")
	o.installRestoredDirectories()
	require.NoError(t, os.Remove(filepath.Join(o.directory, "restored")))
	replica := o.running[nodes[0].Name]
	require.NoError(t, replica.Start())
	o.waitUntil(func() bool {
		return strings.Contains(fmt.Sprint(replica.CheckReadiness(o.ctx)), "kept the old signers")
	})
	replica.Kill()

	for _, bridge := range o.GetInstances(deployment.Bridge) {
		record := filepath.Join(o.directory, "record-"+bridge.Name)
		require.NoError(t, os.CopyFS(record, os.DirFS(bridge.GetDataDirectory())))
	}
	o.followRestoreSteps(o.runCommand("init --dir . --replace-signers"), func() {
		o.waitUntilReady()
		o.claimWithdrawal(o.startWithdrawal())
	})
	o.requireEachReleasedOnce()
}
