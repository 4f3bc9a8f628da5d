package measure

import (
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/clocktest"
)

func TestQuantilesUseTheNearestRank(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		var latencies Latencies
		require.Zero(t, latencies.GetMaxMs())
		for milliseconds := 200; milliseconds > 0; milliseconds-- {
			latencies.RecordSince(time.Now().Add(-time.Duration(milliseconds) * time.Millisecond))
		}
		require.Equal(t, []float64{100, 198, 200},
			[]float64{latencies.GetQuantileMs(0.5), latencies.GetQuantileMs(0.99), latencies.GetMaxMs()})
	})
}

func TestViolationListIsBoundedAndNeverNil(t *testing.T) {
	var violations Violations
	require.Equal(t, []string{}, violations.ListMessages())
	for index := range 1000 {
		violations.Addf("violation %d", index)
	}
	require.Len(t, violations.ListMessages(), maxListedViolations+1)
}

func TestReadMetricMatchesTheWholeName(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, "# HELP jobs Jobs.\njobs_failed 7\njobs 2.5e+03\n")
	}))
	defer server.Close()
	value, err := ReadMetric(t.Context(), server.URL, "jobs")
	require.NoError(t, err)
	require.InDelta(t, 2500, value, 0)
	_, err = ReadMetric(t.Context(), server.URL, "job")
	require.Error(t, err)
}
