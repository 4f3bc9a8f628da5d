package executor

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"

	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// newLargeFixture returns a fixture whose witnesses are large enough to be prefetched.
func newLargeFixture(t *testing.T) *fixture {
	t.Parallel()
	node := rolluptest.NewNode(t, func(genesis *protocol.Genesis) { genesis.BlocksPerEpoch = 32 })
	node.Config.Chain.Accounts = 20_000
	node.Config.Chain.TransfersPerBlock = 2500
	genesis := node.Domain.Genesis
	var err error
	genesis.GenesisRoot, err = node.Config.Chain.ComputeGenesisRoot()
	require.NoError(t, err)
	node.SetGenesis(t, genesis)
	return attachFixture(t, node)
}

// startProxy returns the URL of a proxy of the rollup node that passes the bodies under pathPrefix through change.
func (f *fixture) startProxy(t *testing.T, pathPrefix string, change func(*http.Response) io.Reader) string {
	return startProxyOf(t, f.node.URL, pathPrefix, change)
}

func startProxyOf(t *testing.T, nodeURL, pathPrefix string, change func(*http.Response) io.Reader) string {
	target, err := url.Parse(nodeURL)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.FlushInterval = -1
	proxy.ModifyResponse = func(response *http.Response) error {
		if strings.HasPrefix(response.Request.URL.Path, pathPrefix) {
			response.Body = struct {
				io.Reader
				io.Closer
			}{change(response), response.Body}
		}
		return nil
	}
	return startServer(t, proxy.ServeHTTP)
}

func startServer(t *testing.T, handle http.HandlerFunc) string {
	server := httptest.NewServer(handle)
	t.Cleanup(server.Close)
	return server.URL
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

func corruptBody(response *http.Response) io.Reader {
	data, _ := io.ReadAll(response.Body)
	if len(data) > 0 {
		data[len(data)-1]++
	}
	return strings.NewReader(string(data))
}

func (f *fixture) requireProof(t *testing.T, segment protocol.Uint64) {
	t.Helper()
	outcome := f.proveInSession(t, f.newJob(segment))
	require.NoError(t, outcome.Err)
	require.Equal(t, f.roots[segment+1], outcome.PostRoot)
}

func TestPrefetchedEpochsAreProvedWithoutARollupNode(t *testing.T) {
	f := newLargeFixture(t)
	f.config.CacheEpochs = 2
	f.startExecutor(t).waitForGauge(t, "arbiter_executor_cached_segments", 16)
	f.requireProof(t, 0) // It loads the epoch's segment hashes, unless the prefetch has.
	f.stopNode()
	require.Eventually(t, func() bool { return f.runtime.CheckReadiness() != nil },
		rolluptest.Timeout, rolluptest.PollInterval)
	for segment := range protocol.Uint64(8) {
		f.requireProof(t, segment)
	}
	for _, change := range []func(*Job){func(j *Job) { j.PreRoot[0]++ }, func(j *Job) { j.InputsRoot[0]++ }} {
		job := f.newJob(5)
		change(&job)
		_, err := f.client.Prove(t.Context(), job)
		require.ErrorIs(t, err, ErrRefused)
	}
}

// newWrongNodeFixture returns a fixture whose first rollup node corrupts every large object.
func newWrongNodeFixture(t *testing.T) *fixture {
	f := newLargeFixture(t)
	f.config.CacheEpochs = 2
	f.config.RollupURL = f.startProxy(t, "/", func(response *http.Response) io.Reader {
		if response.ContentLength >= 0 && response.ContentLength < 1000 {
			return response.Body
		}
		return corruptBody(response)
	})
	f.config.RollupURLs = []string{f.node.URL}
	return f
}

func TestWrongNodeDoesNotSpoilTheCache(t *testing.T) {
	f := newWrongNodeFixture(t)
	f.startExecutor(t).waitForGauge(t, "arbiter_executor_cached_segments", 16)
	f.stopNode()
	f.requireProof(t, 4)
}

func TestDownloadResumesAfterEachInterruption(t *testing.T) {
	f := newLargeFixture(t)
	f.config.RollupURL = f.startProxy(t, "/v1/witnesses", func(response *http.Response) io.Reader {
		if response.ContentLength <= 100_000 {
			return response.Body
		}
		return io.MultiReader(io.LimitReader(response.Body, 100_000), iotest.ErrReader(context.Canceled))
	})
	f.startExecutor(t).requireProof(t, 3)
}

func TestDownloadLeavesSilentAndStalledNodes(t *testing.T) {
	f := newLargeFixture(t)
	var lastRange atomic.Value
	f.config.RollupURL = startServer(t, func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body) // Only then does the server notice a closed connection.
		<-request.Context().Done()
	})
	f.config.RollupURLs = []string{
		f.startProxy(t, "/v1/witnesses", func(response *http.Response) io.Reader {
			return io.MultiReader(io.LimitReader(response.Body, 1000), readerFunc(func([]byte) (int, error) {
				<-response.Request.Context().Done()
				return 0, context.Canceled
			}))
		}),
		f.startProxy(t, "/v1/witnesses", func(response *http.Response) io.Reader {
			if response.Request.Header.Get("Range") == "" {
				<-response.Request.Context().Done() // This node must not answer ahead of the stalling one.
				return response.Body
			}
			lastRange.Store(response.Request.Header.Get("Range"))
			return response.Body
		}),
	}
	f.startExecutor(t).requireProof(t, 3)
	require.Equal(t, "bytes=1000-", lastRange.Load())
}

func TestProgressRisesOnlyWithWork(t *testing.T) {
	f := newLargeFixture(t)
	release, releaseNode := context.WithCancel(t.Context())
	defer releaseNode()
	f.config.ProofCost = maxProofCost
	f.config.RollupURL = f.startProxy(t, "/v1/witnesses", func(response *http.Response) io.Reader {
		<-release.Done()
		return response.Body
	})
	ctx, cancel := context.WithCancel(t.Context())
	var stuck, proving []Progress
	recordProgress := func(progress Progress) {
		if release.Err() == nil {
			stuck = append(stuck, progress)
		} else if progress.Stage == StageProving {
			proving = append(proving, progress)
		}
		if len(stuck) == 2 {
			releaseNode()
		}
		if len(proving) > 0 && progress.Work > proving[0].Work {
			cancel()
		}
	}
	_, err := f.startExecutor(t).client.ProveWithOptions(ctx, f.newJob(0), ProveOptions{OnProgress: recordProgress})
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, []Progress{{Stage: StageFetching}, {Stage: StageFetching}}, stuck)
}

func TestUnusableNodeIsReportedWithoutItsAPIKey(t *testing.T) {
	const apiKey = "0123456789abcdef"
	f := newFixture(t)
	closing := startServer(t, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	echoing := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		http.Error(writer, request.URL.String(), http.StatusForbidden)
	})
	f.config.RollupURL = closing + "/" + apiKey
	f.config.RollupURLs = []string{echoing + "?key=" + apiKey}
	_, err := f.startExecutor(t).client.Prove(t.Context(), f.newJob(0))
	require.ErrorIs(t, err, ErrNoData)
	require.NotContains(t, err.Error(), apiKey)
	require.Eventually(t, func() bool { return strings.Contains(f.runtime.CheckReadiness().Error(), "status 403") },
		rolluptest.Timeout, rolluptest.PollInterval)
	info, err := f.client.GetInfo(t.Context())
	require.NoError(t, err)
	require.Contains(t, info.NotReadyReason, "no rollup node is usable")
	require.NotContains(t, info.NotReadyReason+f.runtime.CheckReadiness().Error(), apiKey)
}

func TestPrefetchLeavesTheFirstNodeOnlyAfterAFailure(t *testing.T) {
	t.Parallel()
	failedPath := chain.FormatChunksPath(2, 6, 0, 4)
	for statusCode, expectedPaths := range map[int][]string{
		http.StatusNotFound:   {failedPath},
		http.StatusBadGateway: {failedPath, chain.FormatChunksPath(2, 7, 0, 4)},
	} {
		t.Run(http.StatusText(statusCode), func(t *testing.T) {
			f := newLargeFixture(t)
			f.config.CacheEpochs = 2
			f.config.RollupURL = f.startProxy(t, failedPath, func(response *http.Response) io.Reader {
				response.StatusCode = statusCode
				return response.Body
			})
			var secondNodePaths sync.Map
			f.config.RollupURLs = []string{f.startProxy(t, "/v2/chunks/", func(response *http.Response) io.Reader {
				secondNodePaths.Store(response.Request.URL.Path, true)
				return response.Body
			})}
			f.startExecutor(t).waitForGauge(t, "arbiter_executor_cached_segments", 16)
			require.ElementsMatch(t, expectedPaths, slices.Collect(maps.Keys(maps.Collect(secondNodePaths.Range))))
		})
	}
}

func TestMalformedTrieNodeUnderAJobsPreRootIsRefused(t *testing.T) {
	f := newFixture(t)
	witness := f.node.GetWitness(t, f.seal.Epoch, 1)
	witness.Nodes = [][]byte{[]byte("not a trie node")}
	witness.Parent.AccountsRoot = crypto.Keccak256Hash(witness.Nodes[0])
	body, err := witness.EncodePrefix()
	require.NoError(t, err)
	f.config.RollupURL = startServer(t, func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = writer.Write(slices.Concat(body, witness.Ledger))
	})
	_, err = f.startExecutor(t).client.Prove(t.Context(), f.newJob(1))
	require.ErrorIs(t, err, ErrRefused)
}
