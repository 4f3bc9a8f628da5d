package prover

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/executor"
	"arbiter/internal/platform/clocktest"
)

// startFleet adds three executors with 2 slots of their own, each of which plans for all 6. The last has run longest.
func (f *poolFixture) startFleet(t *testing.T) (planner *fakeExecutor) {
	f.config.TLS.Cert = "prover.crt"
	for index := range int64(3) {
		f.info.Fleet = executor.FleetInfo{SlotCount: 6, StartUnixMs: 10 - index}
		planner = f.addExecutor(2)
		planner.slotCount = 6
	}
	f.startPool(t)
	return planner
}

func TestAllJobsWaitInTheQueueOfTheOldestPlanner(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		planner := f.startFleet(t)
		require.Equal(t, schedule.Capacity{SlotCount: 6, QueueLength: 18, ProofTime: proofCost}, f.getCapacity())
		require.Less(t, f.proveSegments(t, 18, f.pool), 3*proofCost+time.Second)
		require.Equal(t, []int{18, 18}, []int{int(planner.jobCount.Load()), f.countJobs()})
	})
}

func TestJobsAreSpreadOverExecutorsThatDoNotReachEachOther(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		f.info.Fleet = executor.FleetInfo{SlotCount: 2, StartUnixMs: 1}
		f.addExecutor(2)
		f.addExecutor(2)
		f.startPool(t)
		require.Zero(t, f.getCapacity().QueueLength)
		require.Equal(t, proofCost, f.proveSegments(t, 4, f.pool))
	})
}

func TestJobLeavesAPlannerWhoseQueueDoesNotMove(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		f.startFleet(t).slotCount = 0
		require.Less(t, f.proveSegments(t, 1, f.pool), 2*proofCost+3*time.Second)
	})
}

func TestOnlyTheScheduleWithdrawsAJobAndAPromotionDoesNot(t *testing.T) {
	for cause, expectedCount := range map[error]int32{errJobWithdrawn: 1, context.Canceled: 0} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := newPoolFixture(t)
			planner := f.startFleet(t)
			ctx, cancel := context.WithCancelCause(t.Context())
			promoted := make(chan schedule.Urgency)
			job := &schedule.Job{Epoch: 5, Urgency: schedule.Urgency{IsOptional: true, DueEpoch: 5}}
			go func() { _, _ = f.computeReceipt(ctx, job, promoted) }()
			synctest.Wait()
			require.Equal(t, executor.PurposeOptional, planner.lastOptions.Load().Purpose)

			promoted <- schedule.Urgency{DueEpoch: 1}
			synctest.Wait()
			require.Equal(t, executor.PurposeRequired, planner.lastOptions.Load().Purpose)
			require.EqualValues(t, 1, planner.lastOptions.Load().DueEpoch)

			cancel(cause)
			synctest.Wait()
			require.Equal(t, expectedCount, planner.withdrawalCount.Load())
		})
	}
}

func TestCheckOfAClaimTrustsNoRollupNode(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		planner := f.startFleet(t)
		_, _ = f.computeReceipt(t.Context(), &schedule.Job{Kind: jobCheck, Epoch: 1}, nil)
		require.Equal(t, executor.PurposeCheck, planner.lastOptions.Load().Purpose)
	})
}

func TestJobLeavesAPlannerThatPretendsToHaveAMovingQueue(t *testing.T) {
	for name, lie := range map[string]func(*fakeExecutor){
		"rising work": func(e *fakeExecutor) { e.reportsWorkInQueue = true },
		"proof cost": func(e *fakeExecutor) {
			info := *e.info.Load()
			info.ProofCost = time.Hour
			e.info.Store(&info)
		},
	} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := newPoolFixture(t)
			planner := f.startFleet(t)
			planner.slotCount = 0
			lie(planner)
			waitForHealthChecks()
			require.Less(t, f.proveSegments(t, 1, f.pool), time.Minute+5*proofCost+time.Second, name)
			require.Equal(t, proofCost, f.proveSegments(t, 1, f.pool), name)
		})
	}
}

func TestJobWaitsBehindEarlierEpochsForAsLongAsTheyAdvance(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		planner := f.startFleet(t)
		planner.preemptedSegment = 59
		go func() { _, _ = f.computeReceipt(t.Context(), &schedule.Job{Epoch: 2, Segment: 59}, nil) }()
		for range 10 {
			f.proveSegments(t, 1, f.pool)
		}
		planner.hasResumed.Store(true)
		time.Sleep(proofCost / 2)
		require.Equal(t, int(planner.jobCount.Load()), f.countJobs())
	})
}

// The executor ends a guest's job with its call, and gives all of them the same urgency.
func TestPromotionDoesNotRestartTheJobOfAGuest(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		f.startFleet(t)
		f.config.TLS.Cert = ""
		promoted := make(chan schedule.Urgency)
		go func() { _, _ = f.computeReceipt(t.Context(), &schedule.Job{Epoch: 5}, promoted) }()
		time.Sleep(proofCost / 2)
		promoted <- schedule.Urgency{DueEpoch: 1}
		synctest.Wait()
		require.Equal(t, 1, f.countJobs())
	})
}
