package executor

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"arbiter/internal/fleet"
	"arbiter/internal/opstack"
	"arbiter/internal/wire/retry"
)

const (
	// traceTimeout is the time after which the executor computes a trace that its rollup nodes have not supplied. It
	// counts from the start of the read, so a long queue causes no execution.
	traceTimeout = 500 * time.Millisecond
	// tracePollInterval is the time between two reads of a segment whose blocks are still arriving.
	tracePollInterval = 100 * time.Millisecond
	maxTraceRetry     = 2 * time.Second
	// maxReadCount limits the reads for the deployment's sealed jobs that have neither ended nor taken traceTimeout.
	maxReadCount = 4
	// maxGuestReadCount limits the traces that guests read at once.
	maxGuestReadCount = 2
)

var errContradicted = errors.New("the rollup nodes contradict the job's pre-root or seal")

// readQueue holds the deployment's sealed jobs until their traces are read. The queue's mutex guards it.
type readQueue struct {
	entries []*entry
	// readerCount counts the goroutines that take entries.
	readerCount int
}

// traceRead is one read for some jobs of one epoch. It ends once none needs it. The queue's mutex guards it.
type traceRead struct {
	cancel     context.CancelFunc
	entryCount int
}

func (e *entry) stopReading() {
	if e.read != nil {
		if e.read.entryCount--; e.read.entryCount == 0 {
			e.read.cancel()
		}
		e.read = nil
	}
}

// requestTrace gives a job a confirmed trace, unless it ends first. The executor signs no receipt without one. It
// requires the mutex.
//
// A majority of at least three rollup nodes confirms it. Otherwise the executor's own slots execute the segment. They
// also do if the nodes contradict the job, so that only data that has been verified leads to a refusal.
func (q *queue) requestTrace(e *entry) {
	e.stopReading()
	switch {
	case e.job.Rank.Class == fleet.ClassGuest:
		go q.confirmGuestJob(startRead(e), e)
	case e.job.IsBeforeSeal:
		go q.followSegment(startRead(e), e)
	default:
		q.reads.entries = append(q.reads.entries, e)
		if q.reads.readerCount < maxReadCount {
			q.reads.readerCount++
			go q.readQueuedTraces()
		}
	}
}

func startRead(entries ...*entry) context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	read := &traceRead{cancel: cancel, entryCount: len(entries)}
	for _, e := range entries {
		e.read = read
	}
	return ctx
}

// readQueuedTraces starts one read after the other. One that is late or has failed continues on its own.
func (q *queue) readQueuedTraces() {
	for {
		ctx, entries := q.takeBatch()
		if len(entries) == 0 {
			return
		}
		released := make(chan struct{})
		go q.confirmJobs(ctx, entries, sync.OnceFunc(func() { close(released) }))
		<-released
	}
}

// takeBatch returns the most urgent waiting job, and others of its epoch.
func (q *queue) takeBatch() (_ context.Context, batch []*entry) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.reads.entries = slices.DeleteFunc(q.reads.entries, func(e *entry) bool { return e.isRemoved })
	var first *entry
	for _, e := range q.reads.entries {
		if first == nil || e.job.Rank.Compare(first.job.Rank) < 0 {
			first = e
		}
	}
	if first == nil {
		q.reads.readerCount--
		return nil, nil
	}
	q.reads.entries = slices.DeleteFunc(q.reads.entries, func(e *entry) bool {
		isTaken := e == first || (e.job.Epoch == first.job.Epoch && len(batch) < opstack.MaxTraceCount-1)
		if isTaken {
			batch = append(batch, e)
		}
		return isTaken
	})
	return startRead(batch...), batch
}

// confirmJobs repeats a read until each job has a trace or is contradicted. It calls release after the first attempt,
// and at traceTimeout.
func (q *queue) confirmJobs(ctx context.Context, entries []*entry, release func()) {
	timeout := time.AfterFunc(traceTimeout, func() {
		q.requestExecution(entries)
		release()
	})
	backoff := retry.Backoff{Min: tracePollInterval, Max: maxTraceRetry}
	for unread := entries; ; {
		unread = q.readTraces(ctx, unread)
		timeout.Stop()
		release()
		if len(unread) == 0 || !backoff.Wait(ctx) {
			return
		}
	}
}

func (q *queue) confirmGuestJob(ctx context.Context, e *entry) {
	entries := []*entry{e}
	defer time.AfterFunc(traceTimeout, func() { q.requestExecution(entries) }).Stop()
	if q.guestReads.Acquire(ctx, 1) == nil {
		defer q.guestReads.Release(1)
		q.readTraces(ctx, entries)
	}
}

func (q *queue) requestExecution(entries []*entry) {
	q.update(func(time.Time) {
		for _, e := range entries {
			if !e.isRemoved {
				q.planner.RequestExecution(e.job)
			}
		}
	})
}

// readTraces makes one attempt, and returns the entries for which another could succeed.
func (q *queue) readTraces(ctx context.Context, entries []*entry) (unread []*entry) {
	jobs := make([]Job, len(entries))
	for index, e := range entries {
		jobs[index] = e.key.job
	}
	results := q.traces.readTraces(ctx, jobs)
	q.update(func(now time.Time) {
		for index, e := range entries {
			if !e.isRemoved && !q.applyTrace(now, e, results[index]) {
				q.planner.RequestExecution(e.job)
				unread = append(unread, e)
			}
		}
	})
	return unread
}

// followSegment reads the trace of a job before the seal, and waits for blocks that do not exist yet.
func (q *queue) followSegment(ctx context.Context, e *entry) {
	for backoff := retry.NewConstant(tracePollInterval); ; {
		result := q.traces.readTraces(ctx, []Job{e.key.job})[0]
		isFinal := true
		q.update(func(now time.Time) {
			if e.isRemoved {
				return
			}
			if isFinal = q.applyTrace(now, e, result); !isFinal && result.err == nil {
				q.planner.SetTrace(now, e.job, result.trace, false)
			}
		})
		if isFinal || !backoff.Wait(ctx) {
			return
		}
	}
}

// applyTrace acts on a complete trace or a contradiction, and returns false otherwise. It requires the mutex.
func (q *queue) applyTrace(now time.Time, e *entry, result traceResult) (isFinal bool) {
	isComplete := len(result.trace) > q.layout.CountSteps()
	if !isComplete && !errors.Is(result.err, errContradicted) {
		return false
	}
	isConfirmed := isComplete && q.traces.isAuthoritative() && !e.key.distrustsNodes
	if isComplete {
		q.planner.SetTrace(now, e.job, result.trace, isConfirmed)
	}
	if !isConfirmed {
		q.planner.RequestExecution(e.job)
	}
	return true
}
