package opstack

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCancelledQueryDoesNotReportOneNodesPruning(t *testing.T) {
	client := &Client{nodes: []*Node{{}, {}}}
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	_, err := queryNodes(ctx, client, func(_ context.Context, node *Node) (int, error) {
		if node == client.nodes[0] {
			return 0, ErrPruned
		}
		cancel()
		return 0, context.Canceled
	})
	require.ErrorIs(t, err, ErrUnknown)
	require.NotErrorIs(t, err, ErrPruned)
}
