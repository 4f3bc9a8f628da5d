package tasklog

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"
)

const (
	// Path is the path of a log's handler on the metrics port.
	Path = "/tasks"
	// maxSnapshotSize is about twice the encoding of a full log.
	maxSnapshotSize = 64 << 20
)

// Snapshot is the response of a log's handler.
type Snapshot struct {
	Worker    string `json:"worker"`
	SlotCount int    `json:"slots"`
	// Time is when the worker read Counters, by its own clock.
	Time     time.Time `json:"time"`
	Counters Counters  `json:"counters"`
	Records  []Record  `json:"records"`
	// AddedCount is the number of records since the process started. The last of Records is the last of them.
	AddedCount uint64 `json:"addedCount"`
}

// NewHandler returns the handler for Path. The query parameter skip omits that many of the records ever added, so a
// caller that passes the last AddedCount receives each record once.
func (l *Log) NewHandler(worker string, slotCount int) http.Handler {
	return newJSONHandler([]string{"skip"}, func(skippedCounts []uint64) any {
		snapshot := Snapshot{Worker: worker, SlotCount: slotCount}
		snapshot.Records, snapshot.AddedCount = l.ListRecords(skippedCounts[0])
		for index := range snapshot.Records {
			snapshot.Records[index].Worker = cmp.Or(snapshot.Records[index].Worker, worker)
		}
		snapshot.Counters, snapshot.Time = ReadCounters(), time.Now()
		return snapshot
	})
}

// newJSONHandler calls getResponse with the value of each query parameter, which is 0 if it is absent.
func newJSONHandler(parameters []string, getResponse func(values []uint64) any) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		var values []uint64
		for _, name := range parameters {
			text := cmp.Or(request.URL.Query().Get(name), "0")
			value, err := strconv.ParseUint(text, 10, 64)
			if err != nil {
				message := fmt.Sprintf("%s is %q, expected a non-negative integer", name, text)
				http.Error(writer, message, http.StatusBadRequest)
				return
			}
			values = append(values, value)
		}
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(getResponse(values)) // It fails only if the caller has disconnected.
	})
}

// Fetch returns the snapshot of the process whose metrics port is at address, without its first skippedCount records.
func Fetch(ctx context.Context, address string, skippedCount uint64) (Snapshot, error) {
	return fetchJSON[Snapshot](ctx, fmt.Sprintf("http://%s%s?skip=%d", address, Path, skippedCount))
}

func fetchJSON[T any](ctx context.Context, url string) (result T, _ error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return result, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return result, fmt.Errorf("%s answered with status %s", url, response.Status)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxSnapshotSize)).Decode(&result); err != nil {
		return result, fmt.Errorf("decode the response of %s: %w", url, err)
	}
	return result, nil
}
