package opstack

import (
	"context"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// failingNode answers one optimism_syncStatus, and no later request.
type failingNode struct{ statusCount, bulkCount atomic.Int64 }

func (n *failingNode) SyncStatus() (status SyncStatus, err error) {
	if n.statusCount.Add(1) > 1 {
		return status, context.DeadlineExceeded
	}
	status.FinalizedL2.Number = 10
	return status, nil
}

func (n *failingNode) GetEpochs(ctx context.Context, _, _ protocol.Uint64) {
	n.bulkCount.Add(1)
	<-ctx.Done()
}

// Three such timeouts would make the client read the outage's whole backlog one output at a time.
func TestOutageThatBeginsDuringABulkReadCountsAsOneTimeoutOfIt(t *testing.T) {
	t.Parallel()
	failing := new(failingNode)
	handler := rpc.NewServer()
	require.NoError(t, handler.RegisterName("optimism", failing))
	require.NoError(t, handler.RegisterName("rollup", failing))
	server := httptest.NewServer(handler)
	defer server.Close()
	node := Dialer{}.NewNode(server.URL, &protocol.Genesis{BlocksPerEpoch: 1, BlocksPerSegment: 1})
	defer node.Close()
	for range maxBulkFailures {
		_, err := node.GetEpochs(t.Context(), 1, 1)
		require.ErrorIs(t, err, ErrUnknown)
	}
	require.LessOrEqual(t, failing.bulkCount.Load(), int64(1))
}
