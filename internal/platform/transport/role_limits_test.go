package transport

import (
	"bytes"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"

	"arbiter/internal/platform/pki"
)

func startServerWithLimitedRole(t *testing.T, role pki.Role) *limitedServer {
	return startServerWith(t, func(s *limitedServer) {
		s.LimitRole(role)
		grpc_health_v1.RegisterHealthServer(s.ForRole(pki.RoleReplica), health.NewServer())
	})
}

func (s *limitedServer) checkHealth(callCount, requestSize int) (err error) {
	connection, err := Dial(s.address, s.client)
	require.NoError(s.t, err)
	defer connection.Close()
	request := new(grpc_health_v1.HealthCheckRequest)
	// The bytes are unknown fields with the number 15.
	request.ProtoReflect().SetUnknown(bytes.Repeat([]byte{15 << 3, 0}, requestSize/2))
	client := grpc_health_v1.NewHealthClient(connection)
	for index := 0; index < callCount && err == nil; index++ {
		_, err = client.Check(s.t.Context(), request)
	}
	return err
}

func TestOnlyTheLimitedRoleCannotSendLargeRequests(t *testing.T) {
	for role, isRefused := range map[pki.Role]bool{pki.RoleReplica: true, pki.RoleProver: false} {
		t.Run(string(role), func(t *testing.T) {
			s := startServerWithLimitedRole(t, role)
			require.NoError(t, s.checkHealth(roleBacklogSize/callSize+1, 20), "finished calls leave no backlog")
			require.Equal(t, isRefused, s.checkHealth(1, roleBacklogSize) != nil)
		})
	}
}

func TestUnfinishedCallsOfALimitedRoleCloseItsConnection(t *testing.T) {
	framer := startServerWithLimitedRole(t, pki.RoleReplica).openFramer()
	for index := range uint32(roleBacklogSize / callSize) {
		// The server closes the connection meanwhile.
		_ = writeHeaders(framer, 2*index+1, grpc_health_v1.Health_Check_FullMethodName)
	}
	requireClosure(t, framer)
}

func TestCertificateOfALimitedRoleKeepsFewConnections(t *testing.T) {
	s := startServerWithLimitedRole(t, pki.RoleReplica)
	closures := make(chan error, roleBacklogSize/connectionSize+1)
	for range cap(closures) {
		framer := s.openFramer()
		go func() { closures <- readUntilError(framer) }()
	}
	require.NotErrorIs(t, <-closures, os.ErrDeadlineExceeded)
}
