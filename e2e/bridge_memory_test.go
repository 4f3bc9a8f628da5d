package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/bench/measure"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/devnet/devnettest"
)

func TestBridgeLimitsItsGarbage(t *testing.T) {
	t.Parallel()
	process := devnettest.OpenDevnet(t, newQuickOptions()).GetProcesses(deployment.Bridge)[0]
	require.NoError(t, process.Start())
	require.Eventually(t, func() bool {
		limit, err := measure.ReadMetric(t.Context(), process.GetMetricsURL(), "go_gc_gomemlimit_bytes")
		return err == nil && limit > 0 && limit < 512<<20
	}, time.Minute, 50*time.Millisecond)
}
