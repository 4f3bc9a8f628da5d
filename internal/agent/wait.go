package agent

import (
	"context"
	"time"
)

// The first retry is almost immediate, because a rollup node often learns of a seal a moment after the agent does.
const (
	minBackoff = time.Millisecond
	maxBackoff = 100 * time.Millisecond
)

// Backoff is an exponentially growing delay between attempts. The zero value is ready for use.
type Backoff struct{ delay time.Duration }

// Wait returns after the next delay, or when ctx ends.
func (b *Backoff) Wait(ctx context.Context) {
	b.delay = min(max(2*b.delay, minBackoff), maxBackoff)
	Receive(ctx, time.After(b.delay))
}

// Reset makes the next delay the shortest.
func (b *Backoff) Reset() { b.delay = 0 }

// Receive waits for one value of a channel. It returns false if ctx ends first.
func Receive[T any](ctx context.Context, channel <-chan T) bool {
	select {
	case <-channel:
		return true
	case <-ctx.Done():
		return false
	}
}
