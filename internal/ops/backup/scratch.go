package backup

import (
	"bytes"
	"context"
	"errors"
	"iter"
	"os"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/pebbledb"
)

// scratchStore is a tournament.Store in a temporary database, so that the memory of a restore does not grow with the
// state. Its methods must run under storage.Catch.
type scratchStore struct {
	db        *pebble.DB
	directory string
	// failures ends with the first failure of a flush or a compaction.
	failures context.Context
	// content is db, or in a fork the batch that holds its writes.
	content interface {
		pebble.Reader
		pebble.Writer
	}
}

// createScratchStore creates a directory in parent, which remove deletes.
func createScratchStore(parent string) (*scratchStore, error) {
	directory, err := os.MkdirTemp(parent, ".restore-state-")
	if err != nil {
		return nil, err
	}
	options := &pebble.Options{
		DisableWAL: true, CacheSize: 48 << 20, MemTableSize: 8 << 20, MemTableStopWritesThreshold: 4,
		L0CompactionThreshold: 8, L0StopWritesThreshold: 1000, LBaseMaxBytes: 256 << 20,
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	// Pebble would repeat a failed flush without end, and block the next write.
	failures, fail := context.WithCancelCause(context.Background())
	options.EventListener = &pebble.EventListener{BackgroundError: fail}
	db, err := pebbledb.Open(directory, options)
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(directory))
	}
	return &scratchStore{db: db, directory: directory, content: db, failures: failures}, nil
}

// remove also ends every fork.
func (s *scratchStore) remove() {
	_ = s.db.Close() // The content is not needed any more.
	_ = os.RemoveAll(s.directory)
}

// fork returns a store that keeps its own writes in memory. s must not change while the fork is in use.
func (s *scratchStore) fork() *scratchStore {
	forked := *s
	forked.content = s.db.NewIndexedBatch()
	return &forked
}

// mergeFork applies the writes of forked, and ends it.
func (s *scratchStore) mergeFork(forked *scratchStore) {
	storage.Abort(forked.content.(*pebble.Batch).Commit(pebble.NoSync))
}

func (s *scratchStore) deleteAll() {
	for key := range s.Scan(nil, nil) {
		s.Delete(key)
	}
}

// Get implements tournament.Reader.
func (s *scratchStore) Get(key []byte) []byte {
	value, closer, err := s.content.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	storage.Abort(err)
	defer closer.Close()
	return append([]byte{}, value...)
}

// GetAll implements tournament.Store.
func (s *scratchStore) GetAll(keys [][]byte) [][]byte {
	values := make([][]byte, len(keys))
	for index, key := range keys {
		values[index] = s.Get(key)
	}
	return values
}

// Scan implements tournament.Reader.
func (s *scratchStore) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	if upper != nil && bytes.Compare(lower, upper) >= 0 {
		return func(func(key, value []byte) bool) {}
	}
	return storage.ScanDatabase(s.content, lower, upper)
}

// Set implements tournament.Store.
func (s *scratchStore) Set(key, value []byte) {
	storage.Abort(context.Cause(s.failures))
	storage.Abort(s.content.Set(key, value, pebble.NoSync))
}

// SetBodyAt implements tournament.Store.
func (s *scratchStore) SetBodyAt(key, encoded []byte, _ int) { s.Set(key, encoded) }

// Delete implements tournament.Store.
func (s *scratchStore) Delete(key []byte) { storage.Abort(s.content.Delete(key, pebble.NoSync)) }

// Reserve implements tournament.Store.
func (*scratchStore) Reserve(int) {}
