package wsconn

import (
	"bufio"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// A server's buffers are smaller, because each client that does not read holds one.
var (
	clientCorkBuffers = newBufferPool(64 << 10)
	serverCorkBuffers = newBufferPool(16 << 10)
)

func newBufferPool(size int) *sync.Pool {
	return &sync.Pool{New: func() any { return bufio.NewWriterSize(nil, size) }}
}

// corkedConn merges the writes between cork and uncork into few system calls. It holds no buffer while uncorked.
type corkedConn struct {
	net.Conn
	buffers       *sync.Pool
	receivedBytes atomic.Uint64

	mutex  sync.Mutex
	buffer *bufio.Writer
}

func (c *corkedConn) Read(data []byte) (int, error) {
	byteCount, err := c.Conn.Read(data)
	c.receivedBytes.Add(uint64(byteCount))
	return byteCount, err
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
	c.buffer = c.buffers.Get().(*bufio.Writer)
	c.buffer.Reset(c.Conn)
}

func (c *corkedConn) uncork() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.buffer.Flush()
	c.buffer.Reset(nil)
	c.buffers.Put(c.buffer)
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
