package executor

import (
	"context"
	"slices"

	"github.com/ethereum/go-ethereum/common/lru"

	"arbiter/internal/fleet"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// retainedTraceCount holds two of the longest epochs, because a trace from before the seal must last until the seal.
const retainedTraceCount = 2 * protocol.MaxSegmentCount

// traceSource is the methods of traceReader that the queue uses.
type traceSource interface {
	readTrace(ctx context.Context, job Job) (fleet.Trace, error)
	isAuthoritative() bool
}

// traceReader reads what a majority of the executor's rollup nodes has finalized. It is safe for concurrent use.
type traceReader struct {
	genesis *protocol.Genesis
	nodes   *opstack.Client
	// attests means that receipts state the nodes' word, whatever their number, and that the seal is no input.
	attests bool
	// indexes are the block indexes of a complete trace.
	indexes []int
	// traces holds what has been read, by epoch and segment. An operator can replace finalized blocks, so it only
	// saves reads: each job with a seal has the nodes confirm the ends of its trace again.
	traces *lru.Cache[[2]protocol.Uint64, fleet.Trace]
}

func newTraceReader(settings *Config, genesis *protocol.Genesis, layout fleet.Layout) (*traceReader, error) {
	nodes, err := opstack.NewFailoverClient(settings.getRollupURLs(), genesis)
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
// includes one that a thief of one host does not control. With fewer, a trace only tells the leaves where to start.
func (r *traceReader) isAuthoritative() bool { return r.attests || r.nodes.CanOutvoteOne() }

// readTrace returns the finalized part of a job's trace. It returns errContradicted unless that starts at the job's
// pre-root. After the seal, one majority of the nodes must also have the job's seal and both ends of a complete trace.
func (r *traceReader) readTrace(ctx context.Context, job Job) (fleet.Trace, error) {
	var expected opstack.Transition
	if !job.IsBeforeSeal {
		var err error
		if expected, err = r.nodes.GetTransition(ctx, job.Epoch, job.Segment, !r.attests); err != nil {
			return nil, err
		}
		if expected.PreRoot != job.PreRoot || (!r.attests && expected.InputsRoot != job.InputsRoot) {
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
func (r *traceReader) readPrefix(ctx context.Context, job Job, indexes []int) (trace fleet.Trace, err error) {
	parent := r.genesis.SegmentEndBlock(job.Epoch, job.Segment) - r.genesis.BlocksPerSegment
	blocks := make([]protocol.Uint64, len(indexes))
	for position, index := range indexes {
		blocks[position] = parent + protocol.Uint64(index)
	}
	boundaries, err := r.nodes.ListBoundaries(ctx, blocks)
	for _, boundary := range boundaries {
		trace = append(trace, fleet.Boundary(boundary))
	}
	return trace, err
}
