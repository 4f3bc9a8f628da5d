package proposer

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/gorilla/websocket"
	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/agent/agenttest"
	"arbiter/protocol"
)

// relayMessages copies the messages for which isDropped returns false, until either connection fails.
func relayMessages(source, target *websocket.Conn, isDropped func(kind int, data []byte) bool) {
	defer target.Close()
	for {
		kind, data, err := source.ReadMessage()
		if err != nil || (!isDropped(kind, data) && target.WriteMessage(kind, data) != nil) {
			return
		}
	}
}

// startCongestedEndpoint returns the URL of a replica that answers queries and pings, and never starts a stream.
func startCongestedEndpoint(t *testing.T, replicaURL string, dropsSubmissions bool) string {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		replica, response, err := websocket.DefaultDialer.Dial(strings.Replace(replicaURL, "http", "ws", 1), nil)
		if err != nil {
			return
		}
		defer response.Body.Close()
		defer replica.Close()
		caller, err := new(websocket.Upgrader).Upgrade(writer, request, nil)
		if err != nil {
			return
		}
		go relayMessages(replica, caller, func(int, []byte) bool { return false })
		relayMessages(caller, replica, func(kind int, data []byte) bool {
			isSubmission := kind == websocket.BinaryMessage
			return bytes.Contains(data, []byte("arbiter_subscribe")) || (dropsSubmissions && isSubmission)
		})
	}))
	t.Cleanup(server.Close)
	return server.URL
}

func TestProposerNeedsNoStreamAndBypassesAReplicaThatDelaysSubmissions(t *testing.T) {
	e := agenttest.NewEnvironment(t, time.Hour)
	e.Config.ArbiterURLs = nil
	// Without hedging, each of the first endpoints would hold the proposal for the client's whole call timeout.
	for index := range 5 {
		e.Config.ArbiterURLs = append(e.Config.ArbiterURLs, startCongestedEndpoint(t, e.URL, index < 4))
	}
	signer := e.BondIdentity()
	runtime := startProposer(t, e, signer)
	e.WaitUntil(func() bool { return runtime.CheckReadiness() == nil })
	e.RequireAccepted(e.SignSeal(1))
	e.WaitUntil(func() bool { return countProposals(t, e, signer) == 1 })
}

func TestChildThatOvertookItsParentIsNotCountedAsBacked(t *testing.T) {
	accept := func(sequence protocol.Uint64) client.Outcome {
		return client.Outcome{Result: protocol.Result{Sequence: sequence}}
	}
	repeated := client.Outcome{Err: protocol.Errorf(protocol.ReasonAlreadyProposed, "")}
	for expected, outcomes := range map[int][]client.Outcome{
		1: {accept(7), repeated},
		2: {accept(7), accept(9), accept(8)},
		3: {repeated, accept(7), accept(9)},
	} {
		count, err := countBackedClaims(outcomes)
		require.NoError(t, err)
		require.Equal(t, expected, count)
	}
}
