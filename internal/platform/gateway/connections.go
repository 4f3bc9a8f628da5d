package gateway

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"

	"arbiter/internal/platform/connlimit"
)

const (
	// A write fails if the client does not accept writeChunkSize bytes within writeStallTimeout.
	writeChunkSize    = 64 << 10
	writeStallTimeout = 30 * time.Second
)

// Listener keeps its connections within the limits of package connlimit.
type Listener struct {
	*connlimit.FairListener
	table *connlimit.Table

	mutex sync.Mutex
	// open holds the connections by remote address, and retained holds those that Retain has exempted, by owner.
	open, retained map[string]*connection
}

// connection implements connlimit.Owner.
type connection struct {
	net.Conn
	listener *Listener
	// entry is outside the table while the connection is exempt from the limits.
	entry *connlimit.Entry
	// lifetime ends when the connection is closed or evicted.
	lifetime context.Context
	cancel   context.CancelFunc
	// owner is the key in listener.retained. listener.mutex guards it.
	owner string
}

// LimitConnections applies a Server's connection limit to a server of another protocol.
func LimitConnections(listener net.Listener, maxCount int) *Listener {
	return newListener(listener, connlimit.NewTable(connlimit.Options{MaxConnections: maxCount}))
}

func newListener(listener net.Listener, table *connlimit.Table) *Listener {
	return &Listener{
		FairListener: connlimit.NewFairListener(listener), table: table,
		open: map[string]*connection{}, retained: map[string]*connection{},
	}
}

// CloseConnections closes the connections that count toward the limit, and all later ones.
func (l *Listener) CloseConnections() { l.table.Close() }

// Retain exempts the connection from address from the limit, in place of any earlier one of the authenticated owner.
func (l *Listener) Retain(address net.Addr, owner string) {
	l.mutex.Lock()
	current := l.open[address.String()]
	previous := l.retained[owner]
	if current == nil || current.owner != "" {
		l.mutex.Unlock()
		return
	}
	l.DiscountConnection(address)
	current.owner = owner
	current.entry.Remove()
	l.retained[owner] = current
	if previous != nil {
		previous.owner = ""
		defer previous.entry.Insert() // An eviction takes the mutex.
	}
	l.mutex.Unlock()
}

// IsRetained reports whether Retain has exempted the connection from address.
func (l *Listener) IsRetained(address net.Addr) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	current := l.open[address.String()]
	return current != nil && current.owner != ""
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	socket, err := l.FairListener.Accept()
	if err != nil {
		return nil, err
	}
	accepted := &connection{Conn: socket, listener: l}
	accepted.lifetime, accepted.cancel = context.WithCancel(context.Background())
	accepted.entry = l.table.NewEntry(connlimit.GetSource(socket.RemoteAddr()), accepted)
	l.mutex.Lock()
	l.open[socket.RemoteAddr().String()] = accepted
	l.mutex.Unlock()
	accepted.entry.Insert()
	return accepted, nil
}

// bindContext returns a context that ends when the connection is closed or evicted. net/http's own does not if the
// client has sent a byte of its next request, so an evicted call would keep its memory after leaving the table.
func (c *connection) bindContext(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(c.lifetime, cancel)
	return ctx
}

func (c *connection) Write(data []byte) (int, error) {
	total := 0
	for chunk := range slices.Chunk(data, writeChunkSize) {
		if err := c.SetWriteDeadline(time.Now().Add(writeStallTimeout)); err != nil {
			return total, err
		}
		count, err := c.Conn.Write(chunk)
		total += count
		if err != nil {
			return total, err
		}
	}
	return total, nil
}

// CloseWrite lets net/http deliver an error response before it closes a connection with an unread request body.
func (c *connection) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return nil
}

func (c *connection) Close() error {
	c.cancel()
	c.entry.Remove()
	l := c.listener
	address := c.RemoteAddr().String()
	l.mutex.Lock()
	if l.open[address] == c {
		delete(l.open, address)
	}
	if l.retained[c.owner] == c {
		delete(l.retained, c.owner)
	}
	l.mutex.Unlock()
	return c.Conn.Close()
}

func (c *connection) Evict() { _ = c.Close() }

func (c *connection) GetProtection() connlimit.Protection { return connlimit.Protection{} }
