package e2e

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/harness/adversary"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// upgradeHarness is a deployment that the first release created. Each process starts with that release's binary.
type upgradeHarness struct {
	*harness
	oldBinary string
}

func startUpgradeHarness(t *testing.T) *upgradeHarness {
	portOwner := startHarness(t, newQuickOptions())
	h := &upgradeHarness{oldBinary: devnettest.GetRelease1Binary(t)}
	ctx, cancel := context.WithTimeout(t.Context(), 2*hangTimeout)
	t.Cleanup(cancel)
	h.harness = &harness{t: t, ctx: ctx}
	directory := t.TempDir()
	output, err := exec.CommandContext(ctx, h.oldBinary, "init", "--dir", directory,
		"--base-port", fmt.Sprint(portOwner.BasePort), "--window", "5s", "--epoch-interval", "1s", "--hold", "0s",
		"--blocks-per-epoch", "60", "--blocks-per-segment", "10", "--proof-cost", "10ms").CombinedOutput()
	require.NoError(t, err, "%s", output)
	h.Devnet, err = devnet.Attach(directory)
	require.NoError(t, err)
	t.Cleanup(func() {
		devnettest.CheckLogs(t, h.Processes...)
		assert.NoError(t, h.Close())
	})
	for _, process := range h.Processes {
		process.Command[0] = h.oldBinary
	}
	h.rollup, err = opstack.NewClient(h.GetNetwork().RollupURL, &h.Domain.Genesis)
	require.NoError(t, err)
	t.Cleanup(h.rollup.Close)
	require.NoError(t, h.Start(ctx, deployment.Services...))
	return h
}

func TestRollingUpgradeFromTheFirstRelease(t *testing.T) {
	h := startUpgradeHarness(t)
	nodes := h.GetProcesses(deployment.Node)
	stopLoad := h.startLoad()
	defer stopLoad()
	released, unreleased := h.startOldWithdrawal(), h.startOldWithdrawal()
	h.requireOldCommand("withdrawal", "claim", "--wait", released)

	// Each release recovers a wiped replica from the other, and a downgrade is possible until the last upgrade.
	h.upgradeProcess(nodes[0])
	h.restartProcess(nodes[0], h.oldBinary, func() {})
	require.NotContains(t, h.readLog(nodes[0]), "recovered from its peers")
	h.restartProcess(nodes[0], devnettest.GetBinary(t), func() { h.wipeData(nodes[0]) })
	h.upgradeServices(deployment.Prover, deployment.Monitor)
	h.upgradeProcess(nodes[1])
	h.restartProcess(nodes[2], h.oldBinary, func() { h.wipeData(nodes[2]) })
	h.requireSettled(h.getSummary().SealedEpoch + 1)
	require.Less(t, h.getSummary().RuleVersion, protocol.Uint64(protocol.RuleVersion2))

	h.upgradeProcess(nodes[2])
	h.waitForRules(func(rules protocol.Rules) bool { return rules.RuleVersion == protocol.LatestRuleVersion })
	h.requireOldReleaseRefused(nodes[2])
	h.upgradeServices(deployment.Rollup, deployment.Executor, deployment.Proposer)
	h.appointRoles()
	h.upgradeServices(deployment.Bridge)

	eliminatedCount := h.getSummary().Ledger.EliminatedCount
	h.requireSettled(h.getSummary().SealedEpoch + 3)
	require.Greater(t, h.getSummary().Ledger.EliminatedCount, eliminatedCount)
	acknowledged := stopLoad()
	require.NotEmpty(t, acknowledged)
	h.requireStoredOnEachReplica(t, acknowledged)
	for _, process := range nodes {
		require.NotContains(t, h.readLog(process), "diverged")
	}
	require.NotContains(t, h.readLog(nodes[1]), "recovered from its peers")
	for _, agent := range h.GetProcesses(deployment.Proposer, deployment.Prover) {
		account, err := h.Client.GetAccount(h.ctx, agent.Signer)
		require.NoError(t, err)
		require.False(t, account.Eliminated, agent.Name)
	}

	output, err := h.newOldCommand("withdrawal", "claim", released).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), string(bridge.ReasonAlreadyReleased))
	h.requireOldCommand("withdrawal", "claim", "--wait", unreleased)
	for _, command := range []string{"status", "claims", "ledger", "audit"} {
		h.requireOldCommand(command)
	}
	runArbiter(t, "audit", "--network", h.Directory)
}

// startLoad runs a Sybil attack and a stream of deposits. stop returns the acknowledged deposits.
func (h *upgradeHarness) startLoad() (stop func() []protocol.Result) {
	ctx, cancel := context.WithCancel(h.ctx)
	var group sync.WaitGroup
	var acknowledged []protocol.Result
	group.Go(func() {
		for result := range h.startDepositWriters(ctx, 3) {
			acknowledged = append(acknowledged, result)
			time.Sleep(10 * time.Millisecond)
		}
	})
	getCheckpoints := func(ctx context.Context, epoch protocol.Uint64) ([]protocol.Hash, error) {
		epochs, err := h.rollup.GetCheckpoints(ctx, epoch, 1)
		return slices.Concat(epochs...), err
	}
	options := adversary.SybilOptions{Arbiter: h.Client, Custodian: h.Custodian, GetCheckpoints: getCheckpoints}
	group.Go(func() { adversary.RunSybil(ctx, options) })
	return func() []protocol.Result {
		cancel()
		group.Wait()
		return acknowledged
	}
}

func (h *upgradeHarness) upgradeServices(services ...deployment.Service) {
	for _, process := range h.GetProcesses(services...) {
		h.upgradeProcess(process)
	}
}

// upgradeProcess also changes the metadata of every file, as a container runtime does when it mounts a volume.
func (h *upgradeHarness) upgradeProcess(process *devnet.Process) {
	h.restartProcess(process, devnettest.GetBinary(h.t), func() {
		require.NoError(h.t, exec.CommandContext(h.ctx, "chown", "-R", strconv.Itoa(os.Getuid()), process.Directory).Run())
	})
	h.requireOldCommand("roots")
	h.requireOldCommand("deposit", "--keystore", string(h.GetAdminKey(deployment.CustodianKey).Keystore),
		"--account", protocol.Address{1}.Hex(), "--amount", "1ETH")
}

func (h *upgradeHarness) restartProcess(process *devnet.Process, binary string, whileStopped func()) {
	require.NoError(h.t, process.Stop())
	whileStopped()
	process.Command[0] = binary
	require.NoError(h.t, process.Start())
	require.NoError(h.t, process.WaitUntilReady(h.ctx))
}

func (h *upgradeHarness) wipeData(process *devnet.Process) {
	require.NoError(h.t, os.RemoveAll(process.GetDataDirectory()))
}

func (h *upgradeHarness) readLog(process *devnet.Process) string {
	log, err := os.ReadFile(process.LogPath)
	require.NoError(h.t, err)
	return string(log)
}

// requireOldReleaseRefused downgrades a replica under rule version 2, first with its data and then without.
func (h *upgradeHarness) requireOldReleaseRefused(process *devnet.Process) {
	h.restartProcess(process, devnettest.GetBinary(h.t), func() {}) // It has applied the rise once it is ready.
	require.NoError(h.t, process.Stop())
	process.Command[0] = h.oldBinary
	require.NoError(h.t, process.Start())
	require.ErrorContains(h.t, process.WaitUntilReady(h.ctx), "format version is 2")
	h.wipeData(process)
	require.NoError(h.t, process.Start())
	require.Eventually(h.t, func() bool {
		return strings.Contains(h.readLog(process), "the cluster is at rule version 2")
	}, hangTimeout, 50*time.Millisecond)
	h.requireSettled(h.getSummary().ResolvedEpoch + 1)
	require.Error(h.t, process.CheckReadiness(h.ctx))
	require.NoFileExists(h.t, filepath.Join(process.GetDataDirectory(), "manifest"))
	h.upgradeProcess(process)
}

// appointRoles names governors in each replica's configuration, who then appoint the roles of rule version 2.
func (h *upgradeHarness) appointRoles() {
	runArbiter(h.t, "init", "--dir", h.Directory, "--upgrade")
	upgraded, err := deployment.Load(h.Directory)
	require.NoError(h.t, err)
	h.upgradeServices(deployment.Node)
	rules := h.waitForRules(func(rules protocol.Rules) bool { return len(rules.Parameters.Governors) > 0 })
	parameters := rules.Parameters
	for _, agent := range h.GetProcesses(deployment.Proposer, deployment.Prover) {
		parameters.Vanguards = append(parameters.Vanguards, agent.Signer)
	}
	parameters.Bridges = []protocol.Address{upgraded.GetInstances(deployment.Bridge)[0].Signer}
	parameters.FallbackWindowMs = protocol.Uint64(time.Hour.Milliseconds())
	action := &protocol.Governance{Number: rules.GovernanceCount + 1, Change: &parameters}
	var governor *protocol.Signer
	for number := range int(parameters.GovernorThreshold) {
		governor, err = h.GetAdminKey(deployment.GetGovernorKeyName(number + 1)).Load()
		require.NoError(h.t, err)
		action.Signatures = append(action.Signatures, governor.SignDigest(h.Domain.HashGovernance(action)))
	}
	_, err = h.Client.SignAndSubmit(h.ctx, governor, &protocol.Submission{Governance: action})
	require.NoError(h.t, err)
	h.waitForRules(func(rules protocol.Rules) bool { return len(rules.Parameters.Bridges) > 0 })
}

func (h *upgradeHarness) waitForRules(condition func(protocol.Rules) bool) protocol.Rules {
	for ; ; time.Sleep(50 * time.Millisecond) {
		config, err := h.Client.GetConfig(h.ctx)
		require.NoError(h.t, err)
		if condition(config.Rules) {
			return config.Rules
		}
	}
}

func (h *upgradeHarness) newOldCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(h.ctx, h.oldBinary, append(arguments, "--json", "--network", h.Directory)...)
	command.Env = append(os.Environ(), "ARBITER_TIMEOUT="+hangTimeout.String())
	return command
}

// requireOldCommand returns the standard output of a client command of the first release.
func (h *upgradeHarness) requireOldCommand(arguments ...string) []byte {
	h.t.Helper()
	var stderr strings.Builder
	command := h.newOldCommand(arguments...)
	command.Stderr = &stderr
	output, err := command.Output()
	require.NoError(h.t, err, "%q: %s%s", arguments, output, &stderr)
	return output
}

func (h *upgradeHarness) startOldWithdrawal() string {
	var started struct {
		Hash protocol.Hash `json:"withdrawalHash"`
	}
	output := h.requireOldCommand("withdrawal", "start", "--amount", "5 gwei", "--target", protocol.Address{1}.Hex(),
		"--keystore", string(h.GetAdminKey(deployment.UserKey).Keystore))
	require.NoError(h.t, json.Unmarshal(output, &started))
	return started.Hash.Hex()
}
