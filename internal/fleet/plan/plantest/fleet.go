// Package plantest runs a planner with ideal workers in simulated time: each task takes exactly its cost, and messages
// take no time.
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
	// GetDuration returns the time for which a new task occupies its slot. By default that is its cost.
	GetDuration func(taskCost time.Duration) time.Duration
	// wakeTime is the next time at which a task ends or passes a block, or a report is due.
	wakeTime time.Duration
}

// Worker is a simulated machine.
type Worker struct {
	view       *plan.Worker
	slotCount  int
	orderCount uint64
	runs       []run
}

type run struct {
	fleet.Task
	startTime, duration time.Duration
}

// New returns a fleet with one worker for each element of slotCounts. The first is the planner's own.
func New(layout fleet.Layout, model cost.Model, slotCounts ...int) *Fleet {
	f := &Fleet{
		Planner: plan.New(layout, model), Layout: layout, Model: model,
		CPUTimes: map[fleet.Job]time.Duration{}, OnFinish: func(*plan.Job) {},
		GetDuration: func(taskCost time.Duration) time.Duration { return taskCost },
	}
	f.Workers = []*Worker{{view: f.GetLocalWorker(), slotCount: slotCounts[0]}}
	for _, slotCount := range slotCounts[1:] {
		f.StartWorker(slotCount)
	}
	return f
}

// StartWorker adds a worker.
func (f *Fleet) StartWorker(slotCount int) {
	f.Workers = append(f.Workers, &Worker{view: f.AddWorker(strconv.Itoa(len(f.Workers))), slotCount: slotCount})
	f.Wake()
}

// KillWorker removes a worker other than the first, with its running tasks.
func (f *Fleet) KillWorker(index int) {
	w := f.Workers[index]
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
		f.wakeTime += fleet.ReportInterval
		for _, w := range f.Workers {
			f.ObserveReport(f.getTime(), w.view, f.takeReport(w))
		}
		actions := f.Plan(f.getTime())
		for _, order := range actions.Orders {
			f.applyOrder(order)
			f.Wake()
		}
		for _, j := range actions.FinishedJobs {
			f.OnFinish(j)
		}
	}
	f.Now = endTime
}

func (f *Fleet) applyOrder(order plan.Order) {
	w := f.Workers[slices.IndexFunc(f.Workers, func(w *Worker) bool { return w.view == order.Worker })]
	w.orderCount++
	if order.Cancel != nil {
		f.endRun(w, slices.IndexFunc(w.runs, func(r run) bool { return r.TaskID == *order.Cancel }))
		return
	}
	if len(w.runs) == w.slotCount {
		panic("the planner has ordered a task without a free slot")
	}
	duration := f.GetDuration(order.Start.GetCost(f.Model, f.Layout.BlockCount))
	w.runs = append(w.runs, run{Task: *order.Start, startTime: f.Now, duration: duration})
}

func (f *Fleet) endRun(w *Worker, index int) {
	f.CPUTimes[w.runs[index].Job.RemoveSeal()] += f.Now - w.runs[index].startTime
	w.runs = slices.Delete(w.runs, index, index+1)
}

func (f *Fleet) takeReport(w *Worker) fleet.Report {
	report := fleet.Report{SlotCount: w.slotCount, OrderCount: w.orderCount}
	for index, r := range slices.Backward(w.runs) {
		spent := f.Now - r.startTime
		if spent >= r.duration {
			part := fleet.Part{Range: r.Range, PreRoot: getRoot(r.Job, r.Start), PostRoot: getRoot(r.Job, r.End)}
			report.Results = append(report.Results, fleet.Result{TaskID: r.TaskID, IsOwn: true, Part: part})
			f.endRun(w, index)
			continue
		}
		speed := float64(r.GetCost(f.Model, f.Layout.BlockCount)) / float64(r.duration)
		progress := fleet.Progress{Work: uint64(spent), CPUTime: max(1, time.Duration(speed*float64(spent)))}
		f.wakeTime = min(f.wakeTime, r.startTime+r.duration)
		if r.Kind == fleet.KindExecute {
			blockCost := r.duration/time.Duration(r.CountBlocks()) + 1
			progress.ExecutedEnd = r.Start + int(spent/blockCost)
			f.wakeTime = min(f.wakeTime, f.Now+blockCost-spent%blockCost)
		}
		report.Tasks = append(report.Tasks, fleet.Status{
			TaskID: r.TaskID, Rank: r.Rank, IsOwn: true, IsCancellable: true, Progress: progress,
		})
	}
	return report
}
