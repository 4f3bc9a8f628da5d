package gateway

import (
	"context"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	// A write fails if the client does not accept writeChunkSize bytes within writeStallTimeout.
	writeChunkSize    = 64 << 10
	writeStallTimeout = 30 * time.Second
)

// connectionTable enforces the limits on public connections and on their memory.
type connectionTable struct {
	maxCount  int
	maxMemory int

	// mutex guards the following fields, and the accounting fields of every connection.
	mutex sync.Mutex
	// public holds the open connections whose last request, if any, had no priority.
	public map[*connection]struct{}
	// memory is the sum of heldBytes over public.
	memory int
	// retained holds the open connections that Retain has moved out of public, by owner.
	retained map[string]*connection
}

type connection struct {
	net.Conn
	table *connectionTable

	isClosed bool
	// cancelRequests is called when isClosed is set.
	cancelRequests func()
	heldBytes      int
	owner          string
	// activeTime is the start of the last request, or else the time of acceptance.
	activeTime time.Time
}

// Listener closes the connection that has been inactive longest when a new one exceeds its limit.
type Listener struct {
	net.Listener
	table *connectionTable
}

// LimitConnections applies a Server's connection limit to a server of another protocol.
func LimitConnections(listener net.Listener, maxCount int) *Listener {
	return &Listener{Listener: listener, table: newConnectionTable(maxCount, 0)}
}

// CloseConnections closes the connections that count toward the limit.
func (l *Listener) CloseConnections() {
	l.table.mutex.Lock()
	defer l.table.mutex.Unlock()
	for open := range l.table.public {
		_ = open.Conn.Close()
	}
}

// Retain exempts the connection from address from the limit, in place of any earlier one of the authenticated owner.
func (l *Listener) Retain(address net.Addr, owner string) {
	t := l.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for candidate := range t.public {
		if candidate.RemoteAddr().String() != address.String() {
			continue
		}
		if previous := t.retained[owner]; previous != nil {
			t.public[previous] = struct{}{}
		}
		t.removeConnection(candidate)
		candidate.owner = owner
		t.retained[owner] = candidate
		return
	}
}

func newConnectionTable(maxCount, maxMemory int) *connectionTable {
	return &connectionTable{
		maxCount: maxCount, maxMemory: maxMemory, public: map[*connection]struct{}{}, retained: map[string]*connection{},
	}
}

// Accept implements net.Listener.
func (l *Listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	accepted := &connection{Conn: socket, table: l.table, cancelRequests: func() {}}
	l.table.startRequest(accepted, false)
	return accepted, nil
}

// bindContext returns a context that ends when the connection is closed or evicted. net/http's own does not if the
// client has sent a byte of its next request, so an evicted call would keep its memory after leaving the table.
func (c *connection) bindContext(ctx context.Context) context.Context {
	c.table.mutex.Lock()
	defer c.table.mutex.Unlock()
	ctx, c.cancelRequests = context.WithCancel(ctx)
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
	c.table.mutex.Lock()
	c.isClosed = true
	c.cancelRequests()
	c.table.removeConnection(c)
	c.table.mutex.Unlock()
	return c.Conn.Close()
}

// addMemory records that the connection holds size more bytes, or fewer if size is negative. It may close c.
func (c *connection) addMemory(size int) {
	t := c.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if _, isPublic := t.public[c]; !isPublic {
		return
	}
	c.heldBytes += size
	t.memory += size
	// A connection within an equal share of half of the memory is spared, however long its call has waited.
	sparedBytes := t.maxMemory / 2 / t.maxCount
	for t.memory > t.maxMemory {
		t.evictConnection(func(other *connection) int { return max(0, other.heldBytes-sparedBytes) })
	}
}

func (t *connectionTable) startRequest(c *connection, hasPriority bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.removeConnection(c)
	if hasPriority || c.isClosed {
		return
	}
	if len(t.public) >= t.maxCount {
		t.evictConnection(func(*connection) int { return 1 })
	}
	c.activeTime = time.Now()
	t.public[c] = struct{}{}
}

// evictConnection closes the public connection with the highest product of weight and time since activeTime.
func (t *connectionTable) evictConnection(getWeight func(*connection) int) {
	var selected *connection
	highestScore := -1.0
	now := time.Now()
	for candidate := range t.public {
		score := float64(getWeight(candidate)) * float64(now.Sub(candidate.activeTime)+1)
		if score > highestScore {
			selected = candidate
			highestScore = score
		}
	}
	selected.isClosed = true
	selected.cancelRequests()
	t.removeConnection(selected)
	_ = selected.Conn.Close()
}

func (t *connectionTable) removeConnection(c *connection) {
	delete(t.public, c)
	if t.retained[c.owner] == c {
		delete(t.retained, c.owner)
	}
	t.memory -= c.heldBytes
	c.heldBytes = 0
}
