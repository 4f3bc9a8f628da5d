package replica

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

// requireTransitions requires a majority's certificates of the first roots, and no others, from one request.
func (n *testNode) requireTransitions(roots ...protocol.Root) {
	c := n.cluster
	c.Helper()
	var transitions []*protocol.Transition
	require.Eventually(c, func() bool {
		transitions, _ = n.transitions.Certify(c.Context(), 1, len(roots))
		return len(transitions) == len(roots)
	}, testTimeout, pollInterval)
	parentRoot := c.domain.GenesisRoot
	for index, root := range roots {
		digest := c.domain.HashTransition(protocol.NewTransition(parentRoot, root))
		require.Equal(c, digest, c.domain.HashTransition(*transitions[index]))
		require.Len(c, protocol.SelectMajority(digest, transitions[index].Signatures, n.GetSigners()), 2)
		parentRoot = root.Root
	}
}

func TestTransitionsNeedOnlyAMajorityThatTrustsTheirRoots(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		c, rollupNodes := newCheckingCluster(t)
		rollupNodes[0].executeEpochs(1, 2)
		rollupNodes[1].executeEpochs(1, 2)
		first := c.resolveRoot(getCorrectRoot(1), protocol.Hash{})
		second := c.resolveRoot(getCorrectRoot(2), protocol.Hash{})
		for _, n := range c.nodes {
			n.waitForConfirmation(2)
		}

		// The third voter's node now executes epoch 3 on another fork.
		rollupNodes[2].Store(protocol.Uint64(2), wrongRoot)
		rollupNodes[2].executeEpochs(3)
		c.resolveRoot(getCorrectRoot(3), protocol.Hash{})
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, err := c.nodes[2].transitions.Check(ctx, []byte(`"0x3"`))
		require.ErrorIs(t, err, context.DeadlineExceeded)

		// One voter is down, the node of the second has pruned both epochs, and that of the third never had them.
		c.nodes[0].stop()
		rollupNodes[1].Clear()
		c.nodes[2].requireTransitions(first, second)
		require.Len(t, c.nodes[2].transitions.ListCached(1, 3), 2)
	})
}
