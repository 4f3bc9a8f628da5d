package executor

import (
	"context"
	"slices"
	"sync"

	"github.com/ethereum/go-ethereum/common/lru"

	"arbiter/internal/fleet"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/connect"
	"arbiter/protocol"
)

// retainedTraceCount holds two of the longest epochs, because a trace from before the seal must last until the seal.
const retainedTraceCount = 2 * protocol.MaxSegmentCount

// traceSource is the methods of traceReader that the queue uses.
type traceSource interface {
	readTraces(ctx context.Context, jobs []Job) []traceResult
	isAuthoritative() bool
}

// traceResult is the finalized part of a job's trace, or an error.
type traceResult struct {
	trace fleet.Trace
	err   error
}

// traceReader reads what a majority of the executor's rollup nodes has finalized. It is safe for concurrent use.
type traceReader struct {
	genesis *protocol.Genesis
	nodes   *opstack.Client
	// attests means that receipts state the nodes' word, whatever their number, and that the seal is no input.
	attests bool
	// indexes are the block indexes of a complete trace.
	indexes []int
	// traces holds what readOutputs has read, by epoch and segment. An operator can replace finalized blocks, so it
	// only saves reads: each job with a seal has the nodes confirm the ends of its trace again.
	traces *lru.Cache[[2]protocol.Uint64, fleet.Trace]
}

func newTraceReader(settings *Config, genesis *protocol.Genesis, layout fleet.Layout) (*traceReader, error) {
	nodes, err := connect.NewRollupClient(settings.getRollupURLs(), settings.ArbiterCA, genesis)
	r := &traceReader{
		genesis: genesis, nodes: nodes, attests: settings.ProofSystem == Attestation,
		traces: lru.NewCache[[2]protocol.Uint64, fleet.Trace](retainedTraceCount),
	}
	for step := range layout.CountSteps() + 1 {
		r.indexes = append(r.indexes, layout.GetBlockIndex(step))
	}
	return r, err
}

// isAuthoritative reports whether a trace of the nodes confirms a proof. With three or more nodes, every majority
// includes one that an attacker of one host does not control. With fewer, a trace only tells the leaves where to start.
func (r *traceReader) isAuthoritative() bool { return r.attests || r.nodes.CanOutvoteOne() }

// readTraces returns one result for each of jobs, which are of one epoch, and all sealed unless there is only one. A
// result has errContradicted unless the trace starts at the job's pre-root. After the seal, one majority of the nodes
// must also have the job's seal and both ends of a complete trace.
func (r *traceReader) readTraces(ctx context.Context, jobs []Job) []traceResult {
	results := make([]traceResult, len(jobs))
	if r.attests || jobs[0].IsBeforeSeal {
		var reads sync.WaitGroup
		for index, job := range jobs {
			reads.Go(func() { results[index].trace, results[index].err = r.readOutputs(ctx, job) })
		}
		reads.Wait()
		return results
	}
	query := opstack.TraceQuery{Epoch: jobs[0].Epoch, StepSize: protocol.Uint64(r.indexes[1])}
	for _, job := range jobs {
		query.Segments = append(query.Segments, job.Segment)
	}
	traces, err := r.nodes.ListTraces(ctx, query)
	for index, job := range jobs {
		switch {
		case index >= len(traces):
			results[index].err = err
		case traces[index].InputsRoot != job.InputsRoot || traces[index].Boundaries[0].Root != job.PreRoot:
			results[index].err = errContradicted
		default:
			results[index].trace = convertBoundaries(traces[index].Boundaries)
		}
	}
	return results
}

// readOutputs reads a trace block by block, as it must from an OP Stack node or while the blocks arrive.
func (r *traceReader) readOutputs(ctx context.Context, job Job) (fleet.Trace, error) {
	var expected opstack.Transition
	if !job.IsBeforeSeal {
		var err error
		if expected, err = r.nodes.GetTransition(ctx, job.Epoch, job.Segment); err != nil {
			return nil, err
		}
		if expected.PreRoot != job.PreRoot {
			return nil, errContradicted
		}
	}
	isContradicted := func(trace fleet.Trace) bool {
		hasPostRoot := !job.IsBeforeSeal && len(trace) == len(r.indexes)
		return trace[0].Root != job.PreRoot || (hasPostRoot && trace[len(trace)-1].Root != expected.PostRoot)
	}
	key := [2]protocol.Uint64{job.Epoch, job.Segment}
	trace, isRetained := r.traces.Get(key)
	if isRetained && isContradicted(trace) {
		trace = nil
	}
	if len(trace) < len(r.indexes) {
		read := r.readBoundaries
		if job.IsBeforeSeal {
			read = r.readPrefix
		}
		added, err := read(ctx, job, r.indexes[len(trace):])
		if err != nil {
			return nil, err
		}
		trace = slices.Concat(trace, added)
		r.traces.Add(key, trace)
	}
	if isContradicted(trace) {
		return nil, errContradicted
	}
	return trace, nil
}

// readBoundaries returns the boundaries at all ascending block indexes of the job's segment. The first majority can
// include a node that lags or has forked, and then agrees only on a prefix.
func (r *traceReader) readBoundaries(ctx context.Context, job Job, indexes []int) (trace fleet.Trace, _ error) {
	for len(trace) < len(indexes) {
		added, err := r.readPrefix(ctx, job, indexes[len(trace):])
		if err != nil {
			return nil, err
		}
		trace = append(trace, added...)
	}
	return trace, nil
}

// readPrefix is readBoundaries for at least the first of indexes.
func (r *traceReader) readPrefix(ctx context.Context, job Job, indexes []int) (fleet.Trace, error) {
	parent := r.genesis.SegmentEndBlock(job.Epoch, job.Segment) - r.genesis.BlocksPerSegment
	blocks := make([]protocol.Uint64, len(indexes))
	for position, index := range indexes {
		blocks[position] = parent + protocol.Uint64(index)
	}
	boundaries, err := r.nodes.ListBoundaries(ctx, blocks)
	return convertBoundaries(boundaries), err
}

func convertBoundaries(boundaries []opstack.BlockBoundary) fleet.Trace {
	trace := make(fleet.Trace, len(boundaries))
	for index, boundary := range boundaries {
		trace[index] = fleet.Boundary(boundary)
	}
	return trace
}
