package transport

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
)

// delayingListener delays the first read of each connection, and so its TLS handshake.
type delayingListener struct {
	net.Listener
	delay func()
}

func (l delayingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return delayedConnection{connection, sync.OnceFunc(l.delay)}, err
}

type delayedConnection struct {
	net.Conn
	delay func()
}

func (c delayedConnection) Read(buffer []byte) (int, error) {
	c.delay()
	return c.Conn.Read(buffer)
}

func TestDialSucceedsOnASlowPathAndAfterALostAttempt(t *testing.T) {
	for name, delays := range map[string]struct{ first, others time.Duration }{
		"slow path":    {2*hedgeInterval + hedgeInterval/2, 2*hedgeInterval + hedgeInterval/2},
		"lost attempt": {time.Hour, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			authority, err := pki.NewAuthority()
			require.NoError(t, err)
			files, err := authority.Issue(t.TempDir(), "a", pki.RoleReplica)
			require.NoError(t, err)
			identity, err := files.Load(pki.RoleReplica)
			require.NoError(t, err)
			listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
			require.NoError(t, err)
			var hasAccepted atomic.Bool
			delay := func() {
				if hasAccepted.Swap(true) {
					service.Sleep(t.Context(), delays.others)
				} else {
					service.Sleep(t.Context(), delays.first)
				}
			}
			server, method := NewServer(), Method[int, int]{Name: "/test/Echo", Role: pki.RoleReplica}
			method.HandleCall(server, func(_ context.Context, value int) (int, error) { return value, nil })
			go func() {
				_ = server.Serve(t.Context(), delayingListener{listener, delay}, identity.NewServerConfig(pki.RoleReplica))
			}()

			connection, err := Dial(listener.Addr().String(), identity.NewClientConfig(pki.RoleReplica, "a"))
			require.NoError(t, err)
			defer connection.Close()
			value, err := method.Call(t.Context(), connection, 7)
			require.NoError(t, err)
			require.Equal(t, 7, value)

			misdirected, err := Dial(listener.Addr().String(), identity.NewClientConfig(pki.RoleReplica, "b"))
			require.NoError(t, err)
			defer misdirected.Close()
			_, err = method.Call(t.Context(), misdirected, 7)
			require.ErrorContains(t, err, "x509")
		})
	}
}
