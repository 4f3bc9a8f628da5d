package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1/l1test"
	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
)

func TestL1AuditFindsAStuckRootWhileTheReplicaHasNoL1Node(t *testing.T) {
	h := startSingleReplicaL1Harness(t, deployment.Rollup, deployment.Proposer)
	h.requireSettled(1)
	failingURL := l1test.StartProxy(t, h.L1.URL, func([]byte, l1test.Handler) []byte { return nil })
	replica := h.GetProcesses(deployment.Node)[0]
	require.NoError(t, replica.Stop())
	require.NoError(t, deployment.EditConfig(replica.Instance, func(c *node.Config) { c.L1URL = failingURL }))
	require.NoError(t, replica.Start())
	require.NoError(t, replica.WaitUntilReady(h.ctx))
	output, err := h.runCommandLine(h.L1.URL, "audit --network .")
	require.Error(t, err)
	require.Contains(t, output, "no relayer has delivered the root of epoch 1")
}
