package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health"
	healthpb "google.golang.org/grpc/health/grpc_health_v1"

	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/pki/pkitest"
)

func TestIdleConnectionsEvictEachOtherButNoAuthenticatedOne(t *testing.T) {
	identity := pkitest.NewIdentity(t, "a", pki.RoleReplica)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer()
	checks := health.NewServer()
	healthpb.RegisterHealthServer(server.ForRole(pki.RoleReplica), checks)
	go func() { _ = server.Serve(t.Context(), listener, identity.NewServerConfig(pki.RoleReplica)) }()
	connection, err := Dial(listener.Addr().String(), identity.NewClientConfig(pki.RoleReplica, "a"))
	require.NoError(t, err)
	defer connection.Close()
	stream, err := healthpb.NewHealthClient(connection).Watch(t.Context(), &healthpb.HealthCheckRequest{})
	require.NoError(t, err)
	_, err = stream.Recv()
	require.NoError(t, err)

	var idle []net.Conn
	for range 2 * maxPendingHandshakes {
		socket, err := net.Dial("tcp", listener.Addr().String())
		require.NoError(t, err)
		t.Cleanup(func() { _ = socket.Close() })
		idle = append(idle, socket)
	}
	require.NoError(t, idle[0].SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = idle[0].Read(make([]byte, 1))
	require.ErrorIs(t, err, io.EOF)
	checks.Shutdown()
	_, err = stream.Recv()
	require.NoError(t, err)
}
