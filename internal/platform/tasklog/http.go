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
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		skip := cmp.Or(request.URL.Query().Get("skip"), "0")
		skippedCount, err := strconv.ParseUint(skip, 10, 64)
		if err != nil {
			http.Error(writer, fmt.Sprintf("skip is %q, expected a non-negative integer", skip), http.StatusBadRequest)
			return
		}
		snapshot := Snapshot{Worker: worker, SlotCount: slotCount}
		snapshot.Records, snapshot.AddedCount = l.ListRecords(skippedCount)
		for index := range snapshot.Records {
			snapshot.Records[index].Worker = cmp.Or(snapshot.Records[index].Worker, worker)
		}
		snapshot.Counters, snapshot.Time = ReadCounters(), time.Now()
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(snapshot) // It fails only if the caller has disconnected.
	})
}

// Fetch returns the snapshot of the process whose metrics port is at address, without its first skippedCount records.
func Fetch(ctx context.Context, address string, skippedCount uint64) (snapshot Snapshot, err error) {
	url := fmt.Sprintf("http://%s%s?skip=%d", address, Path, skippedCount)
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, http.NoBody)
	if err != nil {
		return Snapshot{}, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return Snapshot{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return Snapshot{}, fmt.Errorf("%s answered with status %s", url, response.Status)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxSnapshotSize)).Decode(&snapshot); err != nil {
		return Snapshot{}, fmt.Errorf("decode %s: %w", url, err)
	}
	return snapshot, nil
}
