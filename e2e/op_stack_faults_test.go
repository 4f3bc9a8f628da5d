package e2e

import (
	"math/big"
	"os"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/executor"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/opgeth"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// The faulty node is the first: it builds the blocks, and the first instance of every service lists it first.
func TestOpStackSettlesWhileOneNodeIsKilledWipedOrForked(t *testing.T) {
	options := newOpStackOptions()
	h := startOpStackHarness(t, options, deployment.Services...)
	faulty := h.connectRollup(h.L2.RollupURLs[0])
	h.rollup = h.connectRollup(h.L2.RollupURLs[1:]...)
	attacker := protocol.GenerateSigner()
	require.NoError(t, h.DepositBond(h.ctx, attacker.Address()))
	h.requireSettled(1)

	h.L2.Processes[0].Kill()
	h.requireSettled(h.getUnbuiltEpoch())
	require.NoError(t, h.L2.StartNode(h.ctx, 0))
	h.requireCaughtUp(faulty)

	h.L2.Processes[0].Kill()
	require.NoError(t, os.RemoveAll(h.L2.Nodes[0].Directory))
	require.NoError(t, h.L2.StartNode(h.ctx, 0))
	h.requireSettled(h.getUnbuiltEpoch())
	h.requireCaughtUp(faulty)

	// The sealer is down until the attacker has its claim, so that the epoch cannot resolve before the attack.
	require.NoError(t, h.GetProcesses(deployment.Sealer)[0].Stop())
	h.L2.SetExtraDeposit(0, &opgeth.Deposit{
		From: attacker.Address(), To: new(attacker.Address()), Mint: big.NewInt(params.Ether), Gas: params.TxGas,
	})
	epoch := h.findFirstForkedEpoch(faulty)
	h.attackWithForkedClaim(faulty, epoch, attacker)
	require.NoError(t, h.Start(h.ctx, deployment.Services...))
	h.requireSettled(h.getUnbuiltEpoch())

	eliminations, err := client.CollectItems(h.ctx, h.Client.GetEliminations, 0)
	require.NoError(t, err)
	require.Len(t, eliminations, 1)
	require.Equal(t, attacker.Address(), eliminations[0].Account)
	h.waitForL1()
	isPaused, err := h.contracts.IsPaused(h.ctx)
	require.NoError(t, err)
	require.False(t, isPaused, "the portal is paused")
	runClientCommand[any](h.harness, "audit")
}

// getUnbuiltEpoch returns an epoch of which the chain has no block yet.
func (h *l1Harness) getUnbuiltEpoch() protocol.Uint64 {
	epoch, err := h.rollup.GetSafeEpoch(h.ctx)
	require.NoError(h.t, err)
	return epoch + 2
}

func (h *l1Harness) waitForCheckpoints(node *opstack.Client, epoch protocol.Uint64) []protocol.Hash {
	var epochs [][]protocol.Hash
	h.waitUntilNoError(func() (err error) {
		epochs, err = node.GetCheckpoints(h.ctx, epoch, 1)
		return err
	})
	return epochs[0]
}

func (h *l1Harness) requireCaughtUp(node *opstack.Client) {
	epoch := h.getUnbuiltEpoch()
	require.Equal(h.t, h.waitForCheckpoints(h.rollup, epoch), h.waitForCheckpoints(node, epoch))
}

func (h *l1Harness) findFirstForkedEpoch(faulty *opstack.Client) protocol.Uint64 {
	epoch := h.getSummary().SealedEpoch + 1
	for slices.Equal(h.waitForCheckpoints(faulty, epoch), h.waitForCheckpoints(h.rollup, epoch)) {
		epoch++
	}
	return epoch
}

// attackWithForkedClaim seals up to epoch with false inputs roots, proposes the faulty node's claim, and checks that
// the executor next to that node signs only correct receipts for the attacker. It leaves the agents stopped.
func (h *l1Harness) attackWithForkedClaim(faulty *opstack.Client, epoch protocol.Uint64, attacker *protocol.Signer) {
	sequencer, err := h.GetAdminKey(deployment.SequencerKey).Load()
	require.NoError(h.t, err)
	seal := protocol.Seal{Epoch: h.getSummary().SealedEpoch, InputsRoot: protocol.Hash{0xba, 0xd0}}
	sealUpTo := func(lastEpoch protocol.Uint64) {
		for seal.Epoch < lastEpoch {
			seal.Epoch++
			_, err := h.Client.SignAndSubmit(h.ctx, sequencer, &protocol.Submission{Seal: &seal})
			require.NoError(h.t, err)
		}
	}
	sealUpTo(epoch - 1)
	h.requireSettled(epoch - 1)
	for _, process := range h.GetProcesses(deployment.Proposer, deployment.Prover) {
		require.NoError(h.t, process.Stop())
	}
	sealUpTo(epoch)
	parent := h.getSummary()
	proposal := protocol.Propose{Parent: parent.ResolvedClaimID, Checkpoints: h.waitForCheckpoints(faulty, epoch)}
	_, err = h.Client.SignAndSubmit(h.ctx, attacker, &protocol.Submission{Propose: &proposal})
	require.NoError(h.t, err)

	guest, err := executor.NewGuestClient(h.GetNetwork().Executors[0], h.Domain.GenesisHash, attacker)
	require.NoError(h.t, err)
	defer guest.Close()
	job := executor.Job{Epoch: epoch, InputsRoot: seal.InputsRoot, PreRoot: parent.ResolvedRoot}
	for _, expected := range h.waitForCheckpoints(h.rollup, epoch) {
		receipt, err := guest.Prove(h.ctx, job)
		require.NoError(h.t, err)
		require.Equal(h.t, expected, receipt.PostRoot, "receipt of segment %d", job.Segment)
		job.Segment++
		job.PreRoot = expected
	}
	h.waitForCheckpoints(h.rollup, epoch+1)
	forkedRoot := proposal.Checkpoints[len(proposal.Checkpoints)-1]
	_, err = guest.Prove(h.ctx, executor.Job{Epoch: epoch + 1, InputsRoot: seal.InputsRoot, PreRoot: forkedRoot})
	require.ErrorIs(h.t, err, executor.ErrRefused)
}
