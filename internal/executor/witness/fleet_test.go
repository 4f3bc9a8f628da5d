package witness

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/coordinator"
	"arbiter/internal/fleet/placement"
	"arbiter/internal/platform/pki"
	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// The test chain has two epochs. Each of their 8 stripes has two segments.
const (
	testEpochCount   = 2
	testSegmentCount = 16
	testLedgerSize   = 16_000 * chain.AccountSize
	testSegmentSize  = 4 * 3000 * chain.TransferSize
	// testOriginSize is one copy of the stripes, with 5% for the trie nodes in the chunks.
	testOriginSize = testEpochCount * (8*testLedgerSize + testSegmentCount*testSegmentSize) * 105 / 100
)

// testFleet is a rollup node, a coordinator and workers' sources, which reach the node and each other over sockets.
type testFleet struct {
	node        *rolluptest.Node
	stopNode    func()
	identity    *pki.Identity
	coordinator *coordinator.Coordinator
	sources     []*Source
}

func newTestFleet(t *testing.T) *testFleet {
	t.Parallel()
	return startTestFleet(t)
}

func startTestFleet(t *testing.T) *testFleet {
	node := rolluptest.NewNode(t, func(genesis *protocol.Genesis) { genesis.BlocksPerEpoch = 4 * testSegmentCount })
	node.Config.Chain.Accounts, node.Config.Chain.TransfersPerBlock = 16_000, 3000
	node.Config.EpochLimit = testEpochCount
	genesis := node.Domain.Genesis
	var err error
	genesis.GenesisRoot, err = node.Config.Chain.ComputeGenesisRoot()
	require.NoError(t, err)
	node.SetGenesis(t, genesis)
	f := &testFleet{node: node, stopNode: node.Start(t)}
	node.WaitForEpoch(t, testEpochCount)
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	files, err := authority.Issue(t.TempDir(), "worker", pki.RoleWorker)
	require.NoError(t, err)
	f.identity, err = files.Load(pki.RoleWorker)
	require.NoError(t, err)
	f.coordinator = f.startCoordinator(t.Context())
	return f
}

func (f *testFleet) startCoordinator(ctx context.Context) *coordinator.Coordinator {
	started := coordinator.New(f.node.Domain, 1)
	go started.Run(ctx, func() placement.Window {
		return placement.Window{FirstEpoch: 1, BlockCount: testEpochCount * 4 * testSegmentCount}
	})
	return started
}

func (f *testFleet) addSource(t *testing.T, changes ...func(*Options)) (_ *Source, stop func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	options := Options{
		Domain: f.node.Domain, URLs: []string{f.node.URL}, IsWorker: true, SlotCount: 1, CacheDirectory: t.TempDir(),
		CacheSize: 1 << 30, CacheEpochs: testEpochCount, Identity: f.identity, PeerListener: listener,
		Logger: slog.New(slog.DiscardHandler), GetRevokedSerials: func() []protocol.Hash { return nil },
	}
	for _, change := range changes {
		change(&options)
	}
	source := NewSource(options)
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { source.Run(ctx) })
	group.Go(func() { source.Follow(ctx, f.coordinator.OpenLink(ctx, "127.0.0.1"), false) })
	t.Cleanup(group.Wait)
	f.sources = append(f.sources, source)
	return source, func() {
		cancel()
		group.Wait()
	}
}

func (f *testFleet) waitForPlacement(t *testing.T, memberCount int) {
	t.Helper()
	waitUntil(t, func() bool {
		status := f.coordinator.GetStatus()
		return status.MemberCount == memberCount && status.MissingObjectCount == 0
	})
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	require.Eventually(t, condition, rolluptest.Timeout, rolluptest.PollInterval)
}

func (f *testFleet) sumReceivedBytes(from placement.Source) (size int64) {
	for _, source := range f.sources {
		size += source.receivedSizes[from].Load()
	}
	return size
}

// requireProofs executes each segment that source holds from the first witness that it yields, and returns their count.
func (f *testFleet) requireProofs(t *testing.T, source *Source) (count int) {
	t.Helper()
	for _, held := range source.GetHoldings().Ranges {
		seal, roots := f.node.GetEpoch(t, held.Epoch)
		for segment := held.Start; segment < held.End; segment++ {
			request := Request{Epoch: held.Epoch, Segment: segment, InputsRoot: seal.InputsRoot, AddWork: func(int) {}}
			witness, err := source.readCache(t.Context(), request, 4)
			require.NoError(t, err)
			postRoot, err := witness.Execute(t.Context(), &f.node.Domain.Genesis, seal, segment, roots[segment])
			require.NoError(t, err)
			require.Equal(t, roots[segment+1], postRoot)
			count++
		}
	}
	return count
}

// corruptCache changes one byte of each chunk and ledger, so that source is a lying holder.
func corruptCache(t *testing.T, source *Source) {
	for epoch := range protocol.Uint64(testEpochCount) {
		for index := range testSegmentCount {
			cached := source.cache.getSegment(getSegment(epoch+1, index))
			for _, stored := range append([]extent{cached.ledger}, cached.chunks...) {
				if stored.size > 0 {
					_, err := stored.file.WriteAt([]byte("wrong"), stored.offset+100)
					require.NoError(t, err)
				}
			}
		}
	}
}

func TestWorkersGetEachObjectFromTheNodeOnce(t *testing.T) {
	f := newTestFleet(t)
	for range 6 {
		f.addSource(t)
	}
	f.waitForPlacement(t, 6)
	count := 0
	for _, source := range f.sources {
		count += f.requireProofs(t, source)
	}
	require.GreaterOrEqual(t, count, (4+2)*testSegmentCount)
	require.Less(t, f.sumReceivedBytes(placement.SourceRollup), int64(testOriginSize)*3/4, "the node compresses")
	require.Greater(t, f.sumReceivedBytes(placement.SourcePeer), int64(testOriginSize))
}

func TestFaultyHolderCostsOneRetry(t *testing.T) {
	for name, breakHolder := range map[string]func(*testing.T, *Source){
		"lying":       corruptCache,
		"unreachable": func(t *testing.T, holder *Source) { require.NoError(t, holder.options.PeerListener.Close()) },
		"empty": func(_ *testing.T, holder *Source) {
			for _, epoch := range []protocol.Uint64{1, 2} {
				_ = holder.cache.getSegment(getSegment(epoch, 0)).ledger.file.Close()
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestFleet(t)
			holder, _ := f.addSource(t)
			f.waitForPlacement(t, 1)
			breakHolder(t, holder)
			added, _ := f.addSource(t)
			f.waitForPlacement(t, 2)
			require.Equal(t, testEpochCount*testSegmentCount, f.requireProofs(t, added))
			require.LessOrEqual(t, f.sumReceivedBytes(placement.SourcePeer), int64(testLedgerSize))
		})
	}
}

func TestCacheKeepsItsLimitAndTheEarliestEpoch(t *testing.T) {
	const maxSize = 3 << 20
	f := newTestFleet(t)
	source, _ := f.addSource(t, func(options *Options) { options.CacheSize = maxSize })
	f.waitForPlacement(t, 1)
	require.LessOrEqual(t, source.cache.getSize(), int64(maxSize))
	require.Equal(t, protocol.Uint64(1), source.GetHoldings().Ranges[0].Epoch)
	require.Positive(t, f.requireProofs(t, source))
	require.Less(t, f.sumReceivedBytes(placement.SourceRollup), int64(2*maxSize))
}

func TestFetchedSegmentComesFromAPeer(t *testing.T) {
	f := newTestFleet(t)
	f.addSource(t)
	f.waitForPlacement(t, 1)
	added, _ := f.addSource(t, func(options *Options) { options.CacheEpochs = 1 })
	f.waitForPlacement(t, 2)
	job := fleet.Job{Epoch: 2, Segment: 5}
	require.False(t, new(added.GetHoldings()).Contains(job))
	added.Fetch(job)
	waitUntil(t, func() bool {
		holdings := added.GetHoldings()
		return holdings.Contains(job) && !holdings.IsFetching
	})
	require.Equal(t, testSegmentCount+1, f.requireProofs(t, added))

	// A task needs no Fetch.
	request := Request{Epoch: 2, Segment: 12, IsBeforeSeal: true, AddWork: func(int) {}}
	_, err := added.readCache(t.Context(), request, 4)
	require.NoError(t, err)
	require.Zero(t, added.receivedSizes[placement.SourceRollup].Load())
}

func TestWorkersObeyTheNextCoordinator(t *testing.T) {
	f := newTestFleet(t)
	ctx, stopFirst := context.WithCancel(t.Context())
	defer stopFirst()
	first := f.coordinator
	f.coordinator = f.startCoordinator(t.Context())
	for range 2 {
		source, _ := f.addSource(t)
		go source.Follow(ctx, first.OpenLink(ctx, "127.0.0.1"), false)
	}
	f.waitForPlacement(t, 2)
	stopFirst()
	added, _ := f.addSource(t)
	f.waitForPlacement(t, 3)
	require.Positive(t, f.requireProofs(t, added))
	require.Zero(t, added.receivedSizes[placement.SourceRollup].Load())
}

func TestPeerPortRefusesOutsidersAndInvalidPaths(t *testing.T) {
	f := newTestFleet(t)
	var isRevoked atomic.Bool
	serial := pki.GetSerial(f.identity.NewClientConfigForRoles().Certificates[0].Leaf)
	source, _ := f.addSource(t, func(options *Options) {
		options.GetRevokedSerials = func() []protocol.Hash {
			if isRevoked.Load() {
				return []protocol.Hash{serial}
			}
			return nil
		}
	})
	f.waitForPlacement(t, 1)
	url := fmt.Sprint("https://", source.options.PeerListener.Addr())
	server := &downloader{client: source.peerClient, urls: []string{url}}
	download := func(path string) error {
		_, err := server.download(t.Context(), object{path, chain.MaxWitnessSize}, func(int, int) {})
		return err
	}
	require.NoError(t, download(chain.FormatChunksPath(1, 0, 1, 4)))
	require.ErrorIs(t, download(chain.FormatLedgerPath(3, 0)), errNotFound)
	for _, path := range []string{
		chain.FormatChunksPath(1, 0, 3, 2), chain.FormatChunksPath(1, 0, 0, 5),
		chain.FormatLedgerPath(1, testSegmentCount),
	} {
		require.ErrorContains(t, download(path), "status 400")
	}
	isRevoked.Store(true)
	require.ErrorContains(t, download(chain.FormatChunksPath(1, 0, 1, 4)), "status 403")
	isRevoked.Store(false)
	authority, err := pki.NewAuthority()
	require.NoError(t, err)
	files, err := authority.Issue(t.TempDir(), "worker", pki.RoleWorker)
	require.NoError(t, err)
	outsider, err := files.Load(pki.RoleWorker)
	require.NoError(t, err)
	server.client = newPeerClient(outsider)
	server.client.Transport.(*http.Transport).TLSClientConfig.VerifyConnection = nil
	require.Error(t, download(chain.FormatChunksPath(1, 0, 1, 4)))
}
