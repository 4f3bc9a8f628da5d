package e2e

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/programtest"
	"arbiter/internal/platform/service"
	"arbiter/internal/timeline"
)

// scrapeMetrics returns the value of each series of the running processes, with the label instance.
func (h *harness) scrapeMetrics() map[string]string {
	values := map[string]string{}
	for _, process := range h.GetProcesses(timelineServices...) {
		request, err := http.NewRequestWithContext(h.ctx, http.MethodGet, process.GetMetricsURL(), http.NoBody)
		require.NoError(h.t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(h.t, err)
		text, err := io.ReadAll(response.Body)
		require.NoError(h.t, err)
		require.NoError(h.t, response.Body.Close())
		for line := range strings.Lines(string(text)) {
			if separator := strings.LastIndex(line, " "); strings.HasPrefix(line, "arbiter_") {
				name, labels, _ := strings.Cut(strings.TrimSuffix(line[:separator], "}"), "{")
				series := fmt.Sprintf("%s{instance=%q,%s}", name, process.Name, labels)
				values[series] = strings.TrimSpace(line[separator:])
			}
		}
	}
	return values
}

// Prometheus's own engine evaluates each query on two scrapes of a devnet, and each must return a number.
func TestGrafanaQueriesReturnDataFromRealMetrics(t *testing.T) {
	promtool := programtest.FindProgram(t, "promtool")
	h := startHarness(t, newProvingOptions(), timelineServices...)
	before := h.scrapeMetrics()
	require.NoError(t, service.WaitUntil(h.ctx, 200*time.Millisecond, func() error {
		values := h.scrapeMetrics()
		for _, series := range []string{
			`arbiter_timeline_delay_seconds_count{instance="node-1",cause="none"}`,
			fmt.Sprintf(`arbiter_timeline_phase_seconds_count{instance="node-1",phase=%q}`, timeline.PhaseWindow),
			fmt.Sprintf(`arbiter_timeline_phase_seconds_count{instance="node-1",phase=%q}`, timeline.PhasePayment),
		} {
			if values[series] == before[series] {
				return fmt.Errorf("%s is still %q", series, values[series])
			}
		}
		return nil
	}))
	var inputs, checks []map[string]any
	for series, value := range h.scrapeMetrics() {
		if before[series] != "" {
			inputs = append(inputs, map[string]any{"series": series, "values": before[series] + " " + value})
		}
	}

	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	encoded, err := os.ReadFile("../deploy/grafana/arbiter.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(encoded, &dashboard))
	require.NotEmpty(t, dashboard.Panels)
	variables := strings.NewReplacer("$window", "5m", "$__rate_interval", "5m")
	for _, panel := range dashboard.Panels {
		require.NotEmpty(t, panel.Targets)
		for _, target := range panel.Targets {
			checks = append(checks, map[string]any{ // The comparison drops NaN.
				"expr": "count((" + variables.Replace(target.Expr) + ") >= 0) > bool 0", "eval_time": "1m",
				"exp_samples": []map[string]any{{"labels": "{}", "value": 1}},
			})
		}
	}
	encoded, err = json.Marshal(map[string]any{
		"tests": []map[string]any{{"interval": "1m", "input_series": inputs, "promql_expr_test": checks}},
	})
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "queries.yml")
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	output, err := exec.CommandContext(h.ctx, promtool, "test", "rules", path).CombinedOutput()
	require.NoError(t, err, "%s", output)
}
