package transport

import (
	"net"
	"sync"

	"google.golang.org/grpc/credentials"

	"arbiter/internal/platform/connlimit"
)

// maxPendingHandshakes keeps callers without a certificate from using up the process's file descriptors.
const maxPendingHandshakes = 128

// handshakeListener counts each connection against its limit until limitedCredentials has authenticated it.
type handshakeListener struct {
	net.Listener
	table *connlimit.Table
	// entries maps each net.Conn whose handshake has not started to its *connlimit.Entry. A wrapper around the
	// connection would keep gRPC from setting its TCP options.
	entries sync.Map
}

func newHandshakeListener(listener net.Listener, maxCount int) *handshakeListener {
	table := connlimit.NewTable(connlimit.Options{MaxConnections: maxCount})
	return &handshakeListener{Listener: listener, table: table}
}

func (l *handshakeListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	entry := l.table.NewEntry(connlimit.GetSource(conn.RemoteAddr()), pendingHandshake{conn})
	l.entries.Store(conn, entry)
	entry.Insert()
	return conn, nil
}

// pendingHandshake implements connlimit.Owner.
type pendingHandshake struct{ conn net.Conn }

func (h pendingHandshake) Evict() { _ = h.conn.Close() }

func (pendingHandshake) GetProtection() connlimit.Protection { return connlimit.Protection{} }

// limitedCredentials serves the connections of listener.
type limitedCredentials struct {
	credentials.TransportCredentials
	listener *handshakeListener
}

func (c limitedCredentials) ServerHandshake(conn net.Conn) (net.Conn, credentials.AuthInfo, error) {
	entry, _ := c.listener.entries.LoadAndDelete(conn)
	defer entry.(*connlimit.Entry).Remove()
	return c.TransportCredentials.ServerHandshake(conn)
}
