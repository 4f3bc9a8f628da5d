package api

import (
	"context"
	"errors"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/internal/platform/headerlimit"
	"arbiter/protocol"
)

const (
	// maxClientHelloBytes is several times the size of a ClientHello with a post-quantum key share.
	maxClientHelloBytes = 12 << 10
	serverHelloBytes    = 4 << 10
	// tlsStateBytes is the memory of a TLS connection besides its read buffer.
	tlsStateBytes = 4 << 10
	// handshakeQueueTimeout is long because each timeout turns a waiting client into a new arrival.
	handshakeQueueTimeout = 30 * time.Second

	writeChunkBytes = 64 << 10
	// blockedWriteBytes is the goroutine stack and the WebSocket and TLS buffers that a write holds.
	blockedWriteBytes = 48 << 10
)

var errClientHelloTooLarge = errors.New("the TLS ClientHello is too large")

// The phases of a connection. One without TLS has only phaseServing.
const (
	phaseServing = iota
	phaseClientHello
	// phaseHandshake lasts from the ClientHello's turn to the first request.
	phaseHandshake
)

// sessionConn accounts for the I/O of one connection, below TLS.
type sessionConn struct {
	net.Conn
	session *admission.Session
	phase   atomic.Int32
	usesTLS bool
	// The goroutine that reads the connection owns these.
	tlsBufferBytes    int
	clientHelloBytes  int
	hasCredential     bool
	records           recordCounter
	unpaidRecordCount int
}

func (c *sessionConn) Read(data []byte) (int, error) {
	// crypto/tls grows its buffer for a large record, and never shrinks it.
	if c.usesTLS && len(data) > c.tlsBufferBytes {
		c.session.GrowFootprint(len(data) - c.tlsBufferBytes)
		c.tlsBufferBytes = len(data)
	}
	allowedBytes, err := c.session.WaitForInput()
	if err != nil {
		return 0, net.ErrClosed
	}
	byteCount, err := c.Conn.Read(data[:min(len(data), allowedBytes)])
	if byteCount == 0 {
		return 0, err
	}
	c.session.RecordInput(byteCount)
	if c.usesTLS && c.payForRecords(data[:byteCount]) != nil {
		return 0, net.ErrClosed
	}
	switch c.phase.Load() {
	case phaseClientHello:
		c.clientHelloBytes += byteCount
		if c.clientHelloBytes > maxClientHelloBytes {
			return 0, errClientHelloTooLarge
		}
	case phaseHandshake: // Otherwise many clients could pause their paid handshakes and resume them all at once.
		if c.session.WaitUntilScheduled(admission.KindSetup, cost.HTTPRequest, 0) != nil {
			return 0, net.ErrClosed
		}
	}
	return byteCount, err
}

// Write fails only if the client accepts no chunk for transferTimeout, so a slow link never causes a restart.
func (c *sessionConn) Write(data []byte) (int, error) {
	c.session.ReserveMemory(blockedWriteBytes)
	defer c.session.ReleaseMemory(blockedWriteBytes)
	writtenBytes := 0
	for chunk := range slices.Chunk(data, writeChunkBytes) {
		if err := c.SetWriteDeadline(time.Now().Add(transferTimeout)); err != nil {
			return writtenBytes, err
		}
		byteCount, err := c.Conn.Write(chunk)
		writtenBytes += byteCount
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

func (c *sessionConn) Close() error {
	c.session.Close()
	return nil
}

// presentCredential verifies the connection's first credential.
func (c *sessionConn) presentCredential(credential string) {
	if !c.hasCredential && strings.HasPrefix(credential, protocol.CredentialPrefix) {
		c.hasCredential = true
		c.session.PresentCredential(credential)
	}
}

// admitHandshake returns when the TLS handshake may do its key exchange.
func (c *sessionConn) admitHandshake(offeredProtocols []string) error {
	timeout := time.AfterFunc(handshakeQueueTimeout, c.session.Close)
	defer timeout.Stop()
	for _, offered := range offeredProtocols {
		c.presentCredential(offered)
	}
	err := c.session.WaitUntilScheduled(admission.KindTLSHandshake, cost.TLSHandshake, serverHelloBytes)
	if err != nil {
		return err
	}
	c.phase.Store(phaseHandshake)
	return c.SetDeadline(time.Now().Add(transferTimeout))
}

type connKey struct{}

func attachConn(ctx context.Context, conn net.Conn) context.Context {
	conn = conn.(*headerlimit.Conn).Conn
	if encrypted, ok := conn.(encryptedConn); ok {
		conn = encrypted.NetConn()
	}
	return context.WithValue(ctx, connKey{}, conn)
}

func getConn(request *http.Request) *sessionConn {
	return request.Context().Value(connKey{}).(*sessionConn)
}
