package witness

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet/coordinator"
	"arbiter/internal/platform/clocktest"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// fakeNode is a rollup node in the simulated time of synctest.
type fakeNode struct {
	availability chain.Availability
	// openBody returns nil for status 404.
	openBody func(*http.Request) io.Reader
}

// fakeNodes serves each node at the host that is its index.
type fakeNodes []fakeNode

func (nodes fakeNodes) RoundTrip(request *http.Request) (*http.Response, error) {
	index, err := strconv.Atoi(request.URL.Host)
	var body io.Reader
	if request.URL.Path == chain.AvailabilityPath {
		data, _ := json.Marshal(nodes[index].availability)
		body = bytes.NewReader(data)
	} else if body = nodes[index].openBody(request); body == nil {
		return &http.Response{StatusCode: http.StatusNotFound, Body: http.NoBody}, err
	}
	return &http.Response{StatusCode: http.StatusOK, ContentLength: -1, Body: io.NopCloser(body)}, err
}

// simulateSource gives run a context that ends after an hour.
func simulateSource(t *testing.T, nodes fakeNodes, run func(context.Context, *testing.T, *Source)) {
	clocktest.RunTest(t, func(t *testing.T) {
		options := Options{
			Domain: new(protocol.Domain), CacheDirectory: t.TempDir(), CacheEpochs: 3, SlotCount: 1, CacheSize: 1 << 20,
			Logger: slog.New(slog.DiscardHandler),
		}
		options.Domain.BlocksPerEpoch, options.Domain.BlocksPerSegment = 4, 1
		for index := range nodes {
			options.URLs = append(options.URLs, "http://"+strconv.Itoa(index))
		}
		source := NewSource(options)
		source.downloader.client.Transport = nodes
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		placer := coordinator.New(options.Domain, len(nodes))
		go source.Run(ctx)
		go source.Follow(ctx, placer.OpenLink(ctx, ""), true)
		go placer.Run(ctx, source.GetWindow)
		time.Sleep(2 * pollInterval)
		run(ctx, t, source)
	})
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(buffer []byte) (int, error) { return f(buffer) }

// throttleBody returns ten bytes of body per second.
func throttleBody(request *http.Request, body io.Reader) io.Reader {
	return readerFunc(func(buffer []byte) (int, error) {
		if !service.Sleep(request.Context(), 100*time.Millisecond) {
			return 0, request.Context().Err()
		}
		return body.Read(buffer[:1])
	})
}

var segmentHashes = make([]protocol.Hash, 4)

func openCorrectBody(request *http.Request) io.Reader {
	return openBodyOfChain(request, chain.NewLedger(1))
}

// openBodyOfChain serves a chain whose blocks leave ledger unchanged.
func openBodyOfChain(request *http.Request, ledger chain.Ledger) io.Reader {
	witness := chain.Witness{Bodies: []chain.Body{{Transfers: chain.Transfers{}.Append(9, 0, 0)}}} // No such sender.
	prefix, _ := witness.EncodePrefix()
	witness.Bodies[0].Start = new(chain.BlockStart)
	chunk, _ := rlp.EncodeToBytes(&witness.Bodies[0])
	state, _ := chain.NewGenesisState(nil, len(ledger)/chain.AccountSize, nil, protocol.Amount{})
	manifest := chain.Manifest{Parent: *state.GetHead(), LedgerSize: uint64(len(ledger))}
	if strings.HasSuffix(request.URL.Path, "/1") {
		manifest.Chunks = []chain.ChunkInfo{chain.DescribeChunk(chunk)}
	}
	encodedManifest, _ := rlp.EncodeToBytes(&manifest)
	return bytes.NewReader(map[string][]byte{
		"ledgers": ledger, "chunks": chunk, "manifests": encodedManifest,
		"segment-hashes": protocol.HashesToBytes(segmentHashes), "witnesses": append(prefix, ledger...),
	}[strings.Split(request.URL.Path, "/")[2]])
}

func openNoBody(*http.Request) io.Reader { return nil }

func openEndlessBody(request *http.Request) io.Reader {
	return throttleBody(request, readerFunc(func([]byte) (int, error) { return 1, nil }))
}

var requestNumber atomic.Int64

// hasCorrectWitness makes a request that shares its witness with no other.
func hasCorrectWitness(ctx context.Context, source *Source, isBackground bool) bool {
	request := Request{Epoch: 1, IsBeforeSeal: true, IsBackground: isBackground, AddWork: func(int) {}}
	binary.BigEndian.PutUint64(request.InputsRoot[:], uint64(requestNumber.Add(1)))
	return findCorrectWitness(ctx, source, request)
}

func findCorrectWitness(ctx context.Context, source *Source, request Request) bool {
	for witness, err := range source.ListWitnesses(ctx, request) {
		if err == nil && bytes.Equal(witness.Ledger, chain.NewLedger(1)) {
			return true
		}
	}
	return false
}

func requireWitnessWithin(ctx context.Context, t *testing.T, source *Source, limit time.Duration) {
	t.Helper()
	startTime := time.Now()
	require.True(t, hasCorrectWitness(ctx, source, false))
	require.LessOrEqual(t, time.Since(startTime), limit)
}

var threeSegments = chain.Availability{HeadBlock: 3, WitnessSize: 86 << 20}

func TestWrongLedgerIsReplacedFromAnotherNode(t *testing.T) {
	for _, size := range []int{1, chain.AccountSize} { // A partial account, and a wrong one.
		openWrongLedger := func(request *http.Request) io.Reader {
			if strings.HasPrefix(request.URL.Path, "/v2/ledgers/") {
				return strings.NewReader(strings.Repeat("1", size))
			}
			return openCorrectBody(request)
		}
		nodes := fakeNodes{
			{threeSegments, openWrongLedger}, {threeSegments, openWrongLedger}, {threeSegments, openCorrectBody},
		}
		simulateSource(t, nodes, func(ctx context.Context, t *testing.T, source *Source) {
			time.Sleep(time.Second)
			require.Equal(t, 3, source.CountCachedSegments())
			requireWitnessWithin(ctx, t, source, 0)
		})
	}
}

func TestOneNodeWithAMatchingManifestDoesNotSpoilTheCache(t *testing.T) {
	openOtherChain := func(request *http.Request) io.Reader { return openBodyOfChain(request, chain.NewLedger(2)) }
	for wrongIndex := range 3 {
		nodes := slices.Repeat(fakeNodes{{threeSegments, openCorrectBody}}, 3)
		nodes[wrongIndex].openBody = openOtherChain
		simulateSource(t, nodes, func(ctx context.Context, t *testing.T, source *Source) {
			time.Sleep(time.Second)
			for index := range 3 {
				witness, err := source.cache.buildWitness(ctx, getSegment(1, index), 1, func(int) {})
				require.NoError(t, err)
				require.Equal(t, chain.NewLedger(1), witness.Ledger)
			}
		})
	}
}

func TestCacheThatATaskRejectsIsObtainedAgain(t *testing.T) {
	var isRepaired atomic.Bool
	openBody := func(request *http.Request) io.Reader {
		if isRepaired.Load() {
			return openCorrectBody(request)
		}
		return openBodyOfChain(request, chain.NewLedger(2))
	}
	simulateSource(t, fakeNodes{{threeSegments, openBody}}, func(ctx context.Context, t *testing.T, source *Source) {
		time.Sleep(time.Second)
		isRepaired.Store(true)
		requireWitnessWithin(ctx, t, source, 0)
		time.Sleep(time.Second)
		witness, err := source.cache.buildWitness(ctx, getSegment(1, 2), 1, func(int) {})
		require.NoError(t, err)
		require.Equal(t, chain.NewLedger(1), witness.Ledger)
	})
}

func TestOneNodeDoesNotSelectWhatIsPrefetched(t *testing.T) {
	for _, invented := range []chain.Availability{{HeadBlock: 1000}, {ResolvedEpoch: 1000}, {}} {
		correct := fakeNode{threeSegments, openCorrectBody}
		nodes := fakeNodes{correct, correct, {invented, openCorrectBody}}
		simulateSource(t, nodes, func(_ context.Context, t *testing.T, source *Source) {
			time.Sleep(time.Second)
			require.Equal(t, 3, source.CountCachedSegments())
		})
	}
}

func TestEndlessSegmentBlocksNeitherAJobNorThePrefetch(t *testing.T) {
	openEndlessSegment := func(request *http.Request) io.Reader {
		if strings.HasPrefix(request.URL.Path, "/v2/chunks/") {
			return openEndlessBody(request)
		}
		return openCorrectBody(request)
	}
	nodes := fakeNodes{{threeSegments, openEndlessSegment}, {threeSegments, openCorrectBody}}
	simulateSource(t, nodes, func(ctx context.Context, t *testing.T, source *Source) {
		requireWitnessWithin(ctx, t, source, time.Second)
		time.Sleep(4 * time.Second)
		require.Equal(t, 3, source.CountCachedSegments())
	})
}

func TestEndlessWitnessDelaysOnlyTheFirstJobs(t *testing.T) {
	fullSize := chain.Availability{WitnessSize: threeSegments.WitnessSize}
	nodes := fakeNodes{{fullSize, openEndlessBody}, {fullSize, openCorrectBody}}
	simulateSource(t, nodes, func(ctx context.Context, t *testing.T, source *Source) {
		startTime := time.Now()
		runConcurrentJobs(ctx, t, source, 8)
		require.Less(t, time.Since(startTime), 4*time.Second)
		requireWitnessWithin(ctx, t, source, 0)
	})
}

func runConcurrentJobs(ctx context.Context, t *testing.T, source *Source, jobCount int) {
	var jobs sync.WaitGroup
	for range jobCount {
		jobs.Go(func() { assert.True(t, hasCorrectWitness(ctx, source, false)) })
	}
	jobs.Wait()
}

func TestWrongWitnessFollowedByAnEndlessOneBlocksNoJob(t *testing.T) {
	var hasAnswered atomic.Bool
	openBody := func(request *http.Request) io.Reader {
		if hasAnswered.Swap(true) {
			return openEndlessBody(request)
		}
		return strings.NewReader("wrong")
	}
	nodes := fakeNodes{{openBody: openNoBody}, {openBody: openBody}, {openBody: openCorrectBody}}
	simulateSource(t, nodes, func(ctx context.Context, t *testing.T, source *Source) {
		requireWitnessWithin(ctx, t, source, 4*time.Second)
	})
}

func TestLaggingNodeIsAskedAgainBesideAnEndlessResponse(t *testing.T) {
	var hasData atomic.Bool
	openBody := func(request *http.Request) io.Reader {
		if !hasData.Load() {
			return nil
		}
		return openCorrectBody(request)
	}
	nodes := fakeNodes{{openBody: openBody}, {openBody: openEndlessBody}}
	simulateSource(t, nodes, func(ctx context.Context, t *testing.T, source *Source) {
		time.AfterFunc(time.Minute, func() { hasData.Store(true) })
		requireWitnessWithin(ctx, t, source, time.Minute+time.Second)

		hasData.Store(false)
		time.AfterFunc(time.Second, func() { hasData.Store(true) })
		seal := protocol.Seal{Epoch: 1, InputsRoot: chain.ComputeInputsRoot(segmentHashes)}
		hashes, err := source.GetSealedHashes(ctx, seal)
		require.NoError(t, err)
		require.Equal(t, segmentHashes, hashes)
	})
}

func TestBackgroundRequestDoesNotWaitForASlowMinority(t *testing.T) {
	nodes := fakeNodes{{openBody: openNoBody}, {openBody: openNoBody}, {openBody: openEndlessBody}}
	simulateSource(t, nodes, func(ctx context.Context, t *testing.T, source *Source) {
		startTime := time.Now()
		require.False(t, hasCorrectWitness(ctx, source, true))
		require.Less(t, time.Since(startTime), 10*time.Second)
	})
}

func TestSlowOnlyNodeSuppliesBackgroundRequestsAndThePrefetch(t *testing.T) {
	openSlowBody := func(request *http.Request) io.Reader { return throttleBody(request, openCorrectBody(request)) }
	nodes := fakeNodes{{threeSegments, openSlowBody}}
	simulateSource(t, nodes, func(ctx context.Context, t *testing.T, source *Source) {
		assert.True(t, hasCorrectWitness(ctx, source, true))
		time.Sleep(5 * time.Minute)
		assert.Equal(t, 3, source.CountCachedSegments())
	})
}

func TestSlowLinkFinishesItsDownloadsWithFewFurtherOnes(t *testing.T) {
	const jobCount = 20
	var requestCount atomic.Int64
	slow := fakeNode{chain.Availability{WitnessSize: threeSegments.WitnessSize}, func(request *http.Request) io.Reader {
		requestCount.Add(1)
		return throttleBody(request, openCorrectBody(request))
	}}
	simulateSource(t, fakeNodes{slow, slow, slow}, func(ctx context.Context, t *testing.T, source *Source) {
		// Each download takes more than 25 s, and further ones start after 3 s and 13 s.
		counts := make(chan int64, 1)
		time.AfterFunc(20*time.Second, func() { counts <- requestCount.Load() })
		runConcurrentJobs(ctx, t, source, jobCount)
		require.EqualValues(t, jobCount+2, <-counts)
	})
}

func TestWitnessWithTooManyValuesIsNotDecoded(t *testing.T) {
	data, err := (&chain.Witness{Nodes: make([][]byte, 100_000)}).EncodePrefix()
	require.NoError(t, err)
	data = append(data, chain.NewLedger(1)...)
	nodes := fakeNodes{{openBody: func(*http.Request) io.Reader { return bytes.NewReader(data) }}}
	simulateSource(t, nodes, func(ctx context.Context, t *testing.T, source *Source) {
		require.False(t, hasCorrectWitness(ctx, source, false))
	})
}
