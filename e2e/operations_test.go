package e2e

import (
	"fmt"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/config"
)

// TestOperationsGuide follows docs/operations.md, with a loopback address for each host.
func TestOperationsGuide(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux routes all of 127.0.0.0/8")
	}
	portOwner, directory := startHarness(t, newQuickOptions()), t.TempDir()
	ctx := portOwner.ctx
	runArbiter(t, "init", "--dir", directory, "--hosts", "127.0.0.2,127.0.0.3,127.0.0.4", "--base-port", fmt.Sprint(portOwner.BasePort),
		"--window", "1s", "--epoch-interval", "1s", "--blocks-per-epoch", "60")
	created, err := deployment.Load(directory)
	require.NoError(t, err)
	var processes []*devnet.Process
	for _, instance := range created.Instances {
		if instance.Service == deployment.Proposer || instance.Service == deployment.Prover {
			require.NoError(t, processes[0].WaitUntilReady(ctx))
			runArbiter(t, "deposit", "--network", directory, "--keystore", filepath.Join(directory, "admin", "custodian.json"),
				"--account", instance.Signer.Hex(), "--amount", "1ETH")
		}
		processes = append(processes, startInstance(t, instance))
	}
	for _, process := range processes {
		require.NoError(t, process.WaitUntilReady(ctx))
	}
	assert.Contains(t, runArbiter(t, "status", "--network", directory), "https://127.0.0.4:")
	assert.Contains(t, runFailingArbiter(t, "status", "--rpc-url", processes[0].GetRPCURL()), "x509")
	waitForNextRoot(t, directory)

	// Replace node-1, whose host is lost.
	processes[0].Kill()
	admin := []string{"--peer", processes[1].PeerAddress, "--tls-dir", filepath.Join(directory, "admin", "operator")}
	runArbiter(t, "init", "--dir", directory, "--add-node", "127.0.0.5")
	extended, err := deployment.Load(directory)
	require.NoError(t, err)
	added := startInstance(t, extended.GetInstances(deployment.Node)[3])
	runArbiter(t, append([]string{"member", "add", "--name", added.Name, "--address", added.PeerAddress, "--signer", added.Signer.Hex()}, admin...)...)
	require.NoError(t, added.WaitUntilReady(ctx))
	require.Eventually(t, func() bool {
		return !strings.Contains(runArbiter(t, append([]string{"member", "list"}, admin...)...), "learner")
	}, hangTimeout, 100*time.Millisecond)
	runArbiter(t, append([]string{"member", "remove", "--name", "node-1"}, admin...)...)

	// The new replica's vote and signature now complete a majority.
	require.NoError(t, processes[1].Stop())
	network := extended.GetNetwork()
	network.Signers, network.ArbiterURLs = network.Signers[1:], network.ArbiterURLs[1:]
	require.NoError(t, config.Save(filepath.Join(directory, config.NetworkFileName), "Without node-1.", network))
	waitForNextRoot(t, directory)
}

func startInstance(t *testing.T, instance *deployment.Instance) *devnet.Process {
	process := devnet.NewProcess(instance, devnettest.GetBinary(t), string(instance.Service), "--config", instance.GetConfigPath())
	require.NoError(t, process.Start())
	t.Cleanup(func() {
		devnettest.CheckLogs(t, process)
		assert.NoError(t, process.Stop())
	})
	return process
}

// waitForNextRoot reads the latest root and its successor from arbiter roots --follow, which verifies them.
func waitForNextRoot(t *testing.T, networkPath string) {
	// The subtest ends the command, whose pinned signers become outdated later.
	t.Run("next root", func(t *testing.T) {
		readRoot := followRoots(t, networkPath)
		require.Equal(t, readRoot().Epoch+1, readRoot().Epoch)
	})
}
