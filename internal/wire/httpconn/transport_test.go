package httpconn

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
)

// lossyListener discards what the server writes to the connections of earlier generations.
type lossyListener struct {
	net.Listener
	generation atomic.Int64
}

type lossyConn struct {
	net.Conn
	listener   *lossyListener
	generation int64
}

func (l *lossyListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return lossyConn{conn, l, l.generation.Load()}, err
}

func (c lossyConn) Write(data []byte) (int, error) {
	if c.generation < c.listener.generation.Load() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestSilentConnectionsAreReplaced(t *testing.T) {
	for name, poolSize := range map[string]int{"HTTP/1.1": 64, "HTTP/2": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var arrivals sync.WaitGroup
			arrivals.Add(poolSize)
			server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/barrier" {
					arrivals.Done()
					arrivals.Wait()
				}
			}))
			listener := &lossyListener{Listener: server.Listener}
			server.Listener, server.EnableHTTP2 = listener, name == "HTTP/2"
			server.StartTLS()
			defer server.Close()
			transport := NewTransport()
			defer transport.CloseIdleConnections()
			transport.TLSClientConfig = server.Client().Transport.(*http.Transport).TLSClientConfig
			transport.MaxIdleConnsPerHost = poolSize
			sendRequest := func(path string, timeout time.Duration) error {
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				defer cancel()
				request, _ := http.NewRequestWithContext(ctx, http.MethodPost, server.URL+path, http.NoBody)
				response, err := transport.RoundTrip(request)
				if err != nil {
					return err
				}
				return response.Body.Close()
			}
			var requests errgroup.Group
			for range poolSize {
				requests.Go(func() error { return sendRequest("/barrier", time.Minute) })
			}
			require.NoError(t, requests.Wait())

			listener.generation.Add(1)
			require.Eventually(t, func() bool { return sendRequest("/", time.Second) == nil },
				40*time.Second, time.Millisecond)
		})
	}
}

// The first connection attempt blocks, as one does whose SYN has backed off during a partition.
func TestRequestDoesNotWaitForABlockedDial(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	transport := NewTransport()
	defer transport.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(t.Context(), 25*time.Second)
	defer cancel()
	var hasDialed atomic.Bool
	trace := &httptrace.ClientTrace{ConnectStart: func(_, _ string) {
		if !hasDialed.Swap(true) {
			<-ctx.Done()
		}
	}}
	request, err := http.NewRequestWithContext(httptrace.WithClientTrace(ctx, trace), http.MethodGet, server.URL, nil)
	require.NoError(t, err)
	response, err := transport.RoundTrip(request)
	require.NoError(t, err)
	require.NoError(t, response.Body.Close())
	require.True(t, hasDialed.Load())
}
