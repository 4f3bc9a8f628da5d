package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func runFleetScenario(t *testing.T, change func(*Scenario)) *Report {
	scenario := newScenario(t)
	scenario.Replicas, scenario.Identities, scenario.Entry = 1, 4, EntryEarly
	scenario.BlocksPerEpoch, scenario.ProofCost, scenario.Workers = 40, 2*time.Second, 3
	change(&scenario)
	report, err := Run(t.Context(), scenario)
	require.NoError(t, err)
	require.Empty(t, report.Violations)
	require.Equal(t, scenario.Identities, report.EliminatedIdentities)
	return report
}

func TestTimeTableHasTheTasksOfWorkers(t *testing.T) {
	report := runFleetScenario(t, func(s *Scenario) { s.Workers, s.LateWorkers = 1, 1 })
	require.Equal(t, []int{2, 1, 3}, []int{report.Workers, report.ExecutorSlots, report.FleetSlots})
	require.Len(t, report.TimeTable.Machines, 3)
	require.GreaterOrEqual(t, report.TimeTable.CPU.Done, report.TimeTable.CPU.Floor-0.05)
	require.Equal(t, 1, report.LateWorkersWithTask)
	require.Positive(t, report.MaxStartToFirstTaskMs)
	require.Positive(t, report.SchedulerPeakRSSBytes)
}

func TestEpochsResolveAlthoughEveryWorkerLies(t *testing.T) {
	report := runFleetScenario(t, func(s *Scenario) {
		s.SleepingWorkers, s.LyingWorkers, s.Identities, s.Depth, s.UndisputedEpochs = true, 3, 1, 3, 1
	})
	require.True(t, report.SleepingWorkers)
	require.Zero(t, report.FailedJobs)
	require.Equal(t, 3, report.ResolvedEpochs)
}

func TestProofsOutlastTheSchedulerTheProverAndTheWorkers(t *testing.T) {
	report := runFleetScenario(t, func(s *Scenario) {
		s.SleepingWorkers, s.Executors, s.KillScheduler, s.KillProver = true, 2, true, true
		s.ChurnPercent, s.ChurnInterval = 100, time.Hour
	})
	require.Equal(t, 3, report.ReplacedWorkers)
}

func TestTableOfABacklogStartsAtTheSeal(t *testing.T) {
	report := runFleetScenario(t, func(s *Scenario) {
		s.SleepingWorkers, s.ProvesValidity, s.Identities, s.Window = true, true, 0, time.Hour
	})
	require.Zero(t, report.TimeTable.StartAtMs)
	require.Equal(t, 4*2.0, report.TimeTable.CPU.Floor)
}
