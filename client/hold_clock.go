package client

import (
	"sync"
	"time"
)

// HoldLease is how long a HoldClock runs after the arbiter has reported that the bridge is not paused.
const HoldLease = 2 * time.Second

// HoldClock measures the time in which a monitor or an operator could have paused a payer and did not. It does not
// advance while the payer is paused, stopped or cut off from the arbiter. It is safe for concurrent use.
type HoldClock struct {
	mutex sync.Mutex
	// elapsed is the reading at renewedAt.
	elapsed   time.Duration
	renewedAt time.Time
	isRunning bool
}

// NewHoldClock returns a stopped clock that continues from an earlier reading.
func NewHoldClock(reading time.Duration) *HoldClock { return &HoldClock{elapsed: reading} }

// GetTime returns the reading, which never decreases.
func (c *HoldClock) GetTime() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.computeTime(time.Now())
}

func (c *HoldClock) computeTime(now time.Time) time.Duration {
	if !c.isRunning {
		return c.elapsed
	}
	return c.elapsed + min(now.Sub(c.renewedAt), HoldLease)
}

// RenewLease records an answer of the arbiter.
func (c *HoldClock) RenewLease(isPaused bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	now := time.Now()
	c.elapsed = c.computeTime(now)
	c.renewedAt = now
	c.isRunning = !isPaused
}

// GetTimeSinceRenewal returns the time since the last RenewLease.
func (c *HoldClock) GetTimeSinceRenewal() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return time.Since(c.renewedAt)
}

// ComputeHoldLeft returns the part of hold that remains for a root that was accepted at the reading holdStart.
func (c *HoldClock) ComputeHoldLeft(holdStart, hold time.Duration) time.Duration {
	return max(0, holdStart+hold-c.GetTime())
}
