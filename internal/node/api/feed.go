package api

import (
	"encoding/json"
	"slices"
	"sync"
	"sync/atomic"

	"arbiter/internal/node/admission"
	"arbiter/protocol"
)

const (
	// feedCacheLength is the number of newest items that a feed keeps encoded.
	feedCacheLength = 8192
	// Items of over maxSmallItemBytes have a shorter cache.
	maxSmallItemBytes    = 1 << 10
	largeItemCacheLength = 256
	// maxLoadCount is the largest number of items in one read from a feed.
	maxLoadCount = 256
)

// feed is an append-only list of numbered items.
type feed interface {
	getHead(*protocol.Summary) protocol.Uint64
	getSignal() *feedSignal
	// countLoadedItems returns the length of the prefix of a range for which readItems waits for no prefetch.
	countLoadedItems(from protocol.Uint64, count int) int
	// readItems passes a non-empty prefix of a range that ends at or before the head to resume, or an error.
	// It must be called from a job of the kind work, and calls resume from that job or a later one.
	readItems(session *admission.Session, work admission.Kind, from protocol.Uint64, count int, resume itemsFunc)
}

type itemsFunc func([]json.RawMessage, error)

// cacheTag is what an encoded item depends on besides its number.
type cacheTag struct {
	stateGeneration uint64
	// signers are the voters for which a root's certificate holds. They are nil for an event.
	signers []protocol.Address
}

func (t cacheTag) equals(other cacheTag) bool {
	return t.stateGeneration == other.stateGeneration && slices.Equal(t.signers, other.signers)
}

type cachedItem struct {
	number  protocol.Uint64
	encoded json.RawMessage
	tag     cacheTag
}

// itemCache lets a feed encode each recent item once for all readers. It is safe for concurrent use.
type itemCache struct {
	small [feedCacheLength]atomic.Pointer[cachedItem]
	large [largeItemCacheLength]atomic.Pointer[cachedItem]
}

// getItems returns the longest cached prefix of the range.
func (c *itemCache) getItems(tag cacheTag, from protocol.Uint64, count int) (items []json.RawMessage) {
	for number := from; len(items) < count; number++ {
		item := c.small[number%feedCacheLength].Load()
		if !item.matches(tag, number) {
			item = c.large[number%largeItemCacheLength].Load()
		}
		if !item.matches(tag, number) {
			break
		}
		items = append(items, item.encoded)
	}
	return items
}

func (i *cachedItem) matches(tag cacheTag, number protocol.Uint64) bool {
	return i != nil && i.number == number && i.tag.equals(tag)
}

// addItems never displaces a newer item with the same tag. tag must have been read before the items.
func (c *itemCache) addItems(tag cacheTag, from protocol.Uint64, items []json.RawMessage) {
	for index, encoded := range items {
		number := from + protocol.Uint64(index)
		slot := &c.small[number%feedCacheLength]
		if len(encoded) > maxSmallItemBytes {
			slot = &c.large[number%largeItemCacheLength]
		}
		if occupant := slot.Load(); occupant == nil || occupant.number <= number || !occupant.tag.equals(tag) {
			slot.Store(&cachedItem{number, encoded, tag})
		}
	}
}

// encodeItems encodes a non-empty prefix of items that ends once it has maxBytes.
func encodeItems[T any](items []T, from protocol.Uint64, maxBytes int) (encoded []json.RawMessage, _ error) {
	if len(items) == 0 {
		return nil, protocol.Errorf(protocol.ReasonRecovering, "item %d is not readable on this replica yet", from)
	}
	for index := 0; index < len(items) && maxBytes > 0; index++ {
		item, err := json.Marshal(&items[index])
		if err != nil {
			return nil, err
		}
		encoded = append(encoded, item)
		maxBytes -= len(item)
	}
	return encoded, nil
}

func sumLengths(items []json.RawMessage) (byteCount int) {
	for _, item := range items {
		byteCount += len(item)
	}
	return byteCount
}

// feedSignal resumes the waiters of a feed when it changes. A waiter has no goroutine, so a change makes none runnable.
type feedSignal struct {
	// version counts the changes. It is written under mutex.
	version atomic.Uint64

	mutex   sync.Mutex
	waiters map[*feedWaiter]bool // The value is set if the waiter has priority.
}

// feedWaiter is resumed once per addWaiter. resume must not block. It gets the error of a failed prefetch, or nil.
type feedWaiter struct{ resume func(error) }

// addWaiter resumes the waiter at the first change after seenVersion, which may be at once.
func (s *feedSignal) addWaiter(waiter *feedWaiter, seenVersion uint64, hasPriority bool) {
	s.mutex.Lock()
	hasChanged := s.version.Load() != seenVersion
	if s.waiters == nil {
		s.waiters = map[*feedWaiter]bool{}
	}
	if !hasChanged {
		s.waiters[waiter] = hasPriority
	}
	s.mutex.Unlock()
	if hasChanged {
		waiter.resume(nil)
	}
}

// removeWaiter returns true if the waiter was waiting, in which case the signal will not resume it.
func (s *feedSignal) removeWaiter(waiter *feedWaiter) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	_, wasWaiting := s.waiters[waiter]
	delete(s.waiters, waiter)
	return wasWaiting
}

// publishChange resumes all waiters, those with priority first.
func (s *feedSignal) publishChange(err error) {
	s.mutex.Lock()
	s.version.Add(1)
	waiters := s.waiters
	s.waiters = nil
	s.mutex.Unlock()
	for _, selected := range [...]bool{true, false} {
		for waiter, hasPriority := range waiters {
			if hasPriority == selected {
				waiter.resume(err)
			}
		}
	}
}
