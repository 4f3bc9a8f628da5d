package bridge

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"
	"time"

	"arbiter/internal/platform/service"
)

const pollInterval = 200 * time.Millisecond

// poller repeats one step after each pollInterval, and at once on request. Concurrent requests share a run, so users
// of the bridge can't multiply its load on the arbiter.
type poller struct {
	step      func(context.Context) error
	requests  chan struct{}
	next      atomic.Pointer[pollResult]
	lastError atomic.Pointer[error]
	// hasSucceeded is set once a run has returned nil.
	hasSucceeded atomic.Bool
}

// pollResult is the outcome of one run. err is valid once done has closed.
type pollResult struct {
	done chan struct{}
	err  error
}

func newPoller(step func(context.Context) error) *poller {
	p := &poller{step: step, requests: make(chan struct{}, 1)}
	p.next.Store(&pollResult{done: make(chan struct{})})
	p.lastError.Store(&service.ErrStarting)
	return p
}

// run returns the step's first ErrContradiction, or nil once ctx ends.
func (p *poller) run(ctx context.Context, logger *slog.Logger) error {
	for ctx.Err() == nil {
		result := p.next.Swap(&pollResult{done: make(chan struct{})})
		result.err = p.step(ctx)
		previous := *p.lastError.Swap(&result.err)
		if result.err == nil {
			p.hasSucceeded.Store(true)
		}
		close(result.done)
		if errors.Is(result.err, ErrContradiction) {
			return result.err
		}
		isNewFailure := result.err != nil && (previous == nil || previous.Error() != result.err.Error())
		if isNewFailure && ctx.Err() == nil {
			logger.Warn("cannot follow the arbiter", "error", result.err)
		}
		select {
		case <-p.requests:
		case <-time.After(pollInterval):
		case <-ctx.Done():
		}
	}
	return nil
}

// requestRun returns the result of a run that starts after the call.
func (p *poller) requestRun(ctx context.Context) error {
	result := p.next.Load()
	select {
	case p.requests <- struct{}{}:
	default:
	}
	select {
	case <-result.done:
		return result.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (p *poller) getLastError() error { return *p.lastError.Load() }
