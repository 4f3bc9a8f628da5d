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

func TestL1DeploymentOfTheSecondReleaseUpgradesAndKeepsItsContracts(t *testing.T) {
	gethBinary := l1test.GetGethBinary(t)
	u := newUpgrader(t, devnettest.GetRelease2Binary)
	attackers := []*protocol.Signer{protocol.GenerateSigner(), protocol.GenerateSigner(), protocol.GenerateSigner()}
	h := u.deployToL1(gethBinary, attackers)
	withdrawal := u.startWithdrawal()
	u.requireSettled(1)
	h.waitForL1()

	u.upgradeWorkstation()
	u.upgradeRollupNodes()
	for index, replica := range u.GetProcesses(deployment.Node) {
		u.proposeWrongClaim(attackers[index])
		u.upgradeHost(replica.Host)
		u.waitUntil(func() bool { return int(u.getSummary().Ledger.EliminatedCount) > index })
		h.waitForL1()
	}
	u.waitForLatestRules()
	u.requireUnharmed()
	h.waitForL1()
	u.runCommand("l1 finalize --network . --keystore admin/l1-owner.json " + withdrawal.Hex())
	require.EqualValues(t, 1, h.getL1Balance(operatorPayee).Int64())
	u.runCommand("audit --network .")
}

// deployToL1 follows the earlier release's docs/l1.md with that release, and also bonds the attackers.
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
	sendEther(owner.Address(), 18)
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
	return &l1Harness{harness: &u.harness, contracts: contracts}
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
