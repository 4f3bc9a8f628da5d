package worker

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"arbiter/internal/fleet"
	"arbiter/protocol"
)

// Link is a connection to one planner. Both of its methods return once the context of Serve ends.
type Link interface {
	Send(report fleet.Report) error
	Receive() (fleet.Order, error)
}

// session is the state of one link.
type session struct {
	// isLocal is set for the planner in the worker's own process.
	isLocal bool
	// changed holds a value while the planner lacks a change.
	changed    chan struct{}
	isClosed   bool
	orderCount uint64
	orderTime  time.Time
	// hasReportedTask means that the last report had a task.
	hasReportedTask bool
	// progressTime is when the progress of a pass last caused a report, in Unix nanoseconds.
	progressTime atomic.Int64
	// results are the new ones that no report has carried yet, and replayed the retained ones. The new ones go first,
	// because a planner takes a task as lost if a report has neither it nor its result.
	results, replayed []fleet.Result
	withheldEpoch     protocol.Uint64
}

func (s *session) notify() {
	select {
	case s.changed <- struct{}{}:
	default:
	}
}

// appendResult drops the oldest of over retainedResultCount results, which costs only their time.
func appendResult(results []fleet.Result, result fleet.Result) []fleet.Result {
	return append(results[max(0, len(results)+1-retainedResultCount):], result)
}

// splitResults returns the first maxCount results, and the others or nil.
func splitResults(results []fleet.Result, maxCount int) (first, rest []fleet.Result) {
	if len(results) <= maxCount {
		return results, nil
	}
	return results[:maxCount:maxCount], results[maxCount:]
}

// Serve follows a planner's orders until ctx ends or the link fails. The planner's tasks outlast the link, because
// another planner may continue their jobs.
func (w *Worker) Serve(ctx context.Context, link Link, isLocal bool) error {
	s := &session{isLocal: isLocal, changed: make(chan struct{}, 1)}
	w.mutex.Lock()
	// A thousand workers connect to a restarted executor at once, so each sends only one report's results unasked.
	withheldCount := max(0, len(w.retained)-fleet.MaxReportedResults)
	s.replayed = slices.Clone(w.retained[withheldCount:])
	for _, result := range w.retained[:withheldCount] {
		s.withheldEpoch = max(s.withheldEpoch, result.Job.Epoch)
	}
	w.sessions = append(w.sessions, s)
	w.mutex.Unlock()
	defer w.closeSession(s)

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		order, err := link.Receive()
		for ; err == nil && ctx.Err() == nil; order, err = link.Receive() {
			w.applyOrder(s, order)
		}
		cancel(err)
	}()
	for ctx.Err() == nil {
		report := w.takeReport(s)
		if err := link.Send(report); err != nil {
			return err
		}
		select {
		case <-s.changed:
		case <-time.After(w.getReportDelay(report.IsStandby)):
		case <-ctx.Done():
		}
	}
	return context.Cause(ctx)
}

// getReportDelay makes the regular reports to all planners coincide, so that an idle process wakes once for them.
func (w *Worker) getReportDelay(wasStandby bool) time.Duration {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	interval := fleet.ReportInterval
	if wasStandby {
		interval = fleet.StandbyReportInterval
	} else if !w.isInExecutor() {
		interval = fleet.KeylessReportInterval
	}
	return interval - time.Since(w.startTime)%interval
}

// isStandby reports whether a planner gets only rare reports. Workers outside an executor can be thousands, and most of
// their planners only stand by. It requires the mutex.
func (w *Worker) isStandby(s *session) bool {
	return time.Since(s.orderTime) >= standbyTimeout && !w.isInExecutor()
}

// isInExecutor requires the mutex.
func (w *Worker) isInExecutor() bool {
	return slices.ContainsFunc(w.sessions, func(s *session) bool { return s.isLocal })
}

func (w *Worker) closeSession(s *session) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	s.isClosed = true
	w.sessions = slices.DeleteFunc(w.sessions, func(other *session) bool { return other == s })
	w.notifySessions(s)
}

func (w *Worker) takeReport(s *session) fleet.Report {
	report := fleet.Report{SlotCount: w.options.SlotCount, WithheldEpoch: s.withheldEpoch}
	if w.options.Data != nil {
		report.Holdings = w.options.Data.GetHoldings()
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	report.OrderCount, report.IsStandby = s.orderCount, w.isStandby(s)
	s.hasReportedTask = len(w.runs) > 0
	var replayed []fleet.Result
	report.Results, s.results = splitResults(s.results, fleet.MaxReportedResults)
	replayed, s.replayed = splitResults(s.replayed, fleet.MaxReportedResults-len(report.Results))
	report.Results = append(report.Results, replayed...)
	if len(s.results)+len(s.replayed) > 0 {
		s.notify()
	}
	for _, r := range w.runs {
		report.Tasks = append(report.Tasks, fleet.Status{
			TaskID: r.task.TaskID, Rank: r.task.Rank, IsOwn: r.owner == s, IsCancellable: r.canBeCancelledBy(s),
			Progress: r.getProgress(),
		})
	}
	return report
}
