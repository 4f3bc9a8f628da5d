package executor

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/rollup/rolluptest"
)

func TestBusyPlannerReadsOnlyTheLatestReportButEveryResult(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		q := newQueue(simulatedLayout, simulatedModel, new(simulatedNodes), rolluptest.NewRuntime())
		l, err := q.addKeylessWorker(t.Context(), "a", "address")
		require.NoError(t, err)
		const reportCount = 100
		for index := range reportCount {
			results := []fleet.Result{{TaskID: getWholeLeaf(index)}}
			require.NoError(t, l.Send(fleet.Report{SlotCount: index + 1, Results: results}))
		}
		require.Len(t, q.keylessReporters, 1)
		require.Len(t, l.report.Results, reportCount)
		q.observeReports(<-q.keylessReporters)
		require.Equal(t, reportCount, q.countSlots())

		require.NoError(t, l.Send(fleet.Report{SlotCount: maxWorkerSlotCount + 1}))
		q.observeReports(<-q.keylessReporters)
		require.ErrorIs(t, l.Send(fleet.Report{SlotCount: 1}), errFleetFull)
		require.Equal(t, reportCount, q.countSlots())
	})
}
