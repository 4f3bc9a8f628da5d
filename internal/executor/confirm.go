package executor

import (
	"cmp"
	"context"
	"errors"
	"slices"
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
	// maxGuestReadCount limits the traces that guests read at once.
	maxGuestReadCount = 2
)

var errContradicted = errors.New("the rollup nodes contradict the job's pre-root or seal")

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
		q.unreadEntries = append(q.unreadEntries, e)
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

// queueReads divides unreadEntries into reads of one epoch each. It requires the mutex.
func (q *queue) queueReads() {
	entries := slices.DeleteFunc(q.unreadEntries, func(e *entry) bool { return e.isRemoved })
	q.unreadEntries = nil
	slices.SortFunc(entries, func(a, b *entry) int {
		return cmp.Or(cmp.Compare(a.job.Epoch, b.job.Epoch), a.job.Rank.Compare(b.job.Rank))
	})
	var reads []queuedRead
	for len(entries) > 0 {
		count := 1
		for count < min(len(entries), opstack.MaxTraceCount) && entries[count].job.Epoch == entries[0].job.Epoch {
			count++
		}
		batch := entries[:count]
		ctx := startRead(batch...)
		run := func(release func()) { q.confirmJobs(ctx, batch, release) }
		reads, entries = append(reads, queuedRead{rank: batch[0].job.Rank, run: run}), entries[count:]
	}
	q.reads.addReads(reads)
}

// confirmJobs repeats a read until each job has a trace or is contradicted. It calls release once the nodes have first
// answered or at traceTimeout, and before it waits for the mutex.
func (q *queue) confirmJobs(ctx context.Context, entries []*entry, release func()) {
	timeout := time.AfterFunc(traceTimeout, func() {
		release()
		q.requestExecution(entries)
	})
	endFirstAttempt := func() {
		timeout.Stop()
		release()
	}
	defer endFirstAttempt()
	backoff := retry.Backoff{Min: tracePollInterval, Max: maxTraceRetry}
	for unread := entries; ctx.Err() == nil; backoff.Wait(ctx) {
		results := q.readTraces(ctx, unread)
		endFirstAttempt()
		if unread = q.applyTraces(unread, results); len(unread) == 0 {
			return
		}
	}
}

func (q *queue) confirmGuestJob(ctx context.Context, e *entry) {
	entries := []*entry{e}
	defer time.AfterFunc(traceTimeout, func() { q.requestExecution(entries) }).Stop()
	if q.guestReads.Acquire(ctx, 1) == nil {
		defer q.guestReads.Release(1)
		q.applyTraces(entries, q.readTraces(ctx, entries))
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

func (q *queue) readTraces(ctx context.Context, entries []*entry) []traceResult {
	jobs := make([]Job, len(entries))
	for index, e := range entries {
		jobs[index] = e.key.job
	}
	return q.traces.readTraces(ctx, jobs)
}

// applyTraces returns the entries for which another read could succeed.
func (q *queue) applyTraces(entries []*entry, results []traceResult) (unread []*entry) {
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
