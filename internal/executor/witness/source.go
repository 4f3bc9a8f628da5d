// Package witness supplies the tasks of an executor or a worker with the data of segments.
//
// A Source fills its cache as package placement orders, from peers and rollup nodes, and checks each chunk against the
// nodes' manifest. A task whose segment is small, or is not cached in time, downloads its whole witness from a node.
// Nothing that a Source returns is trusted: the task verifies each witness against the job's seal and pre-root.
package witness

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"gocloud.dev/blob"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"arbiter/internal/fleet"
	"arbiter/internal/fleet/placement"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/internal/wire/httpconn"
	"arbiter/protocol"
)

// sealedHashesTimeout ends the wait for a node's segment hashes while no other node has them.
const sealedHashesTimeout = 30 * time.Second

// workerDownloadCount limits a worker's downloads of whole witnesses. 1,000 workers that start all their tasks at once
// then stay within the connection limits of three rollup nodes.
const workerDownloadCount = 2

// Options configures a Source.
type Options struct {
	Domain *protocol.Domain
	// URLs are those of the rollup nodes, the preferred one first.
	URLs []string
	// TLS verifies those with https.
	TLS *tls.Config
	// IsWorker is set in a process without a placer. It polls the nodes rarely, and treats none of them as local.
	IsWorker bool
	// SlotCount weights the source's share of the stripes. That many witnesses stay in memory briefly after their use.
	SlotCount int
	// CacheDirectory holds the cache's unlinked files, which have at most CacheSize bytes.
	CacheDirectory string
	CacheSize      int64
	// CacheEpochs is the number of unresolved epochs whose stripes the source may hold. 0 disables the cache.
	CacheEpochs int
	// Identity authenticates the source to its peers.
	Identity *pki.Identity
	// GetRevokedSerials lists the certificates that PeerListener refuses.
	GetRevokedSerials func() []protocol.Hash
	// PeerListener is optional. Run serves the cache there, and closes it.
	PeerListener net.Listener
	// Store is optional. It replaces the peers among the sources that have one. Run closes it.
	Store *blob.Bucket
	// Arbiter is optional. Without it, the rollup nodes say which epochs are resolved.
	Arbiter Arbiter
	Logger  *slog.Logger
}

// Request names the witness of one task.
type Request struct {
	Epoch, Segment protocol.Uint64
	// InputsRoot is the epoch's seal, unless IsBeforeSeal is set.
	InputsRoot protocol.Hash
	// IsBeforeSeal omits the segment hashes, which exist only once the epoch is complete.
	IsBeforeSeal bool
	// BlockCount is how many of the segment's first blocks a request before the seal needs. 0 means all.
	BlockCount int
	// IsBackground limits the request to the bandwidth that other requests leave.
	IsBackground bool
	// AddWork receives the size of each piece of data that the request obtains.
	AddWork func(size int)
}

// Source is safe for concurrent use.
type Source struct {
	options        Options
	layout         placement.Layout
	startTime      time.Time
	downloader     *downloader
	peerClient     *http.Client
	peerPort       int
	countBusySlots func() int
	// sortedNodes is nodes in an order that all members share.
	nodes, sortedNodes []*node
	cache              *cache
	shared             sharedWitnesses
	// urgentCount is the number of running downloads for foreground requests. No other starts while it is positive.
	urgentCount                 atomic.Int64
	backgroundSlot, workerSlots *semaphore.Weighted
	// receivedSizes is indexed by placement.Source.
	receivedSizes [placement.SourceStore + 1]atomic.Int64
	sentSize      atomic.Int64
	// slowCount is the number of doublings of a transfer's timeouts.
	slowCount atomic.Int64
	warnings  rate.Sometimes
	// lastHedge is the last transfer that reserveHedge has admitted.
	lastHedge atomic.Pointer[transfer]
	// lastSealed is the last result of GetSealedHashes.
	lastSealed atomic.Pointer[sealedHashes]
	// resolvedEpoch is the arbiter's last answer, or nil.
	resolvedEpoch atomic.Pointer[protocol.Uint64]
	holdings      atomic.Pointer[fleet.Holdings]
	// ordered has a value if the member may have a new transfer.
	ordered chan struct{}

	mutex  sync.Mutex
	member member
}

// NewSource returns a source that caches nothing until Run and Follow are called.
func NewSource(options Options) *Source {
	transport := httpconn.NewTransport()
	transport.Proxy = nil
	transport.TLSClientConfig = options.TLS.Clone()
	transport.MaxIdleConnsPerHost = 64
	transport.DisableCompression = true
	client := &http.Client{Transport: transport}
	layout := placement.NewLayout(&options.Domain.Genesis)
	s := &Source{
		options: options, layout: layout, startTime: time.Now(), ordered: make(chan struct{}, 1),
		downloader: &downloader{client: client, urls: options.URLs}, peerClient: newPeerClient(options.Identity),
		backgroundSlot: semaphore.NewWeighted(1), workerSlots: semaphore.NewWeighted(workerDownloadCount),
		warnings:       rate.Sometimes{Interval: warningInterval},
		countBusySlots: func() int { return 0 },
		cache: &cache{
			layout: layout, directory: options.CacheDirectory, maxSize: options.CacheSize,
			epochs: map[protocol.Uint64]*cachedEpoch{},
		},
	}
	if options.PeerListener != nil {
		s.peerPort = options.PeerListener.Addr().(*net.TCPAddr).Port
	}
	for _, url := range options.URLs {
		added := &node{downloader: &downloader{client: client, urls: []string{url}}}
		added.lastPoll.Store(&pollResult{err: service.ErrStarting})
		s.nodes = append(s.nodes, added)
	}
	s.sortedNodes = slices.SortedFunc(slices.Values(s.nodes), func(a, b *node) int {
		return strings.Compare(a.downloader.urls[0], b.downloader.urls[0])
	})
	s.updateMember(func(*member) {})
	return s
}

// Run checks the rollup nodes, serves the peers and runs the placers' transfers until ctx ends. The transfers run on
// the calling goroutine, so they have the priority of its thread.
func (s *Source) Run(ctx context.Context) {
	var group sync.WaitGroup
	for _, n := range s.nodes {
		group.Go(func() { s.pollAvailability(ctx, n) })
	}
	if s.options.Arbiter != nil {
		group.Go(func() { s.pollResolvedEpoch(ctx) })
	}
	if s.options.PeerListener != nil {
		group.Go(func() {
			if err := s.servePeers(ctx); err != nil {
				s.options.Logger.Warn("peers cannot read the cache", "error", err)
			}
		})
	}
	s.obeyOrders(ctx)
	group.Wait()
	s.cache.dropEpochs(func(protocol.Uint64) bool { return true })
	s.downloader.client.CloseIdleConnections()
	s.peerClient.CloseIdleConnections()
	if s.options.Store != nil {
		_ = s.options.Store.Close()
	}
}

// listOrigins is ListWitnesses without the sharing.
func (s *Source) listOrigins(ctx context.Context, request Request) iter.Seq2[*chain.Witness, error] {
	return func(yield func(*chain.Witness, error) bool) {
		cached, err := s.readCache(ctx, request, cmp.Or(request.BlockCount, s.layout.BlocksPerSegment))
		if !errors.Is(err, errNotCached) && !yield(cached, err) {
			return
		}
		isCacheRejected := err == nil
		downloads := s.newRace(s.describeWitness(request), request.IsBackground, func(size int) {
			s.receivedSizes[placement.SourceRollup].Add(int64(size))
			request.AddWork(size)
		})
		for {
			data, err := s.downloadWitness(ctx, downloads)
			if err != nil {
				yield(nil, err)
				return
			}
			if witness, err := s.decodeWitness(data); !yield(witness, err) {
				if isCacheRejected && err == nil && ctx.Err() == nil {
					s.dropWrongEpoch(request.Epoch)
				}
				return
			}
		}
	}
}

// describeWitness includes all existing blocks of an incomplete segment, so that its tasks can share the witness.
func (s *Source) describeWitness(request Request) object {
	domain := s.options.Domain
	parent := domain.SegmentEndBlock(request.Epoch, request.Segment) - domain.BlocksPerSegment
	existingCount := min(domain.BlocksPerSegment, max(parent, s.getMedian(getHeadBlock))-parent)
	path := chain.FormatWitnessPath(request.Epoch, request.Segment)
	if blockCount := max(request.BlockCount, int(existingCount)); request.BlockCount > 0 &&
		blockCount < s.layout.BlocksPerSegment {
		path = chain.FormatPrefixPath(path, blockCount)
	}
	return object{path, chain.MaxWitnessSize}
}

func (s *Source) describeSegmentHashes(epoch protocol.Uint64) object {
	return object{chain.FormatSegmentHashesPath(epoch), s.options.Domain.SegmentCount() * len(protocol.Hash{})}
}

func decodeSegmentHashes(target object, data []byte) ([]protocol.Hash, error) {
	if len(data) != target.maxSize {
		return nil, errors.New("the rollup node's segment hashes have the wrong size")
	}
	return protocol.BytesToHashes(data), nil
}

func (s *Source) downloadSealedHashes(ctx context.Context, n *node, seal protocol.Seal) ([]protocol.Hash, error) {
	target := s.describeSegmentHashes(seal.Epoch)
	data, err := n.downloader.download(ctx, target, func(int, int) {})
	if err != nil {
		return nil, err
	}
	hashes, err := decodeSegmentHashes(target, data)
	if err == nil && chain.ComputeInputsRoot(hashes) != seal.InputsRoot {
		return nil, n.downloader.describeError(0, chain.ErrInputsMismatch)
	}
	return hashes, err
}

// sealedHashes are segment hashes that have been checked against a seal.
type sealedHashes struct {
	seal   protocol.Seal
	hashes []protocol.Hash
}

// GetSealedHashes returns the segment hashes to which a seal commits. They are small, so it asks all nodes at once.
// It fails once each node has failed, and until then repeats the failed requests.
func (s *Source) GetSealedHashes(ctx context.Context, seal protocol.Seal) ([]protocol.Hash, error) {
	if last := s.lastSealed.Load(); last != nil && last.seal == seal {
		return last.hashes, nil
	}
	cached := s.cache.getSegmentHashes(seal.Epoch)
	if cached != nil && chain.ComputeInputsRoot(cached) == seal.InputsRoot {
		return cached, nil
	}
	ctx, cancel := context.WithTimeout(ctx, sealedHashesTimeout)
	defer cancel()
	var found atomic.Pointer[sealedHashes]
	results := make(chan error, 2*len(s.nodes))
	for _, n := range s.nodes {
		go func() {
			hashes, err := s.downloadSealedHashes(ctx, n, seal)
			if err != nil {
				results <- err
			}
			for err != nil && service.Sleep(ctx, nodeRetryInterval) {
				hashes, err = s.downloadSealedHashes(ctx, n, seal)
			}
			if err == nil {
				found.Store(&sealedHashes{seal: seal, hashes: hashes})
				results <- nil
			}
		}()
	}
	var errs []error
	for range s.nodes {
		err := <-results
		if err == nil {
			s.lastSealed.Store(found.Load())
			s.cache.setSegmentHashes(seal.Epoch, found.Load().hashes)
			return found.Load().hashes, nil
		}
		errs = append(errs, err)
	}
	return nil, fmt.Errorf("segment hashes of epoch %d: %w", seal.Epoch, errors.Join(errs...))
}

func (s *Source) downloadWitness(ctx context.Context, downloads *race) ([]byte, error) {
	if downloads.isBackground {
		if err := s.backgroundSlot.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		defer s.backgroundSlot.Release(1)
		s.waitForUrgentDownloads(ctx)
	} else {
		s.urgentCount.Add(1)
		defer s.urgentCount.Add(-1)
		if s.options.IsWorker {
			if err := s.workerSlots.Acquire(ctx, 1); err != nil {
				return nil, err
			}
			defer s.workerSlots.Release(1)
		}
	}
	return downloads.downloadNext(ctx)
}

// waitForUrgentDownloads precedes every other download. One that has started is not paused, because it occupies
// capacity of the node for which an urgent one may be waiting.
func (s *Source) waitForUrgentDownloads(ctx context.Context) {
	for s.urgentCount.Load() > 0 && ctx.Err() == nil {
		service.Sleep(ctx, pollInterval)
	}
}
