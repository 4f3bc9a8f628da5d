package api

import (
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"arbiter/internal/node/admission"
	"arbiter/internal/platform/connlimit"
)

const (
	// acceptsPerProcessor bounds the work before a connection's first job to about a quarter of the processors.
	// It is high because the kernel's backlog is FIFO: a connection can get priority only once it has been accepted.
	acceptsPerProcessor = 5000
	acceptBurst         = 128
	acceptRetryDelay    = 10 * time.Millisecond
	// maxUnsentBytes bounds what the kernel buffers for a client that does not read.
	maxUnsentBytes = 64 << 10
)

// sessionListener returns connections that do all of their I/O under admission.
//
// It withholds a TLS connection from net/http until its handshake has had its turn. Until then the connection holds
// about 4 KB and no goroutine, instead of 40 KB whose collection would slow the accept loop below the rate of a flood.
type sessionListener struct {
	*connlimit.FairListener
	admission *admission.Controller
	// tlsConfig is nil for plain HTTP.
	tlsConfig *tls.Config
	admitted  chan net.Conn
	// stopped is closed when acceptConnections has returned.
	stopped chan struct{}
}

func newListener(
	listener *connlimit.FairListener, controller *admission.Controller, tlsConfig *tls.Config,
) *sessionListener {
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"http/1.1"} // HTTP/2 would let one connection hold many blocked handlers.
	}
	return &sessionListener{
		FairListener: listener, admission: controller, tlsConfig: tlsConfig,
		admitted: make(chan net.Conn), stopped: make(chan struct{}),
	}
}

func (l *sessionListener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.admitted:
		return conn, nil
	case <-l.stopped:
		return nil, net.ErrClosed
	}
}

// acceptConnections returns once the listener is closed.
func (l *sessionListener) acceptConnections() {
	defer close(l.stopped)
	accepts := rate.NewLimiter(rate.Limit(acceptsPerProcessor*runtime.GOMAXPROCS(0)), acceptBurst)
	for {
		time.Sleep(accepts.Reserve().Delay())
		switch conn, err := l.FairListener.Accept(); {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // The host lacks descriptors or memory.
			time.Sleep(acceptRetryDelay)
		default:
			l.openSession(conn)
		}
	}
}

func (l *sessionListener) openSession(conn net.Conn) {
	accepted := &sessionConn{Conn: conn, listener: l.FairListener, usesTLS: l.tlsConfig != nil}
	accepted.session = l.admission.OpenSession(l.GetSource(conn.RemoteAddr()), func() { _ = conn.Close() })
	if address, isTCP := conn.RemoteAddr().(*net.TCPAddr); isTCP && !address.IP.IsLoopback() {
		accepted.session.EnableMetering()
	}
	if accepted.usesTLS {
		accepted.session.AddFootprint(-httpStateBytes)
		go l.scheduleHandshake(accepted)
	} else {
		l.admitConnection(accepted)
	}
}

func (l *sessionListener) scheduleHandshake(conn *sessionConn) {
	_ = conn.SetReadDeadline(time.Now().Add(transferTimeout)) // The read reports a closed connection.
	clientHello, err := readClientHello(conn)
	if errors.Is(err, errNotTLS) {
		// Closing with unread input would reset the connection before the client has read the refusal.
		_, _ = io.WriteString(conn, plaintextRefusal)
		_, _ = conn.Read(make([]byte, maxHeaderBytes))
	}
	if err != nil {
		conn.session.Close()
		return
	}
	credential := findCredential(clientHello)
	conn.clientHello = clientHello
	conn.hasCredential = credential != ""
	conn.session.ScheduleHandshake(credential, func() { go l.admitConnection(conn) })
}

func (l *sessionListener) admitConnection(conn *sessionConn) {
	limitUnsentBytes(conn.Conn)
	var admitted net.Conn = conn
	if conn.usesTLS {
		conn.session.AddFootprint(httpStateBytes + tlsStateBytes)
		conn.isInHandshake.Store(true)
		admitted = tls.Server(conn, l.tlsConfig)
	}
	select {
	case l.admitted <- admitted:
	case <-conn.session.Context().Done():
	}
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
