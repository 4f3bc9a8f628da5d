package transport

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/structpb"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/pki/pkitest"
)

const (
	echoMethod  = "/test.Echo/Echo"
	messageSize = 32 << 10
	frameBurst  = 1 << 20
)

var echoStream = grpc.StreamDesc{
	StreamName: "Echo", ClientStreams: true, ServerStreams: true,
	Handler: func(_ any, stream grpc.ServerStream) error {
		_, err := io.Copy(NewByteStream(stream), NewByteStream(stream))
		return err
	},
}

// limitedServer has room for two messages, and limits on frames and messages that do not refill.
type limitedServer struct {
	*Server
	t         *testing.T
	address   string
	client    *tls.Config
	isRevoked atomic.Bool
}

func startLimitedServer(t *testing.T) *limitedServer {
	return startServerWith(t, func(s *limitedServer) {
		s.LimitCallers(Limits{MessageSize: messageSize, BacklogSize: 2 * messageSize})
		s.limiter.frames, s.limiter.messages = rate.NewLimiter(1e-6, frameBurst), rate.NewLimiter(1e-6, frameBurst)
	})
}

func startServerWith(t *testing.T, configure func(*limitedServer)) *limitedServer {
	t.Parallel()
	identity := pkitest.NewIdentity(t, "a", pki.RoleReplica)
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s := &limitedServer{
		Server: NewServer(), t: t, address: listener.Addr().String(),
		client: identity.NewClientConfig(pki.RoleReplica, "a"),
	}
	s.client.NextProtos = []string{"h2"}
	configure(s)
	s.SetCertificateCheck(func(*x509.Certificate) error {
		if s.isRevoked.Load() {
			return assert.AnError
		}
		return nil
	})
	service := &grpc.ServiceDesc{
		ServiceName: "test.Echo", HandlerType: new(any), Streams: []grpc.StreamDesc{echoStream},
	}
	s.ForRole(pki.RoleReplica).RegisterService(service, s)
	go func() { _ = s.Serve(t.Context(), listener, identity.NewServerConfig(pki.RoleReplica)) }()
	return s
}

func (s *limitedServer) openFramer() *http2.Framer {
	connection, err := (&tls.Dialer{Config: s.client}).DialContext(s.t.Context(), "tcp", s.address)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { connection.Close() })
	require.NoError(s.t, connection.SetDeadline(time.Now().Add(time.Minute)))
	_, _ = io.WriteString(connection, http2.ClientPreface) // The server may have closed the connection.
	framer := http2.NewFramer(connection, connection)
	_ = framer.WriteSettings()
	return framer
}

func (s *limitedServer) openStream() grpc.ClientStream {
	connection, err := Dial(s.address, s.client)
	require.NoError(s.t, err)
	s.t.Cleanup(func() { connection.Close() })
	stream, err := connection.NewStream(s.t.Context(), &echoStream, echoMethod)
	require.NoError(s.t, err)
	return stream
}

func writeHeaders(framer *http2.Framer, streamID uint32, path string) error {
	var block bytes.Buffer
	for _, field := range [][2]string{
		{":method", "POST"}, {":scheme", "https"}, {":path", path}, {":authority", "a"},
		{"content-type", "application/grpc"},
	} {
		_ = hpack.NewEncoder(&block).WriteField(hpack.HeaderField{Name: field[0], Value: field[1], Sensitive: true})
	}
	return framer.WriteHeaders(
		http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true})
}

// readUntilError answers pings, so that the server's keepalive does not close the connection.
func readUntilError(framer *http2.Framer) error {
	for {
		frame, err := framer.ReadFrame()
		if ping, isPing := frame.(*http2.PingFrame); err == nil && isPing && !ping.IsAck() {
			err = framer.WritePing(true, ping.Data)
		}
		if err != nil {
			return err
		}
	}
}

func requireClosure(t *testing.T, framer *http2.Framer) {
	require.NotErrorIs(t, readUntilError(framer), os.ErrDeadlineExceeded)
}

func requireEcho(t *testing.T, stream grpc.ClientStream, size int) {
	require.NoError(t, stream.SendMsg(wrapperspb.Bytes(make([]byte, size))))
	var reply wrapperspb.BytesValue
	require.NoError(t, stream.RecvMsg(&reply))
	require.Len(t, reply.GetValue(), size)
}

func TestConnectionWithTheLargestBacklogIsClosed(t *testing.T) {
	s := startLimitedServer(t)
	honest := s.openStream()
	requireEcho(t, honest, 1000)
	framer := s.openFramer()
	incomplete := make([]byte, messageSize/2)
	incomplete[3] = messageSize >> 8
	for streamID := uint32(1); streamID < 2*maxSmallStreams; streamID += 2 {
		_ = writeHeaders(framer, streamID, echoMethod) // The server closes the connection meanwhile.
		_ = framer.WriteData(streamID, false, incomplete)
	}
	requireClosure(t, framer)
	for range 100 {
		requireEcho(t, honest, messageSize-10)
	}
}

func TestFramesThatReachNoHandlerCountAgainstTheRate(t *testing.T) {
	s := startLimitedServer(t)
	framer := s.openFramer()
	const streamCount = 20
	for index := range uint32(streamCount) {
		require.NoError(t, writeHeaders(framer, 2*index+1, "/unknown/method"))
		require.NoError(t, framer.WriteRSTStream(2*index+1, http2.ErrCodeCancel))
	}
	require.Eventually(t, func() bool { return s.limiter.frames.Tokens() <= frameBurst-streamCount*(streamWeight+2) },
		time.Minute, time.Millisecond)
}

func TestOversizedMessageCountsAgainstTheRate(t *testing.T) {
	s := startLimitedServer(t)
	stream := s.openStream()
	requireEcho(t, stream, 1)
	before := s.limiter.frames.Tokens()
	require.NoError(t, stream.SendMsg(wrapperspb.Bytes(make([]byte, messageSize+1))))
	require.Error(t, stream.RecvMsg(new(wrapperspb.BytesValue)))
	require.Eventually(t, func() bool { return s.limiter.frames.Tokens() <= before-messageSize/2/frameUnitSize },
		time.Minute, time.Millisecond)
}

func TestEachMessageOfAFrameCountsAgainstTheRate(t *testing.T) {
	s := startLimitedServer(t)
	framer := s.openFramer()
	const messageCount = 3000
	require.NoError(t, writeHeaders(framer, 1, echoMethod))
	require.NoError(t, framer.WriteData(1, false, make([]byte, messageCount*messagePrefixSize)))
	require.Eventually(t, func() bool { return s.limiter.messages.Tokens() < frameBurst-messageCount+1 },
		time.Minute, time.Millisecond)
}

func TestMessageThatIsSlowToDecodeCountsAsSeveral(t *testing.T) {
	s := startLimitedServer(t)
	emptyElements := bytes.Repeat([]byte{1<<3 | 2, 0}, messageSize/2)
	require.NoError(t, s.limiter.decodeMessage(t.Context(), emptyElements, new(structpb.ListValue)))
	weight := frameBurst - s.limiter.messages.Tokens()
	require.Greater(t, weight, 2.0)
	require.LessOrEqual(t, weight, 1.0+messageSize/minDecodeUnitSize)
}

func TestScaledRatesDoNotCompound(t *testing.T) {
	server := NewServer()
	server.LimitCallers(Limits{FrameRate: 400, MessageRate: 800})
	for _, factor := range []float64{0.25, 0.25, 1} {
		server.ScaleCallerRates(factor)
		require.InDelta(t, maxHandshakeRate*factor, float64(server.limiter.handshakes.Limit()), 0)
		require.InDelta(t, 400*factor, float64(server.limiter.frames.Limit()), 0)
		require.InDelta(t, 800*factor, float64(server.limiter.messages.Limit()), 0)
	}
}

// The callers have one address, and their round trips are as long as the server needs to accept all of them.
func TestSlowHandshakesOfManyCallersDoNotEvictEachOther(t *testing.T) {
	s := startLimitedServer(t)
	var sockets []net.Conn
	for range maxHandshakeRate * 4 / 10 {
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", s.address)
		require.NoError(t, err)
		defer socket.Close()
		sockets = append(sockets, socket)
	}
	requireEcho(t, s.openStream(), 1) // The server accepts connections in order.
	for _, socket := range sockets {
		require.NoError(t, tls.Client(socket, s.client).HandshakeContext(t.Context()))
	}
}

func TestRevokedCallerKeepsNoConnectionAndUsesNoRate(t *testing.T) {
	s := startLimitedServer(t)
	s.isRevoked.Store(true)
	requireClosure(t, s.openFramer())
	require.ErrorContains(t, s.openStream().RecvMsg(new(wrapperspb.BytesValue)), assert.AnError.Error())
	require.InDelta(t, frameBurst, s.limiter.frames.Tokens(), 0.1)
}

func TestScannerDoesNotDependOnTheSizesOfReads(t *testing.T) {
	sent := bytes.NewBufferString(http2.ClientPreface)
	framer := http2.NewFramer(sent, nil)
	require.NoError(t, errors.Join(
		framer.WriteSettings(), writeHeaders(framer, 1, echoMethod), framer.WriteData(1, false, nil),
		framer.WriteData(1, false, make([]byte, 2*frameUnitSize)), framer.WritePing(false, [8]byte{}),
	))
	for seed := range uint64(50) {
		random, scanner, totalWeight, totalSize := rand.New(rand.NewPCG(seed, 0)), newFrameScanner(), 0, 0
		for rest := bytes.NewBuffer(sent.Bytes()); rest.Len() > 0; {
			weight, dataSize := scanner.scanBytes(rest.Next(random.IntN(1 << (1 + seed%13))))
			totalWeight, totalSize = totalWeight+weight, totalSize+dataSize
		}
		require.Equal(t, []int{5 + streamWeight + 2, 2 * frameUnitSize}, []int{totalWeight, totalSize})
	}
}

func TestWaitingConnectionsLeaveNoDebtAfterTheirRevocation(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const frameRate = 1000
		var isRevoked atomic.Bool
		server := NewServer()
		server.LimitCallers(Limits{FrameRate: frameRate})
		server.SetCertificateCheck(func(caller *x509.Certificate) error {
			if caller != nil && isRevoked.Load() {
				return assert.AnError
			}
			return nil
		})
		chargeRead := func(caller *x509.Certificate, weight int) error {
			c := &limitedConn{limiter: server.limiter, ctx: t.Context(), caller: caller, refusedWeight: 1}
			return c.chargeRead(weight)
		}
		for range 100 {
			go func() { _ = chargeRead(new(x509.Certificate), frameRate) }()
		}
		synctest.Wait()
		isRevoked.Store(true)
		startTime := time.Now()
		require.NoError(t, chargeRead(nil, 1))
		require.Less(t, time.Since(startTime), 2*time.Second)
	})
}
