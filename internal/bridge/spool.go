package bridge

import (
	"bufio"
	"errors"
	"os"

	"arbiter/protocol"
)

// spool is a temporary file of packed releases, which keeps a mass exit out of memory. It has no name, so neither a
// crash nor a copy of the data directory retains it. After flush, reads are safe for concurrent use.
type spool struct {
	file   *os.File
	writer *bufio.Writer
	size   int64
}

// extent is the position of one list of releases in a spool.
type extent struct {
	offset int64
	size   int32
	// keyPrefix is the start of the trie key of a single release. It fills the padding of the struct.
	keyPrefix uint32
}

func createSpool(directory string) (*spool, error) {
	file, err := os.CreateTemp(directory, "spool-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(file.Name()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &spool{file: file, writer: bufio.NewWriterSize(file, 256<<10)}, nil
}

// appendPacked leaves its error to flush.
func (s *spool) appendPacked(packed []byte) extent {
	_, _ = s.writer.Write(packed)
	s.size += int64(len(packed))
	return extent{offset: s.size - int64(len(packed)), size: int32(len(packed))}
}

func (s *spool) flush() error { return s.writer.Flush() }

func (s *spool) readReleases(source extent) ([]protocol.Release, error) {
	packed := make([]byte, source.size)
	if _, err := s.file.ReadAt(packed, source.offset); err != nil {
		return nil, err
	}
	return protocol.UnpackReleases(packed, protocol.MaxBatchReleaseCount)
}

// close accepts a nil spool.
func (s *spool) close() {
	if s != nil {
		_ = s.file.Close() // The content is not needed any more.
	}
}
