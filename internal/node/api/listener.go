package api

import (
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/protocol"
)

const (
	// acceptsPerProcessor bounds the work before a connection's first job to about a quarter of the processors.
	// It is high because the kernel's backlog is FIFO: a connection can get priority only once it has been accepted.
	acceptsPerProcessor = 5000
	acceptBurst         = 128
	// maxUnsentBytes bounds what the kernel buffers for a client that does not read.
	maxUnsentBytes = 64 << 10

	// maxClientHelloBytes is several times the size of a ClientHello with a post-quantum key share.
	maxClientHelloBytes = 12 << 10
	serverHelloBytes    = 4 << 10
	// handshakeQueueTimeout is long because each timeout turns a waiting client into a new arrival.
	handshakeQueueTimeout = 30 * time.Second

	writeChunkBytes = 64 << 10
	// blockedWriteBytes is the goroutine stack and the WebSocket and TLS buffers that a write holds.
	blockedWriteBytes = 48 << 10
)

var errClientHelloTooLarge = errors.New("the TLS ClientHello is too large")

// sessionListener opens an admission session for each accepted connection.
type sessionListener struct {
	net.Listener
	admission *admission.Controller
	accepts   *rate.Limiter
	usesTLS   bool
}

// newListener returns a listener whose connections do all of their I/O and handshakes under admission.
func newListener(listener net.Listener, controller *admission.Controller, tlsConfig *tls.Config) net.Listener {
	accepts := rate.NewLimiter(rate.Limit(acceptsPerProcessor*runtime.GOMAXPROCS(0)), acceptBurst)
	listener = sessionListener{Listener: listener, admission: controller, accepts: accepts, usesTLS: tlsConfig != nil}
	if tlsConfig == nil {
		return listener
	}
	tlsConfig = tlsConfig.Clone()
	tlsConfig.NextProtos = []string{"http/1.1"} // HTTP/2 would let one connection hold many blocked handlers.
	tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		return nil, hello.Conn.(*sessionConn).admitHandshake(hello.SupportedProtos)
	}
	return tls.NewListener(listener, tlsConfig)
}

func (l sessionListener) Accept() (net.Conn, error) {
	time.Sleep(l.accepts.Reserve().Delay())
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limitUnsentBytes(conn)
	accepted := &sessionConn{Conn: conn, session: l.admission.OpenSession(func() { _ = conn.Close() })}
	if address, isTCP := conn.RemoteAddr().(*net.TCPAddr); isTCP && !address.IP.IsLoopback() {
		accepted.session.EnableMetering()
	}
	if l.usesTLS {
		accepted.phase.Store(phaseClientHello)
	}
	return accepted, nil
}

// limitUnsentBytes keeps clients from exhausting the host's TCP memory, which Raft's connections need too.
func limitUnsentBytes(conn net.Conn) {
	tcpConn, isTCP := conn.(*net.TCPConn)
	if !isTCP {
		return
	}
	if raw, err := tcpConn.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // These fail only if the client has already left.
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, maxUnsentBytes)
		})
	}
}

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
	// The goroutine that serves the connection owns these.
	clientHelloBytes int
	hasCredential    bool
}

func (c *sessionConn) Read(data []byte) (int, error) {
	allowedBytes, err := c.session.WaitForInput()
	if err != nil {
		return 0, net.ErrClosed
	}
	byteCount, err := c.Conn.Read(data[:min(len(data), allowedBytes)])
	if byteCount == 0 {
		return 0, err
	}
	c.session.RecordInput(byteCount)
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
	if encrypted, ok := conn.(*tls.Conn); ok {
		conn = encrypted.NetConn()
	}
	return context.WithValue(ctx, connKey{}, conn)
}

func getConn(request *http.Request) *sessionConn {
	return request.Context().Value(connKey{}).(*sessionConn)
}

// fitFileLimit leaves a quarter of the process's file descriptors to the store and the peers.
func fitFileLimit(connectionCount int) int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return connectionCount
	}
	return int(min(uint64(connectionCount), limit.Cur-limit.Cur/4))
}
