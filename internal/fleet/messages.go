package fleet

import (
	"time"

	"arbiter/protocol"
)

const (
	// ReportInterval is the longest time between two reports of an executor's worker.
	ReportInterval = 200 * time.Millisecond
	// KeylessReportInterval is that time for the other workers, which can be thousands.
	KeylessReportInterval = 2 * ReportInterval
	// StandbyReportInterval is that time after a report with IsStandby.
	StandbyReportInterval = 10 * ReportInterval
	// MaxSlotCount limits the slots of one worker.
	MaxSlotCount = 1024
	// MaxReportedResults keeps the reports of thousands of workers that reconnect at once within an executor's backlog.
	MaxReportedResults = 128
)

// Order is a message from a planner to a worker. The worker ignores a Cancel that Status.IsCancellable forbids, and a
// Start for which it has no free slot. Its next report shows the effect.
type Order struct {
	// Exactly one field is set.
	Start  *Task
	Cancel *TaskID
	// Fetch asks for the data of a job's segment. It uses no slot.
	Fetch *Job
	// Recall asks for a report at once, with the retained results of these epochs.
	Recall *EpochRange
}

// EpochRange is the epochs from First to Last, including both. The zero value has no job.
type EpochRange struct{ First, Last protocol.Uint64 }

// Contains reports whether the range has the epoch of a job.
func (r EpochRange) Contains(job Job) bool { return r.First <= job.Epoch && job.Epoch <= r.Last }

// Report is the complete state of a worker's slots, and the results since its previous report to the same planner.
type Report struct {
	SlotCount int
	// OrderCount is the number of this planner's orders that the report reflects.
	OrderCount uint64
	Tasks      []Status
	// Results has at most MaxReportedResults elements. The next report follows at once if more are waiting.
	Results  []Result
	Holdings Holdings
	// IsStandby means that the worker reports few changes, until the planner's next order.
	IsStandby bool
	// WithheldEpoch is the latest epoch of the results that the worker had when it connected, and sends only after an
	// Order.Recall. It is 0 if there is none.
	WithheldEpoch protocol.Uint64
}

// Status describes a running task.
type Status struct {
	TaskID
	Rank Rank
	// IsOwn is set if the recipient has ordered the task.
	IsOwn         bool
	IsCancellable bool
	Progress
}

// Progress tells a slow task from a stuck one.
type Progress struct {
	// Work has no unit. It rises only when the task obtains data or uses CPU time.
	Work uint64
	// CPUTime is 0 until the task has its data.
	CPUTime time.Duration
	// ElapsedTime is the time in which the task has used CPUTime, on the worker's clock.
	ElapsedTime time.Duration
	// ExecutedEnd is the block index that a task of KindExecute has reached.
	ExecutedEnd int
}

// Result is the end of a task that was not cancelled.
type Result struct {
	TaskID
	// IsOwn is set if the recipient has ordered the task.
	IsOwn bool
	// Part is the output of a leaf, a join or a wrap, and Trace that of KindConfirm.
	Part  Part
	Trace Trace
	// Err carries one of the status codes that executor.proto lists.
	Err error
}
