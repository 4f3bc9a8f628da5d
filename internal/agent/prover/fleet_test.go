package prover

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/agent"
	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/executor"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/mailbox"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// startFleet adds three executors with 2 slots of their own, each of which plans for all 6. The last has run longest.
func (f *poolFixture) startFleet(t *testing.T) (planner *fakeExecutor) {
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
		require.Less(t, f.proveSegments(t, 1, f.pool), proofCost+3*time.Second)
	})
}

// startJob returns a job that stays in the pool.
func (f *poolFixture) startJob(job schedule.Job) *poolJob {
	j := f.newJob(&job, func(*protocol.Receipt, error) {})
	f.startJobs(j)
	return j
}

func TestOnlyTheScheduleWithdrawsAJobAndNeitherAPromotionNorAStopDoes(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		planner := f.startFleet(t)
		j := f.startJob(schedule.Job{Epoch: 5, Urgency: schedule.Urgency{IsOptional: true, DueEpoch: 5}})
		expected := planner.getLastRequest()
		require.Equal(t, executor.PurposeOptional, expected.Purpose)

		f.promoteJob(j, schedule.Urgency{DueEpoch: 1})
		expected.Purpose, expected.DueEpoch = executor.PurposeRequired, 1
		require.Equal(t, expected, planner.getLastRequest())

		f.withdrawJob(j)
		require.Equal(t, executor.Request{ID: expected.ID, IsWithdrawn: true}, planner.getLastRequest())

		f.startJob(schedule.Job{Epoch: 6})
		f.stopPool()
		require.False(t, planner.getLastRequest().IsWithdrawn)
	})
}

func TestCheckOfAClaimTrustsNoRollupNode(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		planner := f.startFleet(t)
		_, _ = f.ComputePostRoot(t.Context(), &agent.Claim{Epoch: 1}, 0)
		require.Equal(t, executor.PurposeCheck, planner.getLastRequest().Purpose)
	})
}

func (e *fakeExecutor) setFleetSlots(slotCount int) {
	info := *e.info.Load()
	info.Fleet.SlotCount = slotCount
	e.info.Store(&info)
}

func TestCapacityFollowsTheWorkers(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		f.startFleet(t)
		for _, slotCount := range []int{8006, 106, 6} {
			for _, e := range f.executors {
				e.setFleetSlots(slotCount)
			}
			waitForHealthChecks()
			expected := schedule.Capacity{SlotCount: slotCount, QueueLength: 3 * slotCount, ProofTime: proofCost}
			require.Equal(t, expected, f.getCapacity())
		}
	})
}

func TestJobsLeaveAPlannerThatTheWorkersDoNotReach(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		f.startFleet(t)
		f.executors[0].slotCount = segmentCount
		time.AfterFunc(2*time.Second, func() { assert.True(t, f.executors[2].getLastRequest().IsWithdrawn) })
		time.AfterFunc(time.Second, func() { f.executors[0].setFleetSlots(segmentCount) })
		require.Less(t, f.proveSegments(t, segmentCount, f.pool), proofCost+2*time.Second)
	})
}

func TestAllJobsMoveToTheSameSecondPlannerForEveryProver(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		planner := f.startFleet(t)
		second := f.startSecondPool(t)
		time.AfterFunc(time.Second, func() { planner.isPaused.Store(true) })
		time.AfterFunc(1500*time.Millisecond, func() {
			assert.Equal(t, []int32{0, 6}, []int32{f.executors[0].jobCount.Load(), f.executors[1].jobCount.Load()})
		})
		f.proveSegments(t, 6, f.pool, second)
	})
}

func TestJobsReturnToThePlannerAfterItsPause(t *testing.T) {
	for _, pause := range []time.Duration{time.Second, 10 * time.Second} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := newPoolFixture(t)
			planner := f.startFleet(t)
			time.AfterFunc(time.Second, func() { planner.isPaused.Store(true) })
			time.AfterFunc(time.Second+pause, func() { planner.isPaused.Store(false) })
			time.AfterFunc(2*time.Second+pause, func() { assert.True(t, f.executors[1].getLastRequest().IsHandedOver) })
			require.Equal(t, proofCost, f.proveSegments(t, 6, f.pool))
			f.proveSegments(t, 1, f.pool)
			require.EqualValues(t, 7, planner.jobCount.Load())
		})
	}
}

// Each return would restart the time after which the job is overdue.
func TestJobDoesNotReturnToAPlannerThatKeepsResigning(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		planner := f.startFleet(t)
		planner.slotCount, planner.reportsWorkInQueue = 0, true
		go func() {
			for service.Sleep(t.Context(), proofCost/2) {
				planner.setFleetSlots(2)
				service.Sleep(t.Context(), time.Second)
				planner.setFleetSlots(6)
			}
		}()
		require.Less(t, f.proveSegments(t, 1, f.pool), 2*proofCost)
	})
}

func TestStuckPlannerGetsNoJobBackDuringABacklog(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		planner := f.startFleet(t)
		planner.slotCount = 0
		require.Less(t, f.proveSegments(t, 30, f.pool), 5*proofCost+3*time.Second)
		require.Equal(t, []int{30, 30}, []int{int(f.executors[1].jobCount.Load()), f.countJobs()})
		require.Len(t, planner.requests, 2*30)
	})
}

// A restarted prover must return to the planner that has continued its jobs.
func TestStartingProverWaitsBrieflyForTheOldestPlanner(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		f.startFleet(t)
		for delay, expectedIndex := range map[time.Duration]int{startTimeout / 2: 2, time.Minute: 1} {
			restarted := newPool(f.config, f.domain, f.getRules, f.logger)
			for index, m := range f.members {
				restarted.addMember(m.address, lateClient{m.client, delay * time.Duration(index/2)})
			}
			go func() { _ = restarted.run(t.Context()) }()
			<-restarted.changed
			for restarted.getCapacity().SlotCount == 0 {
				<-restarted.changed
			}
			before := f.executors[expectedIndex].jobCount.Load()
			f.proveSegments(t, 1, restarted)
			require.Equal(t, before+1, f.executors[expectedIndex].jobCount.Load())
		}
	})
}

type lateClient struct {
	executorClient
	delay time.Duration
}

func (c lateClient) RunSession(
	ctx context.Context, requests *mailbox.Mailbox[executor.Request], observer executor.Observer,
) error {
	service.Sleep(ctx, c.delay)
	return c.executorClient.RunSession(ctx, requests, observer)
}

func TestFaultyPlannerDelaysABacklogOnlyOnce(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		planner := f.startFleet(t)
		planner.slotCount, planner.reportsWorkInQueue = 0, true
		f.startJob(schedule.Job{Epoch: 2, Segment: 59})
		f.proveSegments(t, 1, f.pool)
		require.EqualValues(t, 2, f.executors[1].jobCount.Load())
	})
}

func TestJobLeavesAPlannerThatPretendsToHaveAMovingQueue(t *testing.T) {
	for name, lie := range map[string]func(*fakeExecutor){
		"rising work": func(*fakeExecutor) {},
		"proof cost": func(e *fakeExecutor) {
			info := *e.info.Load()
			info.ProofCost = time.Hour
			e.info.Store(&info)
		},
		"slots": func(e *fakeExecutor) { e.setFleetSlots(1 << 30) },
	} {
		clocktest.RunTest(t, func(t *testing.T) {
			f := newPoolFixture(t)
			planner := f.startFleet(t)
			planner.slotCount, planner.reportsWorkInQueue = 0, true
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
		f.startJob(schedule.Job{Epoch: 2, Segment: 59})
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
		f.addExecutor(2)
		f.startPool(t)
		j := f.startJob(schedule.Job{Epoch: 5})
		time.Sleep(proofCost / 2)
		f.promoteJob(j, schedule.Urgency{DueEpoch: 1})
		synctest.Wait()
		require.Equal(t, 1, f.countJobs())
	})
}

func TestJobTellsItsNextPlannerForHowLongItHasLed(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		f := newPoolFixture(t)
		f.startFleet(t)
		for segment := range protocol.Uint64(2) {
			f.startJob(schedule.Job{Epoch: 1 + segment, Segment: segment})
		}
		time.Sleep(proofCost / 2)
		next := f.executors[0]
		next.setFleetSlots(segmentCount)
		time.Sleep(time.Second)
		require.Zero(t, next.getLastRequest().LeadTime)
		require.Len(t, next.requests, 2)
		require.InDelta(t, proofCost/2, next.requests[0].LeadTime, float64(time.Second/2))
	})
}
