package e2e

import (
	"maps"
	"regexp"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestPauseEndsBeforeAndAfterTheReplacementOfALostVoter(t *testing.T) {
	const guardianFlags = " --network . --keystore admin/guardian.json"
	o := installDeployment(t)
	lostHost := o.running["bridge-2"].Host
	connection, err := bridge.NewClient(o.running["bridge-1"].GetRPCURL())
	require.NoError(t, err)
	resumeAfter := func(step func()) {
		o.runCommand("bridge pause" + guardianFlags)
		o.waitUntil(func() bool {
			status, err := connection.GetStatus(o.ctx)
			return err == nil && status.Control.Paused
		})
		hash := o.startWithdrawal()
		step()
		o.runCommand("bridge resume" + guardianFlags)
		o.waitForAutomaticRelease(hash)
	}
	resumeAfter(func() { o.destroyHost(lostHost) })
	resumeAfter(func() {
		o.followSteps(o.runCommand("init --dir . --replace-host " + lostHost + "=127.0.0.5"))
		o.reloadManifest()
	})
	o.requireEachReleasedOnce()
}

// The deployment follows the previous version's docs/l1.md, and the test is its relayer.
func TestCustodianOfThePreviousVersionKeepsItsPortalThroughAnUpgradeAndAReplacement(t *testing.T) {
	gethBinary := l1test.GetGethBinary(t)
	u, funder := newUpgrader(t), protocol.GenerateSigner()
	u.createDeployment("")
	chain := u.startL1Chain(geth.Node{Binary: gethBinary, Directory: t.TempDir()}, funder)
	owner, err := u.GetAdminKey(deployment.UserKey).Load()
	require.NoError(t, err)
	wallet := chain.Client.NewWallet(funder)
	_, err = wallet.Send(u.ctx, l1.Call{To: owner.Address(), Value: protocol.NewAmount(15 * params.Ether)})
	require.NoError(t, err)
	require.NoError(t, u.Start(u.ctx, deployment.Node))
	output, err := u.tryOldCommand("l1 deploy --json --network . --keystore admin/user.json --portal-balance 10ETH")
	require.NoError(t, err, output)
	portal := common.HexToAddress(regexp.MustCompile(`"portal": *"(\w+)"`).FindStringSubmatch(output)[1])
	setKeys := func(path string, added map[string]any) {
		var keys map[string]any
		require.NoError(t, config.Decode(path, &keys))
		maps.Copy(keys, added)
		require.NoError(t, config.Save(path, "With a portal.", keys))
	}
	setKeys(u.GetNetworkPath(), map[string]any{"portal": portal})
	for _, instance := range u.GetInstances(deployment.Bridge) {
		setKeys(instance.GetConfigPath(), map[string]any{"portal": portal})
	}
	u.restartTogether(u.oldBinary, u.GetProcesses(deployment.Node), func(voter *devnet.Process) {
		setKeys(voter.GetConfigPath(), map[string]any{"portal": portal, "l1_url": chain.URL})
	})
	require.NoError(t, u.Start(u.ctx, deployment.Services...))
	contracts, err := chain.Client.FindContracts(u.ctx, u.Domain, portal)
	require.NoError(t, err)
	relayRoots := func() {
		var transitions []protocol.Transition
		progress, err := contracts.GetProgress(u.ctx, nil)
		require.NoError(t, err)
		lastEpoch := u.getSummary().SealedEpoch + 1
		u.waitUntil(func() bool {
			transitions, err = u.Client.GetTransitions(u.ctx, protocol.Uint64(progress.NextEpoch), 0)
			return err == nil && len(transitions) > 0 && transitions[len(transitions)-1].Epoch >= lastEpoch
		})
		_, err = wallet.Send(u.ctx, contracts.NewTransitionsCall(transitions...))
		require.NoError(t, err)
	}
	relayRoots()
	u.upgradeWorkstation()
	for _, voter := range u.GetProcesses(deployment.Node) {
		u.upgradeHost(voter.Host)
	}
	u.waitForLatestRules()
	relayRoots()
	require.Zero(t, u.getSummary().ReleaseCount)

	// A voter without these keys would sign no transition.
	u.runCommand("init --dir . --replace-host 127.0.0.4=127.0.0.5")
	u.reloadManifest()
	for _, voter := range u.GetInstances(deployment.Node) {
		var settings node.Config
		require.NoError(t, config.Decode(voter.GetConfigPath(), &settings))
		require.Equal(t, portal, settings.Portal, voter.Name)
		require.Equal(t, chain.URL, settings.L1URL, voter.Name)
	}
}
