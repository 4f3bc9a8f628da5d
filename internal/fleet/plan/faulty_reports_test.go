package plan_test

import (
	"math"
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

// sendReport reports for a worker that plantest does not simulate, and that must therefore have no free slot.
func (s *simulation) sendReport(w *plan.Worker, report fleet.Report) {
	s.ObserveReport(time.Unix(1, 0).Add(s.Now), w, report)
	s.Wake()
}

// newLeafResult returns a correct result of plantest's trace.
func newLeafResult(job fleet.Job, start, end int) fleet.Result {
	part := fleet.Part{Range: fleet.Range{Start: start, End: end}}
	part.PreRoot[0], part.PostRoot[0] = byte(start), byte(end)
	return fleet.Result{TaskID: fleet.TaskID{Job: job, Kind: fleet.KindLeaf, Range: part.Range}, Part: part}
}

// The worker has no slot. Just before the executors' leaves end, it sends a part that overlaps the end of each.
func TestUnorderedPartsDoNotDiscardTheExecutorsLeaves(t *testing.T) {
	t.Parallel()
	for interval := time.Second; interval < 10*time.Second; interval += time.Second {
		s := newSimulation(t, cost.Default, 1, 1)
		w, j := s.AddKeylessWorker("a", "address"), s.submitEpoch(1, 1, fleet.ClassRequired)[0]
		for radius := 1; s.finishTimes[j] == 0 && radius <= stepCount/4; radius++ {
			s.AdvanceTo(s.Now + interval)
			s.sendReport(w, fleet.Report{Results: []fleet.Result{newLeafResult(j.Job, 30-radius, 30+2*radius)}})
		}
		s.waitForJobs(j)
		require.LessOrEqual(t, s.finishTimes[j], proofCost, "interval %s", interval)
	}
}

// The worker has no slot, and sends every second step as a part. The 59 joins cost three proofs.
func TestUnorderedPartsDoNotFragmentAProofBeyondItsBound(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, cost.Expensive, 1, 1, 1)
	var report fleet.Report
	for step := 0; step < stepCount; step += 2 {
		report.Results = append(report.Results, newLeafResult(newJob(1, 0), step, step+1))
	}
	s.sendReport(s.AddKeylessWorker("a", "address"), report)
	s.requireDelay(proofCost, s.submitEpoch(1, 1, fleet.ClassRequired)...)
}

// Workers have left every second step to an executor. Joining those parts would cost three proofs.
func TestSecondProofAdoptsNoFragments(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, cost.Expensive, 1, 1, 1)
	var report fleet.Report
	for step := 0; step < stepCount; step += 2 {
		report.Results = append(report.Results, newLeafResult(newJob(1, 0), step, step+1))
	}
	s.sendReport(s.AddWorker("peer"), report)
	require.LessOrEqual(t, s.measureHeldJob(0, func() {}), proofCost)
}

// The workers have many slots, and claim to hold no segment.
func TestUnusableSlotsDoNotDelayTheExecutors(t *testing.T) {
	t.Parallel()
	for _, profile := range []cost.Profile{cost.Default, cost.Expensive} {
		for slotCount := 1; slotCount <= 4; slotCount++ {
			s := newSimulation(t, profile, slotCount)
			s.FetchTime = time.Hour
			s.StartKeylessWorker(1000).Holdings = fleet.Holdings{IsPartial: true, IsFetching: true}
			s.AdvanceTo(time.Second)
			s.requireDelay(proofCost, s.submitEpoch(1, 1, fleet.ClassRequired)...)
		}
	}
}

// The worker claims to run a leaf for another planner, and replaces it before it is overdue.
func TestInventedTasksDelayNoEpochBeyondItsBound(t *testing.T) {
	t.Parallel()
	for _, jobCount := range []int{1, 3} {
		s := newSimulation(t, cost.Default, 7, 7, 7)
		w, jobs := s.AddKeylessWorker("a", "address"), s.submitEpoch(1, jobCount, fleet.ClassRequired)
		s.holdJobs(w, time.Duration(jobCount)*proofCost, jobs...)
		require.Len(t, s.finishTimes, jobCount)
	}
}

// holdJobs advances to endTime, while a worker claims to run the whole leaf of each job for another planner.
func (s *simulation) holdJobs(w *plan.Worker, endTime time.Duration, jobs ...*plan.Job) {
	for ; s.Now < endTime; s.AdvanceTo(min(endTime, s.Now+100*ms)) {
		report := fleet.Report{SlotCount: len(jobs)}
		for _, j := range jobs {
			report.Tasks = append(report.Tasks, fleet.Status{
				TaskID:   newLeafResult(j.Job, 0, stepCount).TaskID,
				Progress: fleet.Progress{Work: uint64(s.Now), CPUTime: 1},
			})
		}
		s.sendReport(w, report)
	}
}

// measureHeldJob returns the time of a job that a worker holds. It calls injectFault at faultTime.
func (s *simulation) measureHeldJob(faultTime time.Duration, injectFault func()) time.Duration {
	w, j := s.AddKeylessWorker("a", "address"), s.submitEpoch(1, 1, fleet.ClassRequired)[0]
	s.holdJobs(w, faultTime, j)
	injectFault()
	for s.finishTimes[j] == 0 {
		require.Less(s.t, s.Now, time.Hour)
		s.holdJobs(w, s.Now+time.Second, j)
	}
	return s.finishTimes[j]
}

func (s *simulation) setSpeeds(speed float64) {
	for _, w := range s.Workers {
		w.Speed = speed
	}
}

var executorFaults = map[string]func(*simulation){
	"crash":        func(s *simulation) { s.KillWorker(1) },
	"hang":         func(s *simulation) { s.Workers[1].Fault = plantest.FaultHang },
	"half the CPU": func(s *simulation) { s.setSpeeds(0.5) },
}

func TestSecondProofHasTimeForAFaultOfTheExecutors(t *testing.T) {
	t.Parallel()
	for name, injectFault := range executorFaults {
		for faultTime := time.Duration(0); faultTime < proofCost; faultTime += 300 * ms {
			s := newSimulation(t, cost.Default, 7, 7, 7)
			delay := s.measureHeldJob(faultTime, func() { injectFault(s) })
			require.LessOrEqual(t, delay, proofCost, "%s after %s", name, faultTime)
		}
	}
}

func TestSecondProofOnFewSlotsHasTimeForAFaultOfTheExecutors(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, cost.Default, 1, 1, 1)
	require.LessOrEqual(t, s.measureHeldJob(0, func() { s.setSpeeds(0.5) }), proofCost)
}

func TestHeldJobKeepsItsBoundWheneverTheExecutorsAloneDo(t *testing.T) {
	t.Parallel()
	for name, injectFault := range executorFaults {
		for _, profile := range []cost.Profile{cost.Default, cost.Expensive} {
			for _, slotCounts := range [][]int{{7, 7, 7}, {2, 2, 2}, {1, 1, 1}, {1, 20, 1}} {
				for faultTime := time.Duration(0); faultTime < proofCost*3/5; faultTime += 300 * ms {
					alone := newSimulation(t, profile, slotCounts...)
					j := alone.submitEpoch(1, 1, fleet.ClassRequired)[0]
					alone.AdvanceTo(faultTime)
					injectFault(alone)
					alone.waitForJobs(j)
					s := newSimulation(t, profile, slotCounts...)
					delay := s.measureHeldJob(faultTime, func() { injectFault(s) })
					require.LessOrEqual(t, delay, alone.finishTimes[j]+300*ms,
						"%s, slots %v, %s after %s", profile, slotCounts, name, faultTime)
					if alone.finishTimes[j] <= proofCost {
						require.LessOrEqual(t, delay, proofCost)
					}
				}
			}
		}
	}
}

// The executors lose all slots but two, at any time in an epoch whose jobs a worker holds.
func TestHeldJobsKeepTheirBoundAfterTheLossOfMostSlots(t *testing.T) {
	t.Parallel()
	const jobCount = 3
	for lossTime := time.Duration(0); lossTime < jobCount*proofCost; lossTime += 1300 * ms {
		s := newSimulation(t, cost.Default, 1, 20, 1)
		w, jobs := s.AddKeylessWorker("a", "address"), s.submitEpoch(1, jobCount, fleet.ClassRequired)
		s.holdJobs(w, lossTime, jobs...)
		s.KillWorker(1)
		s.holdJobs(w, jobCount*proofCost, jobs...)
		require.Len(t, s.finishTimes, jobCount, "loss after %s", lossTime)
	}
}

// The bound of an epoch that is proposed after the other jobs have finished counts only the held job's bond.
func TestFinishedJobsSaveAtMostTheTimeOfOneProof(t *testing.T) {
	t.Parallel()
	s := newFleet(t, 30, 8)
	w, jobs := s.AddKeylessWorker("a", "address"), s.submitEpoch(1, 60, fleet.ClassRequired)
	s.holdJobs(w, 10*time.Second, jobs[59])
	require.Len(t, s.finishTimes, 59)
	s.holdJobs(w, s.Now+proofCost+3*time.Second, jobs[59])
	require.Len(t, s.finishTimes, 60)
}

// A straggler of the oldest epoch takes the slots of later epochs, and the workers' speeds decide what a straggler is.
func TestFalseSpeedsDelayNoEpochBeyondItsBound(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		random := rand.New(rand.NewPCG(seed, 5))
		profile := []cost.Profile{cost.Default, cost.Expensive}[seed%2]
		s := newSimulation(t, profile, 1+random.IntN(7), 1+random.IntN(7), 1+random.IntN(7))
		s.PlanInterval = 10 * ms
		factors := []float64{0, 0.01, 0.3, 0.8, 0.94, 1, 3, 100}
		for range 1 + random.IntN(6) {
			w, factor := s.StartKeylessWorker(1+random.IntN(30)), 1.0
			w.Speed = []float64{1, 0.3, 0.02}[random.IntN(3)]
			w.Fault = []plantest.Fault{plantest.FaultNone, plantest.FaultHang}[random.IntN(2)]
			w.FalsifyProgress = func(progress *fleet.Progress) {
				if random.IntN(50) == 0 {
					factor = factors[random.IntN(len(factors))]
				}
				progress.CPUTime = max(1, time.Duration(float64(progress.ElapsedTime)*factor))
			}
		}
		jobCount := 1 + random.IntN(2)
		jobs := s.submitBacklog(4, jobCount, fleet.ClassRequired)
		s.waitForJobs(jobs...)
		for _, j := range jobs {
			assert.LessOrEqual(t, s.finishTimes[j], time.Duration(int(j.Epoch)*jobCount)*proofCost, "seed %d", seed)
		}
	}
}

// The worker reports random tasks and results of the epoch's jobs, most of them with correct roots.
func TestRandomReportsDelayNoEpochBeyondItsBound(t *testing.T) {
	t.Parallel()
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 4))
		s := newSimulation(t, []cost.Profile{cost.Default, cost.Expensive}[seed%2], 1+random.IntN(7), 1+random.IntN(7))
		s.PlanInterval = 10 * ms
		w, jobs := s.AddKeylessWorker("a", "address"), s.submitEpoch(1, 1+random.IntN(3), fleet.ClassRequired)
		maxSize, maxDelay := 1+random.IntN(20), 1+random.IntN(5000)
		newResult := func() fleet.Result {
			start := random.IntN(stepCount)
			job := jobs[random.IntN(len(jobs))].Job
			result := newLeafResult(job, start, min(stepCount, start+1+random.IntN(maxSize)))
			result.Kind = fleet.Kind(random.IntN(int(fleet.KindConfirm) + 1))
			result.IsOwn, result.IsFallback = random.IntN(2) == 0, random.IntN(8) == 0
			result.Part.PostRoot[31] = byte(random.IntN(8) / 7)
			if random.IntN(8) == 0 {
				result.Err = assert.AnError
			}
			return result
		}
		deadline := time.Duration(len(jobs)) * proofCost
		for s.Now < deadline {
			report := fleet.Report{SlotCount: random.IntN(2), OrderCount: random.Uint64N(4)}
			for range report.SlotCount {
				progress := fleet.Progress{
					Work: random.Uint64(), ExecutedEnd: random.IntN(stepCount),
					CPUTime: time.Duration(random.Int64N(int64(proofCost))), ElapsedTime: s.Now,
				}
				report.Tasks = append(report.Tasks, fleet.Status{TaskID: newResult().TaskID, Progress: progress})
			}
			for range random.IntN(4) {
				report.Results = append(report.Results, newResult())
			}
			s.sendReport(w, report)
			s.AdvanceTo(min(deadline, s.Now+time.Duration(1+random.IntN(maxDelay))*ms))
		}
		assert.Len(t, s.finishTimes, len(jobs), "seed %d", seed)
		for _, j := range jobs {
			assert.Contains(t, []protocol.Hash{{}, {stepCount}}, j.PostRoot, "seed %d", seed)
		}
	}
}

// BenchmarkInventedTasks measures one report of each of 32 workers that replace all their tasks for one proof.
func BenchmarkInventedTasks(b *testing.B) {
	s := newSimulation(b, cost.Default, 1)
	s.submitEpoch(1, 1, fleet.ClassRequired)
	var workers []*plan.Worker
	for range 32 {
		workers = append(workers, s.AddKeylessWorker("a", "address"))
	}
	job := newJob(1, 0)
	sendReports := func() {
		job.InputsRoot[2]++
		for _, w := range workers {
			report := fleet.Report{SlotCount: fleet.MaxSlotCount}
			for index := range fleet.MaxSlotCount {
				job.InputsRoot[0], job.InputsRoot[1] = byte(index), byte(index>>8)
				report.Tasks = append(report.Tasks, fleet.Status{TaskID: newLeafResult(job, 0, 1).TaskID})
			}
			s.sendReport(w, report)
		}
	}
	sendReports()
	for b.Loop() {
		sendReports()
	}
}

// The worker claims that another planner keeps all its slots busy.
func TestInventedBusySlotsDoNotKeepTheExecutorsFromOptionalJobs(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, cost.Default, 7, 7)
	w, report := s.AddKeylessWorker("a", "address"), fleet.Report{SlotCount: fleet.MaxSlotCount}
	for epoch := range fleet.MaxSlotCount {
		report.Tasks = append(report.Tasks, fleet.Status{TaskID: newLeafResult(newJob(2+epoch, 0), 0, 1).TaskID})
	}
	s.submitEpoch(1, 1, fleet.ClassOptional)
	for ; s.Now < proofCost; s.AdvanceTo(s.Now + 500*ms) {
		s.sendReport(w, report)
	}
	require.Len(t, s.finishTimes, 1)
}

// The worker sends wrong parts of the job before the executors prove it, and parts of invented jobs afterwards.
func TestInventedResultsDisplaceNoResultOfAnExecutor(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, cost.Default, 7, 7, 7)
	w := s.AddKeylessWorker("a", "address")
	var wrong, invented fleet.Report
	for index := range 3 * protocol.MaxSegmentCount {
		result := newLeafResult(newJob(1, 0), 0, 1)
		result.Part.PostRoot[30], result.Part.PostRoot[31] = byte(index), 1
		wrong.Results = append(wrong.Results, result)
		invented.Results = append(invented.Results, newLeafResult(newJob(2+index, 0), 0, 1))
	}
	s.sendReport(w, wrong)
	s.waitForJobs(s.submitEpoch(1, 1, fleet.ClassOptional)...)
	s.sendReport(w, invented)
	s.requireDelay(0, s.submitEpoch(1, 1, fleet.ClassRequired)...)
}

// The executors prove the job alone, until a worker claims its next task or sends a part of it.
func TestWorkerThatJoinsAProofLateDoesNotDelayItBeyondItsBound(t *testing.T) {
	t.Parallel()
	for _, profile := range []cost.Profile{cost.Default, cost.Expensive} {
		for slotCount := 1; slotCount <= 3; slotCount++ {
			for joinTime := 500 * ms; joinTime < proofCost; joinTime += 500 * ms {
				s := newSimulation(t, profile, slotCount)
				j := s.submitEpoch(1, 1, fleet.ClassRequired)[0]
				s.AdvanceTo(joinTime)
				w := s.AddKeylessWorker("a", "address")
				wrap := fleet.Status{TaskID: newLeafResult(j.Job, 0, stepCount).TaskID}
				wrap.Kind = fleet.KindWrap
				for ; s.Now <= proofCost; s.AdvanceTo(s.Now + 100*ms) {
					wrap.Job.InputsRoot[1]++
					s.sendReport(w, fleet.Report{
						SlotCount: 1, Tasks: []fleet.Status{wrap}, Results: []fleet.Result{newLeafResult(j.Job, 0, 1)},
					})
				}
				require.Len(t, s.finishTimes, 1, "%s, %d slots, after %s", profile, slotCount, joinTime)
			}
		}
	}
}

// The workers claim to run a guest's downloads of the jobs' segments, which the planner cancels in every plan.
func TestOrdersThatWorkersCauseDoNotEndEveryPlanEarly(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, cost.Default, 7, 7, 7)
	s.PlanInterval = 100 * ms
	w, jobs := s.AddKeylessWorker("a", "address"), s.submitEpoch(1, 3, fleet.ClassOptional)
	for round := 1; s.Now < proofCost; round++ {
		report := fleet.Report{SlotCount: 750, OrderCount: math.MaxUint64}
		for index := range report.SlotCount {
			id := newLeafResult(jobs[index%len(jobs)].Job, 0, 1).TaskID
			id.Kind, id.Job.InputsRoot = fleet.KindConfirm, protocol.Hash{2, byte(index / len(jobs)), byte(round)}
			guest := fleet.Rank{Class: fleet.ClassGuest}
			report.Tasks = append(report.Tasks, fleet.Status{TaskID: id, Rank: guest, IsCancellable: true})
		}
		s.sendReport(w, report)
		s.AdvanceTo(s.Now + 99*ms)
		s.Now += ms
	}
	require.Len(t, s.finishTimes, len(jobs))
}

// A prover leaves a planner whose jobs show no progress.
func TestSecondProofCountsAsProgressOfItsJob(t *testing.T) {
	t.Parallel()
	s := newSimulation(t, cost.Default, 1)
	withoutData := fleet.Report{SlotCount: 1, Holdings: fleet.Holdings{IsPartial: true}}
	s.sendReport(s.AddKeylessWorker("a", "address"), withoutData)
	j := s.submitEpoch(1, 1, fleet.ClassRequired)[0]
	for lastWork := uint64(0); s.Now < proofCost-time.Second; {
		s.AdvanceTo(s.Now + time.Second)
		stage, work := s.GetProgress(j)
		require.Equal(t, plan.StageProving, stage)
		require.Greater(t, work, lastWork)
		lastWork = work
	}
}
