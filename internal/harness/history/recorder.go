package history

import (
	"slices"
	"sync"
	"time"
)

const recordsPerChunk = 4096

// Recorder collects the records of one run. It is safe for concurrent use.
type Recorder struct {
	startTime time.Time
	mutex     sync.Mutex
	// chunks holds the records. Growing a single slice would block every proxy while it is copied.
	chunks [][]Record
}

// NewRecorder starts the clock of a run.
func NewRecorder() *Recorder { return &Recorder{startTime: time.Now()} }

// Now returns the time since the start of the run.
func (r *Recorder) Now() time.Duration { return time.Since(r.startTime) }

// Add appends a record, which the caller must not change afterwards.
func (r *Recorder) Add(record Record) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.chunks) == 0 || len(r.chunks[len(r.chunks)-1]) == recordsPerChunk {
		r.chunks = append(r.chunks, make([]Record, 0, recordsPerChunk))
	}
	last := &r.chunks[len(r.chunks)-1]
	*last = append(*last, record)
}

// BeginPeriod sets the period's start to now. The first call of end sets its end and records it.
func (r *Recorder) BeginPeriod(period Period) (end func()) {
	period.Start = r.Now()
	return sync.OnceFunc(func() {
		period.End = r.Now()
		r.Add(Record{Period: &period})
	})
}

// BuildHistory returns the records so far under a header of the current version.
func (r *Recorder) BuildHistory(header Header) *History {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	header.Version = Version
	return &History{Header: header, Records: slices.Concat(r.chunks...)}
}
