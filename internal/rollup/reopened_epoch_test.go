package rollup_test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

func TestPrunedEpochHasCheckpointsOnceTheArbiterReopensIt(t *testing.T) {
	t.Parallel()
	node := rolluptest.NewNode(t)
	node.Config.RetainedEpochs = 2
	server := attachArbiter(t, node)
	stop := node.Start(t)
	_, roots := node.GetEpoch(t, 1)
	resolveEpochs(t, server, node, 1, func([]protocol.Hash) {})
	waitForSeal(t, server, 3)
	_, err := node.Client.GetCheckpoints(t.Context(), 1, 1)
	require.ErrorIs(t, err, opstack.ErrPruned)
	stop()

	attachArbiter(t, node) // This arbiter has resolved nothing.
	node.Start(t)
	require.Eventually(t, func() bool {
		epochs, err := node.Client.GetCheckpoints(t.Context(), 1, 1)
		return err == nil && slices.Equal(epochs[0], roots[1:])
	}, rolluptest.Timeout, rolluptest.PollInterval)
}

func TestPrunedEpochHasWitnessesUntilItResolvesAgain(t *testing.T) {
	t.Parallel()
	node := newPacedNode(t)
	node.Config.RetainedEpochs = node.Config.EpochLimit
	server := attachArbiter(t, node)
	stop := node.Start(t)
	node.WaitForEpoch(t, 1)
	epoch := node.Domain.EpochOfBlock(startWithdrawal(t, node).BlockNumber)
	node.WaitForEpoch(t, epoch)
	var witnesses []*chain.Witness
	for segment := range protocol.Uint64(node.Domain.SegmentCount()) {
		witnesses = append(witnesses, node.GetWitness(t, epoch, segment))
	}
	waitForStatus := func(expected int) {
		require.Eventually(t, func() bool {
			status, _ := node.GetPath(t, fmt.Sprintf("/v1/segment-hashes/%d", epoch))
			return status == expected
		}, rolluptest.Timeout, rolluptest.PollInterval)
	}
	resolveEpochs(t, server, node, epoch-1, func([]protocol.Hash) {})
	stop()
	require.NoError(t, rollup.PruneEpochs(&node.Config, node.Domain, epoch))

	node.Start(t)
	waitForStatus(http.StatusOK)
	for segment, expected := range witnesses {
		actual := node.GetWitness(t, epoch, protocol.Uint64(segment))
		expectedPrefix, expectedError := expected.EncodePrefix()
		actualPrefix, actualError := actual.EncodePrefix()
		require.NoError(t, errors.Join(expectedError, actualError))
		require.Equal(t, expectedPrefix, actualPrefix)
		require.Equal(t, expected.Ledger, actual.Ledger)
	}
	summary, _ := server.Replica.Watch()
	_, roots := node.GetEpoch(t, epoch)
	require.Eventually(t, func() bool {
		current, _ := server.Replica.Watch()
		return current.SealedEpoch >= epoch
	}, rolluptest.Timeout, rolluptest.PollInterval)
	proposal := &protocol.Propose{Parent: summary.ResolvedClaimID, Checkpoints: roots[1:]}
	submitSigned(t, server, node.User, protocol.Submission{Propose: proposal})
	waitForStatus(http.StatusNotFound)
}

func TestCopiedEpochHasCheckpointsOnceTheArbiterReopensIt(t *testing.T) {
	g, resolvedEpoch := startOldChain(t, func([]protocol.Hash) {})
	source, successor := g.members[0], addPruningFollower(g)
	g.startReady(successor)
	require.True(t, isEpochCopied(t, successor, 1))
	source.stop()
	successor.stop()

	restored := attachArbiter(t, source.Node) // This arbiter has resolved nothing.
	successor.Config.Sequencer = source.Config.Sequencer
	successor.Config.RetainedEpochs = source.Config.RetainedEpochs
	g.startReady(source, successor)
	require.Eventually(t, func() bool { return getSealedEpoch(restored) > resolvedEpoch },
		rolluptest.Timeout, rolluptest.PollInterval)
	require.Eventually(t, func() bool {
		_, err := successor.Client.GetCheckpoints(t.Context(), resolvedEpoch, 1)
		return err == nil
	}, rolluptest.Timeout, rolluptest.PollInterval)
	for _, included := range g.acknowledged {
		epoch := source.Domain.EpochOfBlock(included.BlockNumber)
		requireProvable(t, successor.Node, epoch)
		require.False(t, isEpochCopied(t, successor, epoch), "the host's voter signs only an executed epoch")
	}
}

func TestRebuiltEpochsAreServedWhileLaterOnesStayPruned(t *testing.T) {
	t.Parallel()
	const prunedCount, retainedCount = 3, 2
	node := rolluptest.NewNode(t)
	node.Config.EpochLimit, node.Config.RetainedEpochs = 20, 20
	attachArbiter(t, node)
	stop := node.Start(t)
	node.WaitForEpoch(t, 20)
	expected, err := node.Client.GetCheckpoints(t.Context(), 1, retainedCount)
	require.NoError(t, err)
	stop()
	require.NoError(t, rollup.PruneEpochs(&node.Config, node.Domain, prunedCount))

	node.Config.RetainedEpochs = retainedCount
	node.Start(t)
	require.Eventually(t, func() bool {
		actual, err := node.Client.GetCheckpoints(t.Context(), 1, prunedCount+1)
		return err == nil && slices.EqualFunc(expected, actual, slices.Equal)
	}, rolluptest.Timeout, rolluptest.PollInterval)
	_, err = node.Client.GetCheckpoints(t.Context(), prunedCount, 1)
	require.ErrorIs(t, err, opstack.ErrPruned)
}
