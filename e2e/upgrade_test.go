package e2e

import (
	"context"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestServicesOfThePreviousVersionWorkUnderTheLatestRules(t *testing.T) {
	u := newUpgrader(t)
	u.createDeployment("")
	require.NoError(t, u.Start(u.ctx, deployment.Services...))
	u.upgradeWorkstation()
	for _, replica := range u.GetProcesses(deployment.Node) {
		u.upgradeProcess(replica)
	}
	u.waitForLatestRules()
	isUpgraded := func(process *devnet.Process) bool { return process.Service == deployment.Node }
	u.restartTogether(u.oldBinary, slices.DeleteFunc(slices.Clone(u.Processes), isUpgraded), func(*devnet.Process) {})

	stopAttack := u.startAttack()
	defer stopAttack()
	u.runOldCommand("withdrawal claim --network . --wait " + u.startWithdrawal().Hex())
	u.waitUntil(func() bool { return u.getSummary().Ledger.EliminatedCount > 0 })
	stopAttack()
	u.requireUnharmed()
	u.requireEachReleasedOnce()
	u.runOldCommand("audit --network . --strict")
}

// This follows docs/runbooks/upgrade.md.
func TestRollingUpgrade(t *testing.T) {
	u := newSerialUpgrader(t)
	u.createDeployment("")
	require.NoError(t, u.Start(u.ctx, deployment.Services...))
	nodes := u.GetProcesses(deployment.Node)
	stopAttack := u.startAttack()
	defer stopAttack()
	stopDeposits := u.startDeposits()
	defer stopDeposits()
	u.runOldCommand("withdrawal claim --network . --wait " + u.startWithdrawal().Hex())

	u.upgradeWorkstation()
	trusted, err := config.LoadTrustedHistory(u.running["bridge-1"].Directory, u.Domain.GenesisHash)
	require.NoError(t, err)
	require.Empty(t, trusted.Deposits)

	// Each version recovers a wiped replica from the other.
	acknowledged := u.startWithdrawal()
	u.upgradeHost(nodes[0].Host)
	u.claimWithdrawal(acknowledged)
	u.restartTogether(devnettest.GetBinary(t), nodes[:1], u.wipeData)
	u.claimWithdrawal(u.startWithdrawal())
	u.upgradeHost(nodes[1].Host)
	u.restartTogether(u.oldBinary, nodes[2:], u.wipeData)
	u.claimWithdrawal(u.startWithdrawal())
	require.EqualValues(t, protocol.RuleVersion4, u.getSummary().RuleVersion)

	oldConfig, err := os.ReadFile(nodes[2].GetConfigPath())
	require.NoError(t, err)
	u.upgradeHost(nodes[2].Host)
	u.waitForLatestRules()
	u.requireOldBinaryRefused(nodes[2], oldConfig)

	eliminatedCount := u.getSummary().Ledger.EliminatedCount
	// The earlier command reports an automatic payment as its manual says for any earlier one.
	output, err := u.tryOldCommand("withdrawal claim --network . --wait " + u.startWithdrawal().Hex())
	if err != nil {
		require.Contains(t, output, "arbiter: already_released")
	}
	u.waitUntil(func() bool { return u.getSummary().Ledger.EliminatedCount > eliminatedCount })
	stopAttack()
	deposits := stopDeposits()
	require.NotEmpty(t, deposits)
	u.waitForEachReplicaToServe()
	u.requireStoredOnEachReplica(t, deposits)
	u.requireUnharmed()
	u.requireEachReleasedOnce()
	require.NotContains(t, u.readLog(nodes[1]), "recovered from its peers")
	for _, command := range []string{"status", "roots", "claims", "ledger", "audit"} {
		u.runOldCommand(command + " --network .")
	}
	u.runCommand("audit --network . --strict")
	u.runCommand("init --dir . --upgrade")
}

// startDeposits runs a stream of deposits. stop returns the acknowledged ones.
func (u *upgrader) startDeposits() (stop func() []protocol.Result) {
	ctx, cancel := context.WithCancel(u.ctx)
	var collector sync.WaitGroup
	var acknowledged []protocol.Result
	collector.Go(func() {
		for result := range u.startDepositWriters(ctx, 3) {
			acknowledged = append(acknowledged, result)
			time.Sleep(10 * time.Millisecond)
		}
	})
	return func() []protocol.Result {
		cancel()
		collector.Wait()
		return acknowledged
	}
}

// requireOldBinaryRefused downgrades a replica under the latest rules, first with its data and then without.
func (u *upgrader) requireOldBinaryRefused(process *devnet.Process, oldConfig []byte) {
	refusal := fmt.Sprint("the cluster is at rule version ", protocol.LatestRuleVersion)
	u.upgradeProcess(process) // It has applied the rise once it is ready.
	require.NoError(u.t, process.Stop())
	require.NoError(u.t, os.WriteFile(process.GetConfigPath(), oldConfig, 0o600))
	process.Command[0] = u.oldBinary
	require.NoError(u.t, process.Start())
	require.ErrorContains(u.t, process.WaitUntilReady(u.ctx), refusal)

	refusalCount := strings.Count(u.readLog(process), refusal)
	u.wipeData(process)
	require.NoError(u.t, process.Start())
	u.waitUntil(func() bool { return strings.Count(u.readLog(process), refusal) > refusalCount })
	u.requireSettled(u.getSummary().ResolvedEpoch + 1)
	require.Error(u.t, process.CheckReadiness(u.ctx))
	require.NoFileExists(u.t, filepath.Join(process.GetDataDirectory(), "manifest"))
	u.upgradeProcess(process)
}

func TestUpgradeWritesEverySettingOfANewDeployment(t *testing.T) {
	const flags = " --l1-chain-id 1337 --l1-url http://127.0.0.1:1" // Nothing here needs an answer from that URL.
	u := newUpgrader(t)
	u.createDeployment(flags)
	require.NoError(t, u.Start(u.ctx, deployment.Node))
	assert.Contains(t, u.runCommand("init --dir . --upgrade"), "executor-1/config.toml")
	assert.NotContains(t, u.runCommand("init --dir . --upgrade"), "config.toml")
	for _, voter := range u.GetProcesses(deployment.Node) {
		require.NoError(t, voter.Stop())
	}
	assert.Contains(t, runFailingArbiter(t, "init", "--dir", u.directory, "--upgrade"), "Start the voters")
	u.requireEverySetting(u.initCommand + flags)
}

// requireEverySetting compares the keys of the upgraded files with those that initCommand writes.
func (u *upgrader) requireEverySetting(initCommand string) {
	t, newDirectory := u.t, u.t.TempDir()
	u.runCommand(strings.Replace(initCommand, "--dir .", "--dir "+newDirectory, 1))
	created, err := deployment.Load(newDirectory)
	require.NoError(t, err)
	for _, instance := range created.Instances {
		upgraded := u.running[instance.Name]
		assert.Subset(t, listSetKeys(t, upgraded.GetConfigPath()), listSetKeys(t, instance.GetConfigPath()))
		if instance.Service == deployment.Node {
			var settings node.Config
			require.NoError(t, config.Decode(upgraded.GetConfigPath(), &settings))
			assert.Equal(t, u.GetNetwork().Signers, settings.Signers)
			require.Len(t, settings.RollupURLs, 1)
			assert.Contains(t, settings.RollupURLs[0], "//"+instance.Host+":")
		}
	}
}

// listSetKeys returns the top-level keys of a configuration file, except those of empty strings and lists.
func listSetKeys(t *testing.T, path string) []string {
	var table map[string]any
	require.NoError(t, config.Decode(path, &table))
	maps.DeleteFunc(table, func(_ string, value any) bool {
		list, isList := value.([]any)
		return value == "" || isList && len(list) == 0
	})
	return slices.Collect(maps.Keys(table))
}
