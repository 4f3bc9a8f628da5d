package rollup_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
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
