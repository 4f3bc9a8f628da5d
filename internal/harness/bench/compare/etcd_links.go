package compare

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"

	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/ops/deployment"
)

// etcdLinks has one proxy for each ordered pair of members. All members must know a member under the same URL, so the
// header of each connection's first request selects the proxy.
type etcdLinks struct {
	// listeners has the advertised address of each member.
	listeners []net.Listener
	// proxies and queues are indexed by the source and the target.
	proxies [replicaCount][replicaCount]*tcpproxy.Proxy
	queues  [replicaCount][replicaCount]*connectionQueue
}

// connectionQueue is a net.Listener for connections that another listener has accepted.
type connectionQueue struct {
	net.Listener
	connections chan net.Conn
	closed      chan struct{}
}

func (q *connectionQueue) Accept() (net.Conn, error) {
	select {
	case connection := <-q.connections:
		return connection, nil
	case <-q.closed:
		return nil, net.ErrClosed
	}
}

func (q *connectionQueue) Close() error {
	close(q.closed)
	return nil
}

// replayedConn reads again what has been read from its connection.
type replayedConn struct {
	net.Conn
	reader io.Reader
}

func (c replayedConn) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }

// startEtcdLinks takes the addresses on which the members listen. The caller must call close, also after an error.
func startEtcdLinks(addresses []string) (*etcdLinks, error) {
	l := new(etcdLinks)
	for target, address := range addresses {
		listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", deployment.Loopback+":0")
		if err != nil {
			return l, err
		}
		l.listeners = append(l.listeners, listener)
		for source := range addresses {
			l.queues[source][target] = &connectionQueue{listener, make(chan net.Conn), make(chan struct{})}
			l.proxies[source][target] = tcpproxy.Start(l.queues[source][target], tcpproxy.NewDialer(address))
		}
	}
	for target, listener := range l.listeners {
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				go l.routeConnection(connection, target)
			}
		}()
	}
	return l, nil
}

// routeConnection counts a request without a sender, which carries no Raft message, as the target's own.
func (l *etcdLinks) routeConnection(connection net.Conn, target int) {
	var header bytes.Buffer
	source := target
	if request, err := http.ReadRequest(bufio.NewReader(io.TeeReader(connection, &header))); err == nil {
		isSender := func(listener net.Listener) bool {
			return strings.HasSuffix(request.Header.Get("X-PeerURLs"), listener.Addr().String())
		}
		if index := slices.IndexFunc(l.listeners, isSender); index >= 0 {
			source = index
		}
	}
	queue := l.queues[source][target]
	select {
	case queue.connections <- replayedConn{connection, io.MultiReader(&header, connection)}:
	case <-queue.closed:
		connection.Close()
	}
}

func (l *etcdLinks) listLinks(member int) (links []*tcpproxy.Proxy) {
	for other := range replicaCount {
		if other != member {
			links = append(links, l.proxies[member][other], l.proxies[other][member])
		}
	}
	return links
}

func (l *etcdLinks) close() {
	for target, listener := range l.listeners {
		listener.Close()
		for source := range replicaCount {
			_ = l.proxies[source][target].Close() // Its queue reports no error.
		}
	}
}
