// Package retry repeats requests that fail or are slow.
package retry

import (
	"context"
	"time"
)

// Backoff is a delay between attempts that doubles from Min to Max. One goroutine owns it.
type Backoff struct {
	Min, Max time.Duration
	delay    time.Duration
}

// NewConstant returns a Backoff whose delay does not grow.
func NewConstant(delay time.Duration) Backoff { return Backoff{Min: delay, Max: delay} }

// TakeDelay returns the next delay, for a caller that waits by itself.
func (b *Backoff) TakeDelay() time.Duration {
	b.delay = min(max(2*b.delay, b.Min), b.Max)
	return b.delay
}

// Wait sleeps for the next delay, and reports whether ctx is still active.
func (b *Backoff) Wait(ctx context.Context) bool {
	select {
	case <-time.After(b.TakeDelay()):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// Reset makes the next delay Min.
func (b *Backoff) Reset() { b.delay = 0 }

// HasWaited reports whether a delay was taken since the last Reset.
func (b *Backoff) HasWaited() bool { return b.delay != 0 }
