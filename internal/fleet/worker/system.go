package worker

import (
	"context"
	"time"

	"arbiter/internal/fleet"
)

// ProofSystem computes the tasks of a proof's graph. A real prover goes behind it.
//
// Each call uses one slot and has a goroutine and a thread of its own. It stops when ctx ends, and its work is then
// lost. Its error carries one of the status codes that executor.proto lists. The assignment's epoch, segment and blocks
// are in range, and its inputs are adjacent. Any two calls for one job may be on different machines.
type ProofSystem interface {
	// Execute passes over the assignment's blocks in order, without proving them, and reports each one.
	Execute(ctx context.Context, assignment Assignment) error
	// ProveLeaf proves the assignment's blocks, from the state that Before identifies. Unless the job is before the
	// seal, it checks their inputs against the seal.
	ProveLeaf(ctx context.Context, assignment Assignment) (fleet.Part, error)
	// Join proves the concatenation of the assignment's two inputs.
	Join(ctx context.Context, assignment Assignment) (fleet.Part, error)
	// Wrap turns the assignment's input, which spans the segment, into the proof behind a receipt.
	Wrap(ctx context.Context, assignment Assignment) (fleet.Part, error)
	// Confirm returns the job's complete trace without using the result of any task. It fails unless the trace starts
	// at the job's PreRoot and follows from its seal.
	Confirm(ctx context.Context, assignment Assignment) (fleet.Trace, error)
}

// DataSource holds the data that a ProofSystem reads. Its methods are safe for concurrent use, and do not wait.
type DataSource interface {
	// GetHoldings is called for each report. Nobody modifies the result afterwards.
	GetHoldings() fleet.Holdings
	// Fetch starts to obtain the segment of a job, for which slots are idle. A stolen executor can name any segment.
	Fetch(job fleet.Job)
}

// Assignment is a task that has a slot.
type Assignment struct {
	fleet.Task
	Reporter
}

// IsBackground reports whether the task must not compete with others for any resource besides its core.
func (a Assignment) IsBackground() bool { return a.Rank.Class == fleet.ClassGuest }

// Reporter receives the progress of a task. A task that reports none for a second is given to another worker too.
type Reporter interface {
	// ReportData reports that size bytes have arrived. Any goroutine may call it.
	ReportData(size int)
	// ReportCPUTime reports that the task has its data, and how much CPU time it has used in all.
	ReportCPUTime(total time.Duration)
	// ReportExecution reports that a call of Execute has passed over the blocks before index end.
	ReportExecution(end int)
}
