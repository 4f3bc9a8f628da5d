// Package witness supplies an executor with the data of segments, from a local cache or from rollup nodes.
// Nothing that it returns is trusted: the executor verifies each witness against the job's seal and pre-root.
package witness

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/chain"
	"arbiter/internal/wire/httpconn"
	"arbiter/protocol"
)

// sealedHashesTimeout ends the wait for a node's segment hashes while no other node has them.
const sealedHashesTimeout = 30 * time.Second

// Options configures a Source.
type Options struct {
	Domain *protocol.Domain
	// URLs are those of the rollup nodes, the preferred one first.
	URLs []string
	// CacheDirectory holds the cache's unlinked files.
	CacheDirectory string
	// CacheEpochs is the number of unresolved epochs to prefetch, the oldest first.
	CacheEpochs int
	// MaxIdleWitnesses limits those that stay in memory briefly after their last use.
	MaxIdleWitnesses int
	// Arbiter is optional. Without it the cache is verified only by the jobs that use it.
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
	options    Options
	downloader *downloader
	// epochs maps an epoch number to its *epochCache. Only the goroutine of prefetchEpochs adds entries.
	epochs sync.Map
	nodes  []*node
	// urgentCount is the number of running downloads for foreground requests. No other starts while it is positive.
	urgentCount    atomic.Int64
	backgroundSlot *semaphore.Weighted
	// pauseCount is the number of callers of PauseVerification that have not resumed it.
	pauseCount atomic.Int64
	shared     sharedWitnesses
	// prefetchedSize counts the bytes of segments that the prefetch has received.
	prefetchedSize atomic.Int64
	// wrongCacheCount counts the caches that failed their verification. The goroutine of prefetchEpochs owns it.
	wrongCacheCount int64
	// lastHedge is the last transfer that reserveHedge has admitted.
	lastHedge atomic.Pointer[transfer]
	// lastSealed is the last result of GetSealedHashes.
	lastSealed atomic.Pointer[sealedHashes]
	// settlement is the last result of readSettlement.
	settlement atomic.Pointer[[]protocol.Epoch]
}

// NewSource returns a source that prefetches nothing until Run is called.
func NewSource(options Options) *Source {
	transport := httpconn.NewTransport()
	transport.Proxy = nil
	transport.MaxIdleConnsPerHost = 64
	transport.DisableCompression = true
	client := &http.Client{Transport: transport}
	s := &Source{
		options: options, downloader: &downloader{client: client, urls: options.URLs},
		backgroundSlot: semaphore.NewWeighted(1),
	}
	s.settlement.Store(new([]protocol.Epoch))
	for _, url := range options.URLs {
		added := &node{downloader: &downloader{client: client, urls: []string{url}}}
		added.lastPoll.Store(&pollResult{err: service.ErrStarting})
		s.nodes = append(s.nodes, added)
	}
	return s
}

// Run checks the rollup nodes and fills the cache until ctx ends.
func (s *Source) Run(ctx context.Context) {
	var group sync.WaitGroup
	for _, n := range s.nodes {
		group.Go(func() { n.pollAvailability(ctx, s.options.Domain.GenesisHash) })
	}
	if s.options.Arbiter != nil && s.options.CacheEpochs > 0 {
		group.Go(func() { s.pollSettlement(ctx) })
	}
	s.prefetchEpochs(ctx)
	group.Wait()
	s.downloader.client.CloseIdleConnections()
}

// CountCachedSegments returns the number of segments whose witnesses need no download.
func (s *Source) CountCachedSegments() int {
	count := 0
	for _, cache := range s.epochs.Range {
		count += cache.(*epochCache).countSegments()
	}
	return count
}

// listOrigins is ListWitnesses without the sharing.
func (s *Source) listOrigins(ctx context.Context, request Request) iter.Seq2[*chain.Witness, error] {
	return func(yield func(*chain.Witness, error) bool) {
		target := object{chain.FormatWitnessPath(request.Epoch, request.Segment), chain.MaxWitnessSize}
		var cached *chain.Witness
		var err error
		if blockCount, isPrefix := s.selectPrefix(request); isPrefix {
			target.path = chain.FormatPrefixPath(target.path, blockCount)
			cached, err = s.extendCache(ctx, request, blockCount)
		} else {
			s.waitForPrefetch(ctx, request)
			cached, err = s.readCache(ctx, request)
		}
		if !errors.Is(err, errNotCached) && !yield(cached, err) {
			return
		}
		downloads := s.newRace(target, request.IsBackground, request.AddWork)
		for {
			data, err := s.downloadWitness(ctx, downloads)
			if err != nil {
				yield(nil, err)
				return
			}
			if !yield(s.decodeWitness(data)) {
				return
			}
		}
	}
}

func (s *Source) readCache(ctx context.Context, request Request) (*chain.Witness, error) {
	stored, isCached := s.epochs.Load(request.Epoch)
	if !isCached {
		return nil, errNotCached
	}
	cache := stored.(*epochCache)
	witness, err := cache.buildWitness(ctx, int(request.Segment), request.AddWork)
	if err != nil || request.IsBeforeSeal {
		return witness, err
	}
	if cache.segmentHashes.Load() == nil {
		// The request holds a slot, and a downloaded witness has the hashes too.
		ctx, cancel := context.WithTimeout(ctx, overdueDelay)
		defer cancel()
		hashes, err := s.GetSealedHashes(ctx, protocol.Seal{Epoch: request.Epoch, InputsRoot: request.InputsRoot})
		if err != nil {
			return nil, err
		}
		cache.segmentHashes.Store(&hashes)
	}
	witness.SegmentHashes = *cache.segmentHashes.Load()
	return witness, nil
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
