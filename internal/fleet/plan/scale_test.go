package plan_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/internal/fleet/plan"
	"arbiter/internal/fleet/plan/plantest"
	"arbiter/internal/harness/knownissue"
	"arbiter/protocol"
)

// newFleet returns three hosts and keyless workers, with a planner that is paced as a busy one is.
func newFleet(t testing.TB, workerCount, slotCount int) *simulation {
	s := newSimulation(t, cost.Default, 7, 7, 7)
	s.PlanInterval, s.FetchTime = 30*ms, 2*time.Second
	for range workerCount {
		s.StartKeylessWorker(slotCount)
	}
	s.AdvanceTo(time.Second)
	return s
}

func (s *simulation) listKeylessWorkers() []*plantest.Worker { return s.Workers[3:] }

func (s *simulation) submitBacklog(epochCount, segmentCount int, class fleet.Class) (jobs []*plan.Job) {
	for epoch := 1; epoch <= epochCount; epoch++ {
		jobs = append(jobs, s.submitEpoch(epoch, segmentCount, class)...)
	}
	return jobs
}

func (s *simulation) requireDelay(maxDelay time.Duration, jobs ...*plan.Job) {
	s.t.Helper()
	delay := s.waitForJobs(jobs...)
	s.t.Logf("%s and %s of CPU time", delay, s.getTotalCPUTime())
	assert.LessOrEqual(s.t, delay, maxDelay)
}

func TestThousandAttackersOnThousandWorkers(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 1000, 1)
	s.requireDelay(22500*ms, s.submitBacklog(200, 5, fleet.ClassRequired)...)
	s.requireBudgets()
}

func TestDisputeOvertakesAValidityBacklog(t *testing.T) {
	t.Parallel()
	for _, attackTime := range []time.Duration{12 * time.Second, 16 * time.Second} {
		s := newFleet(t, 125, 8)
		backlog := s.submitBacklog(25, 60, fleet.ClassOptional)
		s.AdvanceTo(attackTime)
		promoted := backlog[120]
		promoted.Rank.Class = fleet.ClassRequired
		s.Wake()
		s.requireDelay(4*time.Second, promoted)
		s.requireDelay(3500*ms, s.submitJob(newJob(30, 0), fleet.ClassRequired, stepCount))
		s.waitForJobs(backlog...)
		assert.LessOrEqual(t, s.Now, 35*time.Second) // The work takes 29.4 s, and began after 1 s.
	}
}

func TestSlowWorkersCostAProofLittle(t *testing.T) {
	t.Parallel()
	for slowTime := time.Duration(0); slowTime < 2600*ms; slowTime += 200 * ms {
		for _, speed := range []float64{0.02, 0.2} {
			s := newFleet(t, 64, 1)
			jobs := s.submitEpoch(1, 1, fleet.ClassRequired)
			s.AdvanceTo(s.Now + slowTime)
			for _, w := range append(s.Workers[:1:1], s.listKeylessWorkers()[:2]...) {
				w.Speed = speed
			}
			assert.LessOrEqual(t, slowTime+s.waitForJobs(jobs...), 4300*ms, "speed %v after %s", speed, slowTime)
		}
	}
}

func TestWorkersOfUnequalSpeedsFinishTogether(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 16, 7)
	for _, w := range s.listKeylessWorkers()[:8] {
		w.Speed = 0.5
	}
	s.requireDelay(50*time.Second, s.submitBacklog(4, 60, fleet.ClassRequired)...) // The work takes 45.7 s.
}

// Known issue slow-fleet.
func TestFleetThatIsSlowEverywhereRepeatsNoTask(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 8, 7)
	s.setSpeeds(0.4)
	jobs := s.submitBacklog(2, 60, fleet.ClassRequired)
	isLate := s.waitForJobs(jobs...) > 84*time.Second // The work takes 77.9 s.
	knownissue.ExpectFailure(t, isLate || s.getTotalCPUTime() > time.Duration(len(jobs))*proofCost*103/100,
		"the executors repeat the required jobs of a slow fleet")
}

func TestFleetThatIsSlowEverywhereRepeatsNoOptionalTask(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 8, 7)
	s.StartKeylessWorker(1) // One slot stays free for required jobs.
	s.setSpeeds(0.4)
	jobs := s.submitBacklog(2, 60, fleet.ClassOptional)
	s.requireDelay(84*time.Second, jobs...) // The work takes 77.9 s.
	assert.LessOrEqual(t, s.getTotalCPUTime(), time.Duration(len(jobs))*proofCost*103/100)
}

// No job finishes within P, which workers that only report progress could cause too. So the executors prove some again.
func TestRequiredJobsOfASlowFleetLoseAtMostTheExecutorsSlots(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 8, 7)
	s.setSpeeds(0.4)
	jobs := s.submitBacklog(2, 60, fleet.ClassRequired)
	s.requireDelay(94*time.Second, jobs...) // The workers alone take 107 s.
	assert.LessOrEqual(t, s.getTotalCPUTime(), time.Duration(len(jobs))*proofCost*115/100)
}

func TestWorkersAddNoCostToADisputeOnThreeHosts(t *testing.T) {
	s := newFleet(t, 16, 7)
	s.requireDelay(3*time.Second, s.submitEpoch(1, 1, fleet.ClassRequired)...)
	s.requireBudgets()
}

func TestChurnShortensTheLeaves(t *testing.T) {
	t.Parallel()
	for _, firstLossTime := range []time.Duration{3 * time.Second, 19 * time.Second} {
		s, random := newFleet(t, 100, 2), rand.New(rand.NewPCG(1, 2))
		jobs := s.submitBacklog(18, 60, fleet.ClassRequired)
		for lossTime := firstLossTime; len(s.finishTimes) < len(jobs); lossTime += 20 * time.Second {
			s.AdvanceTo(lossTime)
			for replacedCount := range 30 {
				s.KillWorker(3 + random.IntN(100-replacedCount))
				s.StartKeylessWorker(2)
			}
		}
		s.Now = time.Second
		s.requireDelay(112*time.Second, jobs...) // The work takes 97.7 s.
	}
}

func TestFirstLossOfManyWorkersTakesAtMostHalfOfEachProof(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 40, 8)
	jobs := s.submitBacklog(15, 60, fleet.ClassRequired)
	s.AdvanceTo(s.Now + 19*time.Second)
	for range 12 {
		s.KillWorker(3)
	}
	s.requireDelay(54*time.Second, jobs...) // The remaining work takes 47.0 s, and whole leaves would lose 7.4 s.
}

func TestTenthOfTheWorkersLies(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 300, 1)
	for _, w := range s.listKeylessWorkers()[:30] {
		w.Fault = plantest.FaultLie
	}
	s.requireDelay(25*time.Second, s.submitBacklog(60, 5, fleet.ClassRequired)...)
}

// Each worker holds a stripe of each epoch, and that of its neighbour.
func TestTasksGoWhereTheirDataIs(t *testing.T) {
	t.Parallel()
	for _, isShuffled := range []bool{false, true} {
		s := newFleet(t, 16, 7)
		for index, w := range s.listKeylessWorkers() {
			w.Holdings.IsPartial = true
			for epoch := range protocol.Uint64(8) {
				for _, stripe := range []protocol.Uint64{protocol.Uint64(index), protocol.Uint64(index+1) % 16} {
					w.Holdings.Ranges = append(w.Holdings.Ranges,
						fleet.SegmentRange{Epoch: epoch + 1, Start: stripe * 60 / 16, End: (stripe + 1) * 60 / 16})
				}
			}
		}
		s.AdvanceTo(2 * time.Second)
		jobs := s.submitBacklog(8, 60, fleet.ClassRequired)
		for index, turn := range rand.New(rand.NewPCG(1, 2)).Perm(len(jobs)) {
			if isShuffled {
				jobs[index].Rank.Turn = uint64(turn)
			}
		}
		s.requireDelay(12*time.Second, jobs[:60]...)
		s.Now = 2 * time.Second
		s.requireDelay(78*time.Second, jobs...) // The work takes 72.2 s.
		assert.Less(t, s.FetchCount, len(jobs)/8)
	}
}

// placeStripes gives each keyless worker one stripe of each epoch, and makes a task take time to load its segment, as
// at full size.
func (s *simulation) placeStripes(epochCount protocol.Uint64) {
	s.LoadTime = 300 * ms
	workers := s.listKeylessWorkers()
	for epoch := range epochCount {
		for index, position := range rand.New(rand.NewPCG(uint64(epoch), 1)).Perm(len(workers)) {
			holdings, stripe := &workers[position].Holdings, protocol.Uint64(index%8)
			holdings.IsPartial = true
			holdings.Ranges = append(holdings.Ranges,
				fleet.SegmentRange{Epoch: epoch + 1, Start: stripe * 60 / 8, End: (stripe + 1) * 60 / 8})
		}
	}
	s.AdvanceTo(2 * time.Second)
}

// Each stripe has two holders.
func TestBacklogWithFewHoldersWastesLittle(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 16, 7)
	for _, w := range s.Workers[:6] {
		w.Speed = 0.88
	}
	s.placeStripes(8)
	jobs := s.submitBacklog(8, 60, fleet.ClassRequired)
	s.requireDelay(88*time.Second, jobs...) // The work takes 75.0 s.
	assert.LessOrEqual(t, s.getTotalCPUTime(), time.Duration(len(jobs))*proofCost*104/100)
}

// The machines' speeds differ and keep changing, as those of VMs do, so that many leaves are always a little late.
func TestVaryingSpeedsCauseFewCopies(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s, random := newFleet(t, 123, 8), rand.New(rand.NewPCG(seed, 9))
		s.placeStripes(8)
		meanSpeeds := make([]float64, len(s.Workers))
		for index := range meanSpeeds {
			meanSpeeds[index] = 1 - 0.3*random.Float64()*random.Float64()
		}
		jobs := s.submitBacklog(8, 60, fleet.ClassRequired)
		for len(s.finishTimes) < len(jobs) {
			require.Less(t, s.Now, 18*time.Second) // The jobs began after 2 s.
			for index, w := range s.Workers {
				w.Speed = min(1, meanSpeeds[index]*(0.82+0.3*random.Float64()))
			}
			s.AdvanceTo(s.Now + 500*ms)
		}
		assert.LessOrEqual(t, s.getTotalCPUTime(), time.Duration(len(jobs))*proofCost*106/100, "seed %d", seed)
	}
}

// The jobs of one epoch arrive first, and are split finely. Older and later ones follow while those leaves run.
func TestProofThatLosesItsSlotsCanStillBeSplit(t *testing.T) {
	t.Parallel()
	for headStart := 300 * ms; headStart < 1500*ms; headStart += 200 * ms {
		s := newFleet(t, 30, 8)
		jobs := s.submitEpoch(2, 12, fleet.ClassRequired)
		s.AdvanceTo(s.Now + headStart)
		jobs = slices.Concat(jobs, s.submitEpoch(1, 15, fleet.ClassRequired), s.submitEpoch(3, 30, fleet.ClassRequired))
		s.requireDelay(8*time.Second, jobs...) // The work takes 4.4 s.
		s.requireBudgets()
	}
}

func TestSlowWorkerDoesNotHoldUpTheOldestEpochOfABacklog(t *testing.T) {
	t.Parallel()
	for _, speed := range []float64{0.4, 0.55, 0.7} {
		s := newFleet(t, 16, 7)
		jobs := s.submitBacklog(3, 60, fleet.ClassRequired)
		s.AdvanceTo(s.Now + 600*ms) // The leaves have their sizes.
		s.listKeylessWorkers()[0].Speed = speed
		s.requireDelay(13*time.Second, jobs[:60]...) // The work takes 9.3 s.
		s.Now = time.Second
		s.requireDelay(31500*ms, jobs...) // The work takes 28 s.
	}
}

func TestIdleWorkersFetchTheSegmentsThatLackSlots(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 16, 7)
	for _, w := range s.listKeylessWorkers() {
		w.Holdings.IsPartial = true
	}
	s.AdvanceTo(2 * time.Second)
	s.requireDelay(16*time.Second, s.submitEpoch(1, 60, fleet.ClassRequired)...) // The hosts alone take 58 s.
	t.Log(s.FetchCount, "fetches")
}

func TestExecutorsDownloadASegmentThatNobodyHolds(t *testing.T) {
	s := newFleet(t, 0, 0)
	for _, w := range s.Workers {
		w.Holdings = fleet.Holdings{IsPartial: true, IsFetching: true}
	}
	s.AdvanceTo(2 * time.Second)
	s.requireDelay(3500*ms, s.submitEpoch(1, 1, fleet.ClassRequired)...)
}

// The keyless workers change their faults and speeds at random, and return under new IDs.
func TestExecutorsKeepTheBoundOfOneProofForEachBondAgainstAllWorkers(t *testing.T) {
	t.Parallel()
	for seed := range uint64(150) {
		random := rand.New(rand.NewPCG(seed, 3))
		profile := []cost.Profile{cost.Default, cost.Expensive}[seed%2]
		s := newSimulation(t, profile, 1+random.IntN(7), 1+random.IntN(7), 1+random.IntN(7))
		s.PlanInterval = 10 * ms
		for range 1 + random.IntN(12) {
			s.StartKeylessWorker(1 + random.IntN(40))
		}
		s.AdvanceTo(time.Second)
		s.submitEpoch(9, random.IntN(2)*60, fleet.ClassOptional)
		s.AdvanceTo(s.Now + time.Duration(random.IntN(15_000))*ms)
		startTime, jobs := s.Now, s.submitBacklog(1+random.IntN(2), 1+random.IntN(3), fleet.ClassRequired)
		deadline := startTime + time.Duration(len(jobs))*proofCost
		// Correct results at a crawl keep a worker proven, and the fleet's typical speed low.
		speeds := [][]float64{{1, 1, 0.5, 0.3, 0.05}, {0.05}, {0.02, 0.1}}[seed%3]
		faultPercent, replacementPercent := []int{0, 20, 100}[random.IntN(3)], random.IntN(2)*50
		for s.Now < deadline {
			for _, w := range s.listKeylessWorkers() {
				if s.Now == startTime || random.IntN(4) == 0 {
					w.Fault, w.Speed = plantest.FaultNone, speeds[random.IntN(len(speeds))]
					if random.IntN(100) < faultPercent {
						w.Fault = plantest.Fault(random.IntN(int(plantest.FaultCount)))
					}
				}
			}
			if random.IntN(100) < replacementPercent {
				s.KillWorker(3 + random.IntN(len(s.Workers)-3))
				s.StartKeylessWorker(1 + random.IntN(40)).Fault = plantest.FaultHang
			}
			s.AdvanceTo(min(deadline, s.Now+time.Duration(random.IntN(2000))*ms))
		}
		for _, j := range jobs {
			assert.Positive(t, s.finishTimes[j], "seed %d", seed)
		}
	}
}

// The workers first show a speed at which their tasks are overdue only after a minute, and then hang.
func TestExecutorsProveAJobAgainThatTheWorkersHoldUp(t *testing.T) {
	t.Parallel()
	for _, slotCount := range []int{2, 7} {
		s := newSimulation(t, cost.Default, slotCount, slotCount)
		s.PlanInterval = 30 * ms
		for range 4 {
			s.StartKeylessWorker(50).Speed = 0.015
		}
		s.submitEpoch(9, 60, fleet.ClassOptional)
		s.submitEpoch(10, 60, fleet.ClassOptional)
		s.AdvanceTo(5 * time.Second)
		for _, w := range s.Workers[2:] {
			w.Fault = plantest.FaultHang
		}
		s.requireDelay(proofCost, s.submitEpoch(1, 1, fleet.ClassRequired)...)
	}
}

// The workers hang, and replace each other, so that there are always free slots without a record.
func TestEndlessNewWorkersDoNotStarveAnOptionalJob(t *testing.T) {
	s := newFleet(t, 0, 0)
	jobs := s.submitBacklog(10, 8, fleet.ClassOptional)
	for slices.ContainsFunc(jobs[:8], func(j *plan.Job) bool { return s.finishTimes[j] == 0 }) {
		if len(s.listKeylessWorkers()) == 10 {
			s.KillWorker(3)
		}
		s.StartKeylessWorker(500).Fault = plantest.FaultHang
		s.AdvanceTo(s.Now + 500*ms)
		require.Less(t, s.Now, 25*time.Second) // The hosts alone take 8.6 s.
	}
	t.Log(s.Now, "and", s.getTotalCPUTime(), "of CPU time")
}

func TestBacklogReturnsToTheWorkersAfterTheyHaveAllFailed(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 40, 8)
	jobs := s.submitBacklog(5, 60, fleet.ClassOptional)
	for _, fault := range []plantest.Fault{plantest.FaultDrop, plantest.FaultNone} {
		for _, w := range s.listKeylessWorkers() {
			w.Fault = fault
		}
		s.AdvanceTo(s.Now + 5*time.Second)
	}
	s.requireDelay(30*time.Second, jobs...) // The hosts alone take 280 s.
}

func TestTasksThatQueueForTheirDataAreNotRepeated(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 125, 8)
	s.DownloadTime = 8 * ms
	jobs := s.submitBacklog(25, 60, fleet.ClassOptional)
	s.requireDelay(42*time.Second, jobs...) // The work takes 29.4 s, and the downloads 12 s.
}

func TestJobThatIsHandedOverKeepsItsRunningTasks(t *testing.T) {
	s := newFleet(t, 0, 0)
	jobs := s.submitEpoch(1, 21, fleet.ClassRequired)
	s.AdvanceTo(s.Now + 10*time.Second)
	for _, j := range jobs {
		s.HandOverJob(j)
	}
	s.AdvanceTo(s.Now + 10*time.Second)
	s.requireDelay(time.Second, s.submitEpoch(1, 21, fleet.ClassRequired)...)
}

func TestPauseOfThePlannerRepeatsNoTask(t *testing.T) {
	p := plan.New(layout, cost.Model{Total: proofCost})
	now, worker := time.Unix(1, 0), p.AddKeylessWorker("a", "address")
	p.ObserveReport(now, worker, fleet.Report{SlotCount: 1})
	j := p.AddJob(now, newJob(1, 0), fleet.Rank{Class: fleet.ClassOptional})
	p.SetTrace(now, j, make(fleet.Trace, stepCount+1), true)
	require.Len(t, p.Plan(now).Orders, 1)
	now = now.Add(time.Minute)
	p.ObserveReport(now, p.GetLocalWorker(), fleet.Report{SlotCount: 1})
	require.Empty(t, p.Plan(now).Orders)
}

func TestPendingWorkFallsWithTheProgress(t *testing.T) {
	s := newFleet(t, 0, 0)
	jobs := s.submitEpoch(1, 42, fleet.ClassRequired)
	require.Equal(t, 42*proofCost, s.GetPendingWork())
	s.AdvanceTo(s.Now + 10*time.Second)
	require.InDelta(t, 42*20-21*10, s.GetPendingWork().Seconds(), 5)
	s.waitForJobs(jobs...)
	require.Zero(t, s.GetPendingWork())
}

// BenchmarkValidityBacklog reports the simulated delay. Its time is that of the planner and the simulated workers.
func BenchmarkValidityBacklog(b *testing.B) {
	for b.Loop() {
		s := newFleet(b, 1000, 8)
		b.ReportMetric(s.waitForJobs(s.submitBacklog(200, 60, fleet.ClassOptional)...).Seconds(), "simulated-s")
	}
}

// The fleet proves one segment in almost every slot, and other processes take a part of one slot's core.
func TestSlightlySlowSlotDelaysASaturatedFleetLittle(t *testing.T) {
	t.Parallel()
	measureDelay := func(index int, speed float64) time.Duration {
		s := newSimulation(t, cost.Default, 1, 1, 1)
		s.PlanInterval = 30 * ms
		for range 64 {
			s.StartKeylessWorker(1)
		}
		jobs := s.submitEpoch(1, 60, fleet.ClassRequired)
		s.AdvanceTo(500 * ms)
		s.Workers[index].Speed = speed
		return s.waitForJobs(jobs...)
	}
	baseline := measureDelay(0, 1)
	for _, speed := range []float64{0.6, 0.76, 0.81, 0.86, 0.89, 0.92} {
		var longest time.Duration
		for index := 0; index < 67; index += 6 {
			longest = max(longest, measureDelay(index, speed))
		}
		assert.Less(t, longest-baseline, 2*time.Second, "speed %g", speed)
	}
}
