package transport

import (
	"context"
	"crypto/x509"
	"net"
	"time"

	"golang.org/x/net/http2"
)

const (
	frameHeaderSize = 9
	// A frame has a weight of 1, plus 1 for each frameUnitSize bytes. One that opens a stream has streamWeight more.
	frameUnitSize = 1 << 10
	streamWeight  = 20

	// A caller whose certificate is refused has this time and this weight of frames to learn why.
	refusalTimeout = time.Second
	refusalWeight  = 10 * streamWeight
)

// limitedConn is a TLS connection whose reads count against its limiter.
type limitedConn struct {
	net.Conn
	plain       net.Conn
	limiter     *callerLimiter
	endpoints   string
	caller      *x509.Certificate
	backlogSize int64
	ctx         context.Context //nolint:containedctx // It ends with Close, because Read has no context.
	cancel      context.CancelFunc

	// The reading goroutine owns these. refusedWeight is that of the frames since the certificate was first refused.
	scanner       frameScanner
	refusedWeight int
}

func (c *limitedConn) Read(buffer []byte) (int, error) {
	size, err := c.Conn.Read(buffer)
	weight, dataSize := c.scanner.scanBytes(buffer[:size])
	if dataSize > 0 {
		c.limiter.changeBacklog(c, int64(dataSize))
	}
	// A read without a frame header costs a system call too.
	if refusal := c.chargeRead(min(max(1, weight), c.limiter.frames.Burst())); refusal != nil {
		return 0, refusal
	}
	return size, err
}

// chargeRead waits until the rate permits a read. Only one connection at a time reserves a future part of that rate, so
// those of a certificate leave no debt after its revocation. They then take nothing from it, and are closed.
func (c *limitedConn) chargeRead(weight int) error {
	l := c.limiter
	refusal := l.server.checkCertificate(c.caller)
	if refusal == nil && l.frames.AllowN(time.Now(), weight) {
		return nil
	}
	if refusal == nil {
		if err := l.turn.Acquire(c.ctx, 1); err != nil {
			return err
		}
		defer l.turn.Release(1)
		if refusal = l.server.checkCertificate(c.caller); refusal == nil {
			return l.frames.WaitN(c.ctx, weight)
		}
	}
	if c.refusedWeight == 0 {
		time.AfterFunc(refusalTimeout, func() { _ = c.Close() })
	}
	if c.refusedWeight += weight; c.refusedWeight > refusalWeight {
		return refusal
	}
	return nil
}

// Close sends no TLS alert, which would wait for a caller that does not read.
func (c *limitedConn) Close() error {
	c.cancel()
	c.limiter.mutex.Lock()
	c.limiter.removeConnection(c)
	c.limiter.mutex.Unlock()
	return c.plain.Close()
}

// frameScanner follows the frame boundaries in what an HTTP/2 client sends.
type frameScanner struct {
	header     [frameHeaderSize]byte
	headerSize int
	// payloadSize is the rest of the current frame, or of the preface.
	payloadSize int
	isData      bool
	// streamSize counts as data for each frame that opens a stream.
	streamSize int
}

func newFrameScanner() frameScanner { return frameScanner{payloadSize: len(http2.ClientPreface)} }

// scanBytes returns the weight of the frames that begin in the next bytes, and how many of those belong to messages.
func (s *frameScanner) scanBytes(rest []byte) (weight, dataSize int) {
	for len(rest) > 0 {
		if size := min(s.payloadSize, len(rest)); size > 0 {
			if s.payloadSize, rest = s.payloadSize-size, rest[size:]; s.isData {
				dataSize += size
			}
			continue
		}
		size := copy(s.header[s.headerSize:], rest)
		if s.headerSize, rest = s.headerSize+size, rest[size:]; s.headerSize < frameHeaderSize {
			break
		}
		kind := http2.FrameType(s.header[3])
		s.headerSize, s.isData = 0, kind == http2.FrameData
		s.payloadSize = int(s.header[0])<<16 | int(s.header[1])<<8 | int(s.header[2])
		// gRPC ends the connection at a longer frame, without reading it.
		if weight += 1 + min(s.payloadSize, 16<<10)/frameUnitSize; kind == http2.FrameHeaders {
			weight, dataSize = weight+streamWeight, dataSize+s.streamSize
		}
	}
	return weight, dataSize
}
