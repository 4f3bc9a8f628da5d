package e2e

import (
	"fmt"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func TestL1DeploymentOfTheSecondReleaseUpgradesUnderLoad(t *testing.T) {
	gethBinary := l1test.GetGethBinary(t)
	u := newUpgrader(t, devnettest.GetRelease2Binary)
	attackers := l1test.NewSigners(4)
	h := u.deployToL1(gethBinary, attackers)
	load := h.startL1Load()
	load.waitForPayments()

	u.upgradeWorkstation()
	u.upgradeRollupNodes()
	runDuringDispute := func(index int, step func()) {
		u.proposeWrongClaim(attackers[index])
		step()
		u.waitUntil(func() bool { return int(u.getSummary().Ledger.EliminatedCount) > index })
		h.waitForL1()
	}
	for index, replica := range u.GetProcesses(deployment.Node) {
		runDuringDispute(index, func() { u.upgradeHost(replica.Host) })
	}
	u.waitForLatestRules()
	const oldRelayFinding = "accepts roots of different forks"
	require.Contains(t, u.runCommand("audit --network ."), oldRelayFinding)

	// No service restarts, and the users keep the addresses that they have.
	runDuringDispute(3, func() {
		u.runCommand("l1 deploy --network . --keystore admin/l1-owner.json")
		contracts, err := u.L1.Client.FindContracts(u.ctx, u.Domain, protocol.Address{})
		require.NoError(t, err)
		require.True(t, contracts.IsChained)
		h = &l1Harness{harness: h.harness, contracts: contracts}
	})
	u.requireUnharmed()
	load.finishPayments()
	h.waitForL1()
	require.NotContains(t, u.runCommand("audit --network ."), oldRelayFinding)
	u.waitUntil(func() bool {
		status, err := u.Client.GetL1Status(u.ctx)
		return err == nil && len(status.Problems) == 0
	})
}

// deployToL1 follows the earlier version's docs/l1.md with that release, and also bonds the attackers.
func (u *upgrader) deployToL1(gethBinary string, attackers []*protocol.Signer) *l1Harness {
	const ownerFlags = " --network . --keystore admin/l1-owner.json"
	funder := protocol.GenerateSigner()
	chain, err := devnet.StartL1Chain(u.ctx, geth.Node{Binary: gethBinary, Directory: u.t.TempDir()}, funder.Address())
	require.NoError(u.t, err)
	u.t.Cleanup(func() { assert.NoError(u.t, chain.Close()) })
	chain.SetSchedule(quickL1Schedule)
	sendEther := func(recipient protocol.Address, ether uint64) {
		call := l1.Call{To: recipient, Value: protocol.NewAmount(ether * params.Ether)}
		_, err := chain.Client.NewWallet(funder).Send(u.ctx, call)
		require.NoError(u.t, err)
	}
	u.environment = []string{"ARBITER_L1_URL=" + chain.URL}
	u.createDeployment(fmt.Sprint("--l1-chain-id ", geth.ChainID))
	owner, err := u.GetAdminKey(deployment.L1OwnerKey).Load()
	require.NoError(u.t, err)
	sendEther(owner.Address(), 10) // the portal
	sendEther(owner.Address(), 10) // bonds and gas
	require.NoError(u.t, u.Start(u.ctx, deployment.Node))
	u.runOldCommand("l1 deploy --portal-balance 10ETH --withdrawal-delay 1s" + ownerFlags)

	for _, attacker := range attackers {
		u.runOldCommand("l1 deposit --amount 1ETH --account " + attacker.Address().Hex() + ownerFlags)
	}
	for _, agent := range u.GetProcesses(deployment.Proposer, deployment.Prover) {
		u.runOldCommand("l1 deposit --wait --amount 1ETH --account " + agent.Signer.Hex() + ownerFlags)
	}
	for _, sender := range u.GetProcesses(deployment.Relayer, deployment.Monitor) {
		sendEther(sender.Signer, 1)
	}
	for _, process := range u.Processes {
		if !process.IsRunning() {
			require.NoError(u.t, process.Start())
		}
	}
	u.waitUntilReady()
	contracts, err := chain.Client.FindContracts(u.ctx, u.Domain, protocol.Address{})
	require.NoError(u.t, err)
	u.L1 = &devnet.L1{L1Chain: chain, Contracts: contracts}
	return &l1Harness{harness: &u.harness, contracts: contracts, user: funder}
}

// proposeWrongClaim repeats its proposal until an epoch is open to it.
func (u *upgrader) proposeWrongClaim(attacker *protocol.Signer) {
	checkpoints := make([]protocol.Hash, u.Domain.SegmentCount())
	checkpoints[0] = protocoltest.GenerateHash()
	u.waitUntil(func() bool {
		proposal := &protocol.Propose{Parent: u.getSummary().ResolvedClaimID, Checkpoints: checkpoints}
		_, err := u.Client.SignAndSubmit(u.ctx, attacker, &protocol.Submission{Propose: proposal})
		return err == nil
	})
}
