package e2e

import (
	"bytes"
	"errors"
	"fmt"
	"math/big"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/protocol"
)

// faultyL1Node is one replica's own view of L1.
type faultyL1Node struct {
	isDown atomic.Bool
	// finalizesAtOnce makes the node report its latest block as finalized.
	finalizesAtOnce atomic.Bool
	// redirectsDeposits makes the node report attackerAccount instead of depositorAccount.
	redirectsDeposits atomic.Bool
	// readCount counts the replica's reads of the vault.
	readCount atomic.Int64
}

var (
	depositorAccount = protocol.Address(bytes.Repeat([]byte{0x11}, 20))
	attackerAccount  = protocol.Address(bytes.Repeat([]byte{0x22}, 20))
)

func (h *l1Harness) startFaultyL1Node(replica *devnet.Process) *faultyL1Node {
	faults := new(faultyL1Node)
	url := l1test.StartProxy(h.t, h.L1.URL, func(request []byte, forward l1test.Handler) []byte {
		defer faults.readCount.Add(1)
		switch {
		case faults.isDown.Load():
			return nil
		case faults.finalizesAtOnce.Load():
			return forward(bytes.ReplaceAll(request, []byte("finalized"), []byte("latest")))
		case faults.redirectsDeposits.Load():
			return bytes.ReplaceAll(forward(request), []byte(depositorAccount.Hex()[2:]),
				[]byte(attackerAccount.Hex()[2:]))
		}
		return forward(request)
	})
	require.NoError(h.t, deployment.EditConfig(replica.Instance, func(c *node.Config) { c.L1URL = url }))
	return faults
}

// waitForL1Reads waits until each replica has completed at least two rounds, of up to two requests each.
func (h *l1Harness) waitForL1Reads(nodes ...*faultyL1Node) {
	for _, l1Node := range nodes {
		l1Node.readCount.Store(0)
	}
	for _, l1Node := range nodes {
		h.waitUntilNoError(func() error {
			if l1Node.readCount.Load() < 6 {
				return errors.New("a replica does not read its L1 node")
			}
			return nil
		})
	}
}

func TestL1DepositIsCreditedOnlyOnceAMajoritySawItFinalized(t *testing.T) {
	h := startL1Harness(t, newQuickOptions())
	nodes := map[*devnet.Process]*faultyL1Node{}
	for _, replica := range h.GetProcesses(deployment.Node) {
		nodes[replica] = h.startFaultyL1Node(replica)
	}
	require.NoError(t, h.Start(h.ctx, deployment.Node))
	leader, err := h.FindLeader(h.ctx)
	require.NoError(t, err)
	leaderNode := nodes[leader]
	var followerNodes []*faultyL1Node
	for replica, l1Node := range nodes {
		if replica != leader {
			followerNodes = append(followerNodes, l1Node)
		}
	}
	h.L1.SetSchedule(geth.Schedule{})
	includeDeposit := func(account protocol.Address, wei uint64) uint64 {
		call := h.contracts.NewDepositCall(account, protocol.NewAmount(wei))
		_, err := h.L1.Client.NewWallet(h.user).Submit(h.ctx, call)
		require.NoError(t, err)
		h.waitForPendingTransaction(h.user.Address())
		block, blockError := h.L1.BuildBlock(h.ctx)
		state, stateError := h.contracts.GetVaultState(h.ctx)
		require.NoError(t, errors.Join(blockError, stateError))
		require.Equal(t, call.Value, state.Balance)
		return block
	}

	// Only the leader's node takes the deposit for finalized. A reorganization then removes it.
	leaderNode.finalizesAtOnce.Store(true)
	block := includeDeposit(attackerAccount, 7)
	require.NoError(t, h.L1.FinalizeBlock(h.ctx, block-1))
	h.waitForL1Reads(leaderNode, followerNodes[0], followerNodes[1])
	require.Zero(t, h.getSummary().DepositCount)
	require.NoError(t, h.L1.RewindToBlock(h.ctx, block-1))
	l1test.ConsumeNonces(t, h.L1.L1Chain, h.user, 1)

	// Another deposit gets the same number. One node is down and one alters it, so only one replica sees it finalized.
	leaderNode.isDown.Store(true)
	followerNodes[0].redirectsDeposits.Store(true)
	require.NoError(t, h.L1.FinalizeBlock(h.ctx, includeDeposit(depositorAccount, 5)))
	h.waitForL1Reads(followerNodes...)
	require.Zero(t, h.getSummary().DepositCount)

	// The followers are a majority without the leader's node.
	followerNodes[0].redirectsDeposits.Store(false)
	h.waitForEvent(protocol.EventDeposited, 0)
	deposits, err := client.CollectItems(h.ctx, h.Client.GetDeposits, 1)
	require.NoError(t, err)
	require.Len(t, deposits, 1)
	require.Equal(t, depositorAccount, deposits[0].Account)
	require.Equal(t, protocol.NewAmount(5), h.getSummary().Ledger.Deposited)

	// A flood that exceeds one read of the vault is credited in full.
	wallet := h.L1.Client.NewWallet(h.user)
	const floodCount = l1.DepositPageSize + 10
	for range floodCount {
		_, err := wallet.Submit(h.ctx, h.contracts.NewDepositCall(attackerAccount, protocol.NewAmount(1)))
		require.NoError(t, err)
	}
	h.L1.SetSchedule(quickL1Schedule)
	h.waitUntilNoError(func() error {
		if deposited := h.getSummary().Ledger.Deposited; deposited != protocol.NewAmount(5+floodCount) {
			return fmt.Errorf("the arbiter has credited %s", deposited)
		}
		return nil
	})

	forged := &protocol.Submission{Deposit: &protocol.Deposit{Account: attackerAccount, Amount: l1test.Ether}}
	_, err = h.Client.SignAndSubmit(h.ctx, h.user, forged)
	require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(err))
	runClientCommand[any](h.harness, "audit")
}

func TestL1RestoreTakesLostPayoutsFromTheVault(t *testing.T) {
	options := newQuickOptions()
	options.Counts[deployment.Node] = 1
	h := startL1Harness(t, options, deployment.Node, deployment.Relayer)
	lost := h.GetProcesses(deployment.Node)[0]
	withdrawer := h.bondSigner()
	backupPath := filepath.Join(t.TempDir(), "arbiter.backup")
	tlsDirectory := filepath.Dir(string(h.GetOperatorTLS().Key))
	runArbiter(t, "backup", "--peer", lost.PeerAddress, "--tls-dir", tlsDirectory, "--output", backupPath)

	// The backup lacks a withdrawal, a forfeit and a refund, and no bridge has recorded them.
	attacker := h.bondSigner()
	require.NoError(t, h.Start(h.ctx, deployment.Rollup, deployment.Executor, deployment.Prover))
	require.NoError(t, h.withdrawBond(withdrawer))
	h.proposeWrongSibling(attacker)
	h.waitForPayoutCount(3)
	h.sendAsUser(h.contracts.NewDepositCall(attacker.Address(), protocol.NewAmount(3)))
	lateDepositor := h.bondSigner()
	require.EqualValues(t, 4, h.waitForL1().PayoutCount)

	successor, err := h.AddNode()
	require.NoError(t, err)
	lost.Kill()
	member := fmt.Sprintf("%s=%s@%s", successor.Name, successor.Signer, successor.PeerAddress)
	l1Flags := []string{"--genesis", h.GetGenesisPath(), "--l1-url", h.L1.URL}
	restore := append([]string{"restore", "--source", backupPath, "--no-bridge", "--output", "restored"}, l1Flags...)
	require.Contains(t, runFailingArbiter(t, restore...), "give each replica a new key")
	require.Contains(t, runFailingArbiter(t, append(restore, "--member", member)...), "run `arbiter l1 signers`")
	runArbiter(t, append(h.withAdminKey(deployment.UserKey, "l1", "signers",
		"--old-key", string(lost.GetKey().Keystore), "--new-key", string(successor.GetKey().Keystore)), l1Flags...)...)
	h.waitUntilNoError(func() error {
		progress, err := h.contracts.GetProgress(h.ctx, big.NewInt(rpc.FinalizedBlockNumber.Int64()))
		if progress.SignerVersion == 0 {
			return errors.New("the signer change is not finalized")
		}
		return err
	})
	report := h.restoreCluster([]*devnet.Process{successor},
		"--source", backupPath, "--no-bridge", "--l1-url", h.L1.URL, "--member", member)
	require.Zero(t, report.Source.PayoutCount)
	require.EqualValues(t, 4, report.Restored.PayoutCount)

	require.NoError(t, deployment.EditConfig(successor.Instance, func(c *node.Config) {
		c.RPCListen = lost.RPCAddress
		c.PrivateListen = lost.PrivateAddress
	}))
	require.NoError(t, successor.Start())
	require.NoError(t, h.DepositBond(h.ctx, lateDepositor.Address()), "its deposit is read from L1 again")
	require.Equal(t, protocol.ReasonNoBalance, protocol.GetReason(h.withdrawBond(withdrawer)))
	require.Equal(t, protocol.ReasonEliminated, protocol.GetReason(h.withdrawBond(attacker)))
	require.NoError(t, h.withdrawBond(lateDepositor))
	require.NoError(t, h.Start(h.ctx, deployment.Rollup, deployment.Proposer, deployment.Relayer))
	require.EqualValues(t, 5, h.waitForL1().PayoutCount)
	require.NoError(t, h.CheckVault(h.ctx))
}

func (h *l1Harness) waitForPayoutCount(count protocol.Uint64) {
	h.t.Helper()
	h.waitUntilNoError(func() error {
		if summary := h.getSummary(); summary.PayoutCount < count {
			return fmt.Errorf("the arbiter has %d payouts", summary.PayoutCount)
		}
		return nil
	})
}
