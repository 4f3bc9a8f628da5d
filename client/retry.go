package client

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"arbiter/protocol"
)

// After each round of failures on all endpoints, the delay grows by backoffStep up to maxBackoff.
const (
	backoffStep = 5 * time.Millisecond
	maxBackoff  = 200 * time.Millisecond
)

// isInvalidAnswer reports whether err shows a misconfigured or faulty endpoint, which waiting does not repair.
func isInvalidAnswer(err error) bool {
	return errors.Is(err, ErrGenesisMismatch) || errors.Is(err, ErrInvalidResponse) ||
		errors.Is(err, protocol.ErrInvalidCertificate)
}

func isTransient(err error) bool {
	return errors.Is(err, ErrUnreachable) || protocol.GetReason(err).IsRetryable()
}

func isFinal(err error) bool { return err == nil || !isTransient(err) && !isInvalidAnswer(err) }

// waitFunc returns the outcome of one attempt. After errStalled it is called again, on another goroutine and
// concurrently with later attempts.
type waitFunc[T any] func(context.Context) (T, error)

// operation is a call, or one step of a stream, over all of its attempts. A stalled attempt keeps running beside the
// later ones and the first final outcome wins, so slowness costs time but never restarts the work.
type operation[T any] struct {
	selector *selector
	pool     *pool
	// startAttempt sends the request on a link.
	startAttempt func(*link) waitFunc[T]
	// stalled is nil until an attempt stalls. Until then the operation runs on the caller's goroutine alone.
	stalled *stalledAttempts[T]
}

// run makes attempts on one endpoint after another, until one succeeds or fails finally.
func (o *operation[T]) run(ctx context.Context) (T, error) {
	result, err := o.repeatAttempts(ctx)
	if o.stalled != nil {
		o.stalled.stop()
		if o.stalled.hasOutcome && err != nil {
			// The later endpoints were no faster, and may be down.
			o.selector.index.Store(int64(o.stalled.endpointIndex))
			return o.stalled.result, o.stalled.err
		}
	}
	return result, err
}

func (o *operation[T]) repeatAttempts(ctx context.Context) (T, error) {
	endpointCount := len(o.pool.endpoints)
	invalidAnswerCount := 0
	for attemptCount := 1; ; attemptCount++ {
		result, index, err := o.makeAttempt(ctx)
		switch {
		case isFinal(err) || o.selector.isSingleAttempt:
			return result, err
		case isInvalidAnswer(err):
			invalidAnswerCount++
		default: // This endpoint may yet answer, however often the others are invalid.
			invalidAnswerCount = 0
		}
		// One endpoint gets a second attempt, because its new handshake may report changed signers.
		if invalidAnswerCount > endpointCount {
			return result, err
		}
		if o.stalled != nil {
			ctx = o.stalled.lifetime
		}
		if !errors.Is(ctx.Err(), context.Canceled) {
			o.selector.replaceIndex(index, (index+1)%endpointCount)
		}
		cause := o.waitForBackoff(ctx, attemptCount)
		if errors.Is(err, cause) {
			return result, err
		}
		if cause != nil {
			return result, fmt.Errorf("%w (last attempt: %w)", cause, err)
		}
	}
}

// makeAttempt returns when an attempt has ended or stalled. index is the endpoint that it used.
func (o *operation[T]) makeAttempt(ctx context.Context) (result T, index int, err error) {
	index = o.selector.getIndex()
	timeout := o.pool.deployment.options.FailoverTimeout / maxSpeedup
	if o.selector.isSingleAttempt {
		timeout = o.pool.deployment.options.FailoverTimeout
	}
	used, err := o.pool.acquireLink(ctx, index, timeout, !o.selector.isSingleAttempt)
	if err != nil {
		return result, index, err
	}
	if used.endpointIndex != index {
		o.selector.replaceIndex(index, used.endpointIndex)
	}
	if o.stalled != nil && !o.stalled.permitsAttempt(used, len(o.pool.endpoints)) {
		return result, used.endpointIndex, newConnectionError(used.conn, errStalled)
	}
	used.attemptCount.Add(1)
	defer used.attemptCount.Add(-1)
	wait := o.startAttempt(used)
	result, err = wait(ctx)
	if errors.Is(err, errStalled) && !o.selector.isSingleAttempt {
		if o.stalled == nil {
			o.stalled = new(stalledAttempts[T])
			o.stalled.lifetime, o.stalled.cancel = context.WithCancel(ctx)
		}
		o.stalled.addAttempt(used, wait)
	}
	return result, used.endpointIndex, err
}

func (o *operation[T]) waitForBackoff(ctx context.Context, attemptCount int) error {
	clientLifetime := o.pool.deployment.lifetime
	if attemptCount%len(o.pool.endpoints) == 0 {
		delay := min(maxBackoff, backoffStep*time.Duration(attemptCount/len(o.pool.endpoints)))
		select {
		case <-time.After(delay/2 + rand.N(delay/2)):
		case <-ctx.Done():
		case <-clientLifetime.Done():
		}
	}
	if clientLifetime.Err() != nil {
		return ErrClosed
	}
	return ctx.Err()
}

// stalledAttempts waits for the stalled attempts of one operation, each on its own goroutine.
type stalledAttempts[T any] struct {
	// lifetime ends with the operation's context, or at the first final outcome.
	lifetime context.Context
	cancel   context.CancelFunc
	waiters  sync.WaitGroup

	mutex sync.Mutex
	// links holds the link of each attempt that is still waiting.
	links         []*link
	lastStalledAt time.Time
	hasOutcome    bool
	endpointIndex int
	result        T
	err           error
}

// permitsAttempt allows one attempt per link. Beyond one per endpoint, each waits twice as long as the one before,
// so that copies of a large request cannot congest a slow network.
func (s *stalledAttempts[T]) permitsAttempt(candidate *link, endpointCount int) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// After an outcome, a further attempt of a stream would read the next update, and replace that outcome.
	if s.hasOutcome || slices.Contains(s.links, candidate) {
		return false
	}
	surplusCount := len(s.links) - endpointCount
	return surplusCount < 0 || time.Since(s.lastStalledAt) > candidate.idleTimeout<<surplusCount
}

func (s *stalledAttempts[T]) addAttempt(used *link, wait waitFunc[T]) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.links = append(s.links, used)
	s.lastStalledAt = time.Now()
	used.attemptCount.Add(1)
	s.waiters.Go(func() {
		defer used.attemptCount.Add(-1)
		result, err := wait(s.lifetime)
		for errors.Is(err, errStalled) {
			result, err = wait(s.lifetime)
		}
		s.finishAttempt(used, result, err)
	})
}

func (s *stalledAttempts[T]) finishAttempt(used *link, result T, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.links = slices.DeleteFunc(s.links, func(waiting *link) bool { return waiting == used })
	if isFinal(err) && !s.hasOutcome {
		s.hasOutcome = true
		s.endpointIndex = used.endpointIndex
		s.result, s.err = result, err
		s.cancel()
	}
}

// stop returns once no attempt is waiting. The outcome can then be read without the mutex.
func (s *stalledAttempts[T]) stop() {
	s.cancel()
	s.waiters.Wait()
}
