package raftlog

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/node/storage/record"
)

// maxIdleReaders covers 4 GiB of segments.
const maxIdleReaders = 256

type segmentReader struct {
	number uint64
	file   vfs.File
}

// ReadExtent returns a byte range, which can be in a compacted segment.
func (l *Log) ReadExtent(source Extent) ([]byte, error) {
	reader, err := l.takeReader(source.Segment)
	if err != nil {
		return nil, err
	}
	defer replaceReader(&l.idleReaders[source.Segment%maxIdleReaders], reader)
	data := make([]byte, source.Size)
	_, err = reader.file.ReadAt(data, int64(source.Offset))
	return data, record.ClassifyReadError(err)
}

// takeReader avoids an open for each read. A snapshot reads the bodies in the order of their hashes, so consecutive
// reads are in different segments.
func (l *Log) takeReader(number uint64) (*segmentReader, error) {
	slot := &l.idleReaders[number%maxIdleReaders]
	reader := slot.Load()
	if reader != nil && reader.number == number && slot.CompareAndSwap(reader, nil) {
		return reader, nil
	}
	file, err := l.fs.Open(l.getSegmentPath(number))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", record.ErrDamaged, err)
	}
	return &segmentReader{number, file}, err
}

// CloseIdleReaders makes later reads open their segments again, and so detect one that has been deleted or replaced.
func (l *Log) CloseIdleReaders() {
	for index := range l.idleReaders {
		replaceReader(&l.idleReaders[index], nil)
	}
}

func replaceReader(slot *atomic.Pointer[segmentReader], reader *segmentReader) {
	if previous := slot.Swap(reader); previous != nil {
		previous.file.Close()
	}
}
