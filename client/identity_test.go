package client_test

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func TestClientReadsDuringASignerOutageAndAuthenticatesAfterIt(t *testing.T) {
	chain := nodetest.StartChain(t)
	proxy := httputil.NewSingleHostReverseProxy(requireValue(url.Parse(chain.URL)))
	credentials := make(chan string, 1000)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		credentials <- request.Header.Get(protocol.CredentialHeader)
		proxy.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	signer := protocoltest.NewFaultySigner(chain.Sequencer)
	failure := errors.New("the token is absent")
	signer.SetError(failure)
	c := nodetest.OpenClient(t, client.Options{
		Endpoints: []string{server.URL}, GenesisHash: chain.Domain.GenesisHash, Identity: signer,
	})

	require.Zero(t, requireValue(c.GetSummary(t.Context())).SealedEpoch)
	require.Empty(t, <-credentials)
	_, err := c.SignAndSubmit(t.Context(), signer, chain.SignSeal(1))
	require.ErrorIs(t, err, failure)

	signer.SetError(nil)
	for hasCredential := false; !hasCredential; {
		requireValue(c.GetSummary(t.Context()))
		for len(credentials) > 0 {
			hasCredential = <-credentials != "" || hasCredential
		}
	}
	requireValue(c.SignAndSubmit(t.Context(), signer, chain.SignSeal(1)))
}

func TestRefusedDialsShareOneSignature(t *testing.T) {
	signer := protocoltest.NewFaultySigner(protocol.GenerateSigner())
	var signatureCount atomic.Int64
	signer.SetHook(func(context.Context) error {
		signatureCount.Add(1)
		return nil
	})
	c := nodetest.OpenClient(t, client.Options{
		Endpoints: []string{"http://127.0.0.1:0"}, GenesisHash: protocol.Hash{1}, Identity: signer,
		FailoverTimeout: time.Minute,
	})
	for range 5 {
		require.ErrorIs(t, c.SingleAttempt(0).Connect(t.Context()), client.ErrUnreachable)
	}
	require.EqualValues(t, 1, signatureCount.Load())
}

func TestNilLocalKeyIsNoIdentity(t *testing.T) {
	chain := nodetest.StartChain(t)
	c := nodetest.OpenClient(t, client.Options{Endpoints: []string{chain.URL}, Identity: (*protocol.Signer)(nil)})
	require.NoError(t, c.Connect(t.Context()))
}
