package reconcile

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// forkNode is a rollup node that has executed the fork with this number.
type forkNode byte

func (n forkNode) String() string { return fmt.Sprint("fork ", byte(n)) }

func (n forkNode) newRoot(epoch protocol.Uint64) protocol.Root {
	return protocol.Root{Epoch: epoch, Root: protocol.Hash{byte(n), byte(epoch)}}
}

func (n forkNode) GetEpochRoot(_ context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	return n.newRoot(epoch).Root, nil
}

func (n forkNode) GetExecutedRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	return n.GetEpochRoot(ctx, epoch)
}

func TestTrustedHistoryLinksNoRootsOfTwoForks(t *testing.T) {
	first, second := forkNode(1), forkNode(2)
	nodes := []RootSource{first, second, second}
	linked := []protocol.Root{first.newRoot(1), second.newRoot(3), second.newRoot(4)}
	require.NoError(t, CheckNewLinks(t.Context(), nil, linked, nodes))
	require.ErrorIs(t, CheckNewLinks(t.Context(), nil, linked, nodes[:2]), opstack.ErrNoMajority)

	spliced := []protocol.Root{first.newRoot(3), second.newRoot(4)}
	require.ErrorContains(t, CheckNewLinks(t.Context(), spliced[:1], spliced, nodes), "but the rollup nodes have")
	require.NoError(t, CheckNewLinks(t.Context(), spliced, spliced, nodes), "an existing pair may have been pruned")
}

// prunedNode is a forkNode that retains the epochs from 3 on.
type prunedNode struct{ forkNode }

func (n prunedNode) GetEpochRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	if epoch < 3 {
		return protocol.Hash{}, opstack.ErrPruned
	}
	return n.forkNode.GetEpochRoot(ctx, epoch)
}

func TestFirstTrustedHistorySkipsOnlyPrunedLinks(t *testing.T) {
	first, second := forkNode(1), forkNode(2)
	nodes := []RootSource{prunedNode{first}}
	roots := []protocol.Root{first.newRoot(2), first.newRoot(3), first.newRoot(4)}
	require.NoError(t, CheckRetainedLinks(t.Context(), roots, nodes))
	require.ErrorIs(t, CheckNewLinks(t.Context(), nil, roots, nodes), opstack.ErrPruned)
	roots = append(roots, second.newRoot(5))
	require.ErrorContains(t, CheckRetainedLinks(t.Context(), roots, nodes), "but the rollup nodes have")
}
