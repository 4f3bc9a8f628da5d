package api_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

// delayedCertificateReplica certifies no root after epoch 1 until released is closed.
type delayedCertificateReplica struct {
	api.Replica
	released chan struct{}
}

func (r delayedCertificateReplica) Certify(ctx context.Context, roots []protocol.Root) error {
	if roots[len(roots)-1].Epoch > 1 {
		select {
		case <-r.released:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return r.Replica.Certify(ctx, roots)
}

func TestUncertifiedRootDelaysNeitherHeartbeatsNorEarlierRoots(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 1)
	replica := delayedCertificateReplica{chain.Replica, make(chan struct{})}
	socket := dialSocket(t, nodetest.ServeAPI(t, api.Options{Replica: replica}))
	require.Equal(t, "0x1", socket.exchangeText(formatRequest("arbiter_getRoot", "0x1")).Get("result.epoch").Str)
	chain.ResolveEpochs(t, 1)

	socket.exchangeText(formatRequest("arbiter_subscribe", "roots", "0x1", protocol.StreamOptions{HeartbeatMs: 50}))
	readEpochs := func() string { return socket.readJSON().Get("params.result.items.#.epoch").Raw }
	for _, expected := range []string{`["0x1"]`, "[]", "[]"} {
		require.Equal(t, expected, readEpochs())
	}
	close(replica.released)
	epochs := "[]"
	for epochs == "[]" {
		epochs = readEpochs()
	}
	require.Equal(t, `["0x2"]`, epochs)
}
