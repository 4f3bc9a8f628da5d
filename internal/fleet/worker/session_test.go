package worker

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

// A planner takes a task as lost if a report has neither it nor its result.
func TestNewResultPrecedesTheRecalledOnes(t *testing.T) {
	const retainedCount = 3 * fleet.MaxReportedResults
	w, s := New(Options{SlotCount: 1}), new(session)
	finishTask := func(epoch protocol.Uint64) {
		r := &run{owner: s}
		w.runs = append(w.runs, r)
		w.finishRun(r, fleet.Result{TaskID: fleet.TaskID{Job: fleet.Job{Epoch: epoch}}})
	}
	for range retainedCount {
		finishTask(1)
	}
	w.sessions = []*session{s}
	w.applyOrder(s, fleet.Order{Recall: &fleet.EpochRange{First: 1, Last: 1}})
	finishTask(2)
	var reported []fleet.Result
	for results := w.takeReport(s).Results; len(results) > 0; results = w.takeReport(s).Results {
		require.LessOrEqual(t, len(results), fleet.MaxReportedResults)
		reported = append(reported, results...)
	}
	require.Len(t, reported, retainedCount+1)
	require.EqualValues(t, 2, reported[0].Job.Epoch)
}

// countingLink is a planner that orders nothing.
type countingLink struct {
	closed      <-chan struct{}
	resultCount int
}

func (l *countingLink) Send(report fleet.Report) error {
	l.resultCount += len(report.Results)
	return nil
}

func (l *countingLink) Receive() (fleet.Order, error) {
	<-l.closed
	return fleet.Order{}, context.Canceled
}

// An executor reads about 200,000 results a second from all workers together.
func TestNewPlannerGetsFewResultsThatItHasNotRequested(t *testing.T) {
	var resultCount int
	clocktest.RunTest(t, func(t *testing.T) {
		w, link := New(Options{SlotCount: 1}), &countingLink{closed: t.Context().Done()}
		w.retained = make([]fleet.Result, retainedResultCount)
		go func() { _ = w.Serve(t.Context(), link, false) }()
		synctest.Wait()
		resultCount = link.resultCount
	})
	require.Equal(t, fleet.MaxReportedResults, resultCount)
}
