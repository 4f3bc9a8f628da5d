package opstack

import (
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

type fakePeerAPI string

func (id fakePeerAPI) Self() map[string]any { return map[string]any{"peerID": id} }

// newOpNodeHandler returns a node without P2P if peerID is empty.
func newOpNodeHandler(t *testing.T, peerID fakePeerAPI) *rpc.Server {
	handler := rpc.NewServer()
	require.NoError(t, handler.RegisterName("optimism", &fakeOpNode{finalizedBlock: 100}))
	if peerID != "" {
		require.NoError(t, handler.RegisterName("opp2p", peerID))
	}
	return handler
}

// readFirstEpoch gives each handler a port of its own, and returns the errors of a root's and an epoch's query.
func readFirstEpoch(t *testing.T, handlers ...*rpc.Server) (rootErr, epochErr error) {
	var urls []string
	for _, handler := range handlers {
		server := httptest.NewServer(handler)
		defer server.Close()
		urls = append(urls, server.URL)
	}
	client, err := NewFailoverClient(urls, &protocol.Genesis{BlocksPerEpoch: 6, BlocksPerSegment: 2})
	require.NoError(t, err)
	defer client.Close()
	_, rootErr = client.GetEpochRoot(t.Context(), 1)
	for range 2 { // The second query finds the outputs in the cache.
		_, epochErr = client.GetCheckpoints(t.Context(), 1, 1)
	}
	return rootErr, epochErr
}

func TestOpNodeUnderTwoAddressesCountsOnce(t *testing.T) {
	first, second := newOpNodeHandler(t, "first"), newOpNodeHandler(t, "second")
	rootErr, epochErr := readFirstEpoch(t, first, first)
	require.ErrorContains(t, rootErr, "reach the same node")
	require.ErrorContains(t, epochErr, "reach the same node")
	rootErr, epochErr = readFirstEpoch(t, first, second)
	require.NoError(t, rootErr)
	require.NoError(t, epochErr)
}
