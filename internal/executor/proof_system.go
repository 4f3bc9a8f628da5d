package executor

import (
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/executor/witness"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// ProofSystem proves segments. The service around it authenticates callers, assigns slots, stores the results and signs
// them. The errors of Prove and CheckSeal carry the status codes that executor.proto lists.
type ProofSystem interface {
	// Prove pays the whole cost of a proof. It checks the segment's pre-state against PreRoot and, unless IsBeforeSeal
	// is set, its inputs against InputsRoot. It uses one core, and stops when ctx ends.
	Prove(ctx context.Context, assignment Assignment) (Transition, error)
	// CheckSeal makes the check that Prove omitted before the seal. It uses no slot. After INVALID_ARGUMENT the
	// segment is proved again, with the seal.
	CheckSeal(ctx context.Context, job Job, transition Transition) error
	// CheckHealth returns an error if the source of data is unusable, and whether jobs can succeed.
	CheckHealth() (canProve bool, err error)
	// Run performs the background work until ctx ends.
	Run(ctx context.Context)
}

// Transition is what a proof establishes about a job's segment.
type Transition struct {
	// PostRoot is the output root after the segment.
	PostRoot protocol.Hash
	// InputsHash identifies the executed inputs to CheckSeal.
	InputsHash protocol.Hash
}

// Assignment is a job that has a slot. Its epoch and segment are in range.
type Assignment struct {
	Job
	// IsBackground means that the job must not compete with others for any resource besides its core.
	IsBackground bool
	// ReportWork sets the job's stage and adds to Progress.Work. In StageProving it blocks while the job is paused.
	ReportWork func(stage Stage, amount int)
}

// reexecution stands in for a zkVM: it executes the segment, and then uses the rest of a proof's CPU time.
type reexecution struct {
	genesis *protocol.Genesis
	source  *witness.Source
	cost    time.Duration
}

// Prove implements ProofSystem. The cost counts from when the witness is complete, as a real prover's would.
func (r *reexecution) Prove(ctx context.Context, assignment Assignment) (Transition, error) {
	request := witness.Request{
		Epoch: assignment.Epoch, Segment: assignment.Segment, InputsRoot: assignment.InputsRoot,
		IsBeforeSeal: assignment.IsBeforeSeal, IsBackground: assignment.IsBackground,
		AddWork: func(size int) { assignment.ReportWork(StageFetching, size) },
	}
	reportStep := func() { assignment.ReportWork(StageProving, 1) }
	var errs []error
	code := codes.NotFound
	for candidate, err := range r.source.ListWitnesses(ctx, request) {
		var transition Transition
		if err == nil {
			code = codes.InvalidArgument
			candidate.OnBlock = reportStep
			reportStep()
			err = runWithCost(ctx, r.cost, reportStep, func() (err error) {
				transition, err = r.executeWitness(ctx, assignment.Job, candidate)
				return err
			})
		}
		if err == nil || ctx.Err() != nil {
			return transition, err
		}
		errs = append(errs, err)
	}
	return Transition{}, status.Error(code, errors.Join(errs...).Error())
}

func (r *reexecution) executeWitness(ctx context.Context, job Job, candidate *chain.Witness) (_ Transition, err error) {
	// go-ethereum's trie asserts its invariants with panics, and it reads the nodes before their root is verified.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("malformed witness: %v", cause)
		}
	}()
	if job.IsBeforeSeal {
		inputsHash := candidate.HashInputs(r.genesis.SegmentEndBlock(job.Epoch, job.Segment))
		postRoot, err := candidate.ExecuteWithoutSeal(ctx, r.genesis, job.Epoch, job.Segment, job.PreRoot)
		return Transition{PostRoot: postRoot, InputsHash: inputsHash}, err
	}
	seal := protocol.Seal{Epoch: job.Epoch, InputsRoot: job.InputsRoot}
	postRoot, err := candidate.Execute(ctx, r.genesis, seal, job.Segment, job.PreRoot)
	return Transition{PostRoot: postRoot}, err
}

// CheckSeal implements ProofSystem.
func (r *reexecution) CheckSeal(ctx context.Context, job Job, transition Transition) error {
	hashes, err := r.source.GetSealedHashes(ctx, protocol.Seal{Epoch: job.Epoch, InputsRoot: job.InputsRoot})
	if err != nil {
		return status.Error(codes.NotFound, err.Error())
	}
	if hashes[job.Segment] != transition.InputsHash {
		return status.Errorf(codes.InvalidArgument, "segment %d was proved with the inputs %s, and the seal has %s",
			job.Segment, transition.InputsHash, hashes[job.Segment])
	}
	return nil
}

// CheckHealth implements ProofSystem. Cached segments stay provable without any rollup node.
func (r *reexecution) CheckHealth() (canProve bool, err error) {
	err = r.source.CheckReadiness()
	return err == nil || r.source.CountCachedSegments() > 0, err
}

// Run implements ProofSystem.
func (r *reexecution) Run(ctx context.Context) { r.source.Run(ctx) }
