package transport

import (
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/pki/pkitest"
	"arbiter/internal/platform/service"
	"arbiter/internal/wire/retry"
)

// delayingListener delays the first read of each connection, and so its TLS handshake.
type delayingListener struct {
	net.Listener
	delay func()
}

func (l delayingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return &delayedConnection{connection, sync.OnceFunc(l.delay)}, err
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
		"slow path":    {5 * retry.DialInterval / 2, 5 * retry.DialInterval / 2},
		"lost attempt": {time.Hour, 0},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			identity := pkitest.NewIdentity(t, "a", pki.RoleReplica)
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
			server := NewServer()
			healthpb.RegisterHealthServer(server.ForRole(pki.RoleReplica), health.NewServer())
			go func() {
				_ = server.Serve(t.Context(), delayingListener{listener, delay},
					identity.NewServerConfig(pki.RoleReplica))
			}()

			connection, err := Dial(listener.Addr().String(), identity.NewClientConfig(pki.RoleReplica, "a"))
			require.NoError(t, err)
			defer connection.Close()
			value, err := healthpb.NewHealthClient(connection).Check(t.Context(), &healthpb.HealthCheckRequest{})
			require.NoError(t, err)
			require.Equal(t, healthpb.HealthCheckResponse_SERVING, value.GetStatus())

			misdirected, err := Dial(listener.Addr().String(), identity.NewClientConfig(pki.RoleReplica, "b"))
			require.NoError(t, err)
			defer misdirected.Close()
			_, err = healthpb.NewHealthClient(misdirected).Check(t.Context(), &healthpb.HealthCheckRequest{})
			require.ErrorContains(t, err, "x509")
		})
	}
}
