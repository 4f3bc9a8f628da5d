// Package memnet is an in-memory network of stream connections for tests on a simulated clock. A goroutine that waits
// for a real socket stops that clock.
package memnet

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"
)

// MinLatency is the transit time of each write. It is positive, so that an endless exchange of messages cannot stop
// the clock.
const MinLatency = 250 * time.Microsecond

const backlogSize = 4096

// Network connects the sockets that it has bound. It is safe for concurrent use.
type Network struct {
	mutex sync.Mutex
	// sockets holds the open sockets by address.
	sockets  map[string]*Socket
	lastPort int
}

// New returns a network without sockets.
func New() *Network { return &Network{sockets: map[string]*Socket{}} }

// allocateAddress requires the mutex.
func (n *Network) allocateAddress() net.Addr {
	n.lastPort++
	return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: n.lastPort}
}

// Bind returns a socket with a new address.
func (n *Network) Bind() *Socket {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	socket := &Socket{network: n, address: n.allocateAddress(), backlog: make(chan net.Conn, backlogSize)}
	n.sockets[socket.Address()] = socket
	return socket
}

// Listen returns a listener with a new address, which refuses connections once the listener is closed.
func (n *Network) Listen() net.Listener {
	socket := n.Bind()
	return socket.newListener(socket.Close)
}

// Dial connects to the socket at address. It fails with ECONNREFUSED if there is none, or if its backlog is full.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	socket := n.sockets[address]
	if socket == nil || len(socket.backlog) == backlogSize {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	clientAddress, request, response := n.allocateAddress(), newStream(), newStream()
	socket.backlog <- &conn{local: socket.address, remote: clientAddress, incoming: request, outgoing: response}
	return &conn{local: clientAddress, remote: socket.address, incoming: response, outgoing: request}, nil
}

// Socket keeps an address across the restarts of a server. While it has no listener, connections wait in its backlog.
type Socket struct {
	network *Network
	address net.Addr
	backlog chan net.Conn
}

// Address returns the host and port of the socket.
func (s *Socket) Address() string { return s.address.String() }

// Listen returns a listener whose Close leaves the socket open.
func (s *Socket) Listen() net.Listener { return s.newListener(func() {}) }

// Close releases the address, and closes the connections in the backlog.
func (s *Socket) Close() {
	s.network.mutex.Lock()
	delete(s.network.sockets, s.Address())
	s.network.mutex.Unlock()
	for {
		select {
		case connection := <-s.backlog:
			connection.Close()
		default:
			return
		}
	}
}

func (s *Socket) newListener(onClose func()) net.Listener {
	closed := make(chan struct{})
	return &listener{socket: s, closed: closed, closeOnce: sync.OnceFunc(func() {
		close(closed)
		onClose()
	})}
}

type listener struct {
	socket    *Socket
	closed    chan struct{}
	closeOnce func()
}

func (l *listener) Addr() net.Addr { return l.socket.address }

func (l *listener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.socket.backlog:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.closeOnce()
	return nil
}
