// Package tcpproxy relays TCP connections over a simulated link that can be slow, lossy or blocked.
package tcpproxy

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
)

const (
	chunkSize = 64 << 10
	// maxQueuedChunks bounds the data in flight in one direction of one connection.
	maxQueuedChunks = 1024
	// retransmissionTimeout is the minimum of Linux's TCP.
	retransmissionTimeout = 200 * time.Millisecond
	// limitedWriteSize is the number of bytes after which a limited link turns to its next connection.
	limitedWriteSize = 4 << 10
)

// Proxy relays each connection to its address to one target. It is safe for concurrent use.
type Proxy struct {
	listener net.Listener
	dial     func(context.Context) (net.Conn, error)
	delay    atomic.Int64
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	// maxPacketSize is 0 if there is no limit.
	maxPacketSize atomic.Int64
	extraDelay    atomic.Int64
	lossPercent   atomic.Int64
	// limiter is nil if the bandwidth is unlimited.
	limiter atomic.Pointer[rate.Limiter]

	mutex sync.Mutex
	// unblocked is nil while the link passes data. Otherwise it closes when the link passes data again.
	unblocked chan struct{}
}

// chunk is the result of one read. Empty data marks the end of the connection.
type chunk struct {
	data         []byte
	deliveryTime time.Time
}

// Listen starts a proxy on address, such as "127.0.0.1:0", that relays to target.
func Listen(address, target string) (*Proxy, error) {
	listener, err := new(net.ListenConfig).Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, fmt.Errorf("start the proxy to %s: %w", target, err)
	}
	return Start(listener, NewDialer(target)), nil
}

// NewDialer returns a function that connects to target over TCP.
func NewDialer(target string) func(context.Context) (net.Conn, error) {
	return func(ctx context.Context) (net.Conn, error) { return new(net.Dialer).DialContext(ctx, "tcp", target) }
}

// Start starts a proxy that accepts from listener, which it closes, and relays to the connections that dial returns.
func Start(listener net.Listener, dial func(context.Context) (net.Conn, error)) *Proxy {
	ctx, cancel := context.WithCancel(context.Background())
	p := &Proxy{listener: listener, dial: dial, cancel: cancel}
	p.workers.Go(func() {
		for {
			source, err := listener.Accept()
			if err != nil {
				return
			}
			p.workers.Go(func() { p.relayConnection(ctx, source) })
		}
	})
	return p
}

// Address returns the host and port on which the proxy listens.
func (p *Proxy) Address() string { return p.listener.Addr().String() }

// SetDelay sets the latency of each direction, so the round trip grows by twice the delay.
func (p *Proxy) SetDelay(delay time.Duration) { p.delay.Store(int64(delay)) }

// SetExtraDelay adds to the delay of SetDelay, for a fault that overlaps another.
func (p *Proxy) SetExtraDelay(delay time.Duration) { p.extraDelay.Store(int64(delay)) }

// SetBandwidth limits the total of all connections and both directions, which get equal shares. 0 removes the limit.
func (p *Proxy) SetBandwidth(bytesPerSecond int) {
	var limiter *rate.Limiter
	if bytesPerSecond != 0 {
		limiter = rate.NewLimiter(rate.Limit(bytesPerSecond), max(limitedWriteSize, bytesPerSecond/100))
	}
	p.limiter.Store(limiter)
}

// SetLoss makes percent of the transmissions fail, which must be below 100. As in TCP, the data is sent again after a
// timeout that doubles with each failure, and later data waits for it.
func (p *Proxy) SetLoss(percent int) { p.lossPercent.Store(int64(percent)) }

// SetBlocked blocks or unblocks both directions. A blocked link is silent: it accepts connections and reports no
// error. Data sent meanwhile arrives after the link is unblocked, as after TCP retransmission.
func (p *Proxy) SetBlocked(blocked bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	switch {
	case blocked && p.unblocked == nil:
		p.unblocked = make(chan struct{})
	case !blocked && p.unblocked != nil:
		close(p.unblocked)
		p.unblocked = nil
	}
}

// SetMaxPacketSize simulates a path MTU black hole. One read of over size bytes silences its direction of its
// connection permanently.
func (p *Proxy) SetMaxPacketSize(size int) { p.maxPacketSize.Store(int64(size)) }

// Close closes the listener and every connection.
func (p *Proxy) Close() error {
	p.cancel()
	err := p.listener.Close()
	p.workers.Wait()
	return err
}

// waitUntilUnblocked returns false if ctx ends first.
func (p *Proxy) waitUntilUnblocked(ctx context.Context) bool {
	p.mutex.Lock()
	unblocked := p.unblocked
	p.mutex.Unlock()
	return unblocked == nil || receive(ctx, unblocked)
}

// receive waits for one value, and returns false if ctx ends first.
func receive[T any](ctx context.Context, channel <-chan T) bool {
	select {
	case <-channel:
		return true
	case <-ctx.Done():
		return false
	}
}

// relayConnection closes both sides once either has ended and its data has been delivered.
func (p *Proxy) relayConnection(ctx context.Context, source net.Conn) {
	defer source.Close()
	if !p.waitUntilUnblocked(ctx) {
		return
	}
	target, err := p.dial(ctx)
	if err != nil {
		return
	}
	defer target.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, ends := range [][2]net.Conn{{source, target}, {target, source}} {
		queue := make(chan chunk, maxQueuedChunks)
		p.workers.Go(func() { p.readChunks(ctx, ends[0], queue) })
		p.workers.Go(func() {
			defer cancel()
			p.writeChunks(ctx, ends[1], queue)
		})
	}
	<-ctx.Done()
}

func (p *Proxy) readChunks(ctx context.Context, connection net.Conn, queue chan<- chunk) {
	defer close(queue)
	buffer := make([]byte, chunkSize)
	for {
		// A failed read of a TCP connection returns no data, which is the end marker.
		length, err := connection.Read(buffer)
		select {
		case queue <- chunk{bytes.Clone(buffer[:length]), time.Now().Add(p.drawDelay())}:
		case <-ctx.Done():
			return
		}
		if err != nil {
			return
		}
	}
}

func (p *Proxy) drawDelay() time.Duration {
	delay := time.Duration(p.delay.Load() + p.extraDelay.Load())
	for timeout := retransmissionTimeout; rand.Int64N(100) < p.lossPercent.Load(); timeout *= 2 {
		delay += timeout
	}
	return delay
}

func (p *Proxy) writeChunks(ctx context.Context, connection net.Conn, queue <-chan chunk) {
	for next := range queue {
		if remaining := time.Until(next.deliveryTime); remaining > 0 && !receive(ctx, time.After(remaining)) {
			return
		}
		if !p.waitUntilUnblocked(ctx) || len(next.data) == 0 {
			return
		}
		if limit := int(p.maxPacketSize.Load()); limit != 0 && len(next.data) > limit {
			<-ctx.Done()
			return
		}
		if p.writeData(ctx, connection, next.data) != nil {
			return
		}
	}
}

func (p *Proxy) writeData(ctx context.Context, connection net.Conn, data []byte) error {
	for len(data) > 0 {
		size := len(data)
		if limiter := p.limiter.Load(); limiter != nil {
			size = min(size, limitedWriteSize)
			if err := limiter.WaitN(ctx, size); err != nil {
				return err
			}
		}
		if _, err := connection.Write(data[:size]); err != nil {
			return err
		}
		data = data[size:]
	}
	return nil
}
