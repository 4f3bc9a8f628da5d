package api

import (
	"cmp"
	"context"
	"encoding/json"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"arbiter/internal/node/admission"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

const (
	// feedCacheLength is the number of newest items that a feed keeps encoded.
	feedCacheLength       = 8192
	maxLoadCount          = 256
	prefetchRetryInterval = 100 * time.Millisecond
	goroutineBytes        = 4 << 10
)

// feed is an append-only list of numbered items. It encodes each recent item once for all readers.
type feed struct {
	firstNumber protocol.Uint64
	getHead     func(protocol.Summary) protocol.Uint64
	readItems   func(from protocol.Uint64, count int) ([]json.RawMessage, error)
	itemCost    admission.Cost
	replica     Replica

	cache [feedCacheLength]atomic.Pointer[cachedItem]
	head  atomic.Pointer[feedHead]
	// Sessions with priority never wait for those without.
	priorityLane, commonLane feedLane
}

type cachedItem struct {
	number  protocol.Uint64
	encoded json.RawMessage
	// signers were the voters at the time of encoding. A root's certificate holds only for those.
	signers []protocol.Address
}

type feedHead struct {
	number protocol.Uint64
	// advanced is closed when there is a newer item.
	advanced chan struct{}
}

// feedLane bounds the CPU time of loads and notifications.
type feedLane struct {
	// Each semaphore admits one load, so readers of the same new items share it, and wait for no reader of old ones.
	recentLoad, historicalLoad     *semaphore.Weighted
	historicalLoads, notifications *pacer
}

func newFeedLane() feedLane {
	return feedLane{
		recentLoad: semaphore.NewWeighted(1), historicalLoad: semaphore.NewWeighted(1),
		historicalLoads: newPacer(0.5), notifications: newPacer(max(1, float64(runtime.GOMAXPROCS(0))/8)),
	}
}

func newFeed(replica Replica) *feed {
	f := &feed{replica: replica, priorityLane: newFeedLane(), commonLane: newFeedLane()}
	f.head.Store(&feedHead{advanced: make(chan struct{})})
	return f
}

func newRootFeed(replica Replica) *feed {
	f := newFeed(replica)
	f.itemCost = admission.CostSignature
	f.getHead = func(summary protocol.Summary) protocol.Uint64 { return summary.ResolvedEpoch }
	f.readItems = func(from protocol.Uint64, count int) ([]json.RawMessage, error) {
		var roots []protocol.Root
		if err := replica.ReadArchive(func(archive tournament.Archive) { roots = archive.GetRoots(from, count).Items }); err != nil {
			return nil, err
		}
		if err := replica.Certify(context.Background(), roots); err != nil { // The replica bounds the wait.
			return nil, err
		}
		return encodeItems(roots)
	}
	return f
}

func newEventFeed(replica Replica) *feed {
	f := newFeed(replica)
	f.firstNumber, f.itemCost = 1, admission.CostRequest/4
	f.getHead = func(summary protocol.Summary) protocol.Uint64 { return summary.EventCount }
	f.readItems = func(from protocol.Uint64, count int) (_ []json.RawMessage, pageErr error) {
		var page protocol.Page[protocol.Event]
		readErr := replica.ReadArchive(func(archive tournament.Archive) { page, pageErr = archive.GetEvents(from, count) })
		if err := cmp.Or(readErr, pageErr); err != nil {
			return nil, err
		}
		return encodeItems(page.Items)
	}
	return f
}

func encodeItems[T any](items []T) (encoded []json.RawMessage, err error) {
	encoded = make([]json.RawMessage, len(items))
	for index := 0; index < len(items) && err == nil; index++ {
		encoded[index], err = json.Marshal(&items[index])
	}
	return encoded, err
}

// publishHeads wakes the subscribers of a feed only when that feed has grown.
func (s *server) publishHeads(ctx context.Context) {
	for ctx.Err() == nil {
		summary, changed := s.replica.Watch()
		for _, f := range [...]*feed{s.roots, s.events} {
			if number := f.getHead(summary); number != f.head.Load().number {
				close(f.head.Swap(&feedHead{number, make(chan struct{})}).advanced)
			}
		}
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

// prefetchItems loads each new item before anybody asks. A replica can then serve its recent roots without a majority.
func (f *feed) prefetchItems(ctx context.Context) {
	for cursor := f.firstNumber; ctx.Err() == nil; {
		head := f.head.Load()
		if cursor == f.firstNumber || cursor+feedCacheLength <= head.number {
			cursor = max(cursor, head.number-min(head.number, maxLoadCount-1))
		}
		var retry <-chan time.Time
		if cursor <= head.number {
			items, err := f.loadItems(ctx, &f.commonLane, cursor, int(min(head.number-cursor+1, maxLoadCount)))
			if cursor += protocol.Uint64(len(items)); err == nil {
				continue
			}
			retry = time.After(prefetchRetryInterval)
		}
		select {
		case <-head.advanced:
		case <-retry:
		case <-ctx.Done():
		}
	}
}

func (f *feed) selectLane(session *admission.Session) *feedLane {
	if session.HasPriority() {
		return &f.priorityLane
	}
	return &f.commonLane
}

// getCachedItems returns the longest cached prefix of the range.
func (f *feed) getCachedItems(from protocol.Uint64, count int) (items []json.RawMessage) {
	signers := f.replica.GetSigners()
	for number := from; len(items) < count; number++ {
		item := f.cache[number%feedCacheLength].Load()
		if item == nil || item.number != number || !slices.Equal(item.signers, signers) {
			break
		}
		items = append(items, item.encoded)
	}
	return items
}

// loadItems returns a non-empty prefix of a range that ends at or before the head. It can block.
func (f *feed) loadItems(ctx context.Context, lane *feedLane, from protocol.Uint64, count int) ([]json.RawMessage, error) {
	summary, _ := f.replica.Watch()
	isRecent := f.getHead(summary)-from < feedCacheLength
	turn := lane.historicalLoad
	if isRecent {
		turn = lane.recentLoad
	}
	if err := turn.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer turn.Release(1)
	items := f.getCachedItems(from, count)
	if len(items) == count {
		return items, nil
	}
	// Without this check, each waiting reader in turn would wait for a majority that is not there.
	err := f.replica.CheckReady()
	if err == nil && !isRecent {
		err = lane.historicalLoads.waitForBudget(ctx, admission.Cost(count)*f.itemCost)
	}
	if err != nil {
		return nil, err
	}
	loaded, err := f.fillCache(from+protocol.Uint64(len(items)), count-len(items))
	return append(items, loaded...), err
}

func (f *feed) fillCache(from protocol.Uint64, count int) ([]json.RawMessage, error) {
	signers := f.replica.GetSigners()
	items, err := f.readItems(from, count)
	if err != nil {
		return nil, err
	}
	if len(items) == 0 {
		return nil, protocol.Errorf(protocol.ReasonRecovering, "item %d is not readable on this replica yet", from)
	}
	for index, encoded := range items {
		number := from + protocol.Uint64(index)
		slot := &f.cache[number%feedCacheLength]
		if occupant := slot.Load(); occupant == nil || occupant.number <= number {
			slot.CompareAndSwap(occupant, &cachedItem{number, encoded, signers})
		}
	}
	return items, nil
}
