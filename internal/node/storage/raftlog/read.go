package raftlog

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/node/storage/record"
)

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
	defer l.replaceIdleReader(reader)
	data := make([]byte, source.Size)
	_, err = reader.file.ReadAt(data, int64(source.Offset))
	return data, record.ClassifyReadError(err)
}

// takeReader avoids an open for consecutive reads, such as those of a fault proof's targets.
func (l *Log) takeReader(number uint64) (*segmentReader, error) {
	reader := l.idleReader.Load()
	if reader != nil && reader.number == number && l.idleReader.CompareAndSwap(reader, nil) {
		return reader, nil
	}
	file, err := l.fs.Open(l.getSegmentPath(number))
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w: %w", record.ErrDamaged, err)
	}
	return &segmentReader{number, file}, err
}

func (l *Log) replaceIdleReader(reader *segmentReader) {
	if previous := l.idleReader.Swap(reader); previous != nil {
		previous.file.Close()
	}
}
