// Package worker runs the tasks of split proofs in a fixed number of slots, for any number of planners.
package worker

import (
	"context"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"arbiter/internal/fleet"
	"arbiter/internal/platform/tasklog"
	"arbiter/protocol"
)

const (
	// retainedResultCount limits the results that a planner can recall.
	retainedResultCount = 1 << 14
	// standbyTimeout is the time after its last order until which a planner counts as active.
	standbyTimeout = time.Minute
	// Regular reports leave at multiples of reportAlignment on the wall clock, so that a planner wakes once for an
	// eighth of its workers. A longer one would fill its link's queue.
	reportAlignment = 50 * time.Millisecond
)

// Options configures a Worker.
type Options struct {
	Genesis *protocol.Genesis
	System  ProofSystem
	// Data is nil if no task waits for a download.
	Data      DataSource
	SlotCount int
	// HasLowPriority lets the other processes of the host preempt the tasks.
	HasLowPriority bool
	Records        *tasklog.Log
	Logger         *slog.Logger
}

// Worker is safe for concurrent use.
type Worker struct {
	options    Options
	startTime  time.Time
	goroutines sync.WaitGroup
	// These bound the threads and memory of the guests' tasks, and of the others. A cancelled task frees its slot at
	// once, so that no prover waits for it, but it holds its thread until it has returned.
	backgroundThreads, foregroundThreads *semaphore.Weighted

	// mutex guards the following fields, and those of the sessions.
	mutex    sync.Mutex
	isClosed bool
	runs     []*run
	sessions []*session
	// retained holds the latest successful results, apart from confirmations and those of guests.
	retained []fleet.Result
}

// New returns a worker without a planner.
func New(options Options) *Worker {
	now := time.Now()
	return &Worker{
		options: options, startTime: now.Add(-time.Duration(now.UnixNano()) % reportAlignment),
		backgroundThreads: semaphore.NewWeighted(int64(options.SlotCount)),
		foregroundThreads: semaphore.NewWeighted(2 * int64(options.SlotCount)),
	}
}

// Close stops all tasks, and starts no more.
func (w *Worker) Close() {
	w.mutex.Lock()
	w.isClosed = true
	for _, r := range w.runs {
		r.cancel()
	}
	w.runs = nil
	w.mutex.Unlock()
	w.goroutines.Wait()
}

// CountBusySlots returns the number of running tasks.
func (w *Worker) CountBusySlots() int {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return len(w.runs)
}

func (w *Worker) applyOrder(s *session, order fleet.Order) {
	if order.Fetch != nil && w.options.Data != nil {
		w.options.Data.Fetch(*order.Fetch)
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	s.orderCount++
	s.orderTime = time.Now()
	if order.Fetch != nil {
		return
	}
	if order.Recall != nil {
		for _, result := range w.retained {
			if order.Recall.Contains(result.Job) {
				s.replayed = appendResult(s.replayed, result)
			}
		}
		s.notify()
		return
	}
	w.notifySessions(s)
	if order.Cancel != nil {
		if r := w.findRun(*order.Cancel); r != nil && r.canBeCancelledBy(s) {
			r.cancel()
			w.removeRun(r)
		} else {
			s.notify()
		}
		return
	}
	task := *order.Start
	isAllowed := s.isLocal || task.Kind != fleet.KindConfirm
	if isAllowed && !w.isClosed && len(w.runs) < w.options.SlotCount && w.findRun(task.TaskID) == nil {
		ctx, cancel := context.WithCancel(context.Background())
		r := &run{worker: w, task: task, owner: s, cancel: cancel}
		w.runs = append(w.runs, r)
		w.goroutines.Go(func() {
			defer cancel()
			w.finishRun(r, r.compute(ctx))
		})
	} else {
		s.notify()
	}
}

func (w *Worker) findRun(id fleet.TaskID) *run {
	if index := slices.IndexFunc(w.runs, func(r *run) bool { return r.task.TaskID == id }); index >= 0 {
		return w.runs[index]
	}
	return nil
}

func (w *Worker) removeRun(r *run) {
	w.runs = slices.DeleteFunc(w.runs, func(other *run) bool { return other == r })
}

// finishRun sends a part to every planner, and a failure or a trace only to the one that has ordered it.
func (w *Worker) finishRun(r *run, result fleet.Result) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !slices.Contains(w.runs, r) {
		return
	}
	w.removeRun(r)
	isShared := result.Err == nil && result.Kind != fleet.KindConfirm
	if isShared && r.task.Rank.Class != fleet.ClassGuest {
		w.retained = appendResult(w.retained, result)
	}
	for _, s := range w.sessions {
		if result.IsOwn = s == r.owner; isShared || result.IsOwn {
			s.results = appendResult(s.results, result)
		}
	}
	r.owner.notify()
	w.notifySessions(r.owner)
}

// notifySessions reports a change at once, except to the planner that has caused it. One that stands by learns only
// that the worker is no longer idle.
func (w *Worker) notifySessions(cause *session) {
	for _, s := range w.sessions {
		if s != cause && (!w.isStandby(s) || !s.hasReportedTask) {
			s.notify()
		}
	}
}
