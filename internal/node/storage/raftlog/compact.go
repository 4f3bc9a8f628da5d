package raftlog

import (
	"fmt"
	"slices"
)

// Compact discards the entries up to index, but keeps the last retainedCount entries as far as they fit one segment.
func (l *Log) Compact(index uint64, retainedCount int) error {
	l.mutex.Lock()
	count := len(l.locations) - 1
	for size := uint64(0); count > 0 && len(l.locations)-count < retainedCount && size < SegmentSize; count-- {
		size += l.locations[count].Size
	}
	count = min(count, int(max(index, l.baseIndex)-l.baseIndex))
	if count <= 0 {
		l.mutex.Unlock()
		return nil
	}
	for position := range count {
		l.evict(position)
	}
	baseIndex, baseTerm := l.baseIndex+uint64(count), l.locations[count-1].term
	firstSegment := l.locations[count].Segment
	l.baseIndex, l.baseTerm = baseIndex, baseTerm
	l.locations = slices.Clone(l.locations[count:])
	l.mutex.Unlock()
	return l.updateBounds(func(b *logBounds) {
		b.firstSegment = firstSegment
		b.baseIndex, b.baseTerm = baseIndex, baseTerm
	})
}

// TrimCache frees the memory of the entries up to index, but keeps about trimmedCacheSize bytes of the newest.
func (l *Log) TrimCache(index uint64) {
	const trimmedCacheSize = entryCacheSize / 8
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for l.cachedSize > trimmedCacheSize {
		oldest := len(l.locations) - l.cachedCount
		if l.baseIndex+1+uint64(oldest) > index {
			return
		}
		l.evict(oldest)
	}
}

// ListCompactedSegments makes the bounds durable, and returns the segments before them in ascending order.
func (l *Log) ListCompactedSegments() ([]uint64, error) {
	l.boundsMutex.Lock()
	firstSegment := l.bounds.firstSegment
	l.boundsMutex.Unlock()
	if err := l.boundsFile.SyncData(); err != nil {
		return nil, err
	}
	numbers, err := l.listSegments()
	return slices.DeleteFunc(numbers, func(number uint64) bool { return number >= firstSegment }), err
}

// listSegments returns the numbers of the segment files in ascending order.
func (l *Log) listSegments() ([]uint64, error) {
	names, err := l.fs.List(l.path)
	var numbers []uint64
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &number); err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// RemoveSegment deletes a segment that ListCompactedSegments has returned.
func (l *Log) RemoveSegment(number uint64) error {
	l.CloseReaders()
	return l.fs.Remove(l.getSegmentPath(number))
}
