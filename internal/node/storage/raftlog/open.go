package raftlog

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"arbiter/internal/node/storage/record"
)

// Create writes an empty log that continues after the entry with baseIndex and baseTerm. Segments that are already
// at path count as compacted.
func Create(fs vfs.FS, path string, baseIndex, baseTerm uint64, state HardState) error {
	if err := fs.MkdirAll(path, 0o700); err != nil {
		return err
	}
	l := &Log{fs: fs, path: path, hardState: state}
	numbers, err := l.listSegments()
	if err != nil {
		return err
	}
	l.activeNumber = slices.Max(append(numbers, 0))
	l.bounds = logBounds{firstSegment: l.activeNumber + 1, baseIndex: baseIndex, baseTerm: baseTerm}
	return errors.Join(l.startAppending(), l.Close())
}

// OpenSegments returns a log on which only ReadExtent and Close may be called. It needs no other file at path.
func OpenSegments(fs vfs.FS, path string) *Log { return &Log{fs: fs, path: path} }

// Open replays the segments. It tolerates a torn tail only after the size that is known to have been synced.
func Open(fs vfs.FS, path string) (*Log, error) {
	l := &Log{fs: fs, path: path, replayedSizes: map[uint64]uint64{}}
	payload, err := record.ReadFile(fs, filepath.Join(path, boundsName))
	if err != nil {
		return nil, err
	}
	if err := l.bounds.decode(payload); err != nil {
		return nil, err
	}
	l.baseIndex, l.baseTerm = l.bounds.baseIndex, l.bounds.baseTerm
	for number := l.bounds.firstSegment; ; number++ {
		validSize, err := l.replaySegment(number)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", l.getSegmentPath(number), err)
		}
		if validSize == 0 {
			break
		}
		l.activeNumber, l.activeSize = number, validSize
		l.replayedSizes[number] = validSize
	}
	b := l.bounds
	if l.activeNumber < b.syncedSegment || (l.activeNumber == b.syncedSegment && l.activeSize < b.syncedSize) {
		return nil, fmt.Errorf("%w: the log ends at byte %d of segment %d, but was synced to byte %d of segment %d",
			record.ErrDamaged, l.activeSize, l.activeNumber, b.syncedSize, b.syncedSegment)
	}
	if err := l.checkTail(); err != nil {
		return nil, err
	}
	return l, nil
}

// checkTail returns ErrDamaged if the invalid bytes at the end of the log cannot stem from an interrupted write. No
// durable bound covers the last Sync before a power loss, although its entries may have been acknowledged.
func (l *Log) checkTail() error {
	info, err := l.fs.Stat(l.getSegmentPath(l.activeNumber))
	if err != nil || uint64(info.Size()) < l.activeSize+hardStateRecordSize {
		return err
	}
	defer l.CloseReaders()
	tail, err := l.ReadExtent(Extent{l.activeNumber, l.activeSize, uint64(info.Size()) - l.activeSize})
	if err == nil && isCompleteWrite(tail, l.activeSize) {
		return fmt.Errorf("%w: the record at byte %d of segment %d was written completely, but is invalid",
			record.ErrDamaged, l.activeSize, l.activeNumber)
	}
	return err
}

// isCompleteWrite reports whether the first record of tail, which starts at offset in its file, has been written whole.
// Each write ends with a hard state, and a file system returns zeros for an appended sector that was never written.
func isCompleteWrite(tail []byte, offset uint64) bool {
	const sectorSize = 512
	recordSize := record.GetSize(tail)
	tail = tail[:min(recordSize, uint64(len(tail)))]
	aligned := append(make([]byte, offset%sectorSize), tail...)
	for sector := range slices.Chunk(aligned, sectorSize) {
		if slices.Max(sector) == 0 {
			return false
		}
	}
	if recordSize == uint64(len(tail)) {
		return true
	}
	// The length itself can be damaged. A write that ends at a sector boundary can have been interrupted within an
	// entry that contains the bytes of a record.
	_, err := record.Read(bytes.NewReader(tail[len(tail)-hardStateRecordSize:]))
	return err == nil && len(aligned)%sectorSize != 0
}

// replaySegment returns the size of the segment's valid prefix, which is 0 if there is no such segment.
func (l *Log) replaySegment(number uint64) (uint64, error) {
	file, err := l.fs.Open(l.getSegmentPath(number))
	if errors.Is(err, os.ErrNotExist) {
		return 0, nil
	}
	if err != nil {
		return 0, err
	}
	defer file.Close()
	reader := bufio.NewReaderSize(file, 1<<16)
	for offset := uint64(0); ; {
		payload, err := record.Read(reader)
		if errors.Is(err, record.ErrDamaged) {
			return offset, nil
		}
		if err != nil {
			return 0, err
		}
		source := Extent{number, offset, uint64(record.HeaderSize + len(payload))}
		if err := l.replayRecord(payload, source); err != nil {
			return 0, err
		}
		offset += source.Size
	}
}

func (l *Log) replayRecord(payload []byte, source Extent) error {
	decoded, err := decodeLogRecord(payload)
	if err != nil {
		return err
	}
	switch fields := decoded.fields; decoded.kind {
	case kindSegmentStart:
		if source.Segment > l.bounds.firstSegment && fields[0] != l.activeSize {
			return fmt.Errorf("%w: the previous segment has %d valid bytes, expected %d", record.ErrDamaged,
				l.activeSize, fields[0])
		}
	case kindHardState:
		l.hardState = HardState{fields[0], fields[1], fields[2]}
	case kindEntry:
		// The first segment can start with entries that were compacted, or that a later entry replaces.
		if index := fields[0]; index > l.baseIndex && index <= l.getLastIndex()+1 {
			l.addLocation(index, location{Extent: source, term: fields[1]})
		}
	default:
		return fmt.Errorf("%w: unknown log record kind %d", record.ErrDamaged, decoded.kind)
	}
	return nil
}

// Resume prepares an opened log for appends. The entries up to appliedIndex are known to be committed.
func (l *Log) Resume(appliedIndex uint64) error {
	l.hardState.Commit = max(l.hardState.Commit, appliedIndex)
	return l.startAppending()
}

// startAppending makes the replayed log durable, and selects the segment for appends.
func (l *Log) startAppending() (err error) {
	if err := l.rewriteUnsyncedTail(); err != nil {
		return err
	}
	l.boundsFile, err = l.fs.OpenReadWrite(filepath.Join(l.path, boundsName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if err := l.openEmptySegment(); err != nil {
		return err
	}
	return l.boundsFile.SyncData()
}

// openEmptySegment reuses the last segment if its file has only the two records of startSegment, and so no torn tail.
// A member that cannot join reopens its log at each attempt, and no compaction runs meanwhile.
func (l *Log) openEmptySegment() error {
	const emptySize = 2 * (record.HeaderSize + logHeaderSize)
	path := l.getSegmentPath(l.activeNumber)
	info, err := l.fs.Stat(path)
	if err != nil || l.activeSize != emptySize || info.Size() != emptySize {
		return l.startSegment()
	}
	l.active, err = l.fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return l.recordSyncedSize()
}

// rewriteUnsyncedTail writes the valid records after the synced size again. After a failed fsync the kernel still
// serves them from clean pages, which another fsync alone would not write.
func (l *Log) rewriteUnsyncedTail() error {
	tail := Extent{l.activeNumber, 0, l.activeSize}
	if l.activeNumber == l.bounds.syncedSegment {
		tail.Offset, tail.Size = l.bounds.syncedSize, l.activeSize-l.bounds.syncedSize
	}
	if tail.Size == 0 {
		return nil
	}
	data, err := l.ReadExtent(tail)
	if err != nil {
		return err
	}
	file, err := l.fs.OpenReadWrite(l.getSegmentPath(tail.Segment), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, int64(tail.Offset))
	return errors.Join(err, file.SyncData(), file.Close())
}
