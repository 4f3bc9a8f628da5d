package transport

import (
	"context"
	"crypto/x509"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/peer"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"
)

const (
	smallWindowSize = 64 << 10
	smallBufferSize = 4 << 10
	maxSmallStreams = 8
	maxHeaderSize   = 4 << 10
	// A list of empty elements takes about 50 times its size once it is decoded, so larger messages take turns.
	maxSmallMessageSize = 16 << 10
	// maxHandshakeRate is per second, and takes about half a core.
	maxHandshakeRate = 1000
	// maxPacedHandshakes leaves each half a second at that rate. Callers whose handshakes take longer evict each other,
	// and their retries sustain the rate.
	maxPacedHandshakes = maxHandshakeRate / 2
	messagePrefixSize  = 5
	// A message has a weight of 1, plus 1 for each decodeUnitTime that its decoding takes. That time includes
	// preemptions, so a unit needs at least minDecodeUnitSize bytes.
	decodeUnitTime    = 5 * time.Microsecond
	minDecodeUnitSize = 32
)

// Limits bound the memory and the CPU time that thousands of untrusted callers can take from a server together.
type Limits struct {
	MessageSize int
	// BacklogSize limits the bytes of messages that have arrived, also in part, and that no handler has finished with.
	// Above it the server closes the connection that has the most.
	BacklogSize int64
	// FrameRate limits the HTTP/2 frames that the server reads in a second. frameScanner has their weights.
	FrameRate int
	// MessageRate limits the weight of the messages that it decodes in a second. One frame can hold thousands.
	MessageRate int
}

// LimitCallers prepares a server that has only stream methods for untrusted callers.
func (s *Server) LimitCallers(limits Limits) { s.limiter = newCallerLimiter(s, limits) }

// ScaleCallerRates sets the rates of handshakes, frames and messages to a factor times their initial values.
func (s *Server) ScaleCallerRates(factor float64) {
	l := s.limiter
	l.handshakes.SetLimit(rate.Limit(factor * maxHandshakeRate))
	l.frames.SetLimit(rate.Limit(factor * float64(l.FrameRate)))
	l.messages.SetLimit(rate.Limit(factor * float64(l.MessageRate)))
}

func newCallerLimiter(s *Server, limits Limits) *callerLimiter {
	return &callerLimiter{
		Limits: limits, server: s, frames: rate.NewLimiter(rate.Limit(limits.FrameRate), limits.FrameRate),
		messages:   rate.NewLimiter(rate.Limit(limits.MessageRate), limits.MessageRate),
		handshakes: rate.NewLimiter(maxHandshakeRate, maxPendingHandshakes),
		turn:       semaphore.NewWeighted(1), decoder: semaphore.NewWeighted(1), connections: map[string]*limitedConn{},
	}
}

// callerLimiter applies Limits below gRPC, which would otherwise buffer a window and a partial message for each stream,
// and handle any number of frames that reach no handler.
type callerLimiter struct {
	Limits
	server                       *Server
	handshakes, frames, messages *rate.Limiter
	// streamSize is what the start of a stream adds to the backlog.
	streamSize int
	// turn is held while a connection waits for frames.
	turn *semaphore.Weighted
	// decoder is held while a message waits for messages, or has over maxSmallMessageSize bytes and is decoded.
	decoder *semaphore.Weighted

	// mutex guards the following fields, and the backlogSize of each connection.
	mutex sync.Mutex
	// connections holds the open ones by their endpoints, and backlogSize is the sum of theirs.
	connections map[string]*limitedConn
	backlogSize int64
}

// listOptions returns the options that override those for a few trusted callers with large messages.
func (l *callerLimiter) listOptions(inner credentials.TransportCredentials) []grpc.ServerOption {
	return []grpc.ServerOption{
		grpc.Creds(limitingCredentials{inner, func(*x509.Certificate) *callerLimiter { return l }, 0}),
		grpc.ChainStreamInterceptor(l.interceptStream),
		grpc.MaxRecvMsgSize(l.MessageSize), grpc.MaxConcurrentStreams(maxSmallStreams),
		grpc.MaxHeaderListSize(maxHeaderSize),
		grpc.StaticStreamWindowSize(smallWindowSize), grpc.StaticConnWindowSize(smallWindowSize),
		grpc.ReadBufferSize(smallBufferSize), grpc.WriteBufferSize(smallBufferSize),
	}
}

// changeBacklog adds size, which can be negative, to the backlog of an open connection.
func (l *callerLimiter) changeBacklog(c *limitedConn, size int64) {
	if largest := l.addBacklog(c, size); largest != nil {
		_ = largest.Close()
	}
}

// addBacklog returns the connection to close, or nil.
func (l *callerLimiter) addBacklog(c *limitedConn, size int64) (largest *limitedConn) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.connections[c.endpoints] != c {
		return nil
	}
	c.backlogSize += size
	if l.backlogSize += size; l.backlogSize <= l.BacklogSize {
		return nil
	}
	for _, other := range l.connections {
		if largest == nil || other.backlogSize > largest.backlogSize {
			largest = other
		}
	}
	l.removeConnection(largest)
	return largest
}

// removeConnection requires the mutex.
func (l *callerLimiter) removeConnection(c *limitedConn) {
	if l.connections[c.endpoints] == c {
		delete(l.connections, c.endpoints)
		l.backlogSize -= c.backlogSize
	}
}

func describeEndpoints(local, remote net.Addr) string { return local.String() + " " + remote.String() }

// findConnection returns nil if the connection is closed.
func (l *callerLimiter) findConnection(caller *peer.Peer) *limitedConn {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.connections[describeEndpoints(caller.LocalAddr, caller.Addr)]
}

func (l *callerLimiter) interceptStream(
	service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler,
) error {
	caller, _ := peer.FromContext(stream.Context())
	c := l.findConnection(caller)
	if c == nil {
		return net.ErrClosed
	}
	limited := &limitedStream{ServerStream: stream, connection: c}
	defer limited.releaseMessage()
	return handle(service, limited)
}

// limitedStream counts a message in its connection's backlog until the handler asks for the next one. The unread data
// of an ended stream stays counted, which only makes its connection an earlier choice for closing.
type limitedStream struct {
	grpc.ServerStream
	connection *limitedConn
	heldSize   atomic.Int64
}

func (s *limitedStream) releaseMessage() {
	if size := s.heldSize.Swap(0); size > 0 {
		s.connection.limiter.changeBacklog(s.connection, -size)
	}
}

// RecvMsg relies on the absence of a registered gRPC compressor, so that a message is as long as it was on the wire.
func (s *limitedStream) RecvMsg(message any) error {
	s.releaseMessage()
	var opaque emptypb.Empty
	if err := s.ServerStream.RecvMsg(&opaque); err != nil {
		return err
	}
	encoded := opaque.ProtoReflect().GetUnknown()
	s.heldSize.Store(messagePrefixSize + int64(len(encoded)))
	target, _ := message.(proto.Message)
	return s.connection.limiter.decodeMessage(s.Context(), encoded, target)
}

// decodeMessage leaves the wait for its decoding time to the next message, so that no decoded one occupies memory
// meanwhile.
func (l *callerLimiter) decodeMessage(ctx context.Context, encoded []byte, target proto.Message) error {
	if len(encoded) > maxSmallMessageSize || !l.messages.Allow() {
		if err := l.decoder.Acquire(ctx, 1); err != nil {
			return err
		}
		defer l.decoder.Release(1)
		if err := l.messages.Wait(ctx); err != nil {
			return err
		}
	}
	startTime := time.Now()
	err := proto.Unmarshal(encoded, target)
	endTime := time.Now()
	weight := min(int(endTime.Sub(startTime)/decodeUnitTime), len(encoded)/minDecodeUnitSize, l.messages.Burst())
	if weight > 0 {
		l.messages.ReserveN(endTime, weight)
	}
	return err
}

// limitingCredentials wraps the connections after their handshakes.
type limitingCredentials struct {
	credentials.TransportCredentials
	// getLimiter returns nil for a caller without limits.
	getLimiter func(caller *x509.Certificate) *callerLimiter
	// connectionSize is what each connection adds to its backlog.
	connectionSize int64
}

func (c limitingCredentials) ServerHandshake(plain net.Conn) (net.Conn, credentials.AuthInfo, error) {
	secure, info, err := c.TransportCredentials.ServerHandshake(plain)
	if err != nil {
		return nil, nil, err
	}
	caller := info.(credentials.TLSInfo).State.PeerCertificates[0]
	l := c.getLimiter(caller)
	if l == nil {
		return secure, info, nil
	}
	limited := l.addConnection(plain, secure, caller)
	l.changeBacklog(limited, c.connectionSize)
	return limited, info, nil
}

func (l *callerLimiter) addConnection(plain, secure net.Conn, caller *x509.Certificate) *limitedConn {
	limited := &limitedConn{
		Conn: secure, plain: plain, limiter: l, scanner: newFrameScanner(), caller: caller,
		endpoints: describeEndpoints(plain.LocalAddr(), plain.RemoteAddr()),
	}
	limited.scanner.streamSize = l.streamSize
	limited.ctx, limited.cancel = context.WithCancel(context.Background())
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if previous := l.connections[limited.endpoints]; previous != nil {
		l.removeConnection(previous) // The kernel has already closed it.
	}
	l.connections[limited.endpoints] = limited
	return limited
}

// pacedListener limits the rate of handshakes. The kernel queues the connections that wait.
type pacedListener struct {
	net.Listener
	handshakes *rate.Limiter
}

func (l pacedListener) Accept() (net.Conn, error) {
	time.Sleep(l.handshakes.Reserve().Delay())
	return l.Listener.Accept()
}
