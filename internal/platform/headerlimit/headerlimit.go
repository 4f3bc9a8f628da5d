// Package headerlimit bounds the number of fields in HTTP/1 headers and trailers before net/http parses them.
// net/http bounds only their bytes, and a field of 4 bytes takes about 100 bytes of memory.
package headerlimit

import (
	"fmt"
	"net"
	"net/http"
	"sync/atomic"
)

// MaxFieldCount is the largest number of fields in one header.
const MaxFieldCount = 64

var errTooManyFields = fmt.Errorf("the HTTP header has more than %d fields", MaxFieldCount)

// Listener returns each connection as a *Conn. It must be above TLS, and request bodies must be JSON.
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

// Conn fails its reads once it has seen more than MaxFieldCount fields with no empty line between them.
//
// It needs no message boundaries, so pipelining cannot evade it: a line counts as a field if it has a colon before any
// quotation mark. That holds for every field that net/http stores, and for no line of formatted JSON.
type Conn struct {
	net.Conn
	isExempt atomic.Bool

	// The reader owns these.
	fieldCount int
	line       lineState
}

type lineState uint8

const (
	lineEmpty lineState = iota
	lineOnlyCarriageReturn
	lineUnclassified
	lineClassified
)

func (c *Conn) Read(data []byte) (int, error) {
	if c.isExempt.Load() {
		return c.Conn.Read(data)
	}
	if c.fieldCount > MaxFieldCount {
		return 0, errTooManyFields
	}
	byteCount, err := c.Conn.Read(data)
	for index, character := range data[:byteCount] {
		c.scanByte(character)
		if c.fieldCount > MaxFieldCount {
			return index, errTooManyFields
		}
	}
	return byteCount, err
}

func (c *Conn) scanByte(character byte) {
	switch {
	case character == '\n':
		if c.line < lineUnclassified {
			c.fieldCount = 0
		}
		c.line = lineEmpty
	case c.line == lineClassified || character == '"':
		c.line = lineClassified
	case character == ':':
		c.fieldCount++
		c.line = lineClassified
	case character == '\r' && c.line == lineEmpty:
		c.line = lineOnlyCarriageReturn
	default:
		c.line = lineUnclassified
	}
}

// CloseWrite lets net/http deliver an error response before it closes a connection with an unread request body.
func (c *Conn) CloseWrite() error {
	if socket, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return socket.CloseWrite()
	}
	return nil
}
