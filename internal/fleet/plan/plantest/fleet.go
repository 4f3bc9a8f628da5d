// Package plantest runs a planner with simulated workers on a simulated clock. Messages take no time, and a task takes
// exactly its cost unless its worker has a fault.
package plantest

import (
	"slices"
	"strconv"
	"time"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/internal/fleet/plan"
	"arbiter/protocol"
)

// Fleet is one planner and its workers.
type Fleet struct {
	*plan.Planner
	Layout fleet.Layout
	Model  cost.Model
	// Now is the simulated time since the start.
	Now time.Duration
	// CPUTimes holds the time that slots have spent on each proof, by fleet.Job.RemoveSeal, with lost tasks.
	CPUTimes map[fleet.Job]time.Duration
	// OnFinish receives each finished job.
	OnFinish func(*plan.Job)
	Workers  []*Worker
	// PlanInterval is the shortest time between two plans. Events within it wait for the next one.
	PlanInterval time.Duration
	// FetchTime is how long a worker takes to follow an Order.Fetch, and FetchCount counts those orders.
	FetchTime  time.Duration
	FetchCount int
	// DownloadTime is for how long each pass occupies the one source of data, which serves them in turn.
	DownloadTime   time.Duration
	sourceFreeTime time.Duration
	// LoadTime is for how long a pass or a leaf waits for its data, unless the worker's last task had the same segment.
	LoadTime time.Duration
	// wakeTime is the next time at which the planner or a worker has something to do.
	wakeTime    time.Duration
	workersByID map[*plan.Worker]*Worker
}

// New returns a fleet with one worker for each element of slotCounts. The first is the planner's own.
func New(layout fleet.Layout, model cost.Model, slotCounts ...int) *Fleet {
	f := &Fleet{
		Planner: plan.New(layout, model), Layout: layout, Model: model,
		CPUTimes: map[fleet.Job]time.Duration{}, OnFinish: func(*plan.Job) {},
		workersByID: map[*plan.Worker]*Worker{},
	}
	f.addWorker(f.GetLocalWorker(), slotCounts[0])
	for _, slotCount := range slotCounts[1:] {
		f.StartWorker(slotCount)
	}
	return f
}

// StartWorker adds the worker of an executor.
func (f *Fleet) StartWorker(slotCount int) *Worker {
	return f.addWorker(f.AddWorker(strconv.Itoa(len(f.workersByID))), slotCount)
}

// StartKeylessWorker adds a worker that is no executor. All have the same ID, which is also that of the local worker.
func (f *Fleet) StartKeylessWorker(slotCount int) *Worker {
	return f.addWorker(f.AddKeylessWorker("local", "address"), slotCount)
}

func (f *Fleet) addWorker(view *plan.Worker, slotCount int) *Worker {
	w := &Worker{view: view, slotCount: slotCount, Speed: 1, wakeTime: f.Now}
	f.Workers, f.workersByID[view] = append(f.Workers, w), w
	f.Wake()
	return w
}

// KillWorker removes a worker other than the first, with its running tasks.
func (f *Fleet) KillWorker(index int) {
	w := f.Workers[index]
	f.advanceWorker(w)
	for len(w.runs) > 0 {
		f.endRun(w, 0)
	}
	f.RemoveWorker(w.view)
	f.Workers = slices.Delete(f.Workers, index, index+1)
	f.Wake()
}

// Wake makes the planner plan at the next call of AdvanceTo. It follows each direct change of the planner.
func (f *Fleet) Wake() { f.wakeTime = f.Now }

func (f *Fleet) getTime() time.Time { return time.Unix(1, 0).Add(f.Now) }

// getRoot returns the root at a block index of a job's segment.
func getRoot(job fleet.Job, blockIndex int) protocol.Hash {
	root := job.PreRoot
	root[0], root[1] = root[0]+byte(blockIndex), root[1]+byte(blockIndex>>8)
	return root
}

// Submit queues a job with the first stepCount steps of its trace.
func (f *Fleet) Submit(job fleet.Job, rank fleet.Rank, stepCount int) *plan.Job {
	j := f.AddJob(f.getTime(), job, rank)
	f.ExtendTrace(j, stepCount)
	return j
}

// ExtendTrace reports that the first stepCount steps of a job's segment exist.
func (f *Fleet) ExtendTrace(j *plan.Job, stepCount int) {
	trace := make(fleet.Trace, stepCount+1)
	for step := range trace {
		trace[step].Root = getRoot(j.Job, f.Layout.GetBlockIndex(step))
	}
	f.SetTrace(f.getTime(), j, trace, stepCount == f.Layout.CountSteps())
	f.Wake()
}

// AdvanceTo runs the fleet until endTime.
func (f *Fleet) AdvanceTo(endTime time.Duration) {
	for f.wakeTime <= endTime {
		f.Now = f.wakeTime
		for _, w := range f.Workers {
			if w.wakeTime <= f.Now {
				f.ObserveReport(f.getTime(), w.view, f.takeReport(w))
			}
		}
		actions := f.Plan(f.getTime())
		for _, order := range actions.Orders {
			if w := f.workersByID[order.Worker]; w != nil { // A test itself reports for the others.
				f.applyOrder(w, order.Order)
			}
		}
		f.wakeTime = f.Now + fleet.ReportInterval
		for _, w := range f.Workers {
			f.wakeTime = min(f.wakeTime, max(w.wakeTime, f.Now+f.PlanInterval))
		}
		for _, j := range actions.FinishedJobs {
			f.OnFinish(j)
		}
	}
	f.Now = endTime
}
