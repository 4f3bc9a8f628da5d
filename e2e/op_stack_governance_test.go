package e2e

import (
	"encoding/json"
	"fmt"
	"math/big"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/reconcile"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys/keystest"
	"arbiter/protocol"
)

const (
	stockGameType = uint32(1)
	// governedWithdrawalWei is above a finalizer's default min_value.
	governedWithdrawalWei = params.Ether / 50
)

// governedChain is an op-geth chain whose portal, lockbox, registry and guardian Safe are test doubles of the current
// OP Stack's, and the operator of a deployment on three hosts that settles it.
type governedChain struct {
	*operator
	chain *l1Harness
	stack *l1test.Stack
	safe  l1test.Double
	// factoryOwner is not the deployment's L1 owner.
	factoryOwner *l1.Wallet
	contracts    *l1.Contracts
}

// The steps are those of docs/runbooks/op-stack.md and docs/runbooks/keys.md. No service restarts, and no user sends an
// L1 transaction.
func TestOpStackPaysWithExternalKeysThroughADisputeAndItsChainsUpgrades(t *testing.T) {
	token, kms, failingKMS := keystest.NewToken(t), keystest.StartKMS(t), keystest.StartKMS(t)
	g := startGovernedChain(t)
	g.initOnThreeHosts(func(name string) string {
		switch name {
		case "node-1", "executor-1", "relayer-1", "governor-1":
			return token.CreateKey(name, "secp256k1")
		case "node-3", "executor-3", "relayer-2", "monitor-1":
			return failingKMS.CreateKey()
		}
		return kms.CreateKey()
	})
	kms.Delay.Store(int64(signerLatency))
	requireNoKeyOnDisk(t, g.directory)
	g.settleDisputeInTrial()
	first := g.startWithdrawal(0)

	var monitorKeys []config.Path
	for _, monitor := range g.GetInstances(deployment.Monitor) {
		monitorKeys = append(monitorKeys, monitor.GetKey().Keystore)
	}
	modules := g.getHarness().createDeputyModules(g.stack, g.safe, monitorKeys...)
	g.safe.Call("setModules", modules)
	g.attachPortal()
	g.requirePayment(first)
	g.requireRootOnL1(1)

	g.payThroughUpgrade(1, g.stack.ReplaceLockbox)
	g.payThroughUpgrade(2, func() {
		g.stack.MigratePortal()
		g.repairPortal(protocol.L1FactoryReplaced)
	})
	g.payThroughUpgrade(3, func() {
		g.safe.Call("execute", g.stack.Registry.Address, bindings.Registry.PackSetRespectedGameType(stockGameType))
		g.repairPortal(protocol.L1NotRespected)
	})
	g.waitUntilReady()
	g.runCommand("audit --network . --strict")

	// One signer's outage stops a voter, an executor, a relayer and a monitor, but neither payments nor the pause.
	failingKMS.IsSilent.Store(true)
	g.requirePayment(g.startWithdrawal(4))
	g.runCommand("bridge pause --network . --keystore admin/guardian.json")
	g.getHarness().waitUntilPortalIsPaused()

	// The audit names a monitor without a module, and a module without a monitor.
	g.safe.Call("setModules", modules[:1])
	require.Contains(t, g.runCommand("init --dir . --remove monitor-1"), "DeputyPauseModule")
	var details []string
	for _, difference := range g.listDifferences() {
		if difference.Subject == reconcile.SubjectPausers {
			details = append(details, difference.Detail)
		}
	}
	require.Len(t, details, 2)
	require.Contains(t, details[0], g.running["monitor-1"].Signer.Hex()+" can still pause")
	require.Contains(t, details[1], g.running["monitor-2"].Signer.Hex()+" cannot pause")
	requireNoKeyOnDisk(t, g.directory)
}

func startGovernedChain(t *testing.T) *governedChain {
	g := &governedChain{chain: startOpStackHarness(t, newOpStackOptions())}
	portal := g.chain.contracts.Portal.Address
	g.chain.sendAsUser(l1.Call{To: portal, Value: protocol.NewAmount(params.Ether), MinimumGas: 1_000_000})
	g.operator, _ = newSerialOperator(t)
	g.environment = []string{"ARBITER_L1_URL=" + g.chain.L1.URL}
	g.factoryOwner = g.chain.newOwnerWallet()
	g.stack = l1test.UpgradeStack(g.ctx, t, g.factoryOwner, g.chain.contracts)
	g.stack.ReplaceLockbox()
	g.safe = g.stack.InstallSafe()
	g.safe.Call("execute", g.stack.Registry.Address, bindings.Registry.PackSetRespectedGameType(stockGameType))
	g.chain.waitForCheckpoints(g.chain.rollup, 1)
	return g
}

// initOnThreeHosts gives each instance and each admin the external key that createKey returns.
func (g *governedChain) initOnThreeHosts(createKey func(name string) string) {
	g.initWithExternalKeys(fmt.Sprintf("init --dir . --hosts 127.0.0.2,127.0.0.3,127.0.0.4 --base-port %d "+
		"--rollup-urls %s --l2-urls %s --window 2s --blocks-per-epoch 8 --blocks-per-segment 4 --finalizers 1",
		g.chain.BasePort, strings.Join(g.chain.L2.RollupURLs, ","), g.chain.L2.Nodes[0].GetURL()), createKey)
	g.editNetwork(func(network *config.Network) { network.L1URL = g.chain.L1.URL }) // For outsiders.
	g.rollup = g.connectRollup(g.chain.L2.RollupURLs...)
	owner, err := g.GetAdminKey(deployment.L1OwnerKey).Open(g.ctx, nil)
	require.NoError(g.t, err)
	g.chain.sendAsUser(l1.Call{To: owner.Address(), Value: protocol.NewAmount(15 * params.Ether)})
}

// getHarness gives the helpers of a devnet this deployment.
func (g *governedChain) getHarness() *l1Harness {
	network := *g.Devnet
	network.L1 = g.chain.L1
	h := g.harness
	h.Devnet = &network
	return &l1Harness{harness: &h, contracts: g.contracts, user: g.chain.user}
}

// settleDisputeInTrial starts every service. An outsider claims a wrong root for epoch 1 before any agent runs.
func (g *governedChain) settleDisputeInTrial() {
	g.startInstances(func(instance *deployment.Instance) bool { return instance.Service == deployment.Node })
	g.waitUntilReady()
	g.runCommand("l1 deploy --network . --keystore admin/l1-owner.json --trial")
	g.startInstances(func(instance *deployment.Instance) bool { return !isAgentInstance(instance) })
	g.runCommand("apply --network .")
	attacker := g.getHarness().newOutsider()
	attacker.runCommand("l1", "deposit", "--amount", "1ETH", "--wait")
	g.waitForEvent(protocol.EventSealed, 1)
	attacker.proposeWrongClaim()
	g.startInstances(isAgentInstance)
	require.Equal(g.t, attacker.address, g.waitForEvent(protocol.EventEliminated, 1).Account)
	g.requireSettled(1)
}

// attachPortal runs `l1 deploy`, has the Safe and the factory's owner send the printed calls, and runs it again.
func (g *governedChain) attachPortal(flags ...string) {
	line := "l1 deploy --network . --keystore admin/l1-owner.json " + strings.Join(flags, " ")
	output, err := g.newCommand(line + " --json").Output()
	require.Error(g.t, err)
	var plan struct{ RemainingCalls []l1.AuthorizedCall }
	require.NoError(g.t, json.Unmarshal(output, &plan), "%s", output)
	require.NotEmpty(g.t, plan.RemainingCalls)
	for _, call := range plan.RemainingCalls {
		if call.From == g.safe.Address {
			call.Call = g.safe.NewCall("execute", call.To, []byte(call.Data))
		}
		_, err := g.factoryOwner.Send(g.ctx, call.Call)
		require.NoError(g.t, err)
	}
	g.runCommand(line)
	g.contracts, err = g.chain.L1.Client.FindContracts(g.ctx, g.Domain, protocol.Address{})
	require.NoError(g.t, err)
}

func (g *governedChain) repairPortal(problem protocol.L1ProblemKind) {
	g.getHarness().requirePortalProblem(problem)
	g.attachPortal("--reattach")
}

// payThroughUpgrade requires the payment of a withdrawal that the finalizer has proven before the upgrade.
func (g *governedChain) payThroughUpgrade(index byte, upgrade func()) {
	const secondsPerDay = 24 * 60 * 60
	g.stack.Registry.Call("setFinalityDelay", big.NewInt(secondsPerDay))
	started := g.startWithdrawal(index)
	g.waitUntil(func() bool {
		state, err := g.contracts.GetWithdrawalState(g.ctx, started.Hash)
		return err == nil && state.TimeLeftMs != nil
	})
	require.Zero(g.t, g.chain.getL1Balance(started.Target).Sign())
	upgrade()
	g.stack.Registry.Call("setFinalityDelay", new(big.Int))
	g.requirePayment(started)
}

type startedWithdrawal struct {
	withdrawal.Status
	Target protocol.Address
}

func (g *governedChain) startWithdrawal(index byte) startedWithdrawal {
	target := protocol.Address{0xaa, index}
	return startedWithdrawal{Target: target, Status: runClientCommand[withdrawal.Status](&g.harness,
		g.chain.withAdminKey(deployment.UserKey, "withdrawal", "start", "--target", target.Hex(),
			"--amount", fmt.Sprint(int64(governedWithdrawalWei), "wei"), "--timeout", "1m")...)}
}

func (g *governedChain) requirePayment(started startedWithdrawal) {
	g.getHarness().waitForL1Balance(started.Target, governedWithdrawalWei)
	status := runClientCommand[withdrawal.Status](&g.harness, "withdrawal", "status", started.TransactionHash.Hex())
	require.Equal(g.t, withdrawal.StateFinalized, status.State)
}

// requireRootOnL1 is for the first factory, whose only games are the deployment's.
func (g *governedChain) requireRootOnL1(epoch protocol.Uint64) {
	expected, err := g.rollup.GetEpochRoot(g.ctx, epoch)
	require.NoError(g.t, err)
	games, err := l1.Read(g.ctx, g.contracts.Factory,
		bindings.Factory.PackFindLatestGames(l1.GetGameType(g.Domain), big.NewInt(int64(epoch-1)), big.NewInt(1)),
		bindings.Factory.UnpackFindLatestGames)
	require.NoError(g.t, err)
	require.EqualValues(g.t, expected, games[0].RootClaim)
}
