package e2e

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/executor"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/config"
)

var upgradedHosts = []string{"127.0.0.2", "127.0.0.3", "127.0.0.4"}

// installFirstRelease creates a deployment on three hosts with the first release, and starts nothing.
func installFirstRelease(t *testing.T) *operator {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux routes all of 127.0.0.0/8")
	}
	portOwner := startHarness(t, newQuickOptions())
	oldBinary := devnettest.GetRelease1Binary(t)
	ctx, cancel := context.WithTimeout(t.Context(), 2*hangTimeout)
	t.Cleanup(cancel)
	o := &operator{harness: harness{t: t, ctx: ctx}, directory: t.TempDir(), running: map[string]*devnet.Process{}}
	output, err := exec.CommandContext(ctx, oldBinary, "init", "--dir", o.directory,
		"--hosts", strings.Join(upgradedHosts, ","), "--base-port", fmt.Sprint(portOwner.BasePort), "--window", "1s",
		"--epoch-interval", "1s", "--blocks-per-epoch", "20", "--blocks-per-segment", "5", "--hold", "0s").CombinedOutput()
	require.NoError(t, err, "%s", output)
	o.reloadManifest()
	for _, process := range o.Processes {
		process.Command[0] = oldBinary
		o.running[process.Name] = process
		t.Cleanup(func() {
			devnettest.CheckLogs(t, process)
			assert.NoError(t, process.Stop())
		})
	}
	return o
}

// The steps are those of "Upgrade from the first release" in docs/operations.md.
func TestUpgradedDeploymentSurvivesTheLossOfItsFirstHostAndOfItsBridgeDisk(t *testing.T) {
	o := installFirstRelease(t)
	require.NoError(t, o.Start(o.ctx, deployment.Services...))
	o.claimWithdrawal(o.startWithdrawal())
	acknowledged := o.startWithdrawal()

	output := o.runCommand("init --dir . --upgrade")
	require.NotContains(t, output, "Not updated")
	require.Contains(t, output, strings.Join(upgradedHosts, ", "))
	for _, host := range upgradedHosts {
		o.upgradeHost(host)
	}
	o.waitUntil(func() bool {
		rules, err := o.Client.GetConfig(o.ctx)
		return err == nil && len(rules.Parameters.Governors) > 0
	})
	o.followSteps(output)
	for _, host := range upgradedHosts[1:] {
		o.followSteps(o.runCommand("init --dir . --add-rollup " + host))
	}
	o.reloadManifest()
	o.waitUntil(func() bool { return o.getSummary().Bridge.Open })

	o.destroyHost(upgradedHosts[0])
	bridge := o.running["bridge-1"]
	bridge.Kill()
	require.NoError(t, os.RemoveAll(bridge.GetDataDirectory()))
	require.NoError(t, bridge.Start())
	require.NoError(t, bridge.WaitUntilReady(o.ctx))
	o.claimWithdrawal(acknowledged)
	o.claimWithdrawal(o.startWithdrawal())
	o.requireEachReleasedOnce()
}

func (o *operator) upgradeHost(host string) {
	for _, process := range o.running {
		if process.Host == host {
			require.NoError(o.t, process.Stop())
			process.Command[0] = devnettest.GetBinary(o.t)
			require.NoError(o.t, process.Start())
		}
	}
	o.waitUntilReady()
}

func TestUpgradeNamesWhatItLacksAndAddsEverySetting(t *testing.T) {
	o := installFirstRelease(t)
	refusal := runFailingArbiter(t, "init", "--dir", o.directory, "--add-rollup", upgradedHosts[1])
	assert.Contains(t, refusal, "--upgrade")

	// The first release's instructions moved each instance's files to its host.
	moved := []string{o.running["node-1"].GetConfigPath(), o.running["bridge-1"].GetConfigPath()}
	for _, path := range moved {
		require.NoError(t, os.Rename(path, path+".moved"))
	}
	refusal = runFailingArbiter(t, "init", "--dir", o.directory, "--upgrade")
	for _, path := range moved {
		assert.Contains(t, refusal, path)
		require.NoError(t, os.Rename(path+".moved", path))
	}

	assert.Contains(t, o.runCommand("init --dir . --upgrade"), "bridge-1/config.toml")
	assert.FileExists(t, string(o.GetAdminKey(deployment.SequencerKey).Keystore))
	var settings executor.Config
	require.NoError(t, config.Decode(o.running["executor-1"].GetConfigPath(), &settings))
	assert.Len(t, settings.ArbiterURLs, len(upgradedHosts))
	assert.NotEmpty(t, settings.ArbiterCA)
	assert.NotContains(t, o.runCommand("init --dir . --upgrade"), "config.toml")
}
