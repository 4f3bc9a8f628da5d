package plan_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/internal/fleet/plan"
	"arbiter/internal/fleet/plan/plantest"
)

// reportFalseSpeed advances to endTime, while a worker offers 1,000 slots without data and claims a speed for them.
func (s *simulation) reportFalseSpeed(w *plan.Worker, speed float64, endTime time.Duration) {
	for ; s.Now < endTime; s.AdvanceTo(min(endTime, s.Now+200*ms)) {
		invented := fleet.Status{
			TaskID:   newLeafResult(newJob(9, 0), 0, stepCount).TaskID,
			Progress: fleet.Progress{CPUTime: time.Duration(speed * float64(s.Now)), ElapsedTime: s.Now},
		}
		s.sendReport(w, fleet.Report{
			SlotCount: 1000, Holdings: fleet.Holdings{IsPartial: true, IsFetching: true},
			Tasks: []fleet.Status{invented},
		})
	}
}

// A prover without a majority of rollup nodes, or of an earlier release, gets a job of its own for the same proof.
func TestTwoJobsOfOneProofSaveTimeOnlyOnce(t *testing.T) {
	t.Parallel()
	const proofCount = 2
	s := newSimulation(t, cost.Expensive, 1, 1, 1)
	w, jobs := s.AddKeylessWorker("a", "address"), s.submitEpoch(1, proofCount, fleet.ClassRequired)
	s.submitEpoch(1, proofCount, fleet.ClassRequired)
	s.holdJobs(w, proofCount*proofCost, jobs...)
	assert.Len(t, s.finishTimes, 2*proofCount)
}

func TestFalseSpeedsDoNotChangeWhichExecutorsCountAsSlow(t *testing.T) {
	t.Parallel()
	const startTime = time.Second
	for name, injectFault := range map[string]func(*simulation){
		"one at 2%":  func(s *simulation) { s.Workers[1].Speed = 0.02 },
		"one at 20%": func(s *simulation) { s.Workers[1].Speed = 0.2 },
		"all at 20%": func(s *simulation) { s.setSpeeds(0.2) },
		"one hangs":  func(s *simulation) { s.Workers[1].Fault = plantest.FaultHang },
	} {
		for _, profile := range []cost.Profile{cost.Default, cost.Expensive} {
			for _, slotCounts := range [][]int{{7, 7, 7}, {2, 2, 2}, {1, 1, 1}} {
				alone := newSimulation(t, profile, slotCounts...)
				injectFault(alone)
				alone.AdvanceTo(startTime)
				delay := alone.waitForJobs(alone.submitEpoch(1, 1, fleet.ClassRequired)...)
				if delay > proofCost {
					continue // The executors are too slow for any bound.
				}
				for _, speed := range []float64{0.01, 0.3, 1} {
					s := newSimulation(t, profile, slotCounts...)
					injectFault(s)
					w := s.AddKeylessWorker("a", "address")
					s.reportFalseSpeed(w, speed, startTime)
					s.submitEpoch(1, 1, fleet.ClassRequired)
					s.reportFalseSpeed(w, speed, startTime+delay+300*ms)
					assert.Len(t, s.finishTimes, 1, "%s, slots %v, %s, speed %v", profile, slotCounts, name, speed)
				}
			}
		}
	}
}

// The executor has begun the job's pass without any worker, and has yet to size the leaves.
func TestSlotsThatAppearDuringThePassDoNotShortenTheExecutorsLeaves(t *testing.T) {
	t.Parallel()
	for _, profile := range []cost.Profile{cost.Default, cost.Expensive} {
		for joinTime := time.Duration(0); joinTime < 500*ms; joinTime += 50 * ms {
			s := newSimulation(t, profile, 1)
			s.submitEpoch(1, 1, fleet.ClassRequired)
			s.AdvanceTo(joinTime)
			s.reportFalseSpeed(s.AddKeylessWorker("a", "address"), 1, proofCost)
			assert.Len(t, s.finishTimes, 1, "%s, after %s", profile, joinTime)
		}
	}
}

// Workers claim long waits for their data. The tasks of one executor then get none, and the workers hang.
func TestFalseDataWaitsDoNotExtendTheExecutorsTimeouts(t *testing.T) {
	t.Parallel()
	for _, profile := range []cost.Profile{cost.Default, cost.Expensive} {
		s := newSimulation(t, profile, 1, 1, 1)
		w := s.StartKeylessWorker(60)
		w.FalsifyProgress = func(progress *fleet.Progress) {
			if progress.ElapsedTime < 12*time.Second {
				progress.CPUTime = 0
			}
			progress.ElapsedTime = 0
		}
		s.submitBacklog(3, 60, fleet.ClassOptional)
		s.AdvanceTo(proofCost)
		w.Fault, s.Workers[1].Fault = plantest.FaultHang, plantest.FaultHang
		s.Workers[1].FalsifyProgress = func(progress *fleet.Progress) { *progress = fleet.Progress{} }
		s.requireDelay(proofCost, s.submitEpoch(9, 1, fleet.ClassRequired)...)
	}
}

// The executors have enough slots to keep the job from the workers, and have not shown their speed yet.
func TestHonestWorkersProveAJobThatTheExecutorsCannot(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		injectFault func(*plantest.Worker)
		maxDelay    time.Duration
	}{
		"20% of the CPU": {func(w *plantest.Worker) { w.Speed = 0.2 }, 4 * time.Second},
		"2% of the CPU":  {func(w *plantest.Worker) { w.Speed = 0.02 }, 4500 * ms},
		"hang":           {func(w *plantest.Worker) { w.Fault = plantest.FaultHang }, 6500 * ms},
		"no data": {func(w *plantest.Worker) {
			w.Fault = plantest.FaultHang
			w.FalsifyProgress = func(progress *fleet.Progress) { *progress = fleet.Progress{} }
		}, proofCost + 4*time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			s := newFleet(t, 16, 7)
			for _, w := range s.Workers[:3] {
				test.injectFault(w)
			}
			s.requireDelay(test.maxDelay, s.submitEpoch(1, 1, fleet.ClassRequired)...)
		})
	}
}

// Each slot has run a whole leaf of a later epoch for longer than the budget of its proof.
func TestHeldJobInterruptsLeavesBeyondTheirBudgets(t *testing.T) {
	t.Parallel()
	const startTime = 8 * time.Second
	for _, class := range []fleet.Class{fleet.ClassRequired, fleet.ClassOptional} {
		s := newSimulation(t, cost.Default, 1, 1)
		s.submitEpoch(2, 4, class)
		s.AdvanceTo(startTime)
		assert.LessOrEqual(t, s.measureHeldJob(0, func() {}), startTime+proofCost, "class %v", class)
	}
}
