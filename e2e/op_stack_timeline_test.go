package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/timeline"
)

func TestOpStackTimelineBlamesAMissingSealer(t *testing.T) {
	h := startOpStackHarness(t, newOpStackOptions())
	// The last replica watches the execution clients, as a non-voting one does.
	require.NoError(t, deployment.EditConfig(h.GetInstances(deployment.Node)[2], func(c *node.Config) {
		c.Timeline.L2URLs = h.GetNetwork().L2URLs
		require.NotEmpty(t, c.Timeline.L2URLs)
	}))
	require.NoError(t, h.Start(h.ctx, deployment.Node, deployment.Proposer, deployment.Relayer))
	waitForRoute(h.harness, getTimelinePath(1), func(t timeline.Timeline) bool {
		last := t.Phases[len(t.Phases)-1]
		return last.Name == timeline.PhaseSeal && last.DelayMs >= injectedOutage.Milliseconds()
	})
	require.NoError(t, h.Start(h.ctx, deployment.Sealer))
	h.waitForPhase(1, timeline.PhaseL1)
	h.requireCause(1, timeline.CauseSealer, "the seal was sent late")
}
