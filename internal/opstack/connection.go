package opstack

import (
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/gorilla/websocket"

	"arbiter/internal/wire/httpconn"
	"arbiter/internal/wire/quorum"
	"arbiter/internal/wire/redact"
)

const (
	// The timeout of a request doubles whenever it expires, so a slow node costs time but always gets to answer.
	minTimeout = 2 * time.Second
	maxTimeout = 10 * time.Minute
	// A request that meets a rate limit is repeated after a delay that doubles within these bounds.
	minRateLimitDelay = 25 * time.Millisecond
	maxRateLimitDelay = time.Second
)

// connection sends requests to one URL. It is safe for concurrent use.
type connection struct {
	url       string
	transport httpconn.Transport
	peerID    peerIDCache

	mutex sync.Mutex
	// client is nil until a dial has succeeded. It then reconnects by itself.
	client  *rpc.Client
	timeout time.Duration
}

type requestFunc func(context.Context, *rpc.Client) error

func newConnection(url string, tlsConfig *tls.Config) *connection {
	transport := httpconn.NewTransport()
	transport.TLSClientConfig = tlsConfig.Clone()
	transport.MaxIdleConnsPerHost = maxConcurrency
	transport.TLSHandshakeTimeout = maxTimeout
	return &connection{url: url, transport: transport, timeout: minTimeout}
}

func (c *connection) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.client != nil {
		c.client.Close()
	}
	c.transport.CloseIdleConnections()
}

// callMethod returns an ErrUnknown after any failure.
func (c *connection) callMethod(ctx context.Context, result any, method string, arguments ...any) error {
	err := c.sendRequest(ctx, method, func(ctx context.Context, client *rpc.Client) error {
		return client.CallContext(ctx, result, method, arguments...)
	})
	return c.wrapError(method, err)
}

// wrapError classifies the failure of a request and removes the URL's credentials from it.
func (c *connection) wrapError(method string, err error) error {
	if err == nil {
		return nil
	}
	class := ErrUnknown
	if isPruned(err) {
		class = ErrPruned
	}
	return fmt.Errorf("%w: %s on %s: %w", class, method, redact.URL(c.url), redact.Error(err, c.url))
}

func (c *connection) sendRequest(ctx context.Context, method string, request requestFunc) error {
	ctx = withResponseLimit(ctx, method)
	for delay := minRateLimitDelay; ; delay *= 2 {
		err := c.attemptRequest(ctx, request)
		if (err == nil || isNodeError(err)) && quorum.IsNodeIDMissing(ctx) {
			quorum.RecordNodeID(ctx, c.getPeerID(ctx))
		}
		if !isRateLimited(err) || delay > maxRateLimitDelay {
			return err
		}
		select {
		case <-time.After(delay/2 + rand.N(delay)):
		case <-ctx.Done():
			return err
		}
	}
}

func (c *connection) attemptRequest(ctx context.Context, request requestFunc) error {
	c.mutex.Lock()
	client := c.client
	timeout := c.timeout
	c.mutex.Unlock()

	startTime := time.Now()
	attemptCtx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	var err error
	if client == nil {
		client, err = c.dial(attemptCtx)
	}
	if err == nil {
		err = request(attemptCtx, client)
	}
	elapsed := time.Since(startTime)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.timeout = max(minTimeout, 4*elapsed, c.timeout-c.timeout/32)
	} else if elapsed >= timeout && ctx.Err() == nil {
		c.timeout = max(c.timeout, min(2*timeout, maxTimeout))
		return fmt.Errorf("%w within %s", errTimeout, timeout.Round(time.Millisecond))
	}
	return err
}

func (c *connection) dial(ctx context.Context) (*rpc.Client, error) {
	httpClient := &http.Client{Transport: limitedTransport{c.transport}}
	dialer := websocket.Dialer{NetDialContext: httpconn.Dial, Proxy: c.transport.Proxy}
	client, err := rpc.DialOptions(ctx, c.url, rpc.WithHTTPClient(httpClient), rpc.WithWebsocketDialer(dialer))
	if err != nil {
		return nil, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.client == nil {
		c.client = client
	} else {
		client.Close()
	}
	return c.client, nil
}
