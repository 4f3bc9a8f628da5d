package client_test

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

const shortFailoverTimeout = 30 * time.Millisecond

func newTestContext(t *testing.T) context.Context {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	t.Cleanup(cancel)
	return ctx
}

// startGateway relays to a replica once holdRequest returns, and returns its own URL.
func startGateway(t *testing.T, replicaURL string, holdRequest func(context.Context)) string {
	proxy := httputil.NewSingleHostReverseProxy(requireValue(url.Parse(replicaURL)))
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	gateway := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		holdRequest(request.Context())
		proxy.ServeHTTP(writer, request)
	}))
	gateway.Config.BaseContext = func(net.Listener) context.Context { return t.Context() }
	gateway.Start()
	t.Cleanup(gateway.Close)
	return gateway.URL
}

// A silent first nameserver delays every dial in this way, by five seconds.
func TestDialsSlowerThanFailoverTimeoutSucceed(t *testing.T) {
	chain := nodetest.StartChain(t)
	slowURL := startGateway(t, chain.URL, func(context.Context) { time.Sleep(20 * shortFailoverTimeout) })
	options := client.Options{
		Endpoints: []string{slowURL, slowURL}, Identity: chain.Prover, FailoverTimeout: shortFailoverTimeout,
	}
	_, err := nodetest.OpenClient(t, options).Submit(newTestContext(t), chain.SignSeal(1))
	require.NoError(t, err)

	single := nodetest.OpenClient(t, options).SingleAttempt(1)
	require.NoError(t, single.Connect(newTestContext(t)))
}

func TestSilentDialIsHedgedOnTheSameEndpoint(t *testing.T) {
	chain := nodetest.StartChain(t)
	var requestCount atomic.Int32
	gatewayURL := startGateway(t, chain.URL, func(ctx context.Context) {
		if requestCount.Add(1) == 1 {
			<-ctx.Done()
		}
	})
	c := nodetest.OpenClient(t, client.Options{Endpoints: []string{gatewayURL}})
	require.NoError(t, c.Connect(newTestContext(t)))
}

func TestCallsAndStreamsSurviveRoundTripsLongerThanFailoverTimeout(t *testing.T) {
	chain := nodetest.StartChain(t)
	ctx := newTestContext(t)
	proxy := requireValue(tcpproxy.Listen("127.0.0.1:0", strings.TrimPrefix(chain.URL, "http://")))
	defer proxy.Close()
	c := nodetest.OpenClient(t, client.Options{
		Endpoints: []string{"http://" + proxy.Address()}, FailoverTimeout: shortFailoverTimeout,
	})
	require.NoError(t, c.Connect(ctx))
	account := protocol.Address{7}
	var epochs []protocol.Uint64
	for root, err := range c.StreamRoots(ctx, 0) {
		require.NoError(t, err)
		epochs = append(epochs, root.Epoch)
		if root.Epoch == 2 {
			break
		}
		proxy.SetDelay(5 * shortFailoverTimeout)
		requireValue(c.Submit(ctx, chain.SignBond(account)))
		chain.ResolveEpochs(t, 1)
	}
	require.Equal(t, []protocol.Uint64{0, 1, 2}, epochs)
	require.EqualValues(t, 2, requireValue(c.GetAccount(ctx, account)).Version, "each deposit takes effect once")
}
