package e2e

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const outsiderFundsWei = 3 * params.Ether

// outsider has a copy of network.toml, a key with ETH, and the arbiter command.
type outsider struct {
	h         *l1Harness
	directory string
	address   protocol.Address
}

func (h *l1Harness) newOutsider() *outsider {
	o := &outsider{h: h, directory: h.t.TempDir()}
	network, err := os.ReadFile(h.GetNetworkPath())
	require.NoError(h.t, errors.Join(err, os.WriteFile(o.getPath(config.NetworkFileName), network, 0o600)))
	var key struct{ Address protocol.Address }
	output := runArbiter(h.t, "keys", "new", "--keystore", o.getPath("key.json"), "--random-password", "--json")
	require.NoError(h.t, json.Unmarshal([]byte(output), &key))
	o.address = key.Address
	h.sendAsUser(l1.Call{To: o.address, Value: protocol.NewAmount(outsiderFundsWei)})
	return o
}

func (o *outsider) getPath(name string) string { return filepath.Join(o.directory, name) }

func (o *outsider) runCommand(arguments ...string) string {
	o.h.t.Helper()
	return runArbiter(o.h.t, append(arguments, "--network", o.directory, "--keystore", o.getPath("key.json"))...)
}

func (o *outsider) proposeWrongClaim() {
	h := o.h
	checkpoints, err := json.Marshal(make([]protocol.Hash, h.Domain.SegmentCount()))
	require.NoError(h.t, errors.Join(err, os.WriteFile(o.getPath("wrong.json"), checkpoints, 0o600)))
	o.runCommand("propose", "--checkpoints", o.getPath("wrong.json"))
}

func (o *outsider) startProver(joinFlags ...string) *devnet.Process {
	t := o.h.t
	o.runCommand(append([]string{"join", "--dir", o.getPath("prover")}, joinFlags...)...)
	prover := devnet.NewProcess(&deployment.Instance{Name: "outside prover", Directory: o.directory},
		devnettest.GetBinary(t), "prover", "--config", o.getPath("prover/config.toml"))
	require.NoError(t, prover.Start())
	t.Cleanup(func() {
		prover.Kill()
		devnettest.CheckLogs(t, prover)
	})
	return prover
}

// sumL1Fees returns what each sender has paid for gas.
func (h *l1Harness) sumL1Fees() map[protocol.Address]int64 {
	fees := map[protocol.Address]int64{}
	head, err := h.L1.Client.BlockNumber(h.ctx)
	require.NoError(h.t, err)
	for number := range int64(head) {
		block, err := h.L1.Client.BlockByNumber(h.ctx, big.NewInt(number+1))
		require.NoError(h.t, err)
		for _, transaction := range block.Transactions() {
			sender, senderError := types.LatestSignerForChainID(transaction.ChainId()).Sender(transaction)
			receipt, receiptError := h.L1.Client.TransactionReceipt(h.ctx, transaction.Hash())
			require.NoError(h.t, errors.Join(senderError, receiptError))
			fees[sender] += int64(receipt.GasUsed) * receipt.EffectiveGasPrice.Int64()
		}
	}
	return fees
}

// replaceVoter replaces a replica with one that has a new key.
func (h *l1Harness) replaceVoter(old, survivor *devnet.Process) *devnet.Process {
	added, err := h.AddNode()
	require.NoError(h.t, err)
	changeMembers := func(arguments ...string) {
		tlsDirectory := filepath.Dir(string(h.GetOperatorTLS().Key))
		runArbiter(h.t, append(arguments, "--peer", survivor.PeerAddress, "--tls-dir", tlsDirectory)...)
	}
	before, err := h.Client.GetSignerChanges(h.ctx)
	require.NoError(h.t, err)
	signers := before[len(before)-1].Signers
	signers[slices.Index(signers, old.Signer)] = added.Signer
	h.approveSigners(signers...)
	changeMembers("member", "remove", "--name", old.Name)
	old.Kill()
	changeMembers("member", "add", "--name", added.Name, "--address", added.PeerAddress, "--signer", added.Signer.Hex())
	require.NoError(h.t, added.Start())
	h.waitUntilNoError(func() error {
		current, err := h.Client.GetConfig(h.ctx)
		if err == nil && !slices.Contains(current.Signers, added.Signer) {
			return fmt.Errorf("%s is not a voter", added.Name)
		}
		return err
	})
	return added
}

func TestL1OutsiderEarnsARewardAcrossReplicaReplacements(t *testing.T) {
	options := newQuickOptions()
	options.Rollup.EpochLimit = 2
	// No agent of the operator runs, so the outsider alone defends and settles the chain.
	h := startL1Harness(t, options, deployment.Node, deployment.Rollup, deployment.Executor, deployment.Relayer)
	honest := h.newOutsider()
	attacker := h.newOutsider()

	const attackerBondWei = params.Ether + 1 // The odd wei goes to the treasury.
	attacker.runCommand("l1", "deposit", "--amount", fmt.Sprint(int64(attackerBondWei), " wei"))
	honest.runCommand("l1", "deposit", "--amount", "1ETH", "--wait")
	h.waitForEvent(protocol.EventSealed, 2)
	attacker.proposeWrongClaim()
	honest.runCommand("propose")

	prover := honest.startProver()
	h.requireSettled(2)
	require.NoError(t, prover.Stop())
	require.Contains(t, honest.runCommand("l1", "claim", "--wait"), "0.5 ETH")

	// L1 learns of the changes only after a majority of its signers is gone.
	h.GetProcesses(deployment.Relayer)[0].Kill()
	replicas := h.GetProcesses(deployment.Node)
	signers := []protocol.Address{replicas[0].Signer}
	for _, old := range replicas[1:] {
		signers = append(signers, h.replaceVoter(old, replicas[0]).Signer)
	}
	honest.runCommand("withdraw")
	require.NoError(t, h.Start(h.ctx, deployment.Relayer))
	require.Contains(t, honest.runCommand("l1", "claim", "--wait"), " 1 ETH")
	attacker.runCommand("l1", "claim", "--account", h.Domain.Treasury.Hex())
	require.ElementsMatch(t, signers, h.waitForL1().Signers)

	fees := h.sumL1Fees()
	for address, expected := range map[protocol.Address]int64{
		honest.address:            outsiderFundsWei + params.Ether/2,
		attacker.address:          outsiderFundsWei - attackerBondWei,
		h.Domain.Treasury:         attackerBondWei - params.Ether/2,
		h.contracts.Vault.Address: 0,
	} {
		require.Equal(t, expected-fees[address], h.getL1Balance(address).Int64(), "balance of %s", address)
	}
	require.NoError(t, h.CheckVault(h.ctx))
}
