package rollup_test

import (
	"context"
	"net/http"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// attachArbiter starts a replica and configures node to seal there.
func attachArbiter(t *testing.T, node *rolluptest.Node) *nodetest.Server {
	server := nodetest.Start(t, node.Domain)
	node.Config.Sequencer = &rollup.SequencerConfig{
		Endpoints: []string{server.URL},
		Signers:   server.Replica.GetSigners(),
		Key:       rolluptest.SaveKey(t, node.Sequencer),
	}
	return server
}

func waitForSeal(t *testing.T, server *nodetest.Server, epoch protocol.Uint64) {
	require.Eventually(t, func() bool {
		summary, _ := server.Replica.Watch()
		return summary.SealedEpoch == epoch
	}, rolluptest.Timeout, rolluptest.PollInterval)
}

func submitSigned(t *testing.T, server *nodetest.Server, signer *protocol.Signer, submission protocol.Submission) {
	_, err := server.Client.SignAndSubmit(t.Context(), signer, &submission)
	require.NoError(t, err)
}

func TestSealerSendsBacklogAndResumes(t *testing.T) {
	t.Parallel()
	node := rolluptest.NewNode(t)
	node.Config.EpochLimit = 100
	server := attachArbiter(t, node)
	stop := node.Start(t)
	waitForSeal(t, server, 100)
	stop()
	node.Config.EpochLimit = 103
	node.Start(t)
	waitForSeal(t, server, 103)
	seals, err := node.Client.GetSeals(t.Context(), 1, 103)
	require.NoError(t, err)
	for _, seal := range seals {
		epoch, err := server.Client.GetEpoch(t.Context(), seal.Epoch)
		require.NoError(t, err)
		require.Equal(t, &seal.InputsRoot, epoch.InputsRoot)
	}
}

func TestOnlyResolvedEpochsArePruned(t *testing.T) {
	t.Parallel()
	const retainedEpochs = 20
	node := newPacedNode(t)
	node.Config.RetainedEpochs = retainedEpochs
	server := attachArbiter(t, node)
	node.Start(t)
	node.WaitForEpoch(t, 1)
	included := startWithdrawal(t, node)
	waitForSeal(t, server, retainedEpochs)
	requireWithdrawalError(t, node, 1, "production is paused")
	requireProvable(t, node, 1)

	submitSigned(
		t,
		server,
		node.User,
		protocol.Submission{Deposit: &protocol.Deposit{Account: node.User.Address(), Amount: node.Domain.Bond}},
	)
	parent, resolvedEpoch := node.Domain.GenesisHash, node.Domain.EpochOfBlock(included.BlockNumber)
	for epoch := range resolvedEpoch {
		_, roots := node.GetEpoch(t, epoch+1)
		submitSigned(
			t,
			server,
			node.User,
			protocol.Submission{Propose: &protocol.Propose{Parent: parent, Checkpoints: roots[1:]}},
		)
		parent = protocol.ComputeClaimID(parent, roots[1:])
	}
	waitForSeal(t, server, resolvedEpoch+retainedEpochs)
	status, _ := node.GetPath(t, chain.FormatWitnessPath(resolvedEpoch, 0))
	require.Equal(t, http.StatusNotFound, status)
	_, err := node.Client.GetCheckpoints(t.Context(), resolvedEpoch, 1)
	require.ErrorIs(t, err, opstack.ErrUnknown)
	requireProvable(t, node, resolvedEpoch+1)
	require.NoError(t, verifyAtEpoch(t, node, included.Withdrawal, resolvedEpoch))
}

func TestSealerFollowsAChangeOfKey(t *testing.T) {
	t.Parallel()
	node := rolluptest.NewGovernedNode(t)
	node.Config.EpochLimit = 0
	node.Config.RetainedEpochs = 10_000
	node.Config.EpochInterval = config.Duration(100 * time.Millisecond)
	server := attachArbiter(t, node)
	runtime, _ := rolluptest.StartService(t, rollup.Run, node.Config)
	waitUntil(t, runtime.CheckReadiness)
	successor := protocol.GenerateSigner()
	server.Submit(
		t,
		node.SignChange(t, func(parameters *protocol.Parameters) { parameters.Sequencer = successor.Address() }),
	)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.ErrorContains(collect, runtime.CheckReadiness(), "the sequencer is "+successor.String())
	}, rolluptest.Timeout, rolluptest.PollInterval)

	before, _ := server.Replica.Watch()
	directory := filepath.Dir(string(node.Config.Sequencer.Key.Keystore))
	require.NoError(t, keys.NewFile(filepath.Join(directory, "next.json")).Create(successor))
	require.Eventually(t, func() bool {
		summary, _ := server.Replica.Watch()
		return summary.SealedEpoch > before.SealedEpoch && runtime.CheckReadiness() == nil
	}, rolluptest.Timeout, rolluptest.PollInterval)
}

func waitForDisagreement(t *testing.T, runtime *service.Runtime, isExpected bool) {
	t.Helper()
	isMatch := func() bool { return (sumGauges(t, runtime, "arbiter_rollup_disagreement") > 0) == isExpected }
	require.Eventually(t, isMatch, rolluptest.Timeout, rolluptest.PollInterval)
}

func TestNodeOutlivesFalseSealsAndSealsAgainOnceTheyAreVoided(t *testing.T) {
	t.Parallel()
	for name, falseSealCount := range map[string]protocol.Uint64{"produced epoch": 1, "unproduced epoch": 4} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			node := rolluptest.NewGovernedNode(t)
			server := attachArbiter(t, node)
			for epoch := range falseSealCount {
				seal := &protocol.Seal{Epoch: epoch + 1, InputsRoot: protocol.Hash{1}}
				submitSigned(t, server, node.Sequencer, protocol.Submission{Seal: seal})
			}
			runtime, _ := rolluptest.StartService(t, rollup.Run, node.Config)
			waitForDisagreement(t, runtime, true)
			waitUntil(t, runtime.CheckReadiness)
			requireProvable(t, node, 3)

			successor := protocol.GenerateSigner()
			directory := filepath.Dir(string(node.Config.Sequencer.Key.Keystore))
			require.NoError(t, keys.NewFile(filepath.Join(directory, "next.json")).Create(successor))
			server.Submit(t, node.SignChange(t, func(p *protocol.Parameters) { p.Sequencer = successor.Address() }))
			require.Eventually(t, func() bool {
				current, err := server.Client.GetConfig(t.Context())
				return err == nil && current.Parameters.Sequencer == successor.Address()
			}, rolluptest.Timeout, rolluptest.PollInterval)
			revocation := &protocol.Governance{Number: 2, Revoke: &protocol.Revocation{
				Keys: []protocol.Address{node.Sequencer.Address()}, Compromised: true,
			}}
			revocation.Signatures = []protocol.Signature{node.User.SignDigest(node.Domain.HashGovernance(revocation))}
			submitSigned(t, server, node.User, protocol.Submission{Governance: revocation})
			waitForSeal(t, server, 3)
			waitForDisagreement(t, runtime, false)
			expected, _ := node.GetEpoch(t, 1)
			sealed, err := server.Client.GetEpoch(t.Context(), 1)
			require.NoError(t, err)
			require.Equal(t, &expected.InputsRoot, sealed.InputsRoot)
		})
	}
}

// A false seal can prevent the election, and only the next round learns that the governors have voided it.
func TestSealCheckStopsWaitingForALeaderBeforeItsRoundEnds(t *testing.T) {
	t.Parallel()
	node := rolluptest.NewNode(t)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := rollup.CheckSealsWithoutLeader(ctx, &node.Config, node.Domain, rolluptest.NewRuntime())
	require.ErrorContains(t, err, "no sequencer has a majority")
	require.NoError(t, ctx.Err())
}

func TestProductionContinuesThroughAWindowOfMoreThanTheRetainedEpochs(t *testing.T) {
	t.Parallel()
	node := rolluptest.NewNode(t, func(genesis *protocol.Genesis) { genesis.WindowMs = 100 })
	node.Config.EpochLimit, node.Config.RetainedEpochs = 0, 2
	node.Config.EpochInterval = config.Duration(20 * time.Millisecond)
	server := attachArbiter(t, node)
	node.Start(t)
	waitForSeal(t, server, 10)
	requireWithdrawalError(t, node, 0, "production is paused")
	requireProvable(t, node, 1)
}
