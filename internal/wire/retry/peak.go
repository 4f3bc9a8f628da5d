package retry

import (
	"math"
	"time"
)

// Peak is the highest of a series of delays, each of which counts half as much after every HalfLife. A timeout that
// follows it rises at once and falls slowly. The times are those of one monotonic clock. One goroutine owns a Peak.
type Peak struct {
	HalfLife          time.Duration
	highest, occurred time.Duration
}

// AddSample records a delay that has ended at now.
func (p *Peak) AddSample(now, delay time.Duration) {
	if delay >= p.GetValue(now) {
		p.highest, p.occurred = delay, now
	}
}

// GetValue returns the peak at now.
func (p *Peak) GetValue(now time.Duration) time.Duration {
	return time.Duration(float64(p.highest) * math.Exp2(float64(p.occurred-now)/float64(p.HalfLife)))
}
