package tasklog

import (
	"context"
	"fmt"
	"net/http"
	"time"
)

const (
	// InboxPath is the path of an inbox's handler on the metrics port.
	InboxPath = Path + "/workers"
	// MaxUploadedRecords limits the records in one snapshot for an inbox.
	MaxUploadedRecords = 128
	maxWorkerSize      = 80
	maxLabelSize       = 16
)

// Inbox retains what workers say about themselves, which nothing verifies. Its times are those of the local clock.
// Its zero value is empty, and it is safe for concurrent use.
type Inbox struct {
	records ring[Record]
	samples ring[Sample]
}

// Sample is one reading of a worker's counters.
type Sample struct {
	Worker    string    `json:"worker"`
	SlotCount int       `json:"slots"`
	Time      time.Time `json:"time"`
	Counters  Counters  `json:"counters"`
}

// InboxCursor counts the records and the samples that have been added since the process started.
type InboxCursor struct {
	RecordCount uint64 `json:"recordCount"`
	SampleCount uint64 `json:"sampleCount"`
}

// InboxSnapshot is the response of an inbox's handler.
type InboxSnapshot struct {
	Records []Record `json:"records"`
	Samples []Sample `json:"samples"`
	InboxCursor
}

// AddSnapshot stores the snapshot of a worker whose clock is behind by clockOffset. It refuses one that would make the
// inbox larger than its capacity implies, or that JSON could not encode again.
func (i *Inbox) AddSnapshot(snapshot Snapshot, clockOffset time.Duration) error {
	if len(snapshot.Worker) > maxWorkerSize || len(snapshot.Records) > MaxUploadedRecords {
		return fmt.Errorf("the snapshot has a worker of %d bytes and %d records, expected at most %d and %d",
			len(snapshot.Worker), len(snapshot.Records), maxWorkerSize, MaxUploadedRecords)
	}
	sample := Sample{
		Worker: snapshot.Worker, SlotCount: snapshot.SlotCount, Time: snapshot.Time.Add(clockOffset).UTC(),
		Counters: snapshot.Counters,
	}
	times := []time.Time{sample.Time}
	for index := range snapshot.Records {
		record := &snapshot.Records[index]
		if max(len(record.Kind), len(record.Outcome)) > maxLabelSize {
			return fmt.Errorf("a record's kind or outcome has over %d bytes", maxLabelSize)
		}
		record.Worker = snapshot.Worker
		record.ShiftTimes(clockOffset)
		times = append(times, record.ReadyAt, record.StartedAt, record.DataAt, record.EndedAt)
	}
	for _, shifted := range times {
		if _, err := shifted.MarshalJSON(); err != nil {
			return err
		}
	}
	for _, record := range snapshot.Records {
		i.records.add(record)
	}
	i.samples.add(sample)
	return nil
}

// GetSnapshot returns what has been added after cursor.
func (i *Inbox) GetSnapshot(cursor InboxCursor) (snapshot InboxSnapshot) {
	snapshot.Samples, snapshot.SampleCount = i.samples.listItems(cursor.SampleCount, capacity)
	snapshot.Records, snapshot.RecordCount = i.records.listItems(cursor.RecordCount, capacity)
	return snapshot
}

// ListPage is Log.ListPage for the workers' records.
func (i *Inbox) ListPage(skippedCount uint64, limit int) (records []Record, nextCount uint64) {
	return i.records.listItems(skippedCount, limit)
}

// NewHandler returns the handler for InboxPath. The query parameters skip and skipSamples are the cursor.
func (i *Inbox) NewHandler() http.Handler {
	return newJSONHandler([]string{"skip", "skipSamples"}, func(counts []uint64) any {
		return i.GetSnapshot(InboxCursor{RecordCount: counts[0], SampleCount: counts[1]})
	})
}

// FetchInbox is GetSnapshot for the process whose metrics port is at address.
func FetchInbox(ctx context.Context, address string, cursor InboxCursor) (InboxSnapshot, error) {
	return fetchJSON[InboxSnapshot](ctx, fmt.Sprintf("http://%s%s?skip=%d&skipSamples=%d",
		address, InboxPath, cursor.RecordCount, cursor.SampleCount))
}
