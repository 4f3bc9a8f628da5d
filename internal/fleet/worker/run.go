package worker

import (
	"context"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/internal/platform/tasklog"
)

// niceness gives a task a tenth of the weight of another thread. An idle priority would let a flood of junk, which
// needs no bond, stop the proofs on a replica's host altogether.
const niceness = 10

// progressInterval is the shortest time between two reports that only tell how far a worker's passes have come.
const progressInterval = 15 * time.Millisecond

// run is a task in a slot. It is the task's Reporter.
type run struct {
	worker *Worker
	task   fleet.Task
	owner  *session
	cancel context.CancelFunc

	// mutex guards progress.
	mutex    sync.Mutex
	progress fleet.Progress
	// dataTime belongs to the task's goroutine.
	dataTime time.Time
}

// canBeCancelledBy keeps a stolen executor from cancelling the proofs that an epoch needs. It requires the mutex.
func (r *run) canBeCancelledBy(s *session) bool {
	isProtected := r.task.IsProtected || r.task.Rank.Class == fleet.ClassRequired
	return s == r.owner || s.isLocal || r.owner.isClosed || !isProtected
}

func (r *run) getProgress() fleet.Progress {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.progress
}

// ReportData implements Reporter.
func (r *run) ReportData(size int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progress.Work += uint64(size)
}

// ReportCPUTime implements Reporter.
func (r *run) ReportCPUTime(total time.Duration) {
	if r.dataTime.IsZero() {
		r.dataTime = time.Now()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.progress.Work++
	r.progress.CPUTime, r.progress.ElapsedTime = max(1, total), time.Since(r.dataTime)
}

// ReportExecution implements Reporter. Only the task's planner starts leaves behind it, so only that one hears early.
func (r *run) ReportExecution(end int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.progress.ExecutedEnd == end {
		return
	}
	r.progress.ExecutedEnd = end
	now := time.Now().UnixNano()
	if end >= r.task.AwaitedEnd && now-r.owner.progressTime.Load() >= int64(progressInterval) {
		r.owner.progressTime.Store(now)
		r.owner.notify()
	}
}

// compute runs the task on the calling goroutine, which must end afterwards, and records it.
func (r *run) compute(ctx context.Context) fleet.Result {
	options, threads := &r.worker.options, r.worker.foregroundThreads
	if (Assignment{Task: r.task}).IsBackground() {
		threads = r.worker.backgroundThreads
	}
	if err := threads.Acquire(ctx, 1); err != nil {
		return fleet.Result{TaskID: r.task.TaskID, Err: err}
	}
	defer threads.Release(1)
	if options.HasLowPriority {
		LowerThreadPriority()
	}
	meter := cost.StartMeter()
	defer meter.Stop()
	job, startTime := r.task.Job, time.Now()
	result := r.callSystem(ctx)

	parent := uint64(options.Genesis.SegmentEndBlock(job.Epoch, job.Segment) - options.Genesis.BlocksPerSegment)
	record := tasklog.Record{
		Epoch: uint64(job.Epoch), Segment: uint32(job.Segment), Kind: r.task.Kind.String(),
		FirstBlock: parent + uint64(r.task.Start) + 1, LastBlock: parent + uint64(r.task.End),
		ReadyAt: startTime.Add(-r.task.QueueTime), StartedAt: startTime, DataAt: r.dataTime, EndedAt: time.Now(),
		CPUTime: meter.GetCPUTime(), Outcome: tasklog.OutcomeDone,
	}
	if ctx.Err() != nil {
		record.Outcome = tasklog.OutcomeCancelled
	} else if result.Err != nil {
		record.Outcome = tasklog.OutcomeFailed
		options.Logger.Warn("a task failed",
			"kind", record.Kind, "epoch", record.Epoch, "segment", record.Segment, "error", result.Err)
	}
	options.Records.Add(record)
	return result
}

func (r *run) callSystem(ctx context.Context) fleet.Result {
	system, assignment := r.worker.options.System, Assignment{Task: r.task, Reporter: r}
	result := fleet.Result{TaskID: r.task.TaskID}
	switch r.task.Kind {
	case fleet.KindExecute:
		result.Err = system.Execute(ctx, assignment)
	case fleet.KindLeaf:
		result.Part, result.Err = system.ProveLeaf(ctx, assignment)
	case fleet.KindJoin:
		result.Part, result.Err = system.Join(ctx, assignment)
	case fleet.KindWrap:
		result.Part, result.Err = system.Wrap(ctx, assignment)
	case fleet.KindConfirm:
		result.Trace, result.Err = system.Confirm(ctx, assignment)
	}
	return result
}

// LowerThreadPriority lets other threads preempt the calling goroutine. That cannot be undone without privileges, so
// the thread stays locked and ends with its goroutine. On Linux the process's other threads keep their priority.
func LowerThreadPriority() {
	runtime.LockOSThread()
	_ = unix.Setpriority(unix.PRIO_PROCESS, 0, niceness) // It fails only if the priority is already lower.
}
