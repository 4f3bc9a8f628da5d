package tcpproxy

import (
	"crypto/rand"
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/test/bufconn"

	"arbiter/internal/platform/clocktest"
)

func serveEcho(t *testing.T, listener net.Listener) {
	t.Cleanup(func() { require.NoError(t, listener.Close()) })
	go func() {
		if connection, err := listener.Accept(); err == nil {
			defer connection.Close()
			_, _ = io.Copy(connection, connection)
		}
	}()
}

// dialInMemory returns a proxy to an echo server and a connection through it, both usable under synctest.
func dialInMemory(t *testing.T) (*Proxy, net.Conn) {
	proxyListener, echoListener := bufconn.Listen(chunkSize), bufconn.Listen(chunkSize)
	serveEcho(t, echoListener)
	proxy := Start(proxyListener, echoListener.DialContext)
	t.Cleanup(func() { require.NoError(t, proxy.Close()) })
	connection, err := proxyListener.Dial()
	require.NoError(t, err)
	return proxy, connection
}

func measureRoundTrip(t *testing.T, connection net.Conn, size int) time.Duration {
	startTime := time.Now()
	sent, received := make([]byte, size), make([]byte, size)
	_, _ = rand.Read(sent)
	go func() { _, _ = connection.Write(sent) }()
	_, err := io.ReadFull(connection, received)
	require.NoError(t, err)
	require.Equal(t, sent, received)
	return time.Since(startTime)
}

func TestDelayAppliesOncePerDirectionAtAnySize(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		proxy, connection := dialInMemory(t)
		require.Zero(t, measureRoundTrip(t, connection, 10))
		proxy.SetDelay(40 * time.Millisecond)
		require.Equal(t, 80*time.Millisecond, measureRoundTrip(t, connection, 20*chunkSize))
	})
}

func TestBandwidthCoversBothDirections(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		proxy, connection := dialInMemory(t)
		proxy.SetBandwidth(10 * chunkSize)
		require.InDelta(t, 4, measureRoundTrip(t, connection, 20*chunkSize).Seconds(), 0.02)
		proxy.SetBandwidth(0)
		require.Zero(t, measureRoundTrip(t, connection, 20*chunkSize))
	})
}

func TestLostDataArrivesAfterARetransmissionTimeout(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const exchangeCount = 1000
		proxy, connection := dialInMemory(t)
		proxy.SetLoss(30)
		delayedCount := 0
		for range exchangeCount {
			roundTrip := measureRoundTrip(t, connection, 10)
			require.Zero(t, roundTrip%retransmissionTimeout)
			if roundTrip != 0 {
				delayedCount++
			}
		}
		require.InDelta(t, 1-0.7*0.7, float64(delayedCount)/exchangeCount, 0.15)
	})
}

func TestBlockedLinkHoldsData(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		proxy, connection := dialInMemory(t)
		proxy.SetBlocked(true)
		time.AfterFunc(time.Minute, func() { proxy.SetBlocked(false) })
		require.Equal(t, time.Minute, measureRoundTrip(t, connection, 10))
	})
}

func TestCloseEndsTCPConnections(t *testing.T) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	serveEcho(t, listener)
	proxy, err := Listen("127.0.0.1:0", listener.Addr().String())
	require.NoError(t, err)
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", proxy.Address())
	require.NoError(t, err)
	defer connection.Close()
	measureRoundTrip(t, connection, 20*chunkSize)

	proxy.SetBlocked(true)
	require.NoError(t, proxy.Close())
	_, err = connection.Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
}
