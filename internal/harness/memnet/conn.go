package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"time"
)

// conn is one end of a connection. Its writes never block, so no goroutine waits under the mutex of a TLS connection.
type conn struct {
	local, remote      net.Addr
	incoming, outgoing *stream
}

func (c *conn) LocalAddr() net.Addr  { return c.local }
func (c *conn) RemoteAddr() net.Addr { return c.remote }

func (c *conn) Read(buffer []byte) (int, error) { return c.incoming.read(buffer) }

func (c *conn) Write(data []byte) (int, error) {
	if len(data) == 0 {
		return 0, nil
	}
	if err := c.outgoing.write(bytes.Clone(data)); err != nil {
		return 0, err
	}
	return len(data), nil
}

// Close lets the other end read what has been written before it gets io.EOF.
func (c *conn) Close() error {
	c.incoming.update(func() { c.incoming.isReaderClosed, c.incoming.segments = true, nil })
	_ = c.outgoing.write(nil) // It fails only if either end is closed already.
	return nil
}

func (c *conn) SetDeadline(deadline time.Time) error { return c.SetReadDeadline(deadline) }

func (c *conn) SetReadDeadline(deadline time.Time) error {
	c.incoming.update(func() { c.incoming.readDeadline = deadline })
	return nil
}

func (*conn) SetWriteDeadline(time.Time) error { return nil }

// segment is the data of one write. Nil data marks the end of the stream.
type segment struct {
	data      []byte
	arrivesAt time.Time
}

// stream is one direction of a connection. It has one reader at a time.
type stream struct {
	// changed wakes the reader.
	changed chan struct{}

	mutex                          sync.Mutex
	segments                       []segment
	readDeadline                   time.Time
	isReaderClosed, isWriterClosed bool
}

func newStream() *stream { return &stream{changed: make(chan struct{}, 1)} }

// update calls change under the mutex, and wakes the reader.
func (s *stream) update(change func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	change()
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

func (s *stream) write(data []byte) (err error) {
	s.update(func() {
		switch {
		case s.isWriterClosed:
			err = net.ErrClosed
		case s.isReaderClosed:
			err = syscall.EPIPE
		default:
			s.segments = append(s.segments, segment{data, time.Now().Add(MinLatency)})
			s.isWriterClosed = data == nil
		}
	})
	return err
}

func (s *stream) read(buffer []byte) (int, error) {
	for {
		length, retryAt, err := s.tryRead(buffer)
		if length > 0 || err != nil || len(buffer) == 0 {
			return length, err
		}
		var timeout <-chan time.Time
		if !retryAt.IsZero() {
			timeout = time.After(time.Until(retryAt))
		}
		select {
		case <-s.changed:
		case <-timeout:
		}
	}
}

// tryRead reads from one segment. If none has arrived, it returns the time of the next arrival or of the deadline,
// which is zero if there is neither.
func (s *stream) tryRead(buffer []byte) (length int, retryAt time.Time, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	now, retryAt := time.Now(), s.readDeadline
	switch {
	case s.isReaderClosed:
		return 0, retryAt, net.ErrClosed
	case !retryAt.IsZero() && !now.Before(retryAt):
		return 0, retryAt, os.ErrDeadlineExceeded
	case len(s.segments) == 0:
		return 0, retryAt, nil
	}
	first := &s.segments[0]
	switch {
	case now.Before(first.arrivesAt):
		if retryAt.IsZero() || first.arrivesAt.Before(retryAt) {
			retryAt = first.arrivesAt
		}
		return 0, retryAt, nil
	case first.data == nil:
		return 0, retryAt, io.EOF
	}
	length = copy(buffer, first.data)
	if first.data = first.data[length:]; len(first.data) == 0 {
		s.segments = s.segments[1:]
	}
	return length, retryAt, nil
}
