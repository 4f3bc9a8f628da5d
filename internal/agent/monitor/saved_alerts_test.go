package monitor

import (
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/agenttest"
)

func TestRestartWithoutAMajorityClearsNoAlert(t *testing.T) {
	f := startMonitor(t, agenttest.NewEnvironment(t, time.Hour))
	f.RequireAccepted(f.SignSeal(1), f.SignProposal(f.BondIdentity(), f.GenerateFaultyChild(f.Claims[0]), 0))
	f.waitForAlerts(AlertUnopposedWrongClaim)

	unavailable := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer unavailable.Close()
	f.settings.ArbiterURLs = []string{unavailable.URL}
	f.restartMonitor()
	f.WaitUntil(func() bool { return len(f.readGauges("arbiter_monitor_replica_ready")) == 1 })
	require.Equal(t, map[string]float64{unavailable.URL: 0}, f.readGauges("arbiter_monitor_replica_ready"))
	require.EqualValues(t, 1, f.readGauges("arbiter_monitor_alert")[AlertUnopposedWrongClaim])
	require.Len(t, f.readGauges("arbiter_monitor_wrong_claim_time_left_seconds"), 1)

	f.RequireAccepted(f.SignProposal(f.BondIdentity(), f.Claims[1], 0))
	f.settings.ArbiterURLs = f.Config.ArbiterURLs
	f.restartMonitor()
	f.waitForAlerts()
}

func TestMonitorAlertsWhileItsWritesFailAndSavesAfterwards(t *testing.T) {
	f := startMonitor(t, agenttest.NewEnvironment(t, time.Hour))
	f.waitForAlerts()
	var isRepaired, hasFailed atomic.Bool
	f.fs = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpCreate || isRepaired.Load() {
			return nil
		}
		hasFailed.CompareAndSwap(false, strings.Contains(operation.Path, "firing_alerts"))
		return errorfs.ErrInjected
	}))
	f.restartMonitor()
	f.RequireAccepted(f.SignSeal(1), f.SignProposal(f.BondIdentity(), f.GenerateFaultyChild(f.Claims[0]), 0))
	f.WaitUntil(func() bool { return f.readGauges("arbiter_monitor_alert")[AlertUnopposedWrongClaim] == 1 })
	f.WaitUntil(hasFailed.Load)
	isRepaired.Store(true)
	f.WaitUntil(func() bool {
		content, _ := os.ReadFile(filepath.Join(string(f.settings.DataDir), "firing_alerts.json"))
		return strings.Contains(string(content), AlertUnopposedWrongClaim)
	})
}

func TestMonitorStartsWithDamagedFilesThatItCanRecompute(t *testing.T) {
	f := startMonitor(t, agenttest.NewEnvironment(t, time.Hour))
	f.waitForAlerts()
	f.stop()
	for _, name := range []string{"firing_alerts.json", "seals.json", "verified_root.json"} {
		require.NoError(t, os.WriteFile(filepath.Join(string(f.settings.DataDir), name), []byte("{"), 0o600))
	}
	f.restartMonitor()
	f.RequireAccepted(f.SignSeal(1), f.SignProposal(f.BondIdentity(), f.GenerateFaultyChild(f.Claims[0]), 0))
	f.waitForAlerts(AlertUnopposedWrongClaim)
}
