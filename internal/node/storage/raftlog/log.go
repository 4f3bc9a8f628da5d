// Package raftlog stores the Raft log and hard state in append-only, checksummed segment files.
package raftlog

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage/record"
	"arbiter/internal/platform/iomutex"
)

const (
	// SegmentSize is the size at which the next segment is started.
	SegmentSize = 16 << 20
	// SegmentSuffix ends the name of each segment.
	SegmentSuffix     = ".segment"
	segmentNameFormat = "%012d" + SegmentSuffix
	boundsName        = "bounds"
	entryCacheSize    = 32 << 20
)

// Log is an open log. One goroutine appends, one compacts, and any may read. Only durable entries are readable.
// No goroutine holds both mutexes.
type Log struct {
	fs   vfs.FS
	path string
	// replayedSizes holds the size of the valid prefix of each segment that Open has read. It does not change later.
	replayedSizes map[uint64]uint64

	// The appending goroutine owns these fields.
	active       vfs.File
	activeNumber uint64
	activeSize   uint64
	buffer       []byte
	hardState    HardState
	// staged holds the entries in buffer.
	staged []location

	// boundsMutex is held during writes to boundsFile, so that a stalled disk does not block readers.
	boundsMutex iomutex.Mutex
	boundsFile  vfs.File
	bounds      logBounds

	// readers holds the open segments by their number modulo its length.
	readers [maxOpenSegments]segmentReader

	mutex               sync.Mutex
	baseIndex, baseTerm uint64
	// locations[i] is the entry with index baseIndex + 1 + i.
	locations []location
	// The last cachedCount locations, of cachedSize bytes, have their entries in memory.
	cachedCount int
	cachedSize  uint64
}

// Extent is a byte range of a segment.
type Extent struct{ Segment, Offset, Size uint64 }

type location struct {
	Extent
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

// LocateData returns the extent of an entry's data, and the entry's term.
func (l *Log) LocateData(index uint64) (data Extent, term uint64, err error) {
	found, err := l.locate(index)
	return Extent{found.Segment, found.Offset + entryDataOffset, found.Size - entryDataOffset}, found.term, err
}

// CountSegmentsAfter returns the number of segments with uncompacted entries after index.
func (l *Log) CountSegmentsAfter(index uint64) uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	next, err := l.locateLocked(max(index, l.baseIndex) + 1)
	if err != nil {
		return 0
	}
	return l.locations[len(l.locations)-1].Segment - next.Segment + 1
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
		size += found.Size
		if size > maxSize && index > low {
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
	data, err := l.ReadExtent(found.Extent)
	if err != nil {
		return nil, err
	}
	payload, err := record.Read(bytes.NewReader(data))
	if err != nil {
		return nil, err
	}
	decoded, err := decodeLogRecord(payload)
	return decoded.toEntry(), err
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
		l.cachedSize += added.Size
	}
	for l.cachedSize > entryCacheSize {
		l.evict(len(l.locations) - l.cachedCount)
	}
}

func (l *Log) evict(position int) {
	if evicted := &l.locations[position]; evicted.cached != nil {
		evicted.cached = nil
		l.cachedCount--
		l.cachedSize -= evicted.Size
	}
}

// Close closes the files.
func (l *Log) Close() (err error) {
	l.CloseReaders()
	for _, file := range []vfs.File{l.active, l.boundsFile} {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	return err
}
