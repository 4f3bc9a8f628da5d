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

// Each host is upgraded while users withdraw and deposit, and while a wrong claim is pending.
func TestRollingUpgradeWithL1DuringDisputes(t *testing.T) {
	gethBinary := l1test.GetGethBinary(t)
	u := newUpgrader(t)
	attackers := l1test.NewSigners(4)
	h := u.deployToL1(geth.Node{Binary: gethBinary, Directory: t.TempDir()}, attackers)
	load := h.startL1Load()
	load.waitForPayments()

	u.upgradeWorkstation()
	for index, replica := range u.GetProcesses(deployment.Node) {
		require.EqualValues(t, protocol.RuleVersion4, u.getSummary().RuleVersion)
		u.upgradeHostDuringDispute(h, attackers[index], replica.Host, index == 2)
	}
	u.runDuringDispute(h, attackers[3], func() { u.runCommand("init --dir . --upgrade") })
	u.requireL1Unharmed(h, load)
	u.runCommand("audit --network . --strict")
}

// upgradeHostDuringDispute stops every prover first, because a proof would end the dispute within milliseconds.
// With isLastHost, the rule version also rises during the dispute.
func (u *upgrader) upgradeHostDuringDispute(h *l1Harness, attacker *protocol.Signer, host string, isLastHost bool) {
	provers := u.GetProcesses(deployment.Prover)
	for _, prover := range provers {
		require.NoError(u.t, prover.Stop())
	}
	u.runDuringDispute(h, attacker, func() {
		for _, process := range u.Processes {
			if process.Host == host && process.Service == deployment.Prover {
				require.NoError(u.t, u.staged.Install(process))
				process.Command[0] = devnettest.GetBinary(u.t)
			} else if process.Host == host {
				u.upgradeProcess(process)
			}
		}
		if isLastHost {
			u.waitForLatestRules()
		}
		account, err := u.Client.GetAccount(u.ctx, attacker.Address())
		require.NoError(u.t, err)
		require.EqualValues(u.t, 1, account.PendingProposals)
		for _, prover := range provers {
			require.NoError(u.t, prover.Start())
		}
		u.waitUntilReady()
	})
}

// runDuringDispute calls step once attacker has a wrong claim. It waits for the elimination, and for L1.
func (u *upgrader) runDuringDispute(h *l1Harness, attacker *protocol.Signer, step func()) {
	u.proposeWrongClaim(attacker)
	step()
	u.waitUntil(func() bool {
		account, err := u.Client.GetAccount(u.ctx, attacker.Address())
		return err == nil && account.Eliminated
	})
	h.waitForL1()
}

// requireL1Unharmed ends load, each of whose payments must have been made exactly once.
func (u *upgrader) requireL1Unharmed(h *l1Harness, load *l1Load) {
	u.requireUnharmed()
	load.finishPayments()
	h.waitForL1()
	u.waitUntil(func() bool {
		status, err := u.Client.GetL1Status(u.ctx)
		return err == nil && len(status.Problems) == 0
	})
}

// startL1Chain creates or resumes a chain on which funder has ample ETH.
func (u *upgrader) startL1Chain(node geth.Node, funder *protocol.Signer) *devnet.L1Chain {
	chain, err := devnet.StartL1Chain(u.ctx, node, funder.Address())
	require.NoError(u.t, err)
	u.t.Cleanup(func() { assert.NoError(u.t, chain.Close()) })
	chain.SetSchedule(quickL1Schedule)
	u.environment = []string{"ARBITER_L1_URL=" + chain.URL}
	return chain
}

func (u *upgrader) attachContracts(chain *devnet.L1Chain, funder *protocol.Signer) *l1Harness {
	contracts, err := chain.Client.FindContracts(u.ctx, u.Domain, protocol.Address{})
	require.NoError(u.t, err)
	u.L1 = &devnet.L1{L1Chain: chain, Contracts: contracts}
	return &l1Harness{harness: &u.harness, contracts: contracts, user: funder}
}

const ownerFlags = " --network . --keystore admin/l1-owner.json"

// deployToL1 follows docs/runbooks/l1.md with oldBinary, and also bonds the attackers.
func (u *upgrader) deployToL1(node geth.Node, attackers []*protocol.Signer) *l1Harness {
	funder := protocol.GenerateSigner()
	chain := u.startL1Chain(node, funder)
	sendEther := func(recipient protocol.Address, ether uint64) {
		call := l1.Call{To: recipient, Value: protocol.NewAmount(ether * params.Ether)}
		_, err := chain.Client.NewWallet(funder).Send(u.ctx, call)
		require.NoError(u.t, err)
	}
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
	sendEther(u.Domain.Guardians[0], 1)
	for _, sender := range u.GetProcesses(deployment.Relayer, deployment.Monitor) {
		sendEther(sender.Signer, 1)
	}
	for _, process := range u.Processes {
		if !process.IsRunning() {
			require.NoError(u.t, process.Start())
		}
	}
	u.waitUntilReady()
	return u.attachContracts(chain, funder)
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
