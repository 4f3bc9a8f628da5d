package gateway

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
)

const (
	// handshakeRecordType is the first byte of every TLS connection, and of no HTTP request.
	handshakeRecordType = 0x16
	// handshakeMethod gives all handshakes together the CPU time of one method.
	handshakeMethod = "TLS handshake"
	// handshakeByteCount is the size of a call that takes about as long as a handshake.
	handshakeByteCount = 2 << 10
)

// protocolListener lets one port serve both HTTP and HTTPS, so that clients without the authority's certificate, such
// as wallets, keep their URLs.
type protocolListener struct {
	*Listener
	server *Server
}

// protocolConn selects its protocol when it is first used, which is on the connection's own goroutine.
type protocolConn struct {
	*connection
	getStream func() net.Conn
}

func (l protocolListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	opened := accepted.(*connection)
	return &protocolConn{opened, sync.OnceValue(func() net.Conn { return l.server.openStream(opened) })}, nil
}

func (c *protocolConn) Read(data []byte) (int, error)  { return c.getStream().Read(data) }
func (c *protocolConn) Write(data []byte) (int, error) { return c.getStream().Write(data) }

// openStream returns the decrypted side of a connection. A failed handshake fails its reads and writes.
func (s *Server) openStream(opened *connection) net.Conn {
	if s.options.Certificate == nil {
		return opened
	}
	socket := &handshakeConn{Conn: opened, reader: bufio.NewReaderSize(opened, 1), freeSlot: func() {}}
	if first, err := socket.reader.Peek(1); err != nil || first[0] != handshakeRecordType {
		return socket
	}
	// The server's cryptography lies between the client's first message and the reply, and needs a public CPU slot.
	stream := tls.Server(socket, &tls.Config{
		MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{*s.options.Certificate},
		SessionTicketsDisabled: true,
		GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			current := exchange{connection: opened, pool: s.public}
			release, err := current.acquireSlot(opened.lifetime, handshakeMethod, handshakeByteCount)
			if err == nil {
				socket.freeSlot = release
			}
			return nil, err
		},
	})
	_ = stream.HandshakeContext(opened.lifetime)
	socket.freeSlot()
	return stream
}

// handshakeConn holds a CPU slot only until it next uses the network.
type handshakeConn struct {
	net.Conn
	reader *bufio.Reader
	// freeSlot changes only during the handshake, and may be called more than once.
	freeSlot func()
}

func (c *handshakeConn) Read(data []byte) (int, error) {
	c.freeSlot()
	return c.reader.Read(data)
}

func (c *handshakeConn) Write(data []byte) (int, error) {
	c.freeSlot()
	return c.Conn.Write(data)
}
