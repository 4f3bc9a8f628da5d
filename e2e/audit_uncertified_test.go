package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
)

func TestAuditFailsWhileAResolvedRootHasNoCertificate(t *testing.T) {
	h := startHarness(t, newQuickOptions(), deployment.Node, deployment.Rollup)
	for _, process := range h.GetProcesses(deployment.Node) {
		require.NoError(t, process.Stop())
		require.NoError(t, deployment.EditConfig(process.Instance, func(c *node.Config) { c.RollupURLs = nil }))
	}
	require.NoError(t, h.Start(h.ctx, deployment.Node, deployment.Proposer))
	require.Eventually(t, func() bool { return h.getSummary().ResolvedEpoch > 0 }, hangTimeout, 20*time.Millisecond)
	require.Contains(t, runFailingArbiter(t, "audit", "--network", h.Directory), "epoch 1 has no certificate")
}
