package executor

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/internal/fleet/plan"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// queue connects a planner to the callers, the workers and the clock. It is safe for concurrent use.
type queue struct {
	layout   fleet.Layout
	traces   traceSource
	logger   *slog.Logger
	jobCount *prometheus.CounterVec
	// changed holds a value while the planner has an input that it has not planned for.
	changed    chan struct{}
	guestReads *semaphore.Weighted
	reads      readQueue
	// These hold each link that has a pending report. Only run takes the mutex for them: a thousand goroutines
	// that waited for it would pass it on one by one, which takes seconds on a busy machine.
	executorReporters, keylessReporters chan *link

	// mutex guards the following fields, and the entries.
	mutex   sync.Mutex
	planner *plan.Planner
	links   map[*plan.Worker]*link
	// entries holds the unfinished jobs, and entriesByJob the same ones.
	entries      map[entryKey]*entry
	entriesByJob map[*plan.Job]*entry
	// guestCalls holds the open calls of each guest that has one.
	guestCalls map[protocol.Address][]*call
	// unreadEntries holds the sealed jobs that the current update has added.
	unreadEntries []*entry
	sessions      sessionList
	// ownTurn is the turn of the last call of the deployment's provers.
	ownTurn uint64
}

func newQueue(layout fleet.Layout, model cost.Model, traces traceSource, runtime *service.Runtime) *queue {
	q := &queue{
		layout: layout, traces: traces, logger: runtime.Logger, changed: make(chan struct{}, 1),
		planner: plan.New(layout, model), links: map[*plan.Worker]*link{},
		executorReporters: make(chan *link, maxWorkerCount), keylessReporters: make(chan *link, maxWorkerCount),
		entries: map[entryKey]*entry{}, entriesByJob: map[*plan.Job]*entry{},
		guestCalls: map[protocol.Address][]*call{}, guestReads: semaphore.NewWeighted(maxGuestReadCount),
		jobCount: promauto.With(runtime.Registry).NewCounterVec(
			prometheus.CounterOpts{Name: "arbiter_executor_jobs_total", Help: "Ended jobs, by gRPC status code."},
			[]string{"code"}),
	}
	q.jobCount.WithLabelValues(codes.OK.String())
	return q
}

// update calls change under the mutex, and then has the planner plan again.
func (q *queue) update(change func(now time.Time)) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	change(time.Now())
	if len(q.unreadEntries) > 0 {
		q.queueReads()
	}
	q.requestPlan()
}

func (q *queue) requestPlan() { signalChange(q.changed) }

// run plans after each change until ctx ends. The local worker's reports are changes, so it needs no timer. A plan
// takes milliseconds in a large fleet, and the pause after it lets many inputs share the next one.
func (q *queue) run(ctx context.Context) {
	for {
		var first *link
		select {
		case first = <-q.executorReporters:
		case first = <-q.keylessReporters:
		case <-q.changed:
			q.requestPlan()
		case <-ctx.Done():
			q.update(func(time.Time) {
				for _, e := range q.entries {
					q.removeEntry(e)
				}
			})
			return
		}
		q.observeReports(first)
		select {
		case <-q.changed:
			startTime := time.Now()
			q.performActions()
			q.observeReportsUntil(ctx, time.Now().Add(min(2*time.Since(startTime), fleet.ReportInterval)))
		default:
		}
	}
}

// observeReportsUntil is the pause after a plan. It first reads the reports that the last batch has left.
func (q *queue) observeReportsUntil(ctx context.Context, endTime time.Time) {
	for len(q.keylessReporters) > 0 && time.Now().Before(endTime) {
		q.observeReports(nil)
	}
	service.Sleep(ctx, time.Until(endTime))
}

func (q *queue) performActions() {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	actions := q.planner.Plan(time.Now())
	if actions.IsIncomplete {
		q.requestPlan()
	}
	for _, order := range actions.Orders {
		q.links[order.Worker].sendOrder(order.Order)
	}
	for _, job := range actions.FinishedJobs {
		e := q.entriesByJob[job]
		q.finishEntry(e)
		logger := q.logger.With("epoch", uint64(job.Epoch), "segment", uint64(job.Segment))
		switch {
		case job.Err != nil:
			logger.Warn("job failed", "error", job.Err)
		case job.HasOwnWrap:
			logger.Info("proved a segment", "before_seal", job.IsBeforeSeal,
				"duration", time.Since(e.startTime).Round(time.Millisecond))
		default:
			continue
		}
		q.jobCount.WithLabelValues(status.Code(job.Err).String()).Inc()
	}
}

// countSlots returns the slots of all workers that the planner can reach.
func (q *queue) countSlots() int {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.planner.CountSlots()
}

func (q *queue) isLocalWorkerStarved() bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.planner.IsLocalWorkerStarved()
}

// getPendingWork returns the CPU time that the queued jobs still need.
func (q *queue) getPendingWork() time.Duration {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	return q.planner.GetPendingWork()
}

func (q *queue) getProgress(e *entry) Progress {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	stage, work := q.planner.GetProgress(e.job)
	stages := [...]Stage{
		plan.StageQueued: StageQueued, plan.StageFetching: StageFetching, plan.StageProving: StageProving,
	}
	return Progress{Stage: stages[stage], Work: work}
}
