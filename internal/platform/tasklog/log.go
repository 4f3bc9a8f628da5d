// Package tasklog records where the time of proving goes. A process that runs tasks keeps their latest records in a
// Log, and serves them with the operating system's counters. Fetch reads both from any machine. A worker serves
// nothing, and sends both to an executor's Inbox instead.
package tasklog

import (
	"slices"
	"sync"
	"time"
)

// The values of Record.Kind.
const (
	// KindProof is a whole proof on one slot.
	KindProof   = "proof"
	KindExecute = "execute"
	KindLeaf    = "leaf"
	KindJoin    = "join"
	KindWrap    = "wrap"
	// KindConfirm is an executor's check of another process's result.
	KindConfirm = "confirm"
)

// The values of Record.Outcome.
const (
	OutcomeDone      = "done"
	OutcomeCancelled = "cancelled"
	OutcomeFailed    = "failed"
)

// capacity is the number of records that a Log retains, in about 12 MB.
const capacity = 1 << 16

// Record describes one use of a slot that has ended. Its times are those of the recording machine's clock.
type Record struct {
	Epoch   uint64 `json:"epoch"`
	Segment uint32 `json:"segment"`
	Kind    string `json:"kind"`
	// FirstBlock and LastBlock bound the task's blocks inclusively. Two tasks are duplicates if they agree in these and
	// in the three fields above.
	FirstBlock uint64 `json:"firstBlock"`
	LastBlock  uint64 `json:"lastBlock"`
	// Worker names the process that ran the task. If it is empty, the Log's handler reports its own worker.
	Worker string `json:"worker"`
	// ReadyAt is when the task could have run, and StartedAt is when it got a slot.
	ReadyAt   time.Time `json:"readyAt"`
	StartedAt time.Time `json:"startedAt"`
	// DataAt is when the task had its data. It is zero if the task ended first.
	DataAt  time.Time     `json:"dataAt,omitzero"`
	EndedAt time.Time     `json:"endedAt"`
	CPUTime time.Duration `json:"cpuTimeNs"`
	Outcome string        `json:"outcome"`
}

// ShiftTimes converts the record's times to a clock that is ahead by offset.
func (r *Record) ShiftTimes(offset time.Duration) {
	for _, field := range []*time.Time{&r.ReadyAt, &r.StartedAt, &r.DataAt, &r.EndedAt} {
		if !field.IsZero() {
			*field = field.Add(offset)
		}
	}
}

// RemoveCopies sorts records by their ends, and keeps the first of those that differ only in their clock. A record that
// is sent again arrives twice.
func RemoveCopies(records []Record) []Record {
	slices.SortStableFunc(records, func(a, b Record) int { return a.EndedAt.Compare(b.EndedAt) })
	isSeen := make(map[Record]bool, len(records))
	return slices.DeleteFunc(records, func(record Record) bool {
		key := record
		key.ReadyAt, key.StartedAt, key.DataAt = time.Time{}, time.Time{}, time.Time{}
		key.EndedAt = time.Time{}.Add(record.EndedAt.Sub(record.ReadyAt))
		isCopy := isSeen[key]
		isSeen[key] = true
		return isCopy
	})
}

// Log retains the latest records. It is safe for concurrent use.
type Log struct{ records ring[Record] }

// New returns an empty log.
func New() *Log { return new(Log) }

// Add appends a record, and drops the oldest one if the log is full.
func (l *Log) Add(record Record) { l.records.add(record) }

// ListRecords returns the retained records after the first skippedCount that were ever added, the oldest first, and
// the number of all records ever added.
func (l *Log) ListRecords(skippedCount uint64) (records []Record, addedCount uint64) {
	return l.records.listItems(skippedCount, capacity)
}

// ListPage is ListRecords for at most limit records. nextCount is the skippedCount of the next page.
func (l *Log) ListPage(skippedCount uint64, limit int) (records []Record, nextCount uint64) {
	return l.records.listItems(skippedCount, limit)
}

// ring retains the latest capacity items.
type ring[T any] struct {
	mutex sync.Mutex
	// items holds item number n, counted from 0, at index n % capacity.
	items      []T
	addedCount uint64
}

func (r *ring[T]) add(item T) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.items) < capacity {
		r.items = append(r.items, item)
	} else {
		r.items[r.addedCount%capacity] = item
	}
	r.addedCount++
}

func (r *ring[T]) listItems(skippedCount uint64, limit int) (items []T, nextCount uint64) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	first := min(max(skippedCount, r.addedCount-uint64(len(r.items))), r.addedCount)
	nextCount = min(r.addedCount, first+uint64(limit))
	items = make([]T, 0, nextCount-first)
	for number := first; number < nextCount; number++ {
		items = append(items, r.items[number%capacity])
	}
	return items, nextCount
}
