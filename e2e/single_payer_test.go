package e2e

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/bridge"
	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/harness/knownissue"
	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// custodianHarness is a deployment without a vault, beside an L1.
type custodianHarness struct {
	*bridgeHarness
	chain *l1test.Chain
}

func startCustodianHarness(t *testing.T, services ...deployment.Service) *custodianHarness {
	chain := l1test.StartChain(t)
	options := newQuickOptions()
	options.Counts[deployment.Node] = 1
	network := &harness{Devnet: devnettest.OpenDevnet(t, options), t: t, ctx: chain.Context}
	require.NoError(t, network.Start(network.ctx, services...))
	h := &custodianHarness{bridgeHarness: network.selectBridge(0), chain: chain}
	user, err := h.GetAdminKey(deployment.UserKey).Load()
	require.NoError(t, err)
	chain.SendCall(l1.Call{To: user.Address(), Value: protocol.NewAmount(15e18)})
	return h
}

func (h *custodianHarness) newL1Arguments(arguments ...string) []string {
	return append(append([]string{"l1"}, arguments...), "--network", h.Directory, "--l1-url", h.chain.URL,
		"--keystore", string(h.GetAdminKey(deployment.UserKey).Keystore))
}

// deployAsArbiter4 creates the contracts that the fourth version's `l1 deploy` has allowed for a custodian.
func (h *custodianHarness) deployAsArbiter4() *l1.Contracts {
	user, err := h.GetAdminKey(deployment.UserKey).Load()
	require.NoError(h.t, err)
	contracts, _, err := l1.Deploy(h.ctx, h.chain.NewWallet(user), l1.DeployOptions{
		Domain: h.Domain, Signers: protocol.SignerChange{Signers: h.GetNetwork().Signers},
		PortalBalance: l1test.Ether, WithdrawalDelay: time.Second, ReportCall: func(l1.Call) {},
	})
	require.NoError(h.t, err)
	return contracts
}

// configurePortal restarts the replica with the portal, and returns once that has read L1.
func (h *custodianHarness) configurePortal(portal protocol.Address) {
	replica := h.GetProcesses(deployment.Node)[0]
	require.NoError(h.t, replica.Stop())
	require.NoError(h.t, deployment.EditConfig(replica.Instance, func(c *node.Config) {
		c.Portal, c.L1URL = portal, h.chain.URL
	}))
	require.NoError(h.t, h.Start(h.ctx, deployment.Node))
	h.editNetwork(func(network *config.Network) { network.Portal = portal })
	require.NoError(h.t, service.WaitUntil(h.ctx, 50*time.Millisecond, func() error {
		status, err := h.Client.GetL1Status(h.ctx)
		if err == nil && status.HasProblem(protocol.L1Unavailable) {
			return fmt.Errorf("the replica reports %+v", status.Problems)
		}
		return err
	}))
}

func TestPortalGetsNoRootOfADeploymentWhoseBridgesPay(t *testing.T) {
	const cause = "its bridges pay the withdrawals"
	h := startCustodianHarness(t, settlementServices...)
	require.Contains(t, runFailingArbiter(t, h.newL1Arguments("deploy", "--portal-balance", "10ETH")...), cause)

	contracts := h.deployAsArbiter4()
	hash := h.startWithdrawalTo(protocol.Address{1})
	h.waitForWithdrawal(hash, withdrawal.StateReleased)
	_, err := h.Client.GetTransitions(h.ctx, 1, protocol.MaxTransitionCount)
	require.ErrorContains(t, err, cause)

	h.configurePortal(contracts.Portal.Address)
	_, err = h.Client.GetTransitions(h.ctx, 1, protocol.MaxTransitionCount)
	require.ErrorContains(t, err, cause)
	require.Contains(t, runFailingArbiter(t, h.newL1Arguments("deploy")...), cause)
	require.Contains(t, runFailingArbiter(t, h.newL1Arguments("deploy", "--trial")...), cause)
}

func TestCustodianDeploymentThatHasRelayedRootsKeepsItsPortal(t *testing.T) {
	h := startCustodianHarness(t, deployment.Node, deployment.Rollup, deployment.Proposer)
	contracts := h.deployAsArbiter4()
	h.waitForEvent(protocol.EventResolved, 1)
	root, rootError := h.Client.GetRoot(h.ctx, 1)
	require.NoError(t, rootError)
	voter, err := h.GetInstances(deployment.Node)[0].GetKey().Load()
	require.NoError(t, err)
	first := protocol.NewTransition(h.Domain.GenesisRoot, *root)
	first.Signatures = []protocol.Signature{voter.SignDigest(h.Domain.HashTransition(first))}
	h.chain.SendCall(contracts.NewTransitionsCall(first))
	hash := h.startWithdrawalTo(protocol.Address{1})
	lastEpoch := h.getSummary().SealedEpoch + 2
	h.configurePortal(contracts.Portal.Address)
	runArbiter(t, h.newL1Arguments("deploy")...)

	h.restartBridge()
	h.waitForBridge(func(status bridge.Status) bool { return status.PaidOnL1 && status.Epoch >= lastEpoch })
	transitions, err := h.Client.GetTransitions(h.ctx, 2, protocol.MaxTransitionCount)
	require.NoError(t, err)
	h.chain.SendCall(contracts.NewTransitionsCall(transitions...))
	runArbiter(t, h.newL1Arguments("finalize", hash)...)
	require.Equal(t, protocol.NewAmount(1), h.chain.GetBalance(protocol.Address{1}))
	require.Zero(t, h.getSummary().ReleaseCount)
}

// Known issue unrelayed-custodian.
func TestCustodianDeploymentWhosePortalHasNoRootHasAPayer(t *testing.T) {
	h := startCustodianHarness(t, deployment.Node, deployment.Rollup, deployment.Proposer)
	h.configurePortal(h.deployAsArbiter4().Portal.Address)
	h.restartBridge()
	h.waitForBridge(func(status bridge.Status) bool { return status.PaidOnL1 && status.Epoch >= 1 })
	_, err := h.Client.GetTransitions(h.ctx, 1, protocol.MaxTransitionCount)
	knownissue.ExpectFailure(t, protocol.GetReason(err) == protocol.ReasonUnauthorized,
		"the bridge leaves every withdrawal to a portal for which the voters sign no root")
}

func TestSuccessorKeepsThePayerOfItsChain(t *testing.T) {
	chain := l1test.StartChain(t)
	vaultFlags := " --l1-chain-id 1337 --l1-url " + chain.URL
	withVault := newQuickOptions()
	devnet.EnableL1(&withVault)
	withBridges := devnettest.OpenDevnet(t, newQuickOptions())
	newInitArguments := func(predecessor *devnet.Devnet, directory, flags string) []string {
		return append(strings.Fields("init --anchor-block 0 --anchor-root "+predecessor.Domain.GenesisRoot.Hex()+flags),
			"--dir", directory, "--chain-config", predecessor.GetInstances(deployment.Rollup)[0].GetConfigPath())
	}
	require.Contains(t, runFailingArbiter(t, newInitArguments(withBridges, t.TempDir(), vaultFlags)...),
		"omit --l1-chain-id")
	withPortal := devnettest.OpenDevnet(t, withVault)
	require.Contains(t, runFailingArbiter(t, newInitArguments(withPortal, t.TempDir(), "")...), "pass --l1-chain-id")

	// The successor of block 0 can neither create a second portal, nor open its list to the bridges.
	directory := t.TempDir()
	portOwner := devnettest.OpenDevnet(t, newQuickOptions())
	runArbiter(t, newInitArguments(withPortal, directory,
		fmt.Sprintf("%s --replicas 1 --base-port %d", vaultFlags, portOwner.BasePort))...)
	h := &harness{Devnet: withBridges, t: t, ctx: chain.Context}
	next := &l1Harness{harness: h.attachDeployment(directory)}
	require.NoError(t, next.Start(next.ctx, deployment.Node))
	owner, err := next.GetAdminKey(deployment.L1OwnerKey).Load()
	require.NoError(t, err)
	chain.SendCall(l1.Call{To: owner.Address(), Value: protocol.NewAmount(15e18)})
	next.requireCommandFails("a portal pays",
		next.withAdminKey(deployment.GuardianKey, "bridge", "import", "--none")...)
	next.requireCommandFails("would pay every earlier withdrawal again", next.withAdminKey(deployment.L1OwnerKey,
		"l1", "deploy", "--l1-url", chain.URL, "--portal-balance", "10ETH")...)
	payer, err := new(next.GetEndpoints()).NewClient(
		client.Options{GenesisHash: next.Domain.GenesisHash, Signers: next.GetNetwork().Signers})
	require.NoError(t, err)
	defer payer.Close()
	for _, err := range payer.StreamPayments(next.ctx, 0, client.PaymentCursor{}) {
		require.ErrorContains(t, err, "its portal pays")
	}

	// A custodian's portal from an earlier version is the chain's payer too.
	h.editNetwork(func(network *config.Network) { network.Portal = protocol.Address{1} })
	require.Contains(t, runFailingArbiter(t, newInitArguments(withBridges, t.TempDir(), "")...), "pass --l1-chain-id")
	runArbiter(t, newInitArguments(withBridges, t.TempDir(), vaultFlags)...)
}

func TestSuccessorOfSeveralHostsNeedsToKnowThePayer(t *testing.T) {
	old := t.TempDir()
	runArbiter(t, "init", "--dir", old, "--hosts", "a.example,b.example,c.example")
	loaded, err := deployment.Load(old)
	require.NoError(t, err)
	newInitArguments := func(flags string) []string {
		return strings.Fields(fmt.Sprintf("init --dir %s --anchor-block 0 --anchor-root %s %s",
			t.TempDir(), loaded.Domain.GenesisRoot, flags))
	}
	withConfig := "--chain-config " + loaded.GetInstances(deployment.Rollup)[0].GetConfigPath()
	withVault := withConfig + " --l1-chain-id 1337 --l1-url http://127.0.0.1:1" // init sends no request to it.
	assert.Contains(t, runFailingArbiter(t, newInitArguments(withVault)...), "omit --l1-chain-id")
	runArbiter(t, newInitArguments(withConfig)...)

	// The fourth version's manual adds the portal of a deployment with a custodian to network.toml.
	network := loaded.GetNetwork()
	network.Portal = protocol.Address{1}
	require.NoError(t, config.Save(loaded.GetNetworkPath(), "With a portal.", network))
	assert.Contains(t, runFailingArbiter(t, newInitArguments(withConfig)...), "pass --l1-chain-id")
	assert.Contains(t, runFailingArbiter(t, newInitArguments("")...), "requires --chain-config")
	runArbiter(t, newInitArguments(withVault)...)

	require.NoError(t, os.Remove(loaded.GetNetworkPath()))
	assert.Contains(t, runFailingArbiter(t, newInitArguments(withConfig)...), "shows who pays")
}
