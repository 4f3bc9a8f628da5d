package api_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/api"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

func TestGoEthereumClient(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 2)
	ethereumClient, err := rpc.DialContext(t.Context(), toSocketURL(chain.URL))
	require.NoError(t, err)
	defer ethereumClient.Close()

	roots := make(chan protocol.Root)
	subscription, err := ethereumClient.Subscribe(t.Context(), "arbiter", roots, protocol.TopicRoots, "0x1")
	require.NoError(t, err)
	defer subscription.Unsubscribe()
	chain.ResolveEpochs(t, 2)
	for expected := protocol.Uint64(1); expected <= 4; expected++ {
		require.Equal(t, expected, (<-roots).Epoch)
	}

	var latest protocol.Root
	batch := []rpc.BatchElem{
		{Method: "arbiter_getRoot", Args: []any{"latest"}, Result: &latest},
		{Method: "arbiter_submit", Args: []any{chain.SignSeal(9)}},
	}
	require.NoError(t, ethereumClient.BatchCallContext(t.Context(), batch))
	require.NoError(t, chain.Domain.VerifyCertificate(latest, chain.Replica.GetSigners()))
	var rejection rpc.DataError
	require.ErrorAs(t, batch[1].Error, &rejection)
	require.Equal(t, map[string]any{"reason": "seal_out_of_order"}, rejection.ErrorData())
}

func TestSubscriptionWithoutCursorStartsAtNextItem(t *testing.T) {
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 1)
	socket := dialSocket(t, chain.URL)
	id := socket.exchangeText(formatRequest("eth_subscribe", "roots")).Get("result").Str
	chain.ResolveEpochs(t, 1)
	require.JSONEq(
		t,
		`["eth_subscription","`+id+`","0x2"]`,
		socket.readJSON().Get("[method,params.subscription,params.result.epoch]").Raw,
	)
}

func TestSubscriptionLimit(t *testing.T) {
	socket, request := dialSocket(t, nodetest.StartChain(t).URL), formatRequest("arbiter_subscribe", "roots")
	require.Equal(
		t,
		protocol.ReasonMalformed,
		getReason(socket.exchangeText(formatRequest("arbiter_subscribe", "blocks"))),
	)
	var id string
	for range api.MaxSubscriptions {
		id = socket.exchangeText(request).Get("result").Str
	}
	require.Equal(t, protocol.ReasonOverloaded, getReason(socket.exchangeText(request)))
	require.Equal(t, "true", socket.exchangeText(formatRequest("arbiter_unsubscribe", id)).Get("result").Raw)
	require.Equal(t, "false", socket.exchangeText(formatRequest("arbiter_unsubscribe", id)).Get("result").Raw)
	require.NotEmpty(t, socket.exchangeText(request).Get("result").Str)
}

func TestSubscriptionsEndWhenReplicaIsNotReady(t *testing.T) {
	t.Parallel()
	endpoint := nodetest.StartChain(t).AddEndpoint(t)
	plain, heartbeating := dialSocket(t, endpoint.URL), dialSocket(t, endpoint.URL)
	plain.exchangeText(formatRequest("arbiter_subscribe", "roots"))
	heartbeating.exchangeText(formatRequest("arbiter_subscribe", "roots", nil, protocol.StreamOptions{HeartbeatMs: 50}))
	notification := heartbeating.readJSON().Get("params")
	require.JSONEq(t, `[[],"0x0"]`, notification.Get("result.[items,head]").Raw)

	endpoint.IsPartitioned.Store(true)
	for notification.Get("result").Exists() {
		notification = heartbeating.readJSON().Get("params")
	}
	require.Equal(t, protocol.ReasonNoQuorum, getReason(notification))
	_, _, err := plain.ReadMessage()
	require.Equal(t, &websocket.CloseError{Code: websocket.CloseTryAgainLater, Text: "no_quorum"}, err)
}

func TestClientThatNeverReadsIsDisconnectedAndDelaysNobody(t *testing.T) {
	t.Parallel()
	chain := nodetest.StartChain(t)
	chain.ResolveEpochs(t, 100)
	stalled := dialSocket(t, chain.URL)
	request := formatRequest("arbiter_subscribe", "roots", "0x0")
	for stalled.WriteMessage(websocket.TextMessage, []byte(request)) == nil {
		request = formatRequest("arbiter_getRoots")
	}
	chain.ResolveEpochs(t, 1)
	for root, err := range chain.Client.StreamRoots(t.Context(), 101) {
		require.NoError(t, err)
		require.Equal(t, chain.Head.ID, root.ClaimID)
		break
	}
}

func TestMalformedBinaryMessage(t *testing.T) {
	socket := dialSocket(t, nodetest.StartChain(t).URL)
	for expectedID, message := range map[string][]byte{"null": {1, 2}, "9": {0, 0, 0, 0, 0, 0, 0, 9, 2, 0}} {
		require.NoError(t, socket.WriteMessage(websocket.BinaryMessage, message))
		response := socket.readJSON()
		require.Equal(t, expectedID, response.Get("id").Raw)
		require.Equal(t, protocol.ReasonMalformed, getReason(response))
	}
}
