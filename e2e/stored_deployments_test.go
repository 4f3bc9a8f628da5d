package e2e

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestStoredDeploymentOfArbiter4UpgradesAllAtOnce(t *testing.T) {
	u := storedArbiter4.extract(t)
	u.upgradeStoppedDeployment()
	u.requireStoredDeploymentWorks()
	u.runCommand("audit --network . --strict")
}

func TestStoredDeploymentOfArbiter3UpgradesAllAtOnce(t *testing.T) {
	u := storedArbiter3.extract(t)
	u.upgradeStoppedDeployment()
	u.requireStoredDeploymentWorks()
	u.runCommand("audit --network . --strict")
}

func TestStoredDeploymentOfArbiter2UpgradesAllAtOnce(t *testing.T) {
	u := storedArbiter2.extract(t)
	u.upgradeStoppedDeployment()
	u.requireEverySetting(u.initCommand)
	u.requireStoredDeploymentWorks()
	u.runCommand("audit --network . --strict")
}

func TestStoredDeploymentThatArbiter2RestoredUpgradesAllAtOnce(t *testing.T) {
	u := storedAfterRestore.extract(t)
	for _, process := range u.GetProcesses(deployment.Bridge) {
		u.wipeData(process)
	}
	u.upgradeStoppedDeployment()
	u.requireStoredDeploymentWorks()
	u.runCommand("roots 1 --network .")
	require.Contains(t, u.runCommand("audit --network ."), "no checkpoints link it")
}

// requireStoredDeploymentWorks requires that nothing is lost or paid twice, also after the loss of a rollup node.
func (u *upgrader) requireStoredDeploymentWorks() {
	u.requireStoredAnswers()
	nodes := u.GetProcesses(deployment.Rollup)
	for _, hash := range u.withdrawals {
		u.waitForAutomaticRelease(hash)
	}
	u.requireUnharmed()
	u.requireEachReleasedOnce()
	nodes[1].Kill()
	included := u.withdrawAtRollupNode(nodes[0])
	u.requireRollupHistory([]*devnet.Process{nodes[0], nodes[2]}, included)
	u.waitForAutomaticRelease(included.Withdrawal.Hash())
	require.NoError(u.t, nodes[1].Start())
	require.NoError(u.t, nodes[1].WaitUntilReady(u.ctx))
}

// A faulty host can forge deposits that look like those from before rule version 3.
func TestStoredDepositsWithoutASignatureNeedConfirmation(t *testing.T) {
	u := storedArbiter2.extract(t)
	u.runFailingUpgrade()
	require.NoError(t, u.Start(u.ctx, deployment.Node, deployment.Rollup))
	loadHistory := func() config.TrustedHistory {
		trusted, err := config.LoadTrustedHistory(u.running["bridge-1"].Directory, u.Domain.GenesisHash)
		require.NoError(t, err)
		return trusted
	}
	for _, flags := range [][]string{nil, nil, {"--deposit-total", "1wei"}} {
		require.Contains(t, u.runFailingUpgrade(flags...), "as --deposit-total")
		require.Empty(t, loadHistory().Deposits)
	}
	u.recordTrustedHistory()
	require.Len(t, loadHistory().Deposits, len(u.loadStoredAnswers().Deposits))
}

func TestStoredBackupsOfEveryVersionRestore(t *testing.T) {
	for _, stored := range []storedDeployment{storedWithLaterFiles, storedArbiter2, storedArbiter3, storedArbiter4} {
		t.Run(stored.name, func(t *testing.T) {
			u := stored.extract(t)
			u.runFailingUpgrade()
			u.runCommand(u.getRestoreCommand() + " --keep-signers") // Only arbiter 4 has written fences.
			u.installRestoredDirectories()
			require.NoError(t, u.Start(u.ctx, deployment.Node, deployment.Rollup, deployment.Proposer))
			u.waitForLatestRules()
			u.waitUntil(func() bool { return int(u.getSummary().ResolvedEpoch) > len(u.loadStoredAnswers().Roots) })
			u.requireStoredAnswers()
		})
	}
}

func TestStoredDataOfArbiter1OpensInEveryService(t *testing.T) {
	u := storedArbiter1.extract(t)
	assert.Contains(t, u.runFailingUpgrade(), "second version")
	// These are the only new settings without which a service does not work.
	network := u.GetNetwork()
	added, err := toml.Marshal(node.RootCheckConfig{RollupURLs: network.GetRollupURLs(), Signers: network.Signers})
	require.NoError(t, err)
	for _, voter := range u.GetInstances(deployment.Node) {
		earlier, err := os.ReadFile(voter.GetConfigPath())
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(voter.GetConfigPath(), append(added, earlier...), 0o600))
	}
	u.startProcesses(deployment.Services...)
	u.waitForLatestRules()
	u.requireSettled(u.getSummary().SealedEpoch + 1)
	u.requireStoredAnswers()
	u.waitForClaimOutcome(u.withdrawals[0], protocol.ReasonAlreadyReleased)
	u.waitForClaimOutcome(u.withdrawals[1], protocol.ReasonRecordIncomplete)
	u.runCommand("audit --network .")
}

// waitForClaimOutcome repeats a claim only while the bridges are starting.
func (u *upgrader) waitForClaimOutcome(hash protocol.Hash, expected protocol.Reason) {
	u.t.Helper()
	u.waitForOutcomeOf(u.connectUser(), hash, expected)
}

func (u *upgrader) waitForOutcomeOf(user *withdrawal.Client, hash protocol.Hash, expected protocol.Reason) {
	u.t.Helper()
	u.waitUntil(func() bool {
		_, err := user.Claim(u.ctx, hash)
		require.Error(u.t, err)
		return protocol.GetReason(err) == expected
	})
}

func TestStoredDeploymentOfArbiter1GainsFollowersAndABridge(t *testing.T) {
	u := storedWithLaterFiles.extract(t)
	u.requireAbsentCertificatesNamed()
	u.copyFirstGovernors()
	u.upgradeStoppedDeployment()
	first := u.running["bridge-1"]
	u.waitForClaimOutcome(u.withdrawals[0], protocol.ReasonAlreadyReleased)
	u.waitForClaimOutcome(u.withdrawals[1], protocol.ReasonRecordIncomplete)

	// The strict audit objects to the layout until each host has a rollup node.
	addInstance := func(flag string) {
		u.runSteps(strings.ReplaceAll(u.runCommand("init --dir . "+flag), " --strict", ""))
	}
	addInstance("--add-bridge 127.0.0.3")
	u.reloadManifest()
	second := u.running["bridge-2"]
	u.waitUntil(func() bool { return u.getSummary().PendingChangeCount == 0 })
	network, err := config.LoadNetwork(u.directory)
	require.NoError(t, err)
	network.BridgeURL, network.BridgeURLs = second.GetRPCURL(), nil
	secondUser, err := withdrawal.Connect(u.ctx, network)
	require.NoError(t, err)
	defer secondUser.Close()
	u.waitForOutcomeOf(secondUser, u.withdrawals[1], protocol.ReasonRecordIncomplete)
	require.Error(t, second.CheckReadiness(u.ctx))

	require.NoError(t, first.Stop())
	key := first.GetKey()
	u.runCommand("bridge import --network . --from-bridge " + first.GetConfigPath() +
		" --keystore " + string(key.Keystore) + " --password-file " + string(key.PasswordFile))
	require.NoError(t, first.Start())
	u.waitForAutomaticRelease(u.withdrawals[1])
	// An import pays nothing, so the new bridge credits only the second withdrawal.
	for process, expected := range map[*devnet.Process]uint64{first: 2, second: 1} {
		connection, err := bridge.NewClient(process.GetRPCURL())
		require.NoError(t, err)
		u.waitUntil(func() bool {
			balance, err := connection.GetBalance(u.ctx, operatorPayee)
			return err == nil && balance == protocol.NewAmount(expected)
		})
	}
	for _, hash := range u.withdrawals {
		u.waitForClaimOutcome(hash, protocol.ReasonAlreadyReleased)
		u.waitForOutcomeOf(secondUser, hash, protocol.ReasonAlreadyReleased)
	}

	for _, replica := range u.GetProcesses(deployment.Node)[1:] {
		addInstance("--add-rollup " + replica.Host)
	}
	u.reloadManifest()
	before := u.withdrawAtRollupNode(u.running["rollup-1"])
	u.running["rollup-1"].Kill()
	followers := []*devnet.Process{u.running["rollup-2"], u.running["rollup-3"]}
	after := u.withdrawAtRollupNode(followers[0])
	u.requireRollupHistory(followers, before, after)
	u.waitForEvent(protocol.EventSealed, u.Domain.EpochOfBlock(after.BlockNumber))
	u.requireStoredAnswers()
	u.runCommand("certificate renew --ca-dir admin/ca --holder-dir " + u.running["node-1"].Directory)
}

// copyFirstGovernors copies them from a replica's configuration to network.toml, as the changelog says.
func (u *upgrader) copyFirstGovernors() {
	var settings node.Config
	var network map[string]any
	path := filepath.Join(u.directory, config.NetworkFileName)
	require.NoError(u.t, config.Decode(u.running["node-1"].GetConfigPath(), &settings))
	require.NoError(u.t, config.Decode(path, &network))
	network["governors"], network["governor_threshold"] = settings.Governors, settings.GovernorThreshold
	require.NoError(u.t, config.Save(path, "With the first governors.", network))
}

// The guide of arbiter 1 moved the certificates to their hosts, and that of arbiter 2 did not copy them back.
func (u *upgrader) requireAbsentCertificatesNamed() {
	holders := []*devnet.Process{u.running["node-1"], u.running["executor-1"], u.running["prover-1"]}
	for _, holder := range holders {
		path := string(holder.GetTLS().Cert)
		require.NoError(u.t, os.Rename(path, path+".moved"))
	}
	refusal := u.runFailingUpgrade()
	for _, holder := range holders {
		path := string(holder.GetTLS().Cert)
		assert.Contains(u.t, refusal, path+" is absent: copy it back from "+holder.Host)
		require.NoError(u.t, os.Rename(path+".moved", path))
	}
}

func TestStoredContractsOfArbiter2GetANewRelayUnderLoad(t *testing.T) {
	l1test.GetGethBinary(t) // The build does not count against the timeout.
	u := storedWithL1.extract(t)
	user, err := u.GetAdminKey(deployment.UserKey).Load()
	require.NoError(t, err)
	h := u.attachContracts(u.startL1Chain(storedWithL1.getL1Node(u), user), user)
	u.upgradeStoppedDeployment()
	u.waitUntilReady()
	attacker := protocol.GenerateSigner()
	u.runCommand("l1 deposit --wait --amount 1ETH --account " + attacker.Address().Hex() + ownerFlags)
	load := u.attachContracts(u.L1.L1Chain, user).startL1Load()
	load.waitForPayments()
	const oldRelayFinding = "accepts roots of different forks"
	require.Contains(t, u.runCommand("audit --network ."), oldRelayFinding)

	// No service restarts, and the users keep the addresses that they have.
	u.runDuringDispute(h, attacker, func() {
		u.runCommand("l1 deploy" + ownerFlags)
		*h = *u.attachContracts(u.L1.L1Chain, user)
		require.True(t, h.contracts.IsChained)
	})
	u.requireL1Unharmed(h, load)
	require.NotContains(t, u.runCommand("audit --network ."), oldRelayFinding)
	u.requireStoredAnswers()
}
