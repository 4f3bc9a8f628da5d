package plan_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/internal/fleet/plan"
	"arbiter/internal/fleet/plan/plantest"
	"arbiter/protocol"
)

const (
	proofCost = 20 * time.Second
	// maxProofCost is what one bond may cost without faults.
	maxProofCost = proofCost * 14 / 10
	stepCount    = 60
	ms           = time.Millisecond
)

var layout = fleet.Layout{SegmentCount: 60, BlockCount: stepCount, StepSize: 1}

type simulation struct {
	*plantest.Fleet
	t           testing.TB
	finishTimes map[*plan.Job]time.Duration
	turn        uint64
}

func newSimulation(t testing.TB, profile cost.Profile, slotCounts ...int) *simulation {
	s := &simulation{
		Fleet: plantest.New(layout, cost.Model{Total: proofCost, Profile: profile}, slotCounts...),
		t:     t, finishTimes: map[*plan.Job]time.Duration{},
	}
	s.OnFinish = func(j *plan.Job) {
		require.NoError(t, j.Err)
		s.finishTimes[j] = s.Now
	}
	return s
}

func newJob(epoch, segment int) fleet.Job {
	return fleet.Job{Epoch: protocol.Uint64(epoch), Segment: protocol.Uint64(segment), InputsRoot: protocol.Hash{1}}
}

func (s *simulation) submitJob(job fleet.Job, class fleet.Class, stepCount int) *plan.Job {
	s.turn++
	return s.Submit(job, fleet.Rank{Class: class, Epoch: job.Epoch, Turn: s.turn}, stepCount)
}

func (s *simulation) submitEpoch(epoch, segmentCount int, class fleet.Class) (jobs []*plan.Job) {
	for segment := range segmentCount {
		jobs = append(jobs, s.submitJob(newJob(epoch, segment), class, stepCount))
	}
	return jobs
}

// waitForJobs returns the time from now until the last of jobs has finished.
func (s *simulation) waitForJobs(jobs ...*plan.Job) (delay time.Duration) {
	startTime := s.Now
	for _, j := range jobs {
		for s.finishTimes[j] == 0 {
			if s.Now > startTime+time.Hour {
				s.t.Fatalf("segment %d of epoch %d is unfinished", j.Segment, j.Epoch)
			}
			s.AdvanceTo(s.Now + 100*ms)
		}
		delay = max(delay, s.finishTimes[j]-startTime)
	}
	return delay
}

func (s *simulation) getTotalCPUTime() (total time.Duration) {
	for _, spent := range s.CPUTimes {
		total += spent
	}
	return total
}

func (s *simulation) requireBudgets() {
	for job, spent := range s.CPUTimes {
		require.LessOrEqual(s.t, spent, maxProofCost, "segment %d of epoch %d", job.Segment, job.Epoch)
	}
}

func TestJobsFinishNearTheLimitOfTheirSlots(t *testing.T) {
	hosts := []int{7, 7, 7}
	for _, test := range []struct {
		profile         cost.Profile
		slotCounts      []int
		jobCount        int
		maxTime, maxCPU time.Duration
	}{
		{cost.Default, []int{1}, 1, proofCost, proofCost},
		{cost.Default, []int{1}, 3, 3 * proofCost, 3 * proofCost},
		{cost.Default, []int{2}, 1, 10900 * ms, 20400 * ms},
		{cost.Default, hosts, 1, 3000 * ms, 24400 * ms},
		{cost.Expensive, hosts, 1, 9500 * ms, 27 * time.Second},
		{cost.Default, hosts, 2, 3900 * ms, 45 * time.Second},
		{cost.Default, hosts, 21, proofCost, 21 * proofCost},
		{cost.Default, hosts, 60, 58200 * ms, 1210 * time.Second},
		{cost.Default, []int{1, 1000}, 1, 2800 * ms, 27 * time.Second},
		{cost.Default, []int{1, 1000}, 60, 3500 * ms, 1450 * time.Second},
	} {
		s := newSimulation(t, test.profile, test.slotCounts...)
		delay := s.waitForJobs(s.submitEpoch(1, test.jobCount, fleet.ClassRequired)...)
		t.Logf("%s, slots %v, %d jobs: %s and %s of CPU time",
			test.profile, test.slotCounts, test.jobCount, delay, s.getTotalCPUTime())
		assert.LessOrEqual(t, delay, test.maxTime, "%+v", test)
		assert.LessOrEqual(t, s.getTotalCPUTime(), test.maxCPU, "%+v", test)
		s.requireBudgets()
	}
}

func TestSplittingIsNeverSlowerThanWholeProofs(t *testing.T) {
	t.Parallel()
	for _, profile := range []cost.Profile{cost.Default, cost.Expensive} {
		for _, slotCount := range []int{1, 2, 3, 5, 8, 21, 40} {
			for _, jobCount := range []int{1, 2, 4, 7, 15, 20, 22, 39, 41, 60} {
				s := newSimulation(t, profile, slotCount)
				delay := s.waitForJobs(s.submitEpoch(1, jobCount, fleet.ClassRequired)...)
				roundCount := (jobCount + slotCount - 1) / slotCount
				require.LessOrEqual(t, delay, time.Duration(roundCount)*proofCost,
					"%s: %d jobs, %d slots", profile, jobCount, slotCount)
			}
		}
	}
}

func TestBacklogDeliversItsFirstEpochEarlyAndWastesLittle(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, cost.Default, 7, 7, 7, 56, 56)
	var jobs []*plan.Job
	for epoch := 1; epoch <= 8; epoch++ {
		jobs = append(jobs, s.submitEpoch(epoch, 60, fleet.ClassRequired)...)
	}
	first := s.waitForJobs(jobs[:60]...)
	s.waitForJobs(jobs...)
	t.Logf("first epoch %s, last %s, %s of CPU time", first, s.Now, s.getTotalCPUTime())
	require.LessOrEqual(t, first, 11*time.Second)
	require.LessOrEqual(t, s.Now, 76*time.Second) // The work takes 72.2 s.
}

func TestLongLeafIsSplitOnceItsRivalsAreWithdrawn(t *testing.T) {
	s := newSimulation(t, cost.Default, 7, 7, 7)
	jobs := s.submitEpoch(1, 30, fleet.ClassRequired)
	s.AdvanceTo(2 * time.Second)
	for _, j := range jobs[1:] {
		s.RemoveJob(j)
	}
	s.Wake()
	require.LessOrEqual(t, s.waitForJobs(jobs[0]), 2900*ms)
	s.requireBudgets()
}

func TestWithdrawnJobKeepsItsFinishedTasks(t *testing.T) {
	s := newSimulation(t, cost.Default, 21)
	first := s.submitJob(newJob(1, 0), fleet.ClassRequired, stepCount)
	s.AdvanceTo(1400 * ms) // The leaves have ended.
	s.RemoveJob(first)
	s.AdvanceTo(time.Minute)
	require.LessOrEqual(t, s.waitForJobs(s.submitJob(newJob(1, 0), fleet.ClassRequired, stepCount)), 1500*ms)
	s.requireBudgets()
}

func TestOldestEpochTakesTheSlotsOfLaterOnes(t *testing.T) {
	for _, class := range []fleet.Class{fleet.ClassRequired, fleet.ClassOptional, fleet.ClassGuest} {
		s := newSimulation(t, cost.Default, 7, 7, 7)
		later := s.submitEpoch(2, 60, class)
		s.AdvanceTo(3 * time.Second)
		require.LessOrEqual(t, s.waitForJobs(s.submitEpoch(1, 1, fleet.ClassRequired)...), 3*time.Second, class)
		s.waitForJobs(later...)
		s.requireBudgets()
	}
}

func TestLostWorkerCostsOnlyItsRunningTasks(t *testing.T) {
	for lossTime := 100 * ms; lossTime < 2800*ms; lossTime += 300 * ms {
		s := newSimulation(t, cost.Default, 7, 7, 7)
		jobs := s.submitEpoch(1, 1, fleet.ClassRequired)
		s.AdvanceTo(lossTime)
		s.KillWorker(1)
		require.LessOrEqual(t, lossTime+s.waitForJobs(jobs...), 4*time.Second, lossTime)
	}
}

// The jobs before the seal follow the chain, and those with the seal come 100 ms after its last block.
func TestOnlyTheLastBlocksAreProvedAfterTheSeal(t *testing.T) {
	for blockInterval, maxDelay := range map[time.Duration]time.Duration{time.Second: 1300 * ms, 36 * ms: 1900 * ms} {
		s := newSimulation(t, cost.Default, 7, 7, 7)
		for segment := range layout.SegmentCount {
			j := s.submitJob(newJob(1, segment).RemoveSeal(), fleet.ClassBeforeSeal, 0)
			for step := 1; step <= stepCount; step++ {
				s.AdvanceTo(s.Now + blockInterval)
				s.ExtendTrace(j, step)
			}
		}
		s.AdvanceTo(s.Now + 100*ms)
		delay := 100*ms + s.waitForJobs(s.submitEpoch(1, layout.SegmentCount, fleet.ClassOptional)...)
		t.Logf("a block every %s: %s after the last block, %s of CPU time", blockInterval, delay, s.getTotalCPUTime())
		require.LessOrEqual(t, delay, maxDelay)
		require.LessOrEqual(t, s.getTotalCPUTime(), 60*proofCost*105/100)
	}
}

// Jobs of earlier epochs arrive, and others are withdrawn, at random times, which makes the planner plan again.
func TestNoOrderOfArrivalsExceedsTheBudgetOfAProof(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			s := newSimulation(t, cost.Default, 1+random.IntN(8), 1+random.IntN(8), 1+random.IntN(24))
			var jobs []*plan.Job
			for segment := range 1 + random.IntN(40) {
				jobs = append(jobs, s.submitJob(newJob(1+random.IntN(4), segment), fleet.ClassRequired, stepCount))
				if random.IntN(3) == 0 {
					s.AdvanceTo(s.Now + time.Duration(random.IntN(8000))*ms)
				}
				if index := random.IntN(len(jobs)); random.IntN(4) == 0 && s.finishTimes[jobs[index]] == 0 {
					s.RemoveJob(jobs[index])
					s.Wake()
					jobs = append(jobs[:index], jobs[index+1:]...)
				}
			}
			s.waitForJobs(jobs...)
			s.requireBudgets()
		})
	}
}

// Jobs of later epochs and classes hold the slots when those of the oldest epoch arrive, and more of them follow.
func TestOldestEpochNeedsAtMostOneMoreRoundThanItsJobs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 1))
		profile := []cost.Profile{cost.Default, cost.Expensive}[seed%2]
		slotCounts := []int{1 + random.IntN(8), random.IntN(8), random.IntN(8)}
		s := newSimulation(t, profile, slotCounts...)
		for epoch := 5; epoch > 1; epoch-- {
			s.submitEpoch(epoch, random.IntN(1+random.IntN(30)), fleet.Class(random.IntN(2)))
			s.AdvanceTo(s.Now + time.Duration(random.IntN(12_000))*ms)
		}
		slotCount, jobCount := slotCounts[0]+slotCounts[1]+slotCounts[2], 1+random.IntN(1+random.IntN(44))
		roundCount := (jobCount + slotCount - 1) / slotCount
		delay := s.waitForJobs(s.submitEpoch(1, jobCount, fleet.ClassRequired)...)
		require.LessOrEqual(t, delay, time.Duration(roundCount+1)*proofCost, "seed %d", seed)
	}
}
