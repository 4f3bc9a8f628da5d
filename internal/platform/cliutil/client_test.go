package cliutil

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/urfave/cli/v3"

	"arbiter/client"
	"arbiter/internal/node/nodetest"
)

func runClientCommand(t *testing.T, replicaURL string) error {
	action := WithClient(func(context.Context, *cli.Command, *client.Client) error { return nil })
	command := &cli.Command{Name: "sample", Flags: NewClientFlags(), Action: action}
	return Run(t.Context(), command, []string{"sample", "--rpc-url", replicaURL, "--timeout", "24h"})
}

func TestCommandRetriesItsFirstConnection(t *testing.T) {
	target, err := url.Parse(nodetest.StartChain(t).URL)
	require.NoError(t, err)
	var requestCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) <= 3 {
			panic(http.ErrAbortHandler)
		}
		httputil.NewSingleHostReverseProxy(target).ServeHTTP(writer, request)
	}))
	defer proxy.Close()
	require.NoError(t, runClientCommand(t, proxy.URL))
}

func TestCommandDoesNotRetryAnUntrustedCertificate(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	require.ErrorContains(t, runClientCommand(t, server.URL), "x509")
}
