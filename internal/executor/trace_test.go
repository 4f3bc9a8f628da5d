package executor

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/internal/harness/rollupproxy"
	"arbiter/internal/opstack"
)

// startForkedNode returns a node that has finalized other inputs and roots from the last block of segment 1.
func (f *fixture) startForkedNode(t *testing.T, nodeURL string) *rollupproxy.Proxy {
	genesis := &f.node.Domain.Genesis
	proxy, err := rollupproxy.Listen(nodeURL, genesis)
	require.NoError(t, err)
	t.Cleanup(proxy.Close)
	proxy.SetFaults(rollupproxy.Faults{ForkBlock: genesis.SegmentEndBlock(f.seal.Epoch, 1), FinalizesFork: true})
	return proxy
}

func (f *fixture) openTraceReader(t *testing.T) *traceReader {
	genesis := &f.node.Domain.Genesis
	reader, err := newTraceReader(&f.config, genesis, fleet.NewLayout(genesis, cost.Model{Total: proofTime}))
	require.NoError(t, err)
	t.Cleanup(reader.nodes.Close)
	return reader
}

func (r *traceReader) readOneTrace(t *testing.T, job Job) (fleet.Trace, error) {
	result := r.readTraces(t.Context(), []Job{job})[0]
	return result.trace, result.err
}

// The nodes replace finalized blocks after rollup promote --accept-data-loss, and when they are rebuilt after a fork.
func TestTraceOfAReplacedChainConfirmsNoJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, f.config.ProofSystem = range []string{Reexecution, Attestation} {
		node := f.startForkedNode(t, f.node.URL)
		f.config.RollupURL = node.URL
		reader, job := f.openTraceReader(t), f.newJob(1)
		trace, err := reader.readOneTrace(t, job.RemoveSeal())
		require.NoError(t, err)
		require.NotEqual(t, f.roots[2], trace[len(trace)-1].Root)

		node.SetFaults(rollupproxy.Faults{})
		trace, err = reader.readOneTrace(t, job)
		require.NoError(t, err)
		require.Equal(t, f.roots[2], trace[len(trace)-1].Root, f.config.ProofSystem)
	}
}

// A stolen node's certificate can fork the rollup. That node then votes for the seal of one honest node, and for the
// roots of the other.
func TestSealAndRootsNeedTheSameMajority(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRollupNodes(t)
	urls := f.config.getRollupURLs()
	for _, hidesTraces := range []bool{false, true} {
		startNode := func(index int, faults rollupproxy.Faults) *rollupproxy.Proxy {
			proxy := f.startForkedNode(t, urls[index])
			faults.HidesTraces = hidesTraces
			proxy.SetFaults(faults)
			return proxy
		}
		fork := rollupproxy.Faults{ForkBlock: f.node.Domain.SegmentEndBlock(f.seal.Epoch, 1), FinalizesFork: true}
		f.config.RollupURL = startNode(0, rollupproxy.Faults{}).URL
		f.config.RollupURLs = []string{startNode(1, fork).URL, startNode(2, rollupproxy.NewLie(fork.ForkBlock)).URL}
		_, err := f.openTraceReader(t).readOneTrace(t, f.newJob(1))
		require.ErrorIs(t, err, opstack.ErrNoMajority)

		// The stolen node's seal and its checkpoints are those of the first node, and its outputs those of the second.
		unforked := startNode(2, rollupproxy.Faults{})
		f.config.RollupURLs[1] = startRouter(t, "rollup_getEpochs", unforked, startNode(2, fork))
		_, err = f.openTraceReader(t).readOneTrace(t, f.newJob(1))
		require.True(t, errors.Is(err, errContradicted) || errors.Is(err, opstack.ErrNoMajority), "%v", err)
	}
}

func (f *fixture) readEpochTraces(t *testing.T) []traceResult {
	return f.openTraceReader(t).readTraces(t.Context(), []Job{f.newJob(0), f.newJob(2), f.newJob(1), f.newJob(0)})
}

func TestTracesOfAnEpochNeedNoOutputsAndEqualThem(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	node := f.startForkedNode(t, f.node.URL)
	f.config.RollupURL = node.URL
	node.SetFaults(rollupproxy.Faults{})
	results := f.readEpochTraces(t)
	require.Zero(t, node.CountOutputs())
	for index, segment := range []int{0, 2, 1, 0} {
		require.NoError(t, results[index].err)
		require.Len(t, results[index].trace, int(f.node.Domain.BlocksPerSegment)+1)
		require.Equal(t, f.roots[segment+1], results[index].trace[f.node.Domain.BlocksPerSegment].Root)
	}
	node.SetFaults(rollupproxy.Faults{HidesTraces: true})
	require.Equal(t, results, f.readEpochTraces(t))
	require.Positive(t, node.CountOutputs())
}

func TestInvalidTraceQueryIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for query, expected := range map[string]int{
		"2?step=1&segment=0": http.StatusOK, "4?step=1&segment=0": http.StatusNotFound,
		"0?step=1&segment=0": http.StatusBadRequest, "18446744073709551615?step=1&segment=0": http.StatusBadRequest,
		"2?step=0&segment=0": http.StatusBadRequest, "2?step=99999&segment=0": http.StatusBadRequest,
		"2?step=1": http.StatusBadRequest, "2?step=1&segment=3": http.StatusBadRequest,
		"2?step=1" + strings.Repeat("&segment=0", opstack.MaxTraceCount+1): http.StatusBadRequest,
	} {
		response, err := http.Get(f.node.URL + opstack.TracePath + query)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, expected, response.StatusCode, query)
	}
}

// startRouter returns the URL of a node that answers one method from matching, and the others from remaining.
func startRouter(t *testing.T, method string, matching, remaining http.Handler) string {
	return startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if bytes.Contains(body, []byte(method)) {
			matching.ServeHTTP(writer, request)
		} else {
			remaining.ServeHTTP(writer, request)
		}
	})
}

// The forked node and one honest node are the first majority for the roots before the fork.
func TestForkedNodeDoesNotShortenATrace(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.addRollupNodes(t)
	urls := f.config.getRollupURLs()
	honest := f.startForkedNode(t, urls[0])
	honest.SetFaults(rollupproxy.Faults{})
	// It answers only reads that start after the fork.
	slowURL := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		request.Body = io.NopCloser(bytes.NewReader(body))
		if bytes.HasPrefix(body, []byte("[")) || len(request.URL.Query()["segment"]) > 1 {
			<-request.Context().Done()
			return
		}
		honest.ServeHTTP(writer, request)
	})
	forked := f.startForkedNode(t, urls[1])
	forked.SetFaults(rollupproxy.NewLie(f.node.Domain.SegmentEndBlock(f.seal.Epoch, 1)))
	f.config.RollupURL, f.config.RollupURLs = slowURL, []string{forked.URL, urls[2]}
	for _, f.config.ProofSystem = range []string{Reexecution, Attestation} {
		result := f.openTraceReader(t).readTraces(t.Context(), []Job{f.newJob(0), f.newJob(1)})[1]
		require.NoError(t, result.err)
		require.Equal(t, f.roots[2], result.trace[len(result.trace)-1].Root)
	}
}
