package raftlog

import (
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/node/storage/record"
)

// maxOpenSegments covers 4 GiB. A snapshot reads the bodies in the order of their hashes, so consecutive reads are in
// different segments.
const maxOpenSegments = 256

// segmentReader keeps one segment open. Reads hold its mutex, and no other of the log.
type segmentReader struct {
	mutex  sync.RWMutex
	number uint64
	// file is nil if no segment is open.
	file vfs.File
}

// ReadExtent returns a byte range, which can be in a compacted segment.
func (l *Log) ReadExtent(source Extent) ([]byte, error) {
	reader := &l.readers[source.Segment%maxOpenSegments]
	if data, isOpen, err := reader.readIfOpen(source); isOpen {
		return data, err
	}
	file, err := l.fs.Open(l.getSegmentPath(source.Segment))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", record.ErrDamaged, err)
	}
	if err != nil {
		return nil, err
	}
	defer reader.replaceFile(source.Segment, file)
	return readFromFile(file, source)
}

func (r *segmentReader) readIfOpen(source Extent) (data []byte, isOpen bool, err error) {
	r.mutex.RLock()
	defer r.mutex.RUnlock()
	if r.file == nil || r.number != source.Segment {
		return nil, false, nil
	}
	data, err = readFromFile(r.file, source)
	return data, true, err
}

func readFromFile(file vfs.File, source Extent) ([]byte, error) {
	data := make([]byte, source.Size)
	_, err := file.ReadAt(data, int64(source.Offset))
	return data, record.ClassifyReadError(err)
}

// replaceFile takes ownership of file, which can be nil.
func (r *segmentReader) replaceFile(number uint64, file vfs.File) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.file != nil {
		r.file.Close()
	}
	r.number = number
	r.file = file
}

// CloseReaders makes later reads open their segments again, and so detect one that has been deleted or replaced.
func (l *Log) CloseReaders() {
	for index := range l.readers {
		l.readers[index].replaceFile(0, nil)
	}
}
