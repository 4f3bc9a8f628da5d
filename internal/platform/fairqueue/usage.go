package fairqueue

import (
	"math"
	"sync"
	"time"
)

// usageHalfLife is the time in which a recorded usage halves.
const usageHalfLife = 10 * time.Second

// Usage is the decayed cost of a client's recent jobs. Flows of several schedulers can share one.
type Usage struct {
	mutex     sync.Mutex
	value     time.Duration
	decayedAt time.Time
}

// GetValue returns the current usage.
func (u *Usage) GetValue() time.Duration { return u.add(time.Now(), 0) }

// add returns the new value, which is never negative.
func (u *Usage) add(now time.Time, cost time.Duration) time.Duration {
	u.mutex.Lock()
	defer u.mutex.Unlock()
	if elapsed := now.Sub(u.decayedAt); elapsed > usageHalfLife/100 {
		u.value = time.Duration(float64(u.value) * math.Exp2(-elapsed.Seconds()/usageHalfLife.Seconds()))
		u.decayedAt = now
	}
	u.value = max(0, u.value+cost)
	return u.value
}
