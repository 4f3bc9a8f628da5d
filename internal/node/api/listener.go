package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"syscall"

	"arbiter/internal/node/admission"
)

// sessionListener opens an admission session for each accepted connection.
type sessionListener struct {
	net.Listener
	admission *admission.Controller
}

func (l sessionListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &sessionConn{conn, l.admission.OpenSession(func() { _ = conn.Close() })}, nil
}

type sessionConn struct {
	net.Conn
	session *admission.Session
}

func (c *sessionConn) Close() error {
	c.session.Close()
	return nil
}

type sessionKey struct{}

func attachSession(ctx context.Context, conn net.Conn) context.Context {
	if encrypted, ok := conn.(*tls.Conn); ok {
		conn = encrypted.NetConn()
	}
	return context.WithValue(ctx, sessionKey{}, conn.(*sessionConn).session)
}

func getSession(request *http.Request) *admission.Session {
	return request.Context().Value(sessionKey{}).(*admission.Session)
}

// fitFileLimit leaves a quarter of the process's file descriptors to the store and the peers.
func fitFileLimit(connectionCount int) int {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return connectionCount
	}
	return int(min(uint64(connectionCount), limit.Cur-limit.Cur/4))
}
