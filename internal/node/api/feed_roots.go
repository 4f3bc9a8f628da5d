package api

import (
	"context"
	"encoding/json"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"arbiter/internal/node/admission"
	"arbiter/internal/node/admission/cost"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const prefetchRetryInterval = 100 * time.Millisecond

// rootFeed certifies the newest maxLoadCount roots before anybody asks. Their delivery therefore competes with no
// client's work, and a replica can serve them without a majority. Older roots are certified at a client's expense.
type rootFeed struct {
	replica Replica
	cache   itemCache
	signal  feedSignal
	// prefetched is written by followReplica before each signal.
	prefetched atomic.Pointer[prefetchPosition]

	incompleteMutex sync.Mutex
	// incompleteEpochs holds the cached roots that lack a signature which an earlier set of signers needs.
	incompleteEpochs map[protocol.Uint64]bool
}

// prefetchPosition says that the prefetched roots before next have been cached with tag.
type prefetchPosition struct {
	tag  cacheTag
	next protocol.Uint64
}

func (f *rootFeed) getHead(summary *protocol.Summary) protocol.Uint64 { return summary.ResolvedEpoch }
func (f *rootFeed) getSignal() *feedSignal                            { return &f.signal }

func (f *rootFeed) getTag() cacheTag {
	return cacheTag{stateGeneration: f.replica.GetStateGeneration(), signers: f.replica.GetSigners()}
}

func getFirstPrefetchedEpoch(head protocol.Uint64) protocol.Uint64 {
	return head - min(head, maxLoadCount-1)
}

// followReplica prefetches roots, and signals the end of each attempt, until ctx ends.
func (f *rootFeed) followReplica(ctx context.Context) {
	var next protocol.Uint64
	var loadedTag cacheTag
	for ctx.Err() == nil {
		summary, changed := f.replica.Watch()
		if tag := f.getTag(); !tag.equals(loadedTag) {
			loadedTag = tag
			next = 0
		}
		next = max(next, getFirstPrefetchedEpoch(summary.ResolvedEpoch))
		var retry <-chan time.Time
		if next <= summary.ResolvedEpoch {
			roots, err := f.loadRoots(ctx, next, int(summary.ResolvedEpoch-next+1))
			next += protocol.Uint64(len(roots))
			f.prefetched.Store(&prefetchPosition{loadedTag, next})
			f.signal.publishChange(err)
			if err == nil {
				continue
			}
			retry = time.After(prefetchRetryInterval)
			changed = nil
		}
		select {
		case <-changed:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

// loadRoots reads, certifies and caches a non-empty prefix of a range. The replica bounds the wait.
func (f *rootFeed) loadRoots(ctx context.Context, from protocol.Uint64, count int) ([]json.RawMessage, error) {
	tag := f.getTag()
	// Without this check, each load in turn would wait for a majority that is not there.
	if err := f.replica.CheckReady(); err != nil {
		return nil, err
	}
	var roots []protocol.Root
	err := f.replica.ReadArchive(func(archive tournament.Archive) { roots = archive.GetRoots(from, count).Items })
	if err != nil {
		return nil, err
	}
	if err := f.replica.Certify(ctx, roots); err != nil {
		certifiedCount := slices.IndexFunc(roots, func(root protocol.Root) bool { return len(root.Signatures) == 0 })
		if certifiedCount <= 0 {
			return nil, err
		}
		roots = roots[:certifiedCount]
	}
	items, err := encodeItems(roots, from, math.MaxInt)
	f.cacheRoots(tag, from, roots, items)
	return items, err
}

// isPrefetchDue reports whether followReplica has yet to load a root, and will signal when it has tried.
func (f *rootFeed) isPrefetchDue(tag cacheTag, epoch protocol.Uint64) bool {
	summary, _ := f.replica.Watch()
	position := f.prefetched.Load()
	isLoaded := position != nil && position.tag.equals(tag) && epoch < position.next
	return !isLoaded && epoch >= getFirstPrefetchedEpoch(summary.ResolvedEpoch) && epoch <= summary.ResolvedEpoch
}

func (f *rootFeed) countLoadedItems(from protocol.Uint64, count int) int {
	tag := f.getTag()
	if cachedCount := len(f.cache.getItems(tag, from, count)); f.isPrefetchDue(tag, from+protocol.Uint64(cachedCount)) {
		return cachedCount
	}
	return count
}

// readItems returns the range up to its first root without a certificate.
func (f *rootFeed) readItems(
	session *admission.Session, work admission.Kind, from protocol.Uint64, count int, resume itemsFunc,
) {
	version := f.signal.version.Load()
	tag := f.getTag()
	cached := f.cache.getItems(tag, from, count)
	firstMissing := from + protocol.Uint64(len(cached))
	missingCount := count - len(cached)
	finish := func(loaded []json.RawMessage, err error) {
		if len(cached) > 0 {
			err = nil
		}
		resume(append(cached, loaded...), err)
	}
	switch {
	case missingCount == 0:
		resume(cached, nil)
	case f.isPrefetchDue(tag, firstMissing):
		waiter := &feedWaiter{resume: func(err error) {
			session.Schedule(work, cost.Request, func() {
				if err != nil {
					finish(nil, err)
				} else {
					f.readItems(session, work, from, count, resume)
				}
			})
		}}
		f.signal.addWaiter(waiter, version, session.HasPriority())
	case len(f.cache.getItems(tag, firstMissing, 1)) > 0: // The prefetch has finished since the first look-up.
		f.readItems(session, work, from, count, resume)
	default:
		session.Schedule(admission.KindCertificate, lookupCost+cost.Multiply(missingCount, cost.Certificate), func() {
			finish(f.loadRoots(session.Context(), firstMissing, missingCount))
		})
	}
}
