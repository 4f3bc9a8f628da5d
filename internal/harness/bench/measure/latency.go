// Package measure collects latencies, violations and the resource usage of processes.
package measure

import (
	"math"
	"slices"
	"sync"
	"time"
)

// ToMilliseconds converts a duration for a report, with a resolution of 10 microseconds.
func ToMilliseconds(duration time.Duration) float64 {
	return float64(duration.Round(10*time.Microsecond).Microseconds()) / 1000
}

// Latencies keeps every sample, so its quantiles are exact. It is safe for concurrent use.
type Latencies struct {
	mutex   sync.Mutex
	samples []time.Duration
}

// RecordSince adds the time since start.
func (l *Latencies) RecordSince(start time.Time) { l.Record(time.Since(start)) }

// Record adds a sample.
func (l *Latencies) Record(elapsed time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.samples = append(l.samples, elapsed)
}

// GetCount returns the number of samples.
func (l *Latencies) GetCount() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.samples)
}

// GetQuantileMs returns the nearest-rank quantile, for 0 < quantile <= 1, or 0 if there is no sample.
func (l *Latencies) GetQuantileMs(quantile float64) float64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.samples) == 0 {
		return 0
	}
	slices.Sort(l.samples)
	return ToMilliseconds(l.samples[int(math.Ceil(quantile*float64(len(l.samples))))-1])
}

// GetMaxMs returns the largest sample, or 0 if there is none.
func (l *Latencies) GetMaxMs() float64 { return l.GetQuantileMs(1) }
