package executor

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/cost"
	"arbiter/internal/harness/rollupproxy"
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

// The nodes replace finalized blocks after rollup promote --accept-data-loss, and when they are rebuilt after a fork.
func TestTraceOfAReplacedChainConfirmsNoJob(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, f.config.ProofSystem = range []string{Reexecution, Attestation} {
		node := f.startForkedNode(t, f.node.URL)
		f.config.RollupURL = node.URL
		reader, job := f.openTraceReader(t), f.newJob(1)
		trace, err := reader.readTrace(t.Context(), job.RemoveSeal())
		require.NoError(t, err)
		require.NotEqual(t, f.roots[2], trace[len(trace)-1].Root)

		node.SetFaults(rollupproxy.Faults{})
		trace, err = reader.readTrace(t.Context(), job)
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
	startNode := func(nodeURL string, faults rollupproxy.Faults) http.Handler {
		proxy := f.startForkedNode(t, nodeURL)
		proxy.SetFaults(faults)
		return proxy
	}
	urls := f.config.getRollupURLs()
	// The node with the job's seal is too slow for the majority of the trace.
	f.config.RollupURL = startRouter(t, "optimism_syncStatus",
		startNode(urls[0], rollupproxy.Faults{IsSilent: true}), startNode(urls[0], rollupproxy.Faults{}))
	stolenURL := startRouter(t, "rollup_getEpochs",
		startNode(urls[2], rollupproxy.Faults{}), f.startForkedNode(t, urls[2]))
	f.config.RollupURLs = []string{f.startForkedNode(t, urls[1]).URL, stolenURL}
	_, err := f.openTraceReader(t).readTrace(t.Context(), f.newJob(1))
	require.ErrorIs(t, err, errContradicted)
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
		if bytes.HasPrefix(body, []byte("[")) {
			<-request.Context().Done()
			return
		}
		honest.ServeHTTP(writer, request)
	})
	f.config.RollupURL, f.config.RollupURLs = slowURL, []string{f.startForkedNode(t, urls[1]).URL, urls[2]}
	for _, f.config.ProofSystem = range []string{Reexecution, Attestation} {
		trace, err := f.openTraceReader(t).readTrace(t.Context(), f.newJob(1))
		require.NoError(t, err)
		require.Equal(t, f.roots[2], trace[len(trace)-1].Root)
	}
}
