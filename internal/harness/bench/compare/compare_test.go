package compare

import (
	"log/slog"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/devnet/devnettest"
)

func TestMain(m *testing.M) { devnettest.RunTests(m) }

func newComparison() *comparison {
	return &comparison{
		Options: Options{
			Logger: slog.New(slog.DiscardHandler), Clients: 4, Connections: replicaCount, ReadDuration: 100 * time.Millisecond,
		},
	}
}

func checkSystem(t *testing.T, c *comparison, start startFunc) {
	t.Helper()
	running, err := start(t.Context(), t.TempDir(), workloadSize{writeCount: 100 + reservedWriteCount, segmentCount: 2})
	require.NoError(t, err)
	defer running.destroy()

	_, err = c.measureReads(t.Context(), running)
	require.NoError(t, err)
	elapsed, err := c.runFailoverTrial(t.Context(), running, syscall.SIGKILL)
	require.NoError(t, err)
	require.Positive(t, elapsed)
	require.NoError(t, verifyWrites(t.Context(), running))

	running.getWorkload().takeWrite().isAcknowledged = true
	require.Error(t, verifyWrites(t.Context(), running), "a write that was never sent must count as lost")
}

func TestArbiterKeepsWritesAcrossAFailover(t *testing.T) {
	c := newComparison()
	c.ArbiterBinary = devnettest.GetBinary(t)
	checkSystem(t, c, c.startArbiter)
}

func TestEtcdKeepsWritesAcrossAFailover(t *testing.T) {
	binary, err := exec.LookPath("etcd")
	if err != nil {
		t.Skip("etcd is not on PATH")
	}
	c := newComparison()
	c.EtcdBinary = binary
	checkSystem(t, c, c.newEtcdStarter(0))
}

func TestReleaseBinaryDoesNotLinkTheEtcdClient(t *testing.T) {
	dependencies, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "arbiter/cmd/arbiter").Output()
	require.NoError(t, err)
	require.NotContains(t, string(dependencies), "go.etcd.io/etcd/")
}
