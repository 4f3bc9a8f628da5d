package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/recorder"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/timeline"
)

// The fault runs damage no file of the timelines.
func TestDamagedTimelinesDoNotStopAReplica(t *testing.T) {
	h := startHarness(t, newProvingOptions(), timelineServices...)
	h.waitForPhase(1, timeline.PhasePayment)
	node := h.GetProcesses(deployment.Node)[0]
	node.Kill()
	paths, err := filepath.Glob(filepath.Join(node.GetDataDirectory(), recorder.DirectoryName, "*"))
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for index, path := range paths {
		if index%2 == 0 {
			require.NoError(t, os.Truncate(path, 20))
		} else {
			require.NoError(t, os.Remove(path))
			require.NoError(t, os.Mkdir(path, 0o700))
		}
	}
	require.NoError(t, h.Start(h.ctx, deployment.Node))
	epoch := h.getSummary().SealedEpoch + 2
	h.waitForPhase(epoch, timeline.PhasePayment)
	require.Contains(t, runArbiter(t, "timeline", fmt.Sprint(uint64(epoch)), "--network", h.Directory), "payment")
}
