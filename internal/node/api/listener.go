package api

import (
	"crypto/tls"
	"net"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"arbiter/internal/node/admission"
	"arbiter/internal/platform/headerlimit"
)

const (
	// acceptsPerProcessor bounds the work before a connection's first job to about a quarter of the processors.
	// It is high because the kernel's backlog is FIFO: a connection can get priority only once it has been accepted.
	acceptsPerProcessor = 5000
	acceptBurst         = 128
	// maxUnsentBytes bounds what the kernel buffers for a client that does not read.
	maxUnsentBytes = 64 << 10
)

// sessionListener opens an admission session for each accepted connection.
type sessionListener struct {
	net.Listener
	admission *admission.Controller
	accepts   *rate.Limiter
	// tlsConfig is nil for plain HTTP.
	tlsConfig *tls.Config
}

// newListener returns a listener whose connections do all of their I/O and handshakes under admission.
func newListener(listener net.Listener, controller *admission.Controller, tlsConfig *tls.Config) net.Listener {
	accepts := rate.NewLimiter(rate.Limit(acceptsPerProcessor*runtime.GOMAXPROCS(0)), acceptBurst)
	if tlsConfig != nil {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.NextProtos = []string{"http/1.1"} // HTTP/2 would let one connection hold many blocked handlers.
		tlsConfig.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
			return nil, hello.Conn.(*sessionConn).admitHandshake(hello.SupportedProtos)
		}
	}
	return headerlimit.Listener{
		Listener: sessionListener{Listener: listener, admission: controller, accepts: accepts, tlsConfig: tlsConfig},
	}
}

func (l sessionListener) Accept() (net.Conn, error) {
	time.Sleep(l.accepts.Reserve().Delay())
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	limitUnsentBytes(conn)
	accepted := &sessionConn{Conn: conn, usesTLS: l.tlsConfig != nil}
	accepted.session = l.admission.OpenSession(func() { _ = conn.Close() })
	if address, isTCP := conn.RemoteAddr().(*net.TCPAddr); isTCP && !address.IP.IsLoopback() {
		accepted.session.EnableMetering()
	}
	if !accepted.usesTLS {
		return accepted, nil
	}
	accepted.phase.Store(phaseClientHello)
	accepted.session.GrowFootprint(tlsStateBytes)
	return encryptedConn{tls.Server(accepted, l.tlsConfig)}, nil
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

// fitFileLimit leaves a quarter of the process's file descriptors to the store and the peers.
func fitFileLimit(connectionCount int) int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return connectionCount
	}
	return int(min(uint64(connectionCount), limit.Cur-limit.Cur/4))
}
