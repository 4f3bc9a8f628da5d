package executor

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/executor/executorpb"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
	"arbiter/internal/rollup/rolluptest"
)

func (f *fixture) waitForGauge(t *testing.T, name string, expected float64) {
	require.Eventually(t, func() bool {
		families, _ := f.runtime.Registry.Gather()
		for _, family := range families {
			if family.GetName() == name {
				return family.GetMetric()[0].GetGauge().GetValue() == expected
			}
		}
		return false
	}, rolluptest.Timeout, rolluptest.PollInterval)
}

const longJobTimeout = 4 * time.Second

// startLongJob returns once a job that would run for a day occupies the only slot.
func (f *fixture) startLongJob(ctx context.Context, t *testing.T) <-chan error {
	f.config.ProofCost = maxProofCost
	f.startExecutor(t)
	f.client.minTimeout = longJobTimeout
	result := make(chan error, 1)
	go func() {
		_, err := f.client.Prove(ctx, f.newJob(0))
		result <- err
	}()
	f.waitForGauge(t, "arbiter_executor_busy_slots", 1)
	return result
}

func TestHeartbeatsSustainJobUntilCancellation(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	ctx, cancel := context.WithCancel(t.Context())
	result := f.startLongJob(ctx, t)
	_, err := f.client.GetInfo(t.Context())
	require.NoError(t, err)
	time.AfterFunc(longJobTimeout+2*heartbeatInterval, cancel)
	require.ErrorIs(t, <-result, context.Canceled)
	f.waitForGauge(t, "arbiter_executor_busy_slots", 0)
}

func TestClientSurvivesExecutorRestart(t *testing.T) {
	f := newFixture(t)
	result := f.startLongJob(t.Context(), t)
	f.stop()
	require.ErrorIs(t, <-result, ErrUnavailable)
	f.config.ProofCost = 0
	receipt, err := f.startExecutor(t).client.Prove(t.Context(), f.newJob(0))
	require.NoError(t, err)
	require.Equal(t, f.roots[1], receipt.PostRoot)
}

// hungServer sends one heartbeat for each job, and nothing after it.
type hungServer struct {
	executorpb.UnimplementedExecutorServer
}

func (hungServer) Prove(_ *executorpb.ProveRequest, stream executorpb.Executor_ProveServer) error {
	err := stream.Send(&executorpb.ProveResponse{})
	<-stream.Context().Done()
	return err
}

func TestExecutorWithoutHeartbeatsIsUnavailable(t *testing.T) {
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	identity, err := issueCertificate(t, authority, pki.RoleExecutor).Load(pki.RoleExecutor)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := transport.NewServer()
	executorpb.RegisterExecutorServer(server.ForRole(pki.RoleProver), hungServer{})
	go func() { _ = server.Serve(t.Context(), listener, identity.NewServerConfig(pki.RoleProver)) }()
	client := openClient(t, listener.Addr().String(), authority, pki.RoleProver)
	client.minTimeout = minHeartbeatTimeout
	for _, expected := range []string{"no heartbeat for 1s", "no heartbeat for 2s"} {
		_, err = client.Prove(t.Context(), Job{})
		require.ErrorIs(t, err, ErrUnavailable)
		require.ErrorContains(t, err, expected)
	}
}
