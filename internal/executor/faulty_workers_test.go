package executor

import (
	"context"
	"log/slog"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/platform/service"
	"arbiter/internal/platform/tasklog"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// claimWholeLeaf connects a worker that claims to prove segment 0 for another planner, and never finishes.
func (s *simulation) claimWholeLeaf(e *simulatedExecutor) {
	l, err := e.addKeylessWorker(e.ctx, "a", "address")
	require.NoError(s.t, err)
	go func() {
		for work := uint64(1); service.Sleep(e.ctx, 100*time.Millisecond); work++ {
			claimed := fleet.Status{TaskID: getWholeLeaf(0), Progress: fleet.Progress{Work: work, CPUTime: 1}}
			_ = l.Send(fleet.Report{SlotCount: 1, Tasks: []fleet.Status{claimed}})
		}
	}()
}

// Workers select the planner with the slots that they offer to each executor.
func TestWorkersThatChangeThePlannerDoNotDelayAJobBeyondItsBound(t *testing.T) {
	for _, claimCount := range []int{1, 2} {
		for moveTime := 200 * time.Millisecond; moveTime < 3*time.Second; moveTime += 600 * time.Millisecond {
			simulateExecutors(t, threeHosts, func(s *simulation) {
				for _, e := range s.executors[:claimCount] {
					s.claimWholeLeaf(e)
				}
				time.Sleep(time.Second)
				s.start = time.Now()
				first, next := s.openCall(ownCall, newSimulatedJob(0)), &call{leadTime: moveTime}
				time.Sleep(moveTime)
				require.NoError(t, s.executors[1].joinJob(newSimulatedJob(0), next))
				s.update(func(time.Time) {
					first.entry.isHandedOver = true
					s.removeCall(first)
				})
				require.LessOrEqual(t, s.waitForProof(s.executors[1].queue, next), proofTime/5, moveTime)
			})
		}
	}
}

// The executors begin without a worker. One then takes the job to another planner, or that planner takes over from a
// lost one, and the worker claims the job's leaf there.
func TestNewPlannerKeepsTheExecutorsWorkOnAJobThatAWorkerHolds(t *testing.T) {
	for _, isLost := range []bool{false, true} {
		for moveTime := time.Second; moveTime < 7500*time.Millisecond; moveTime += 1200 * time.Millisecond {
			measureMove := func(isHeld bool) (duration time.Duration) {
				simulateExecutors(t, []int{1, 1, 1}, func(s *simulation) {
					first, next := s.openCall(ownCall, newSimulatedJob(0)), &call{leadTime: moveTime}
					if isHeld {
						s.claimWholeLeaf(s.executors[1])
					}
					time.Sleep(moveTime)
					if isLost {
						s.kill()
					} else {
						s.update(func(time.Time) {
							first.entry.isHandedOver = true
							s.removeCall(first)
						})
					}
					synctest.Wait()
					require.NoError(t, s.executors[1].joinJob(newSimulatedJob(0), next))
					duration = s.waitForProof(s.executors[1].queue, next)
				})
				return duration
			}
			require.Less(t, measureMove(true), measureMove(false)+time.Second, "lost: %t, after %s", isLost, moveTime)
		}
	}
}

// The prover needs 2 s to leave a planner that has frozen, and the executor's running tasks are lost.
func TestLostPlannerAndAWorkerThatHoldsTheJobDoNotDelayItBeyondItsBound(t *testing.T) {
	const failoverTime = 2 * time.Second
	for lossTime := 100 * time.Millisecond; lossTime < 3*time.Second; lossTime += 400 * time.Millisecond {
		simulateExecutors(t, threeHosts, func(s *simulation) {
			for _, e := range s.executors {
				s.claimWholeLeaf(e)
			}
			time.Sleep(time.Second)
			s.start = time.Now()
			s.openCall(ownCall, newSimulatedJob(0))
			time.Sleep(lossTime)
			if s.getPendingWork() == 0 {
				return
			}
			s.kill()
			time.Sleep(failoverTime)
			next := &call{leadTime: time.Since(s.start)}
			require.NoError(t, s.executors[1].joinJob(newSimulatedJob(0), next))
			require.LessOrEqual(t, s.waitForProof(s.executors[1].queue, next), proofTime/2, lossTime)
		})
	}
}

// countingLink counts a worker's reports to one planner.
type countingLink struct {
	*link
	reportCount *atomic.Int32
}

func (l countingLink) Send(report fleet.Report) error {
	l.reportCount.Add(1)
	return l.link.Send(report)
}

func (*simulation) newWorker(slotCount int, records *tasklog.Log) *worker.Worker {
	return worker.New(worker.Options{
		Genesis: &simulatedGenesis, System: new(sleepingSystem), SlotCount: slotCount, Records: records,
		Logger: slog.New(slog.DiscardHandler),
	})
}

func (s *simulation) connectWorker(e *simulatedExecutor, w *worker.Worker, reportCount *atomic.Int32) {
	l, err := e.addKeylessWorker(e.ctx, "honest", "address")
	require.NoError(s.t, err)
	go func() { _ = w.Serve(e.ctx, countingLink{l, reportCount}, false) }()
	synctest.Wait()
}

// startWorker connects an honest worker without a key to all executors.
func (s *simulation) startWorker(slotCount int) (records *tasklog.Log, reportCounts []atomic.Int32) {
	records, reportCounts = tasklog.New(), make([]atomic.Int32, len(s.executors))
	w := s.newWorker(slotCount, records)
	context.AfterFunc(s.executors[len(s.executors)-1].ctx, w.Close)
	for index, e := range s.executors {
		s.connectWorker(e, w, &reportCounts[index])
	}
	return records, reportCounts
}

// sendInventedResults reports passes of more proofs than a planner retains.
func sendInventedResults(t *testing.T, l *link) {
	var report fleet.Report
	for index := range 3 * protocol.MaxSegmentCount {
		id := getWholeLeaf(0)
		id.Kind, id.Job.Beneficiary = fleet.KindExecute, protocol.Address{1, byte(index), byte(index >> 8)}
		report.Results = append(report.Results, fleet.Result{TaskID: id})
	}
	require.NoError(t, l.Send(report))
	time.Sleep(time.Second)
}

func TestDisplacedResultsAreRecalledFromTheirWorkers(t *testing.T) {
	simulateExecutors(t, []int{1, 1}, func(s *simulation) {
		s.startWorker(30)
		s.waitForProof(s.queue, s.openCall(call{class: fleet.ClassBeforeSeal}, newSimulatedJob(0).RemoveSeal()))
		time.Sleep(fleet.StandbyReportInterval)
		s.kill()
		s.simulatedExecutor = s.executors[1]
		hostile, err := s.addKeylessWorker(s.ctx, "a", "address")
		require.NoError(t, err)
		sendInventedResults(t, hostile)
		// An executor's slots report the results of guests like these.
		sendInventedResults(t, s.connectAttacker(s.ctx))
		s.start = time.Now()
		require.Less(t, s.prove(ownCall, 0), fleet.ReportInterval)
	})
}

// The worker's first report to the restarted executor has only results of the second epoch.
func TestRestartedExecutorRecallsTheResultsThatAWorkerHasWithheld(t *testing.T) {
	for _, isQueuedFirst := range []bool{false, true} {
		simulateExecutors(t, []int{0}, func(s *simulation) {
			w := s.newWorker(60, tasklog.New())
			defer w.Close()
			s.connectWorker(s.simulatedExecutor, w, new(atomic.Int32))
			s.prove(ownCall, 0)
			for segment := range protocol.Uint64(4) {
				job := newSimulatedJob(segment)
				job.Epoch = 2
				s.waitForProof(s.queue, s.openCall(ownCall, job))
			}
			s.kill()
			s.simulatedExecutor, s.start = s.addExecutor(0), time.Now()
			defer s.kill()
			if !isQueuedFirst {
				s.connectWorker(s.simulatedExecutor, w, new(atomic.Int32))
			}
			c := s.openCall(ownCall, newSimulatedJob(0))
			if isQueuedFirst {
				s.connectWorker(s.simulatedExecutor, w, new(atomic.Int32))
			}
			require.Less(t, s.waitForProof(s.queue, c), fleet.ReportInterval)
		})
	}
}

func TestPlannerThatStandsByGetsFewReportsAndContinuesTheJobs(t *testing.T) {
	for lossTime := 500 * time.Millisecond; lossTime < proofTime; lossTime += 4250 * time.Millisecond {
		simulateExecutors(t, []int{1, 1}, func(s *simulation) {
			const jobCount = 30
			records, reportCounts := s.startWorker(jobCount)
			for segment := range protocol.Uint64(jobCount) {
				s.openCall(ownCall, newSimulatedJob(segment))
			}
			time.Sleep(lossTime)
			require.LessOrEqual(t, reportCounts[1].Load(), 3+int32(lossTime/fleet.StandbyReportInterval))
			s.kill()
			s.simulatedExecutor = s.executors[1]
			var calls []*call
			s.update(func(now time.Time) {
				for segment := range protocol.Uint64(jobCount) {
					calls = append(calls, new(ownCall))
					require.NoError(t, s.addCall(now, newSimulatedJob(segment), calls[segment]))
				}
			})
			for _, c := range calls {
				require.Less(t, s.waitForProof(s.queue, c), proofTime+3*time.Second, lossTime)
			}
			var total time.Duration
			ended, _ := records.ListRecords(0)
			for _, record := range ended {
				total += record.EndedAt.Sub(record.StartedAt)
			}
			require.Less(t, total, jobCount*proofTime*11/10, lossTime)
		})
	}
}

func TestWorkersAreThrottledOnlyWhileARequiredTaskLacksCPUTime(t *testing.T) {
	for _, test := range []struct {
		class          fleet.Class
		slowdown       int
		expectedFactor float64
	}{{fleet.ClassRequired, 2, starvedRateFactor}, {fleet.ClassRequired, 1, 1}, {fleet.ClassOptional, 2, 1}} {
		simulateExecutor(t, 1, func(s *simulation) {
			var factor atomic.Value
			factor.Store(1.0)
			go throttleWorkers(s.ctx, s.isLocalWorkerStarved, func(scaled float64) { factor.Store(scaled) })
			s.system.slowdown = test.slowdown
			c := s.openCall(call{class: test.class}, newSimulatedJob(0))
			time.Sleep(time.Second)
			require.InDelta(t, test.expectedFactor, factor.Load(), 0, "%+v", test)
			s.waitForProof(s.queue, c)
			time.Sleep(throttleDuration + time.Second)
			require.InDelta(t, 1, factor.Load(), 0, "%+v", test)
		})
	}
}

func TestReportsOfExecutorsWaitForOnlyOneBatchOfTheWorkers(t *testing.T) {
	q := newQueue(simulatedLayout, simulatedModel, new(simulatedNodes), rolluptest.NewRuntime())
	busy := fleet.Report{SlotCount: fleet.MaxSlotCount}
	for variant := range busy.SlotCount {
		id := getWholeLeaf(0)
		id.Job.Epoch += protocol.Uint64(variant)
		busy.Tasks = append(busy.Tasks, fleet.Status{TaskID: id})
	}
	for range 16 {
		l, err := q.addKeylessWorker(t.Context(), "a", "address")
		require.NoError(t, err)
		require.NoError(t, l.Send(busy))
	}
	peer, err := q.addWorker(t.Context(), "peer")
	require.NoError(t, err)
	require.NoError(t, peer.Send(fleet.Report{SlotCount: 1}))
	q.observeReports(nil)
	require.Equal(t, maxBatchSize+1, q.countSlots())
}
