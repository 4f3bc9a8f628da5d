package opstack

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/protocol"
)

const (
	// TracePath and an epoch are the reference rollup's route for a TraceQuery. The response is the epoch's inputs
	// root, and then the root and the parent hash of each of TraceQuery.ListBlocks.
	TracePath = "/v1/traces/"
	// MaxTraceCount limits the segments of a TraceQuery.
	MaxTraceCount = 64
	// MaxTraceSteps limits the steps of each segment.
	MaxTraceSteps = 64
	// BoundarySize is the length of a BlockBoundary in a response.
	BoundarySize = 2 * common.HashLength
)

// TraceQuery selects segments of a complete epoch. A segment's trace has the boundary before it, and those after each
// StepSize blocks and after its last block.
type TraceQuery struct {
	Epoch    protocol.Uint64
	Segments []protocol.Uint64
	StepSize protocol.Uint64
}

// SealedTrace is the trace of a segment, and the inputs root of its epoch on the same chain.
type SealedTrace struct {
	InputsRoot protocol.Hash
	Boundaries []BlockBoundary
}

// ParseTraceQuery returns the valid query that the rest of a path after TracePath and the URL's parameters state.
func ParseTraceQuery(genesis *protocol.Genesis, epoch string, parameters url.Values) (q TraceQuery, err error) {
	parse := func(name, text string, minValue, maxValue protocol.Uint64) protocol.Uint64 {
		value, parseErr := strconv.ParseUint(text, 10, 64)
		if err == nil && (parseErr != nil || value < uint64(minValue) || value > uint64(maxValue)) {
			err = fmt.Errorf("%s is %.32q, expected a decimal number from %d to %d", name, text, minValue, maxValue)
		}
		return protocol.Uint64(value)
	}
	if count := len(parameters["segment"]); count == 0 || count > MaxTraceCount {
		return q, fmt.Errorf("the query has %d segments, expected 1 to %d", count, MaxTraceCount)
	}
	blockCount := genesis.BlocksPerSegment
	q.Epoch = parse("epoch", epoch, 1, countCompleteEpochs(genesis, ^protocol.Uint64(0)))
	q.StepSize = parse("step", parameters.Get("step"), (blockCount+MaxTraceSteps-1)/MaxTraceSteps, blockCount)
	for _, segment := range parameters["segment"] {
		q.Segments = append(q.Segments, parse("segment", segment, 0, protocol.Uint64(genesis.SegmentCount()-1)))
	}
	return q, err
}

// ListBlocks returns the blocks of each segment's trace, one segment after the other.
func (q TraceQuery) ListBlocks(genesis *protocol.Genesis) (blocks []protocol.Uint64) {
	for _, segment := range q.Segments {
		lastBlock := genesis.SegmentEndBlock(q.Epoch, segment)
		for block := lastBlock - genesis.BlocksPerSegment; block < lastBlock; block += q.StepSize {
			blocks = append(blocks, block)
		}
		blocks = append(blocks, lastBlock)
	}
	return blocks
}

// ListTraces returns the traces of the first segments of query, and an error unless that is all. One majority of the
// nodes has each trace together with its inputs root. It needs the reference rollup.
func (c *Client) ListTraces(ctx context.Context, query TraceQuery) (traces []SealedTrace, _ error) {
	isEqual := func(a, b SealedTrace) bool {
		return a.InputsRoot == b.InputsRoot && slices.Equal(a.Boundaries, b.Boundaries)
	}
	// The first majority can include a node that has forked, and then agrees only on a prefix.
	for len(traces) < len(query.Segments) {
		rest := query
		rest.Segments = query.Segments[len(traces):]
		added, err := QueryMajorityList(ctx, c, isEqual, func(ctx context.Context, node *Node) ([]SealedTrace, error) {
			return node.listTraces(ctx, rest)
		})
		if err != nil {
			return traces, err
		}
		traces = append(traces, added...)
	}
	return traces, nil
}

func (n *Node) listTraces(ctx context.Context, query TraceQuery) ([]SealedTrace, error) {
	blocks := query.ListBlocks(n.genesis)
	body := make([]byte, common.HashLength+len(blocks)*BoundarySize)
	err := n.sendRequest(ctx, "rollup_traces", func(ctx context.Context, _ *rpc.Client) error {
		return n.downloadTraces(ctx, query, body)
	})
	if isMethodRefused(err) {
		return n.assembleTraces(ctx, query)
	}
	if err != nil {
		return nil, n.wrapError(TracePath, err)
	}
	boundaries := make([]BlockBoundary, len(blocks))
	for index := range boundaries {
		encoded := body[common.HashLength+index*BoundarySize:]
		boundaries[index].Root = protocol.Hash(encoded)
		boundaries[index].ParentHash = protocol.Hash(encoded[common.HashLength:])
	}
	var traces []SealedTrace
	for trace := range slices.Chunk(boundaries, len(blocks)/len(query.Segments)) {
		traces = append(traces, SealedTrace{InputsRoot: protocol.Hash(body), Boundaries: trace})
	}
	return traces, nil
}

// downloadTraces fills body.
func (n *Node) downloadTraces(ctx context.Context, query TraceQuery, body []byte) error {
	address, err := url.Parse(n.url)
	if err != nil {
		return err
	}
	parameters := address.Query()
	parameters.Set("step", strconv.FormatUint(uint64(query.StepSize), 10))
	for _, segment := range query.Segments {
		parameters.Add("segment", strconv.FormatUint(uint64(segment), 10))
	}
	address = address.JoinPath(TracePath, strconv.FormatUint(uint64(query.Epoch), 10))
	address.RawQuery = parameters.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address.String(), nil)
	if err != nil {
		return err
	}
	response, err := (&http.Client{Transport: limitedTransport{n.transport}}).Do(request)
	if err != nil {
		return cmp.Or(errors.Unwrap(err), err) // The wrapper holds the URL, with its credentials.
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return rpc.HTTPError{StatusCode: response.StatusCode, Status: response.Status}
	}
	_, err = io.ReadFull(response.Body, body)
	return err
}

// assembleTraces is listTraces for a node that lacks TracePath or the data, which takes one call for each block.
func (n *Node) assembleTraces(ctx context.Context, query TraceQuery) (traces []SealedTrace, _ error) {
	epochs, err := n.listEpochs(ctx, query.Epoch, 1)
	if len(epochs) == 0 {
		return nil, cmp.Or(err, fmt.Errorf("%w: epoch %d is incomplete", ErrLagging, query.Epoch))
	}
	allBlocks := query.ListBlocks(n.genesis)
	checkpoints := protocol.BytesToHashes(epochs[0].Checkpoints)
	for blocks := range slices.Chunk(allBlocks, len(allBlocks)/len(query.Segments)) {
		boundaries, err := n.listBoundaries(ctx, blocks)
		if err != nil {
			return nil, err
		}
		if len(boundaries) < len(blocks) || boundaries[len(blocks)-1].Root != checkpoints[query.Segments[len(traces)]] {
			return nil, fmt.Errorf("%w: the outputs of %s contradict its epoch %d", ErrHistoryChanged, n, query.Epoch)
		}
		traces = append(traces, SealedTrace{InputsRoot: epochs[0].InputsRoot, Boundaries: boundaries})
	}
	return traces, nil
}
