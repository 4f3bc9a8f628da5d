package executor

import (
	"context"
	"errors"
	"time"

	"arbiter/internal/fleet"
	"arbiter/internal/wire/retry"
)

const (
	// traceTimeout is the time after which the executor computes a trace that its rollup nodes have not supplied.
	traceTimeout = 500 * time.Millisecond
	// tracePollInterval is the time between two reads of a segment whose blocks are still arriving.
	tracePollInterval = 100 * time.Millisecond
	maxTraceRetry     = 2 * time.Second
	// maxGuestReadCount limits the traces that guests read at once. Each takes up to 65 calls of every rollup node.
	maxGuestReadCount = 2
)

var errContradicted = errors.New("the rollup nodes contradict the job's pre-root or seal")

// confirmJob gives a job a confirmed trace, unless ctx ends first. The executor signs no receipt without one.
//
// A majority of at least three rollup nodes confirms it. Otherwise the executor's own slots execute the segment. They
// also do if the nodes contradict the job, so that only data that has been verified leads to a refusal.
func (q *queue) confirmJob(ctx context.Context, e *entry, class fleet.Class) {
	requestExecution := func() { q.update(func(time.Time) { q.planner.RequestExecution(e.job) }) }
	// A job of the deployment before the seal follows the chain, and waits for blocks that do not exist yet.
	isFollowing := e.job.IsBeforeSeal && class != fleet.ClassGuest
	if !isFollowing {
		defer time.AfterFunc(traceTimeout, requestExecution).Stop()
	}
	if class == fleet.ClassGuest {
		if q.guestReads.Acquire(ctx, 1) != nil {
			return
		}
		defer q.guestReads.Release(1)
	}
	isAuthoritative := q.traces.isAuthoritative() && !e.key.distrustsNodes
	backoff := retry.Backoff{Min: tracePollInterval, Max: maxTraceRetry}
	for {
		trace, err := q.traces.readTrace(ctx, e.job.Job)
		isComplete := len(trace) > q.layout.CountSteps()
		isConfirmed := isComplete && isAuthoritative
		if isComplete || (isFollowing && err == nil) {
			q.update(func(now time.Time) { q.planner.SetTrace(now, e.job, trace, isConfirmed) })
		}
		isFinal := isComplete || errors.Is(err, errContradicted) || class == fleet.ClassGuest
		if (isFinal || !isFollowing) && !isConfirmed {
			requestExecution()
		}
		if isFollowing {
			backoff.Reset()
		}
		if isFinal || !backoff.Wait(ctx) {
			return
		}
	}
}
