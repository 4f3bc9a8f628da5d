package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/internal/platform/connlimit"
	"arbiter/internal/platform/headerlimit"
	"arbiter/protocol"
)

const (
	writeChunkBytes = 64 << 10
	// blockedWriteBytes is the goroutine stack and the WebSocket and TLS buffers that a write holds.
	blockedWriteBytes = 48 << 10
)

// sessionConn accounts for the I/O of one connection, below TLS.
type sessionConn struct {
	net.Conn
	listener *connlimit.FairListener
	session  *admission.Session
	usesTLS  bool
	// isInHandshake is set from the turn of the TLS handshake to the first request.
	isInHandshake atomic.Bool
	// The goroutine that reads the connection owns the remaining fields.
	// clientHello is input that has been charged already. Read returns it first.
	clientHello          []byte
	tlsBufferBytes       int
	hasCredential        bool
	records              recordCounter
	unchargedRecordCount int
}

func (c *sessionConn) Read(data []byte) (int, error) {
	// crypto/tls grows its buffer for a large record, and never shrinks it.
	if c.usesTLS && len(data) > c.tlsBufferBytes {
		growthBytes := len(data) - c.tlsBufferBytes
		if !c.isInHandshake.Load() {
			growthBytes *= 2 // Such records also leave a grown stack, and decoded copies of the queued request.
		}
		c.session.AddFootprint(growthBytes)
		c.tlsBufferBytes = len(data)
	}
	if len(c.clientHello) > 0 {
		byteCount := copy(data, c.clientHello)
		c.clientHello = c.clientHello[byteCount:]
		return byteCount, nil
	}
	c.clientHello = nil
	allowedBytes, err := c.session.WaitForInput()
	if err != nil {
		return 0, net.ErrClosed
	}
	byteCount, err := c.Conn.Read(data[:min(len(data), allowedBytes)])
	if byteCount == 0 {
		return 0, err
	}
	c.session.RecordInput(byteCount)
	if c.usesTLS && c.chargeTLSRecords(data[:byteCount]) != nil {
		return 0, net.ErrClosed
	}
	// Otherwise many clients could pause their charged handshakes and resume them all at once.
	if c.isInHandshake.Load() && c.session.WaitUntilScheduled(admission.KindSetup, cost.HTTPRequest, 0) != nil {
		return 0, net.ErrClosed
	}
	return byteCount, err
}

// Write fails only if the client accepts no chunk for transferTimeout, so a slow link never causes a restart.
func (c *sessionConn) Write(data []byte) (int, error) {
	c.session.ReserveMemory(blockedWriteBytes)
	defer c.session.FreeMemory(blockedWriteBytes)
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

type connKey struct{}

func attachConn(ctx context.Context, conn net.Conn) context.Context {
	conn = conn.(*headerlimit.Conn).Conn
	if encrypted, ok := conn.(*tls.Conn); ok {
		conn = encrypted.NetConn()
	}
	return context.WithValue(ctx, connKey{}, conn)
}

func getConn(request *http.Request) *sessionConn {
	return request.Context().Value(connKey{}).(*sessionConn)
}
