package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/bench/timetable"
)

func TestLostAndRepeatedTasksCountTowardTheCPUTimeOfABond(t *testing.T) {
	report := &Report{EliminatedIdentities: 2, ProofCostMs: 2000, TimeTable: &timetable.Table{
		CPU: timetable.CPUUsage{Done: 4, Duplicate: 0.5, Lost: 1, Confirm: 3},
	}}
	var search StrategyReport
	search.addResult(nil, report)
	require.InDelta(t, 1.375, search.MaxCPUPerBond, 0.001)
	require.Empty(t, search.Violations)

	report.TimeTable.CPU.Lost += 0.5
	search.addResult(nil, report)
	require.Len(t, search.Violations, 1)
}
