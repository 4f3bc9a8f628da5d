package retry

import (
	"context"
	"time"
)

// Hedge sends one request to interchangeable targets in turn. A slow attempt keeps running beside the later ones, and
// the first success wins, so slowness costs time but never restarts the work.
type Hedge[T any] struct {
	// TargetCount attempts make one pass. Attempt n goes to target n % TargetCount.
	TargetCount int
	// Delay is the time without a result after which the next attempt starts. A failure starts the next attempt of the
	// same pass at once. Further passes run while an attempt is unanswered, because a target can lose a request.
	Delay time.Duration
	// DelayFactor multiplies Delay after each pass. It is at least 1.
	DelayFactor int
	// Attempt runs on its own goroutine. Its context ends when Run returns, which does not wait for it.
	Attempt func(ctx context.Context, number int) (T, error)
	// Discard, if set, releases the result of a successful attempt that did not win.
	Discard func(T)
	// IsFinal, if set, selects the errors that end Run at once.
	IsFinal func(error) bool
}

type attemptOutcome[T any] struct {
	number int
	result T
	err    error
}

// Run returns the first successful result and no errors. It returns the last error of each target once a whole pass
// has started and every attempt has failed, or ctx ends. A final error is returned alone.
func (h Hedge[T]) Run(ctx context.Context) (result T, errs []error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	outcomes := make(chan attemptOutcome[T])
	errs = make([]error, h.TargetCount)
	delay := h.Delay
	timer := time.NewTimer(0)
	defer timer.Stop()
	var startedCount, failedCount int
	for failedCount < max(startedCount, h.TargetCount) {
		select {
		case <-timer.C:
			go h.runAttempt(ctx, startedCount, outcomes)
			startedCount++
			if startedCount%h.TargetCount == 0 {
				delay *= time.Duration(h.DelayFactor)
			}
			timer.Reset(delay)
		case outcome := <-outcomes:
			if outcome.err == nil {
				return outcome.result, nil
			}
			if h.IsFinal != nil && h.IsFinal(outcome.err) {
				return result, []error{outcome.err}
			}
			errs[outcome.number%h.TargetCount] = outcome.err
			failedCount++
			if startedCount%h.TargetCount != 0 {
				timer.Reset(0)
			}
		case <-ctx.Done():
			return result, append(errs, ctx.Err())
		}
	}
	return result, errs
}

func (h Hedge[T]) runAttempt(ctx context.Context, number int, outcomes chan<- attemptOutcome[T]) {
	result, err := h.Attempt(ctx, number)
	select {
	case outcomes <- attemptOutcome[T]{number: number, result: result, err: err}:
	case <-ctx.Done():
		if err == nil && h.Discard != nil {
			h.Discard(result)
		}
	}
}
