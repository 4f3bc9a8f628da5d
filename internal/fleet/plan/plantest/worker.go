package plantest

import (
	"errors"
	"math"
	"slices"
	"time"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/plan"
)

// Fault is what a worker does with its tasks. It reports the progress of an honest one.
type Fault int

// The faults.
const (
	FaultNone Fault = iota
	// FaultLie returns a wrong root, FaultError an error, and FaultDrop nothing.
	FaultLie
	FaultError
	FaultDrop
	// FaultHang never ends a task.
	FaultHang
	FaultCount
)

// Worker is a simulated machine. A test may change its exported fields between two calls of AdvanceTo.
type Worker struct {
	// Speed is the share of a core that each task gets.
	Speed    float64
	Fault    Fault
	Holdings fleet.Holdings
	// FalsifyProgress, unless it is nil, changes what the worker reports of each task.
	FalsifyProgress func(*fleet.Progress)
	// TaskCount counts the tasks that the worker has started.
	TaskCount int

	view       *plan.Worker
	slotCount  int
	orderCount uint64
	runs       []run
	// updateTime is the time up to which runs is current, and wakeTime that of the next report.
	updateTime, wakeTime time.Duration
	loadedJob            fleet.Job
	// fetchedJob is held from fetchEndTime on, if Holdings.IsFetching is set.
	fetchedJob   fleet.Job
	fetchEndTime time.Duration
}

type run struct {
	fleet.Task
	cost, cpuTime, elapsedTime time.Duration
	// dataTime is when the task has its data.
	dataTime time.Duration
}

func (f *Fleet) advanceWorker(w *Worker) {
	for index := range w.runs {
		r := &w.runs[index]
		duration := max(0, f.Now-max(w.updateTime, r.dataTime))
		r.elapsedTime += duration
		r.cpuTime = min(r.cost, r.cpuTime+time.Duration(float64(duration)*w.Speed))
	}
	w.updateTime = f.Now
}

func (f *Fleet) applyOrder(w *Worker, order fleet.Order) {
	f.advanceWorker(w)
	w.orderCount++
	w.wakeTime = f.Now
	switch {
	case order.Recall != nil:
	case order.Fetch != nil:
		f.FetchCount++
		w.fetchedJob, w.fetchEndTime, w.Holdings.IsFetching = *order.Fetch, f.Now+f.FetchTime, true
	case order.Cancel != nil:
		f.endRun(w, slices.IndexFunc(w.runs, func(r run) bool { return r.TaskID == *order.Cancel }))
	case len(w.runs) == w.slotCount:
		panic("the planner has ordered a task without a free slot")
	case order.Start.Kind <= fleet.KindLeaf && !w.view.IsExecutor() && !w.Holdings.Contains(order.Start.Job):
		panic("the planner has ordered a task from a worker without its data")
	default:
		w.TaskCount++
		started := run{Task: *order.Start, cost: order.Start.GetCost(f.Model, f.Layout.BlockCount)}
		if started.Kind == fleet.KindExecute {
			f.sourceFreeTime = max(f.sourceFreeTime, f.Now) + f.DownloadTime
			started.dataTime = f.sourceFreeTime
		}
		if started.Kind <= fleet.KindLeaf && started.Job != w.loadedJob {
			started.dataTime, w.loadedJob = max(started.dataTime, f.Now)+f.LoadTime, started.Job
		}
		w.runs = append(w.runs, started)
	}
}

func (f *Fleet) endRun(w *Worker, index int) {
	f.CPUTimes[w.runs[index].Job.RemoveSeal()] += w.runs[index].cpuTime
	w.runs = slices.Delete(w.runs, index, index+1)
}

func (w *Worker) listResults(r run) []fleet.Result {
	part := fleet.Part{Range: r.Range, PreRoot: getRoot(r.Job, r.Start), PostRoot: getRoot(r.Job, r.End)}
	result := fleet.Result{TaskID: r.TaskID, IsOwn: true, Part: part}
	switch w.Fault {
	case FaultLie:
		result.Part.PostRoot[31]++
	case FaultError:
		result.Err = errors.New("injected")
	case FaultDrop:
		return nil
	default:
	}
	return []fleet.Result{result}
}

func (f *Fleet) takeReport(w *Worker) fleet.Report {
	f.advanceWorker(w)
	if job := w.fetchedJob; w.Holdings.IsFetching && job.Epoch > 0 && w.fetchEndTime <= f.Now {
		held := fleet.SegmentRange{Epoch: job.Epoch, Start: job.Segment, End: job.Segment + 1}
		w.Holdings = fleet.Holdings{IsPartial: true, Ranges: append(slices.Clip(w.Holdings.Ranges), held)}
	}
	report := fleet.Report{SlotCount: w.slotCount, OrderCount: w.orderCount, Holdings: w.Holdings}
	w.wakeTime = f.Now + fleet.ReportInterval
	for index, r := range slices.Backward(w.runs) {
		if r.cpuTime == r.cost && w.Fault != FaultHang {
			report.Results = append(report.Results, w.listResults(r)...)
			f.endRun(w, index)
			continue
		}
		progress := fleet.Progress{Work: uint64(r.elapsedTime), CPUTime: max(1, r.cpuTime), ElapsedTime: r.elapsedTime}
		nextWork := r.cost - r.cpuTime
		if r.Kind == fleet.KindExecute {
			blockCost := r.cost/time.Duration(r.CountBlocks()) + 1
			progress.ExecutedEnd = r.Start + int(r.cpuTime/blockCost)
			nextWork = min(nextWork, blockCost-r.cpuTime%blockCost)
		}
		if f.Now < r.dataTime {
			progress, w.wakeTime = fleet.Progress{}, min(w.wakeTime, r.dataTime)
		} else if nextWork > 0 {
			w.wakeTime = min(w.wakeTime, f.Now+time.Duration(math.Ceil(float64(nextWork)/w.Speed)))
		}
		if w.FalsifyProgress != nil {
			w.FalsifyProgress(&progress)
		}
		report.Tasks = append(report.Tasks, fleet.Status{
			TaskID: r.TaskID, Rank: r.Rank, IsOwn: true, IsCancellable: true, Progress: progress,
		})
	}
	return report
}
