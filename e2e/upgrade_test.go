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

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/l1"
	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestRollingUpgradeFromTheSecondRelease(t *testing.T) {
	u := newSerialUpgrader(t, devnettest.GetRelease2Binary)
	trusted := u.upgradeUnderLoad(protocol.RuleVersion2)
	require.Len(t, trusted.Roots, 1)
	require.NotEmpty(t, trusted.Deposits)
	u.requireLaterDepositsNeedConfirmation(trusted.Deposits)
}

func TestRollingUpgradeFromTheThirdRelease(t *testing.T) {
	u := newSerialUpgrader(t, devnettest.GetRelease3Binary)
	require.Empty(t, u.upgradeUnderLoad(protocol.RuleVersion3).Deposits)
	u.runCommand("init --dir . --upgrade")
}

func TestServicesOfTheThirdReleaseWorkUnderTheLatestRules(t *testing.T) {
	u := newUpgrader(t, devnettest.GetRelease3Binary)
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

// upgradeUnderLoad creates a deployment, follows "Upgrade" in docs/operations.md, and returns the history that the
// first init --upgrade has recorded.
func (u *upgrader) upgradeUnderLoad(oldRuleVersion protocol.Uint64) config.TrustedHistory {
	t := u.t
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
	acknowledged := u.startWithdrawal()
	u.upgradeRollupNodes()
	u.claimWithdrawal(acknowledged)

	// Each release recovers a wiped replica from the other.
	u.upgradeHost(nodes[0].Host)
	u.restartTogether(devnettest.GetBinary(t), nodes[:1], u.wipeData)
	u.claimWithdrawal(u.startWithdrawal())
	u.upgradeHost(nodes[1].Host)
	u.restartTogether(u.oldBinary, nodes[2:], u.wipeData)
	u.claimWithdrawal(u.startWithdrawal())
	require.Equal(t, oldRuleVersion, u.getSummary().RuleVersion)

	oldConfig, err := os.ReadFile(nodes[2].GetConfigPath())
	require.NoError(t, err)
	u.upgradeHost(nodes[2].Host)
	u.waitForLatestRules()
	u.requireOldReleaseRefused(nodes[2], oldConfig)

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
	return trusted
}

// A faulty host can forge deposits that look like those of the rolling upgrade.
func (u *upgrader) requireLaterDepositsNeedConfirmation(recorded []protocol.Deposit) {
	readTrustedDeposits := func() []protocol.Deposit {
		trusted, err := config.LoadTrustedHistory(u.running["bridge-1"].Directory, u.Domain.GenesisHash)
		require.NoError(u.t, err)
		return trusted.Deposits
	}
	for _, flags := range [][]string{nil, {"--deposit-total", "1wei"}} {
		arguments := append([]string{"init", "--dir", u.directory, "--upgrade"}, flags...)
		require.Contains(u.t, runFailingArbiter(u.t, arguments...), "as --deposit-total")
		require.Equal(u.t, recorded, readTrustedDeposits())
	}

	deposits, err := client.CollectItems(u.ctx, u.Client.GetDeposits, 1)
	require.NoError(u.t, err)
	isSigned := func(deposit protocol.DepositRecord) bool { return deposit.Signature != protocol.Signature{} }
	deposits = slices.DeleteFunc(deposits, isSigned)
	var total protocol.Amount
	for _, deposit := range deposits {
		total, _ = total.Add(deposit.Amount)
	}
	u.runCommand("init --dir . --upgrade --deposit-total " + l1.ToWei(total).String() + "wei")
	require.Len(u.t, readTrustedDeposits(), len(deposits))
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

// requireOldReleaseRefused downgrades a replica under the latest rules, first with its data and then without.
func (u *upgrader) requireOldReleaseRefused(process *devnet.Process, oldConfig []byte) {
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

func TestDataOfTheFirstReleaseOpensInEveryService(t *testing.T) {
	u := newUpgrader(t, devnettest.GetRelease1Binary)
	u.createDeployment("")
	require.NoError(t, u.Start(u.ctx, deployment.Services...))
	stopAttack := u.startAttack()
	defer stopAttack()
	released := u.startWithdrawal()
	u.runOldCommand("withdrawal claim --network . --wait " + released.Hex())
	u.waitUntil(func() bool { return u.getSummary().Ledger.EliminatedCount > 0 })
	stopAttack()
	before := u.getSummary()
	for _, process := range slices.Backward(u.Processes) {
		require.NoError(t, process.Stop())
		process.Command[0] = devnettest.GetBinary(t)
	}
	// These are the only new settings without which a service does not work.
	network := u.GetNetwork()
	added, err := toml.Marshal(node.RootCheckConfig{RollupURLs: network.GetRollupURLs(), Signers: network.Signers})
	require.NoError(t, err)
	for _, voter := range u.GetInstances(deployment.Node) {
		earlier, err := os.ReadFile(voter.GetConfigPath())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(voter.GetConfigPath(), slices.Concat(added, earlier), 0o600))
	}

	for _, process := range u.Processes {
		require.NoError(t, process.Start())
	}
	u.waitForLatestRules()
	u.requireSettled(u.getSummary().SealedEpoch + 1)
	require.GreaterOrEqual(t, u.getSummary().PayoutCount, before.PayoutCount)
	_, err = u.connectUser().Claim(u.ctx, released)
	require.Equal(t, protocol.ReasonAlreadyReleased, protocol.GetReason(err), "%v", err)
	u.runCommand("audit --network .")
}

func TestUpgradeWritesEverySettingOfANewDeployment(t *testing.T) {
	const flags = " --l1-chain-id 1337 --l1-url http://127.0.0.1:1" // Nothing here needs an answer from that URL.
	u := newUpgrader(t, devnettest.GetRelease2Binary)
	u.createDeployment(flags)
	require.NoError(t, u.Start(u.ctx, deployment.Node))
	assert.Contains(t, u.runCommand("init --dir . --upgrade"), "node-1/config.toml")
	assert.NotContains(t, u.runCommand("init --dir . --upgrade"), "config.toml")
	for _, voter := range u.GetProcesses(deployment.Node) {
		require.NoError(t, voter.Stop())
	}
	assert.Contains(t, runFailingArbiter(t, "init", "--dir", u.directory, "--upgrade"), "Start the voters")

	newDirectory := t.TempDir()
	u.runCommand(strings.Replace(u.initCommand, "--dir .", "--dir "+newDirectory, 1) + flags)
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

func TestFirstTrustedHistoryAfterTheThirdReleaseNeedsTheDepositTotal(t *testing.T) {
	thirdBinary := devnettest.GetRelease3Binary(t)
	u := newUpgrader(t, devnettest.GetRelease2Binary)
	u.createDeployment("")
	require.NoError(t, u.Start(u.ctx, deployment.Node))
	require.NoError(t, u.DepositBond(u.ctx, protocol.Address{1}))
	u.oldBinary = thirdBinary
	u.restartTogether(thirdBinary, u.GetProcesses(deployment.Node), func(*devnet.Process) {})
	u.runOldCommand("init --dir . --upgrade")
	require.NoError(t, os.Remove(filepath.Join(u.directory, config.TrustedHistoryName)))
	assert.Contains(t, runFailingArbiter(t, "init", "--dir", u.directory, "--upgrade"), "as --deposit-total")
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

func TestUpgradeNamesWhatADeploymentOfTheFirstReleaseLacks(t *testing.T) {
	secondBinary := devnettest.GetRelease2Binary(t)
	u := newUpgrader(t, devnettest.GetRelease1Binary)
	u.createDeployment("")
	require.NoError(t, u.Start(u.ctx, deployment.Node))
	assert.Contains(t, runFailingArbiter(t, "init", "--dir", u.directory, "--upgrade"), "second release")

	// The first release's guide moved the certificates to their hosts, and the second's did not copy them back.
	holders := []*devnet.Process{u.running["node-1"], u.running["executor-1"], u.running["prover-1"]}
	for _, holder := range holders {
		path := string(holder.GetTLS().Cert)
		require.NoError(t, os.Rename(path, path+".moved"))
	}
	u.oldBinary = secondBinary
	u.runOldCommand("init --dir . --upgrade")
	refusal := runFailingArbiter(t, "init", "--dir", u.directory, "--upgrade")
	for _, holder := range holders {
		path := string(holder.GetTLS().Cert)
		assert.Contains(t, refusal, path+" is absent: copy it back from "+holder.Host)
		require.NoError(t, os.Rename(path+".moved", path))
	}
	u.runCommand("init --dir . --upgrade")
	u.runCommand("certificate renew --ca-dir admin/ca --holder-dir " + holders[0].Directory)
}
