package storage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

const (
	segmentSize       = 16 << 20
	segmentNameFormat = "%012d.segment"
	boundsName        = "bounds"
	entryCacheSize    = 32 << 20
)

// Log is the Raft log, in append-only segment files. One goroutine appends; any may read.
type Log struct {
	fs   vfs.FS
	path string

	// The appending goroutine owns these fields.
	active       vfs.File
	activeNumber uint64
	activeSize   uint64
	buffer       []byte
	hardState    HardState
	// staged holds the entries in buffer.
	staged []location

	// boundsMutex is held during writes to boundsFile, so that a stalled disk does not block readers.
	boundsMutex sync.Mutex
	boundsFile  vfs.File
	bounds      logBounds

	mutex               sync.Mutex
	baseIndex, baseTerm uint64
	// locations[i] is the entry with index baseIndex + 1 + i.
	locations []location
	// The last cachedCount locations, of cachedSize bytes, have their entries in memory.
	cachedCount int
	cachedSize  uint64
}

// extent is a byte range of a segment.
type extent struct{ segment, offset, size uint64 }

type location struct {
	extent
	term   uint64
	cached *raftpb.Entry
}

func (l *Log) getSegmentPath(number uint64) string {
	return filepath.Join(l.path, fmt.Sprintf(segmentNameFormat, number))
}

// FirstIndex implements raft.Storage.
func (l *Log) FirstIndex() (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.baseIndex + 1, nil
}

// LastIndex implements raft.Storage.
func (l *Log) LastIndex() (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.getLastIndex(), nil
}

func (l *Log) getLastIndex() uint64 { return l.baseIndex + uint64(len(l.locations)) }

// Term implements raft.Storage.
func (l *Log) Term(index uint64) (uint64, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if index == l.baseIndex {
		return l.baseTerm, nil
	}
	found, err := l.locateLocked(index)
	return found.term, err
}

func (l *Log) locate(index uint64) (location, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.locateLocked(index)
}

func (l *Log) locateLocked(index uint64) (location, error) {
	if index <= l.baseIndex {
		return location{}, raft.ErrCompacted
	}
	if index > l.getLastIndex() {
		return location{}, raft.ErrUnavailable
	}
	return l.locations[index-l.baseIndex-1], nil
}

// Entries implements raft.Storage.
func (l *Log) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	var entries []*raftpb.Entry
	for index, size := low, uint64(0); index < high; index++ {
		found, err := l.locate(index)
		if err != nil {
			return nil, err
		}
		if size += found.size; size > maxSize && index > low {
			break
		}
		entry, err := l.loadEntry(found)
		if err != nil {
			return nil, fmt.Errorf("read log entry %d: %w", index, err)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

func (l *Log) loadEntry(found location) (*raftpb.Entry, error) {
	if found.cached != nil {
		return found.cached, nil
	}
	data, err := l.readExtent(found.extent)
	if err != nil {
		return nil, err
	}
	payload, err := readRecord(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	record, err := decodeLogRecord(payload)
	return record.toEntry(), err
}

func (l *Log) readExtent(source extent) ([]byte, error) {
	file, err := l.fs.Open(l.getSegmentPath(source.segment))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, source.size)
	_, err = file.ReadAt(data, int64(source.offset))
	return data, classifyReadError(err)
}

// addLocation makes added the last entry of the log, at index.
func (l *Log) addLocation(index uint64, added location) {
	for l.getLastIndex() >= index {
		last := len(l.locations) - 1
		l.evict(last)
		l.locations = l.locations[:last]
	}
	l.locations = append(l.locations, added)
	if added.cached != nil {
		l.cachedCount++
		l.cachedSize += added.size
	}
	for l.cachedSize > entryCacheSize {
		l.evict(len(l.locations) - l.cachedCount)
	}
}

func (l *Log) evict(position int) {
	if evicted := &l.locations[position]; evicted.cached != nil {
		evicted.cached = nil
		l.cachedCount--
		l.cachedSize -= evicted.size
	}
}

// compact discards the entries up to index, but keeps the last retainedCount entries as far as they fit one segment.
func (l *Log) compact(index uint64, retainedCount int) error {
	l.mutex.Lock()
	count := len(l.locations) - 1
	for size := uint64(0); count > 0 && len(l.locations)-count < retainedCount && size < segmentSize; count-- {
		size += l.locations[count].size
	}
	if count = min(count, int(max(index, l.baseIndex)-l.baseIndex)); count <= 0 {
		l.mutex.Unlock()
		return nil
	}
	for position := range count {
		l.evict(position)
	}
	baseIndex, baseTerm, firstSegment := l.baseIndex+uint64(count), l.locations[count-1].term, l.locations[count].segment
	l.baseIndex, l.baseTerm, l.locations = baseIndex, baseTerm, slices.Clone(l.locations[count:])
	l.mutex.Unlock()
	return l.updateBounds(func(b *logBounds) { b.firstSegment, b.baseIndex, b.baseTerm = firstSegment, baseIndex, baseTerm })
}

// listCompactedSegments makes the bounds durable, and returns the segments before them in ascending order.
func (l *Log) listCompactedSegments() ([]uint64, error) {
	l.boundsMutex.Lock()
	firstSegment := l.bounds.firstSegment
	l.boundsMutex.Unlock()
	if err := l.boundsFile.SyncData(); err != nil {
		return nil, err
	}
	names, err := l.fs.List(l.path)
	var numbers []uint64
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &number); err == nil && number < firstSegment {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

func (l *Log) close() (err error) {
	for _, file := range []vfs.File{l.active, l.boundsFile} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
