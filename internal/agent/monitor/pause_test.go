package monitor

import (
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"arbiter/internal/agent"
	"arbiter/internal/audit"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/config"
)

func newIdleMonitor(t *testing.T) *monitor {
	return &monitor{
		Agent:    &agent.Agent{Logger: slog.New(slog.DiscardHandler)},
		settings: Config{DataDir: config.Path(t.TempDir()), Interval: config.Duration(time.Second)},
		alerts:   prometheus.NewGaugeVec(prometheus.GaugeOpts{Name: "alert"}, []string{"alert"}),
	}
}

func TestWrongRootIsVisibleWhileItsSaveStalls(t *testing.T) {
	roots, err := loadWrongRoots(newIdleMonitor(t))
	require.NoError(t, err)
	saveCount := 0
	roots.saveValue = func(audit.WrongClaim) error {
		saveCount++
		require.Eventually(t, func() bool { return roots.getWrongClaim().HasWrongRoot }, time.Minute, time.Millisecond)
		return nil
	}
	roots.recordComparison(1, audit.Comparison{Wrong: []audit.WrongClaim{{Epoch: 1, HasWrongRoot: true}}})
	require.Zero(t, saveCount, "a comparison must not wait for the disk")
	require.NoError(t, roots.saveClaim(t.Context()))
	require.Equal(t, 1, saveCount)
}

func TestStaleAlertCausesOnlyOnePause(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		bridgePaused := newIdleMonitor(t).newAlert(AlertBridgePaused)
		bridgePaused.setProblem("paused")
		time.Sleep(time.Minute)
		require.True(t, bridgePaused.needsAction(time.Time{}))
		pauseTime := time.Now()
		require.False(t, bridgePaused.needsAction(pauseTime))
		bridgePaused.setProblem("paused")
		require.True(t, bridgePaused.needsAction(pauseTime))
	})
}
