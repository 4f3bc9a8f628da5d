package recorder

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	collectortrace "go.opentelemetry.io/proto/otlp/collector/trace/v1"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"arbiter/internal/platform/clocktest"
	"arbiter/internal/timeline"
	"arbiter/internal/timeline/timelinepb"
)

func startServer(t testing.TB, r *Recorder) (url string) {
	server := httptest.NewServer(r.NewHandler(http.RedirectHandler("/next", http.StatusFound)))
	t.Cleanup(server.Close)
	return server.URL
}

func TestRoutes(t *testing.T) {
	r := openRecorder(t, t.TempDir(), Config{})
	addWorkerTasks(r, newTasks(recordLateEpoch(r), 200)...)
	r.saveChanges()
	r.fleet.Store(timeline.MergeFleet(map[string]*timeline.Report{"executor-1": nil}, 1))
	handler := r.NewHandler(http.RedirectHandler("/next", http.StatusFound))
	requestPath := func(path string) *httptest.ResponseRecorder {
		response := httptest.NewRecorder()
		handler.ServeHTTP(response, httptest.NewRequest(http.MethodGet, path, nil))
		return response
	}
	for path, expected := range map[string]struct {
		status int
		text   string
	}{
		"/v1/timelines":           {http.StatusOK, `"kind":"too_few_slots"`},
		"/v1/timelines/1":         {http.StatusOK, `{"name":"window","startUnixMs":`},
		"/v1/timelines/9":         {http.StatusNotFound, "no record"},
		"/v1/timelines/-1":        {http.StatusBadRequest, `epoch is \"-1\"`},
		"/v1/fleet":               {http.StatusOK, `"state":"unreachable"`},
		"/v1/fleet?machines=none": {http.StatusOK, `"machines":[]`},
		"/v1/outages":             {http.StatusOK, "["},
		"/assets/app.js":          {http.StatusFound, "/next"},
	} {
		response := requestPath(path)
		assert.Equal(t, expected.status, response.Code, path)
		assert.Contains(t, response.Body.String(), expected.text, path)
	}
	var critical timeline.Timeline
	require.NoError(t, json.Unmarshal(requestPath("/v1/timelines/1?tasks=critical").Body.Bytes(), &critical))
	assert.Len(t, critical.Proofs, 60)
	require.NotEmpty(t, critical.Tasks)
	for _, task := range critical.Tasks {
		assert.True(t, task.IsCritical)
	}
}

func TestAllClientsTogetherGetATenthOfTheTime(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		const buildTime, totalTime = 50 * time.Millisecond, 20 * time.Second
		cache, buildCount := newResponseCache(), 0
		ctx, cancel := context.WithTimeout(t.Context(), totalTime)
		defer cancel()
		var clients sync.WaitGroup
		for client := range 1000 {
			clients.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
					_, _ = cache.getBody(ctx, string(rune(client)), func() (any, bool) {
						buildCount++
						time.Sleep(buildTime)
						return client, true
					})
				}
			})
		}
		clients.Wait()
		time.Sleep(time.Second) // The last pause ends.
		assert.InDelta(t, int(totalTime/buildTime/10), buildCount, 1)
		assert.Less(t, len(cache.responses), 5)
	})
}

func TestFetchPrefersTheReplicaThatObservedMost(t *testing.T) {
	var urls []string
	for _, name := range []string{"empty", "with a gap", "without bridges", "complete"} {
		r := openRecorder(t, t.TempDir(), Config{})
		r.name, urls = name, append(urls, startServer(t, r))
		if name != "empty" {
			deadline := recordLateEpoch(r)
			services := map[string]timeline.Service{
				"with a gap": timeline.ServiceRecorder, "without bridges": timeline.ServiceBridge,
			}
			if service := services[name]; service != "" {
				r.history.addOutage(service, name, timeline.NewInterval(deadline, deadline.Add(time.Minute)))
			}
		}
	}
	result, err := FetchTimeline(t.Context(), urls, nil, 1)
	require.NoError(t, err)
	assert.Equal(t, "complete", result.Replica)
	_, err = FetchTimeline(t.Context(), urls, nil, 7)
	assert.ErrorContains(t, err, urls[0]+": it has no record of that epoch")
}

func TestClosedEpochIsExportedAsOneTrace(t *testing.T) {
	requests := make(chan []byte, 10)
	collector := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		requests <- body
	}))
	defer collector.Close()
	r := openRecorder(t, t.TempDir(), Config{OTLPURL: collector.URL + "/v1/traces"})
	defer r.traces.close()
	addWorkerTasks(r, newTasks(recordLateEpoch(r), 4)...)
	r.saveChanges()
	r.saveChanges()
	require.NoError(t, r.traces.provider.ForceFlush(t.Context()))
	require.Len(t, requests, 1)
	var request collectortrace.ExportTraceServiceRequest
	require.NoError(t, proto.Unmarshal(<-requests, &request))

	spans := request.GetResourceSpans()[0].GetScopeSpans()[0].GetSpans()
	names, paths := map[string]string{}, map[string]int{}
	for _, span := range spans {
		assert.Equal(t, spans[0].GetTraceId(), span.GetTraceId())
		names[string(span.GetSpanId())] = names[string(span.GetParentSpanId())] + "/" + span.GetName()
		paths[names[string(span.GetSpanId())]]++
		if span.GetName() == "resolution" {
			assert.EqualValues(t, time.Minute, span.GetEndTimeUnixNano()-span.GetStartTimeUnixNano())
		}
	}
	assert.Equal(t, map[string]int{
		"/epoch": 1, "/epoch/blocks": 1, "/epoch/finalization": 1, "/epoch/seal": 1, "/epoch/proposal": 1,
		"/epoch/window": 1, "/epoch/proofs": 1, "/epoch/resolution": 1, "/epoch/certificate": 1,
		"/epoch/proofs/proof": 4, "/epoch/proofs/proof/leaf": 2, "/epoch/proofs/proof/join": 2,
	}, paths)
}

// BenchmarkLoadTimeline measures what `arbiter timeline` waits for, with an empty cache of responses.
func BenchmarkLoadTimeline(b *testing.B) {
	const taskCount = 10_000
	directory := b.TempDir()
	r := openRecorder(b, directory, Config{})
	for batch := range slices.Chunk(newTasks(recordLateEpoch(r), taskCount), 200) {
		addWorkerTasks(r, batch...)
	}
	r.saveChanges()
	for b.Loop() {
		url := startServer(b, openRecorder(b, directory, Config{}))
		result, err := FetchTimeline(b.Context(), []string{url}, nil, 1)
		require.NoError(b, err)
		require.Len(b, result.Tasks, taskCount)
	}
	info, err := os.Stat(r.store.getPath(1, tasksSuffix))
	require.NoError(b, err)
	b.ReportMetric(float64(info.Size())/taskCount, "stored-B/task")
}

// BenchmarkRecordReport measures both ends of one second's report from 1,000 workers with 8,000 busy slots.
func BenchmarkRecordReport(b *testing.B) {
	r := openRecorder(b, b.TempDir(), Config{})
	report := timeline.Report{Time: time.Now(), WorkerTasks: newTasks(recordLateEpoch(r), 3300)}
	for _, task := range report.WorkerTasks[:1000] {
		report.Machines = append(report.Machines, timeline.Machine{Name: task.Worker, State: timeline.StateActive})
	}
	encoded, err := json.Marshal(report)
	require.NoError(b, err)
	b.Run("executor", func(b *testing.B) {
		for b.Loop() {
			_, _ = json.Marshal(report)
		}
	})
	b.Run("replica", func(b *testing.B) {
		for b.Loop() {
			r.history.entries[1].TaskCount = 0
			require.NotNil(b, r.pollExecutor(b.Context(), fixedReport(encoded), "executor-1"))
		}
	})
}

type fixedReport []byte

func (f fixedReport) GetReport(
	context.Context, *timelinepb.GetReportRequest, ...grpc.CallOption,
) (*timelinepb.GetReportResponse, error) {
	return &timelinepb.GetReportResponse{Json: f}, nil
}
