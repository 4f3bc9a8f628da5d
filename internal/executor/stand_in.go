package executor

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/internal/fleet/worker"
	"arbiter/protocol"
)

// backend is the real work behind the stand-in, for one kind of chain. Its errors carry the status codes that
// executor.proto lists. reportStep is called after each piece of computation.
type backend interface {
	// replayBlocks passes over the blocks up to the end of the assignment's.
	replayBlocks(ctx context.Context, assignment worker.Assignment, reportStep func()) error
	// computePostRoot returns the output root after the assignment's blocks, starting from its Before.
	computePostRoot(ctx context.Context, assignment worker.Assignment, reportStep func()) (protocol.Hash, error)
	// computeTrace implements worker.ProofSystem's Confirm.
	computeTrace(ctx context.Context, assignment worker.Assignment, reportStep func()) (fleet.Trace, error)
	// checkHealth returns an error if the source of data is unusable, and whether tasks can succeed.
	checkHealth() (canProve bool, err error)
	// run performs the background work until ctx ends.
	run(ctx context.Context)
}

// standIn is a worker.ProofSystem without cryptography. Each task does its real work, and then uses the rest of the
// CPU time that the model charges for it.
type standIn struct {
	backend backend
	model   cost.Model
	// blockCount is the length of a segment.
	blockCount int
}

// chargeTask calls work and, if that succeeds, spends the rest of the task's cost. onProgress receives the spent share.
func (s *standIn) chargeTask(
	ctx context.Context, assignment worker.Assignment, work func(reportStep func()) error, onProgress func(float64),
) error {
	meter := cost.StartMeter()
	defer meter.Stop()
	if err := work(func() { assignment.ReportCPUTime(meter.GetCPUTime()) }); err != nil {
		return err
	}
	assignment.ReportCPUTime(meter.GetCPUTime())
	taskCost := assignment.GetCost(s.model, s.blockCount)
	return meter.SpendUntil(ctx, taskCost, func(spent time.Duration) {
		assignment.ReportCPUTime(spent)
		onProgress(float64(spent) / float64(taskCost))
	})
}

func ignoreProgress(float64) {}

// Execute implements worker.ProofSystem. A block counts as passed once it is executed and its share is paid.
func (s *standIn) Execute(ctx context.Context, assignment worker.Assignment) error {
	replay := func(reportStep func()) error { return s.backend.replayBlocks(ctx, assignment, reportStep) }
	return s.chargeTask(ctx, assignment, replay, func(share float64) {
		assignment.ReportExecution(assignment.Start + int(share*float64(assignment.CountBlocks())))
	})
}

// ProveLeaf implements worker.ProofSystem.
func (s *standIn) ProveLeaf(ctx context.Context, assignment worker.Assignment) (fleet.Part, error) {
	part := fleet.Part{Range: assignment.Range, PreRoot: assignment.Before.Root}
	err := s.chargeTask(ctx, assignment, func(reportStep func()) (err error) {
		part.PostRoot, err = s.backend.computePostRoot(ctx, assignment, reportStep)
		return err
	}, ignoreProgress)
	return part, err
}

// Join implements worker.ProofSystem.
func (s *standIn) Join(ctx context.Context, assignment worker.Assignment) (fleet.Part, error) {
	left, right := assignment.Inputs[0], assignment.Inputs[1]
	part := fleet.Part{Range: assignment.Range, PreRoot: left.PreRoot, PostRoot: right.PostRoot}
	return part, s.chargeTask(ctx, assignment, func(func()) error {
		return checkRoot("the right input's pre-root", right.PreRoot, left.PostRoot)
	}, ignoreProgress)
}

// Wrap implements worker.ProofSystem.
func (s *standIn) Wrap(ctx context.Context, assignment worker.Assignment) (fleet.Part, error) {
	part := assignment.Inputs[0]
	return part, s.chargeTask(ctx, assignment, func(func()) error {
		return checkRoot("the input's pre-root", part.PreRoot, assignment.Job.PreRoot)
	}, ignoreProgress)
}

// Confirm implements worker.ProofSystem.
func (s *standIn) Confirm(ctx context.Context, assignment worker.Assignment) (trace fleet.Trace, err error) {
	err = s.chargeTask(ctx, assignment, func(reportStep func()) (err error) {
		trace, err = s.backend.computeTrace(ctx, assignment, reportStep)
		return err
	}, ignoreProgress)
	return trace, err
}

func checkRoot(name string, actual, expected protocol.Hash) error {
	if actual != expected {
		return status.Errorf(codes.InvalidArgument, "%s is %s, expected %s", name, actual, expected)
	}
	return nil
}
