package wsconn

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/gorilla/websocket"
)

const readBufferSize = 4 << 10

// Dialer opens WebSocket connections.
type Dialer struct {
	// TLS configures wss URLs. Its NextProtos are ignored.
	TLS *tls.Config
	// ExtraProtocols follow "http/1.1" in the TLS ClientHello.
	ExtraProtocols []string
	Header         http.Header
	// WriteTimeout, if positive, closes the connection when a write blocks for that long.
	WriteTimeout time.Duration
}

// Dial connects to a ws or wss URL. A write that blocks for writeTimeout closes the connection.
func Dial(ctx context.Context, url string, tlsConfig *tls.Config, writeTimeout time.Duration) (*Conn, error) {
	return Dialer{TLS: tlsConfig, WriteTimeout: writeTimeout}.Dial(ctx, url)
}

// Dial connects to a ws or wss URL. The end of ctx interrupts every step.
func (d Dialer) Dial(ctx context.Context, url string) (*Conn, error) {
	corked := &corkedConn{buffers: clientCorkBuffers}
	stopInterruption := func() bool { return true }
	dialTCP := func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		corked.Conn = conn
		stopInterruption = context.AfterFunc(ctx, func() { _ = conn.Close() })
		return corked, nil
	}
	dialer := websocket.Dialer{
		ReadBufferSize: readBufferSize, WriteBufferPool: &frameBuffers, NetDialContext: dialTCP,
		NetDialTLSContext: func(_ context.Context, network, address string) (net.Conn, error) {
			conn, err := dialTCP(ctx, network, address)
			if err != nil {
				return nil, err
			}
			return tls.Client(conn, d.newTLSConfig(address)), nil // The first write runs the handshake.
		},
	}
	socket, response, err := dialer.DialContext(ctx, url, d.Header) //nolint:bodyclose // The library reads the body.
	if !stopInterruption() {
		return nil, ctx.Err()
	}
	if err != nil && response != nil {
		return nil, fmt.Errorf("%w: HTTP status %s", err, response.Status)
	}
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: socket, corked: corked, writeTimeout: d.WriteTimeout}, nil
}

func (d Dialer) newTLSConfig(address string) *tls.Config {
	config := cmp.Or(d.TLS, new(tls.Config)).Clone()
	host, _, _ := net.SplitHostPort(address) // The address has been dialed.
	config.ServerName = cmp.Or(config.ServerName, host)
	config.NextProtos = append([]string{"http/1.1"}, d.ExtraProtocols...)
	return config
}
