package bridge

import (
	"sync"
	"time"
)

// holdLease is how long the holdClock runs after the arbiter has reported that the bridge is not paused.
const holdLease = 2 * time.Second

// holdClock measures the time in which a monitor or an operator could have paused the bridge and did not. It does not
// advance while the bridge is paused, stopped, halted or cut off from the arbiter. It is safe for concurrent use.
type holdClock struct {
	mutex sync.Mutex
	// elapsed is the reading at renewedAt.
	elapsed   time.Duration
	renewedAt time.Time
	isRunning bool
}

func (c *holdClock) getTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.computeTime(time.Now())
}

func (c *holdClock) computeTime(now time.Time) time.Duration {
	if !c.isRunning {
		return c.elapsed
	}
	return c.elapsed + min(now.Sub(c.renewedAt), holdLease)
}

// renewLease records an answer of the arbiter.
func (c *holdClock) renewLease(isPaused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.elapsed = c.computeTime(now)
	c.renewedAt = now
	c.isRunning = !isPaused
}

// getTimeSinceRenewal returns the time since the last renewLease.
func (c *holdClock) getTimeSinceRenewal() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.renewedAt)
}

// computeHoldLeft returns the part of hold that remains for a root.
func (c *holdClock) computeHoldLeft(root *acceptedRoot, hold time.Duration) time.Duration {
	return max(0, root.HoldStart+hold-c.getTime())
}
