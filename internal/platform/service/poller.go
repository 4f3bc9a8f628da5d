package service

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"
)

const (
	// maxTimeoutFactor bounds the growth of PollerOptions.Timeout.
	maxTimeoutFactor = 32
	// failureLogInterval is the least time between two log lines about one series of failures.
	failureLogInterval = time.Minute
)

// PollerOptions configures a Poller. Timeout and FatalError are optional.
type PollerOptions struct {
	// Task names the work in log lines, such as "sealing".
	Task   string
	Logger *slog.Logger
	// Interval is the time from the end of one round to the start of the next.
	Interval time.Duration
	// Timeout ends a round whose request hangs. It doubles whenever it expires, so that a slow peer costs time but not
	// progress. A round that outlasts the initial value fails CheckReadiness while it runs.
	Timeout time.Duration
	// FatalError ends Run once the error of a round wraps it.
	FatalError error
}

// Poller repeats one round of work, and reports the latest result as readiness. Rounds never overlap, and run on the
// goroutine of Run. The other methods are safe for concurrent use.
type Poller struct {
	options  PollerOptions
	runRound func(context.Context) error
	// timeout applies to the next round. The goroutine of Run owns it.
	timeout time.Duration

	requests chan struct{}
	// next is the result of the round that starts next.
	next         atomic.Pointer[roundResult]
	lastError    atomic.Pointer[error]
	hasSucceeded atomic.Bool
}

// roundResult is the outcome of one round. err is valid once done has closed.
type roundResult struct {
	done chan struct{}
	err  error
}

// NewPoller returns a Poller whose readiness is ErrStarting.
func NewPoller(options PollerOptions, runRound func(context.Context) error) *Poller {
	p := &Poller{options: options, runRound: runRound, timeout: options.Timeout, requests: make(chan struct{}, 1)}
	p.next.Store(&roundResult{done: make(chan struct{})})
	p.lastError.Store(&ErrStarting)
	return p
}

// Run starts the first round at once. It returns the first fatal error, or nil once ctx ends.
func (p *Poller) Run(ctx context.Context) error {
	var lastWarning time.Time // zero while the rounds succeed
	for ctx.Err() == nil {
		switch err := p.publishRound(ctx); {
		case err != nil && errors.Is(err, p.options.FatalError):
			return err
		case ctx.Err() != nil:
			return nil
		case err != nil && time.Since(lastWarning) >= failureLogInterval:
			lastWarning = time.Now()
			p.options.Logger.Warn(p.options.Task+" is failing and will be retried", "error", err)
		case err == nil && !lastWarning.IsZero():
			lastWarning = time.Time{}
			p.options.Logger.Info(p.options.Task + " succeeds again")
		}
		select {
		case <-p.requests:
		case <-time.After(p.options.Interval):
		case <-ctx.Done():
		}
	}
	return nil
}

// publishRound runs one round, and gives its result to CheckReadiness and to the callers of RequestRound.
func (p *Poller) publishRound(ctx context.Context) error {
	result := p.next.Swap(&roundResult{done: make(chan struct{})})
	result.err = p.runWithTimeout(ctx)
	p.lastError.Store(&result.err)
	if result.err == nil {
		p.hasSucceeded.Store(true)
	}
	close(result.done)
	return result.err
}

func (p *Poller) runWithTimeout(ctx context.Context) error {
	initialTimeout := p.options.Timeout
	if initialTimeout == 0 {
		return p.runRound(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, p.timeout)
	defer cancel()
	previous := p.lastError.Load()
	overdueTimer := time.AfterFunc(initialTimeout, func() {
		overdue := fmt.Errorf("a round of requests has taken more than %s", initialTimeout)
		p.lastError.CompareAndSwap(previous, &overdue) // fails if the round has published its result meanwhile
	})
	err := p.runRound(ctx)
	wasTimely := overdueTimer.Stop()
	if ctx.Err() != nil {
		p.timeout = min(2*p.timeout, maxTimeoutFactor*initialTimeout)
	} else if wasTimely {
		p.timeout = initialTimeout
	}
	return err
}

// Wake makes the next round start without waiting for the interval. It does not block.
func (p *Poller) Wake() {
	select {
	case p.requests <- struct{}{}:
	default:
	}
}

// RequestRound returns the result of a round that starts after the call. Concurrent callers share a round.
func (p *Poller) RequestRound(ctx context.Context) error {
	result := p.next.Load()
	p.Wake()
	select {
	case <-result.done:
		return result.err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// CheckReadiness returns the error of the latest round.
func (p *Poller) CheckReadiness() error { return *p.lastError.Load() }

// HasSucceeded reports whether any round has returned nil.
func (p *Poller) HasSucceeded() bool { return p.hasSucceeded.Load() }
