package memnet

import (
	"io"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func TestDataWrittenBeforeACloseReachesALaterListener(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		network := New()
		socket := network.Bind()
		require.NoError(t, socket.Listen().Close())
		client, err := network.Dial(t.Context(), socket.Address())
		require.NoError(t, err)
		start := time.Now()
		for _, part := range []string{"first", "", " second"} {
			_, err = io.WriteString(client, part)
			require.NoError(t, err)
		}
		require.NoError(t, client.Close())
		server, err := socket.Listen().Accept()
		require.NoError(t, err)
		received, err := io.ReadAll(server)
		require.NoError(t, err)
		require.Equal(t, "first second", string(received))
		require.Equal(t, MinLatency, time.Since(start))
		_, err = server.Write(received)
		require.ErrorIs(t, err, syscall.EPIPE)
	})
}

func TestDeadlineAndCloseEndARunningRead(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		network := New()
		client, err := network.Dial(t.Context(), network.Bind().Address())
		require.NoError(t, err)
		start := time.Now()
		time.AfterFunc(time.Second, func() { _ = client.SetDeadline(start.Add(2 * time.Second)) })
		_, err = client.Read(make([]byte, 1))
		require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		require.Equal(t, 2*time.Second, time.Since(start))

		require.NoError(t, client.SetDeadline(time.Time{}))
		time.AfterFunc(time.Second, func() { client.Close() })
		_, err = client.Read(make([]byte, 1))
		require.ErrorIs(t, err, net.ErrClosed)
	})
}

func TestClosedListenerEndsItsBacklogAndRefusesConnections(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		network := New()
		listener := network.Listen()
		waiting, err := network.Dial(t.Context(), listener.Addr().String())
		require.NoError(t, err)
		require.NoError(t, listener.Close())
		_, err = waiting.Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
		_, err = listener.Accept()
		require.ErrorIs(t, err, net.ErrClosed)
		_, err = network.Dial(t.Context(), listener.Addr().String())
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
	})
}
