package recorder

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"arbiter/internal/platform/service"
	"arbiter/internal/timeline"
	"arbiter/internal/wire/redact"
)

// maxTimelineSize is about twice the encoding of a timeline with maxTaskCount tasks.
const maxTimelineSize = 32 << 20

// FetchTimeline asks the replicas at urls, and returns the timeline of the one that has observed the most.
func FetchTimeline(
	ctx context.Context, urls []string, tlsConfig *tls.Config, epoch uint64,
) (*timeline.Timeline, error) {
	client := newHTTPClient(tlsConfig)
	defer client.CloseIdleConnections()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	// A silent replica delays the result by a multiple of the first one's time.
	startTime := time.Now()
	startTimeout := sync.OnceFunc(func() { time.AfterFunc(pollInterval+2*time.Since(startTime), cancel) })
	results, failures := make([]*timeline.Timeline, len(urls)), make([]error, len(urls))
	var group sync.WaitGroup
	for index, url := range urls {
		group.Go(func() {
			var err error
			if results[index], err = fetchFromReplica(ctx, client, url, epoch); err != nil {
				failures[index] = fmt.Errorf("%s: %w", redact.URL(url), redact.Error(err, url))
			} else {
				startTimeout()
			}
		})
	}
	group.Wait()
	if results = slices.DeleteFunc(results, func(t *timeline.Timeline) bool { return t == nil }); len(results) == 0 {
		return nil, fmt.Errorf("no replica has returned the timeline of epoch %d:\n%w", epoch, errors.Join(failures...))
	}
	return slices.MinFunc(results, func(a, b *timeline.Timeline) int {
		return cmp.Compare(getBlindTime(a), getBlindTime(b))
	}), nil
}

// getBlindTime is higher for a replica that has observed less: one that started to record later, was down, or was cut
// off from the others or from a service. An outage that all have observed changes no order.
func getBlindTime(t *timeline.Timeline) int64 {
	return 2*(t.Phases[0].StartUnixMs+t.SumOutagesMs(timeline.ServiceRecorder)) +
		t.SumOutagesMs(timeline.ServiceMajority) + t.SumOutagesMs(timeline.ServiceRollup) +
		t.SumOutagesMs(timeline.ServiceExecutors) + t.SumOutagesMs(timeline.ServiceBridge, timeline.ServiceL1) +
		t.SumOutagesMs(timeline.ServiceFinalizer)
}

func fetchFromReplica(ctx context.Context, client *http.Client, url string, epoch uint64) (*timeline.Timeline, error) {
	if rest, isWebSocket := strings.CutPrefix(url, "ws"); isWebSocket {
		url = "http" + rest
	}
	url = fmt.Sprint(strings.TrimSuffix(url, "/"), timeline.TimelinesPath, "/", epoch)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	for err == nil && response.StatusCode == http.StatusServiceUnavailable {
		response.Body.Close()
		service.Sleep(ctx, pollInterval)
		response, err = client.Do(request)
	}
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNotFound {
		return nil, errors.New("it has no record of that epoch")
	} else if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("it answered with status %d", response.StatusCode)
	}
	result := new(timeline.Timeline)
	if err := json.NewDecoder(io.LimitReader(response.Body, maxTimelineSize)).Decode(result); err != nil {
		return nil, err
	}
	if result.Epoch != epoch || len(result.Phases) == 0 {
		return nil, fmt.Errorf("it answered with epoch %d and %d phases", result.Epoch, len(result.Phases))
	}
	return result, nil
}
