package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

func TestMonitorThatStartsWithoutAnyReplicaPausesThePortal(t *testing.T) {
	options := newQuickOptions()
	options.Counts[deployment.Node] = 1
	h := startL1Harness(t, options, deployment.Node, deployment.Rollup)
	h.waitForEvent(protocol.EventSealed, 1)
	replica := h.GetProcesses(deployment.Node)[0]
	replica.Kill()
	stolenKey, err := replica.GetKey().Load()
	require.NoError(t, err)
	forged := protocol.Root{Epoch: 1, L2BlockNumber: h.Domain.EpochEndBlock(1), Root: protocol.Hash{1}}
	h.forgeRoots(stolenKey, h.Domain.GenesisRoot, forged)

	monitor := h.GetProcesses(deployment.Monitor)[0]
	require.NoError(t, monitor.Start())
	h.waitUntilPortalIsPaused()
	require.Error(t, monitor.CheckReadiness(h.ctx))
	require.NoError(t, replica.Start())
	require.NoError(t, monitor.WaitUntilReady(h.ctx))
}
