package fairqueue

import (
	"sync/atomic"
	"time"
)

// burstDuration is the time for which an unused budget accumulates.
const burstDuration = 25 * time.Millisecond

// Budget is a token bucket that several schedulers can share. A job starts only while its budgets have no debt, and
// may then overdraw them, so a small job never waits for tokens to accumulate for a large one.
type Budget struct {
	nanosecondsPerUnit float64
	createdAt          time.Time
	// paidAt is the time, since createdAt, at which the debt is paid.
	paidAt atomic.Int64
}

// NewBudget returns a full budget.
func NewBudget(unitsPerSecond float64) *Budget {
	return &Budget{nanosecondsPerUnit: float64(time.Second) / unitsPerSecond, createdAt: time.Now().Add(-burstDuration)}
}

// NewCPUBudget returns a budget whose unit is a nanosecond of CPU time.
func NewCPUBudget(coreCount float64) *Budget { return NewBudget(coreCount * float64(time.Second)) }

// Budgets are limits that all apply. An empty list is unlimited.
type Budgets []*Budget

func (budgets Budgets) consumeTokens(now time.Time, unitCount int64) {
	for _, budget := range budgets {
		budget.consumeTokens(now, unitCount)
	}
}

// consumeTokens takes unitCount units, or returns them if it is negative.
func (b *Budget) consumeTokens(now time.Time, unitCount int64) {
	for unitCount != 0 {
		paidAt := b.paidAt.Load()
		start := max(paidAt, int64(now.Sub(b.createdAt)-burstDuration))
		if b.paidAt.CompareAndSwap(paidAt, start+int64(float64(unitCount)*b.nanosecondsPerUnit)) {
			return
		}
	}
}

// getDelay returns the time until no budget has debt.
func (budgets Budgets) getDelay(now time.Time) (delay time.Duration) {
	for _, budget := range budgets {
		delay = max(delay, time.Duration(budget.paidAt.Load())-now.Sub(budget.createdAt))
	}
	return delay
}
