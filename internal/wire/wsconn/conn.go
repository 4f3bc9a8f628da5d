// Package wsconn adds a non-blocking send queue with coalesced writes to a WebSocket connection.
package wsconn

import (
	"net/http"
	"runtime"
	"sync"
	"time"

	"github.com/gorilla/websocket"
)

var frameBuffers sync.Pool

// Message is one outgoing WebSocket message.
type Message struct {
	Data     []byte
	IsBinary bool
	// Append, if set, appends the data to a reused buffer on the writing goroutine, so the sender does not pay for it.
	Append func(buffer []byte) []byte
	// Done, if set, runs once the message has been written or discarded. It must not block.
	Done func()
}

// Conn is a WebSocket connection. One goroutine reads from it, and any goroutine may call Send, WriteMessages or Close.
type Conn struct {
	*websocket.Conn
	corked       *corkedConn
	writeTimeout time.Duration
	writeMutex   sync.Mutex

	mutex sync.Mutex
	queue []Message
	// isWriting is set while a goroutine drains the queue. An idle connection has no such goroutine.
	isWriting bool
}

// Upgrade accepts a connection from any origin. On failure it has already sent an HTTP error.
func Upgrade(writer http.ResponseWriter, request *http.Request, writeTimeout time.Duration) (*Conn, error) {
	corked := &corkedConn{buffers: serverCorkBuffers}
	upgrader := websocket.Upgrader{
		WriteBufferPool: &frameBuffers,
		CheckOrigin:     func(*http.Request) bool { return true },
	}
	socket, err := upgrader.Upgrade(corkingHijacker{writer, corked}, request, nil)
	if err != nil {
		return nil, err
	}
	return &Conn{Conn: socket, corked: corked, writeTimeout: writeTimeout}, nil
}

// Send queues messages and never blocks. The caller bounds the number of queued messages.
func (c *Conn) Send(messages ...Message) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queue = append(c.queue, messages...)
	if !c.isWriting {
		c.isWriting = true
		go c.drainQueue()
	}
}

func (c *Conn) drainQueue() {
	var batch []Message
	for {
		runtime.Gosched() // Runnable senders join this batch, which saves a system call for each of them.
		c.mutex.Lock()
		batch, c.queue = c.queue, batch[:0]
		c.isWriting = len(batch) > 0
		c.mutex.Unlock()
		if len(batch) == 0 {
			return
		}
		c.WriteMessages(batch)
		clear(batch)
	}
}

// WriteMessages writes messages on the calling goroutine, ahead of any that are still queued.
func (c *Conn) WriteMessages(messages []Message) {
	if c.writeBatch(messages) != nil {
		_ = c.Close() // The reading goroutine reports the failure.
	}
	for _, message := range messages {
		if message.Done != nil {
			message.Done()
		}
	}
}

// Close closes the underlying connection. It does not wait for a blocked write.
func (c *Conn) Close() error { return c.corked.Close() }

// GetReceivedBytes returns the number of bytes that a dialed connection has read, those of a partial message included.
func (c *Conn) GetReceivedBytes() uint64 { return c.corked.receivedBytes.Load() }

func (c *Conn) writeBatch(batch []Message) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	var err error
	if c.writeTimeout > 0 {
		err = c.SetWriteDeadline(time.Now().Add(c.writeTimeout))
	}
	c.corked.cork()
	var buffer []byte
	for index := 0; index < len(batch) && err == nil; index++ {
		message := batch[index]
		messageType := websocket.TextMessage
		if message.IsBinary {
			messageType = websocket.BinaryMessage
		}
		if message.Append != nil {
			buffer = message.Append(buffer[:0])
			message.Data = buffer
		}
		err = c.WriteMessage(messageType, message.Data)
	}
	if flushErr := c.corked.uncork(); flushErr != nil {
		return flushErr
	}
	return err
}
