package executor

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common/lru"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"arbiter/internal/executor/witness"
	"arbiter/internal/fleet"
	"arbiter/internal/fleet/worker"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// reexecution is the backend of the reference rollup. It trusts no rollup node.
type reexecution struct {
	genesis *protocol.Genesis
	layout  fleet.Layout
	source  *witness.Source
	// executions holds the results of computeTrace by fleet.Job.RemoveSeal, so that the seal only needs a comparison.
	executions *lru.Cache[fleet.Job, execution]
}

type execution struct {
	trace fleet.Trace
	// inputsHash identifies the executed blocks.
	inputsHash protocol.Hash
}

func newReexecution(genesis *protocol.Genesis, layout fleet.Layout, source *witness.Source) *reexecution {
	executions := lru.NewCache[fleet.Job, execution](retainedTraceCount)
	return &reexecution{genesis: genesis, layout: layout, source: source, executions: executions}
}

// useWitness calls use with one witness after another, until that succeeds. With a seal, each has the sealed inputs.
func (r *reexecution) useWitness(
	ctx context.Context, assignment worker.Assignment, use func(*chain.Witness) error,
) error {
	job := assignment.Job
	request := witness.Request{
		Epoch: job.Epoch, Segment: job.Segment, InputsRoot: job.InputsRoot, IsBeforeSeal: job.IsBeforeSeal,
		IsBackground: assignment.IsBackground(), AddWork: assignment.ReportData,
	}
	if job.IsBeforeSeal {
		request.BlockCount = assignment.End
	}
	var errs []error
	code := codes.NotFound
	for candidate, err := range r.source.ListWitnesses(ctx, request) {
		if err == nil {
			code = codes.InvalidArgument
			err = r.tryWitness(job, candidate, use)
		}
		if err == nil || ctx.Err() != nil {
			return err
		}
		errs = append(errs, err)
	}
	return status.Error(code, errors.Join(errs...).Error())
}

func (r *reexecution) tryWitness(job Job, candidate *chain.Witness, use func(*chain.Witness) error) (err error) {
	// go-ethereum's trie asserts its invariants with panics, and it reads the nodes before their root is verified.
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("malformed witness: %v", cause)
		}
	}()
	if actual := candidate.Parent.ComputeOutputRoot(); actual != job.PreRoot {
		return fmt.Errorf("%w: the pre-state has output root %s, expected %s",
			chain.ErrStateMismatch, actual, job.PreRoot)
	}
	if !job.IsBeforeSeal {
		if err := candidate.CheckInputs(r.genesis, getSeal(job), job.Segment); err != nil {
			return err
		}
	}
	return use(candidate)
}

func getSeal(job Job) protocol.Seal {
	return protocol.Seal{Epoch: job.Epoch, InputsRoot: job.InputsRoot}
}

func (r *reexecution) replayBlocks(ctx context.Context, assignment worker.Assignment, reportStep func()) error {
	return r.useWitness(ctx, assignment, func(candidate *chain.Witness) error {
		reportStep()
		return candidate.ReplayBlocks(ctx, assignment.End, func(int) { reportStep() })
	})
}

func (r *reexecution) computePostRoot(
	ctx context.Context, assignment worker.Assignment, reportStep func(),
) (postRoot protocol.Hash, err error) {
	span := chain.Span{
		Epoch: assignment.Job.Epoch, Segment: assignment.Job.Segment, Start: assignment.Start, End: assignment.End,
		PreRoot: assignment.Before.Root, ParentHash: assignment.Before.ParentHash,
	}
	err = r.useWitness(ctx, assignment, func(candidate *chain.Witness) error {
		reportStep()
		return candidate.ExecuteSpan(ctx, r.genesis, span, func(block *chain.Block) {
			postRoot = block.ComputeOutputRoot()
			reportStep()
		})
	})
	return postRoot, err
}

func (r *reexecution) computeTrace(
	ctx context.Context, assignment worker.Assignment, reportStep func(),
) (fleet.Trace, error) {
	job := assignment.Job
	result, isRetained := r.executions.Get(job.RemoveSeal())
	if isRetained && (job.IsBeforeSeal || r.isSealed(ctx, job, result.inputsHash)) {
		return result.trace, nil
	}
	span := chain.Span{Epoch: job.Epoch, Segment: job.Segment, End: r.layout.BlockCount, PreRoot: job.PreRoot}
	err := r.useWitness(ctx, assignment, func(candidate *chain.Witness) error {
		reportStep()
		result.inputsHash = candidate.HashInputs(r.genesis.SegmentEndBlock(job.Epoch, job.Segment))
		result.trace = fleet.Trace{{Root: job.PreRoot, ParentHash: candidate.Parent.ParentHash}}
		blockCount := 0
		return candidate.ExecuteSpan(ctx, r.genesis, span, func(block *chain.Block) {
			if blockCount++; blockCount == r.layout.GetBlockIndex(len(result.trace)) {
				result.trace = append(result.trace,
					fleet.Boundary{Root: block.ComputeOutputRoot(), ParentHash: block.ParentHash})
			}
			reportStep()
		})
	})
	if err != nil {
		return nil, err
	}
	if !assignment.IsBackground() { // A guest's jobs displace none of the deployment's.
		r.executions.Add(job.RemoveSeal(), result)
	}
	return result.trace, nil
}

func (r *reexecution) isSealed(ctx context.Context, job Job, inputsHash protocol.Hash) bool {
	hashes, err := r.source.GetSealedHashes(ctx, getSeal(job))
	return err == nil && hashes[job.Segment] == inputsHash
}

// checkHealth reports that cached segments stay provable without any rollup node.
func (r *reexecution) checkHealth() (canProve bool, err error) {
	err = r.source.CheckReadiness()
	return err == nil || r.source.CountCachedSegments() > 0, err
}

func (r *reexecution) run(ctx context.Context) { r.source.Run(ctx) }
