package wsconn

import (
	"bufio"
	"net"
	"net/http"
	"sync"
)

const corkBufferSize = 64 << 10

var corkBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, corkBufferSize) }}

// corkedConn merges the writes between cork and uncork into few system calls. It holds no buffer while uncorked.
type corkedConn struct {
	net.Conn
	mutex  sync.Mutex
	buffer *bufio.Writer
}

func (c *corkedConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer != nil {
		return c.buffer.Write(data)
	}
	return c.Conn.Write(data)
}

func (c *corkedConn) cork() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.buffer = corkBuffers.Get().(*bufio.Writer)
	c.buffer.Reset(c.Conn)
}

func (c *corkedConn) uncork() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.buffer.Flush()
	c.buffer.Reset(nil)
	corkBuffers.Put(c.buffer)
	c.buffer = nil
	return err
}

// corkingHijacker makes a WebSocket upgrade write through a corkedConn.
type corkingHijacker struct {
	http.ResponseWriter
	corked *corkedConn
}

func (h corkingHijacker) Hijack() (_ net.Conn, buffers *bufio.ReadWriter, err error) {
	h.corked.Conn, buffers, err = http.NewResponseController(h.ResponseWriter).Hijack()
	return h.corked, buffers, err
}
