package compare

import (
	"context"
	"log/slog"
	"os/exec"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/devnet"
	"arbiter/internal/ops/devnet/devnettest"
	"arbiter/internal/platform/programtest"
)

func TestMain(m *testing.M) { devnettest.RunTests(m) }

func newComparison() *comparison {
	return &comparison{
		Options: Options{
			Logger: slog.New(
				slog.DiscardHandler,
			),
			Clients:      4,
			Connections:  replicaCount,
			ReadDuration: 100 * time.Millisecond,
		},
	}
}

func checkSystem(t *testing.T, c *comparison, start startFunc, injectFault faultFunc) {
	t.Helper()
	running, err := start(t.Context(), t.TempDir(), workloadSize{writeCount: 100 + reservedWriteCount, segmentCount: 2})
	require.NoError(t, err)
	defer running.destroy()

	_, err = c.measureReads(t.Context(), running)
	require.NoError(t, err)
	elapsed, err := c.runFailoverTrial(t.Context(), running, injectFault)
	require.NoError(t, err)
	require.Positive(t, elapsed)
	require.NoError(t, verifyWrites(t.Context(), running))

	running.getWorkload().takeWrite().isAcknowledged = true
	require.Error(t, verifyWrites(t.Context(), running), "a write that was never sent must count as lost")
}

func TestArbiterKeepsWritesAcrossAFailover(t *testing.T) {
	c := newComparison()
	c.ArbiterBinary = devnettest.GetBinary(t)
	checkSystem(t, c, c.newArbiterStarter(false), killReplica)
}

func TestArbiterKeepsWritesAcrossAPartition(t *testing.T) {
	c := newComparison()
	c.ArbiterBinary = devnettest.GetBinary(t)
	checkSystem(t, c, c.newArbiterStarter(true), func(running system, leader *devnet.Process) {
		isolateReplica(running, leader)
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		index := slices.Index(running.getReplicas(), leader)
		_, err := running.(*arbiterSystem).cluster.Client.SingleAttempt(index).GetLatestRoot(ctx)
		require.Error(t, err, "an isolated replica must not answer a linearizable read")
	})
}

func TestEtcdKeepsWritesAcrossAFailover(t *testing.T) {
	c := newComparison()
	c.EtcdBinary = programtest.FindProgram(t, "etcd")
	checkSystem(t, c, c.newEtcdStarter(0, false), killReplica)
}

func TestEtcdLinksCarryAllTrafficOfAMember(t *testing.T) {
	c := newComparison()
	c.EtcdBinary = programtest.FindProgram(t, "etcd")
	running, err := c.newEtcdStarter(0, true)(t.Context(), t.TempDir(), workloadSize{reservedWriteCount, 2})
	require.NoError(t, err)
	defer running.destroy()
	leader, err := running.findLeader(t.Context())
	require.NoError(t, err)
	for _, link := range running.listLinks(leader) {
		link.SetBlocked(true)
	}
	_, err = waitForNextWrite(t.Context(), running, leader, time.Now())
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.Error(t, sendNextWrite(ctx, running, leader))
}

func TestArbiterKeepsWritesBesideASlowLeader(t *testing.T) {
	c := newComparison()
	c.ArbiterBinary, c.Clients = devnettest.GetBinary(t), 2
	running, err := c.newArbiterStarter(true)(t.Context(), t.TempDir(), workloadSize{reservedWriteCount, 2})
	require.NoError(t, err)
	defer running.destroy()
	result, err := c.runSlowLeaderTrial(t.Context(), running, time.Second, slowFaults[0].inject)
	require.NoError(t, err)
	require.Positive(t, result.MaxMs)
	require.NoError(t, verifyWrites(t.Context(), running))
}

func TestProductionBinaryDoesNotLinkTheEtcdClient(t *testing.T) {
	dependencies, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "arbiter/cmd/arbiter").Output()
	require.NoError(t, err)
	require.NotContains(t, string(dependencies), "go.etcd.io/etcd/")
}
