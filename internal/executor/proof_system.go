package executor

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/executor/witness"
	"arbiter/protocol"
)

// ProofSystem proves segments. The service around it authenticates callers, assigns slots and signs the results.
type ProofSystem interface {
	// Prove returns the output root after the job's segment, having checked the segment's inputs against InputsRoot and
	// its pre-state against PreRoot. It uses one core, and stops when ctx ends. Its errors carry the status codes that
	// executor.proto lists.
	Prove(ctx context.Context, assignment Assignment) (postRoot protocol.Hash, err error)
}

// Assignment is a job that has a slot. Its epoch and segment are in range.
type Assignment struct {
	Job
	// IsBackground means that the job must not compete with others for any resource besides its core.
	IsBackground bool
	// ReportWork sets the job's stage and adds to Progress.Work.
	ReportWork func(stage Stage, amount int)
}

// reexecution stands in for a zkVM: it executes the segment, and then uses the rest of a proof's CPU time.
type reexecution struct {
	genesis *protocol.Genesis
	source  *witness.Source
	cost    time.Duration
}

// Prove implements ProofSystem. The cost counts from when the witness is complete, as a real prover's would.
func (r *reexecution) Prove(ctx context.Context, assignment Assignment) (protocol.Hash, error) {
	request := witness.Request{
		Epoch: assignment.Epoch, Segment: assignment.Segment, IsBackground: assignment.IsBackground,
		AddWork: func(size int) { assignment.ReportWork(StageFetching, size) },
	}
	reportStep := func() { assignment.ReportWork(StageProving, 1) }
	seal := protocol.Seal{Epoch: assignment.Epoch, InputsRoot: assignment.InputsRoot}
	var errs []error
	code := codes.NotFound
	for candidate, err := range r.source.ListWitnesses(ctx, request) {
		var postRoot protocol.Hash
		if err == nil {
			code = codes.InvalidArgument
			candidate.OnBlock = reportStep
			reportStep()
			err = runWithCost(ctx, r.cost, reportStep, func() (err error) {
				postRoot, err = candidate.Execute(ctx, r.genesis, seal, assignment.Segment, assignment.PreRoot)
				return err
			})
		}
		if err == nil || ctx.Err() != nil {
			return postRoot, err
		}
		errs = append(errs, err)
	}
	return protocol.Hash{}, status.Error(code, errors.Join(errs...).Error())
}
