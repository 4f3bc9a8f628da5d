package archive

import (
	"slices"
	"sync"
	"time"
)

// maxSampleCount bounds the memory of a lagTracker during an outage.
const maxSampleCount = 64

// sample means that the entries up to index had been applied at appliedAt.
type sample struct {
	index     uint64
	appliedAt time.Time
}

// lagTracker measures for how long an applied entry has been absent from the archive. It is safe for concurrent use.
type lagTracker struct {
	mutex sync.Mutex
	// samples are in ascending order, and above archivedIndex.
	samples       []sample
	archivedIndex uint64
}

func (t *lagTracker) recordApplied(index uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	count := len(t.samples)
	switch {
	case index <= t.archivedIndex, count > 0 && index <= t.samples[count-1].index:
	case count == maxSampleCount:
		t.samples[count-1].index = index // This overstates the age of the new entries.
	default:
		t.samples = append(t.samples, sample{index, time.Now()})
	}
}

// recordArchived can lower the index.
func (t *lagTracker) recordArchived(index uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.archivedIndex = index
	t.samples = slices.DeleteFunc(t.samples, func(s sample) bool { return s.index <= index })
}

func (t *lagTracker) reset() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.samples, t.archivedIndex = nil, 0
}

func (t *lagTracker) getArchivedIndex() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.archivedIndex
}

// getAge is 0 if the archive is known to have every applied entry.
func (t *lagTracker) getAge() time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.samples) == 0 {
		return 0
	}
	return time.Since(t.samples[0].appliedAt)
}
