// Package headerlimit bounds the number of fields in HTTP/1 headers and trailers before net/http parses them.
// net/http bounds only their bytes, and a field of 4 bytes takes about 100 bytes of memory.
package headerlimit

import (
	"cmp"
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
)

// MaxFieldCount is the largest number of fields in one header.
const MaxFieldCount = 64

var errTooManyFields = fmt.Errorf("the HTTP header has more than %d fields", MaxFieldCount)

// Listener returns each connection as a *Conn. It must be above TLS.
type Listener struct{ net.Listener }

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: accepted}, nil
}

// ExemptHijacked is an http.Server.ConnState that ends the limit when a connection stops carrying HTTP.
func ExemptHijacked(conn net.Conn, state http.ConnState) {
	if state == http.StateHijacked {
		conn.(*Conn).isExempt.Store(true)
	}
}

// Conn fails its reads once one header or trailer has more than MaxFieldCount fields, or the length of a body is
// ambiguous. It finds the message boundaries itself, because net/http reads ahead of the request that it serves.
type Conn struct {
	net.Conn
	isExempt atomic.Bool
	// The reader owns scanner.
	scanner scanner
}

func (c *Conn) Read(data []byte) (int, error) {
	if c.isExempt.Load() {
		return c.Conn.Read(data)
	}
	if c.scanner.err != nil {
		return 0, c.scanner.err
	}
	byteCount, err := c.Conn.Read(data)
	byteCount = c.scanner.scanBytes(data[:byteCount])
	return byteCount, cmp.Or(c.scanner.err, err)
}

// CloseWrite lets net/http deliver an error response before it closes a connection with an unread request body.
func (c *Conn) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return nil
}
