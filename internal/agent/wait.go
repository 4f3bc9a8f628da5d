package agent

import (
	"context"
	"time"

	"arbiter/internal/wire/retry"
)

// The first retry is almost immediate, because a rollup node often learns of a seal a moment after the agent does.
const (
	minBackoff = time.Millisecond
	maxBackoff = 100 * time.Millisecond
)

// NewBackoff returns the delay between an agent's attempts.
func NewBackoff() *retry.Backoff { return &retry.Backoff{Min: minBackoff, Max: maxBackoff} }

// Receive waits for one value of a channel. It returns false if ctx ends first.
func Receive[T any](ctx context.Context, channel <-chan T) bool {
	select {
	case <-channel:
		return true
	case <-ctx.Done():
		return false
	}
}
