package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/platform/statefile"
)

const (
	// ingestedTableSize is the size of the pairs after which the next table starts.
	ingestedTableSize = 4 << 20
	// tableBufferCount bounds the tables in memory: one is being filled while the others are written and synced.
	tableBufferCount = 6
	// maxTablesPerIngestion bounds the tables that a crash loses.
	maxTablesPerIngestion = 32
	// ingestPrefix starts the name of a table that has not been ingested.
	ingestPrefix = "ingest-"
)

// tableBuffer is the reused memory for one table. One goroutine owns it at a time.
type tableBuffer struct {
	// pairs is never committed.
	pairs   *pebble.Batch
	encoded encodedTable
}

// encodedTable implements objstorage.Writable in memory, so that a table takes one write instead of one per block.
type encodedTable []byte

func (t *encodedTable) Write(block []byte) error {
	*t = append(*t, block...)
	return nil
}

func (*encodedTable) Finish() error { return nil }

func (*encodedTable) Abort() {}

// tableLoader applies changes with ascending keys to a database. They need no memtable, so each byte is written once.
// Each table is durable soon after it is full, so that a crash loses little. One goroutine calls its methods, under
// Catch.
type tableLoader struct {
	db *database
	// pathPrefix starts the paths of the tables until they are ingested.
	pathPrefix  string
	tableCount  int
	previousKey []byte
	current     *tableBuffer
	freeBuffers chan *tableBuffer

	writers *errgroup.Group
	// writersContext ends when a writer has failed.
	writersContext context.Context //nolint:containedctx // It belongs to writers.
	// writtenPaths holds the tables that are durable, but not yet ingested.
	writtenPaths chan string
}

// newTableLoader requires that no other loader of the database has the number.
func (d *database) newTableLoader(number int) *tableLoader {
	l := &tableLoader{
		db: d, pathPrefix: filepath.Join(d.path, fmt.Sprintf("%s%d-", ingestPrefix, number)),
		freeBuffers: make(chan *tableBuffer, tableBufferCount), writtenPaths: make(chan string, maxTablesPerIngestion),
	}
	l.writers, l.writersContext = errgroup.WithContext(context.Background())
	l.writers.SetLimit(maxTablesPerIngestion)
	for range tableBufferCount {
		l.freeBuffers <- &tableBuffer{pairs: d.pebble.NewBatch(pebble.WithMaxRetainedSizeBytes(2 * ingestedTableSize))}
	}
	l.current = <-l.freeBuffers
	return l
}

// setPair sets one of the state machine's keys.
func (l *tableLoader) setPair(key, value []byte) {
	l.advanceToKey(key)
	setTagged(l.current.pairs, key, tagInline, value)
}

// deleteKey deletes one of the state machine's keys.
func (l *tableLoader) deleteKey(key []byte) {
	l.advanceToKey(key)
	Abort(l.current.pairs.Delete(toStateKey(key), nil))
}

// advanceToKey aborts with ErrDamaged unless the keys are strictly ascending.
func (l *tableLoader) advanceToKey(key []byte) {
	if l.previousKey != nil && bytes.Compare(key, l.previousKey[1:]) <= 0 {
		Abort(fmt.Errorf("%w: key %.64x follows key %.64x, expected ascending keys", ErrDamaged, key,
			l.previousKey[1:]))
	}
	l.previousKey = append(append(l.previousKey[:0], prefixState), key...)
	if l.current.pairs.Len() >= ingestedTableSize {
		l.startWriter()
		Abort(context.Cause(l.writersContext))
	}
}

// finishTables returns once every change is durable. It must be called, also after an abort, and needs no Catch.
func (l *tableLoader) finishTables() error {
	if !l.current.pairs.Empty() {
		l.startWriter()
	}
	return l.writers.Wait()
}

// startWriter replaces the current buffer with an empty one.
func (l *tableLoader) startWriter() {
	buffer, path := l.current, l.pathPrefix+strconv.Itoa(l.tableCount)
	l.tableCount++
	l.writers.Go(func() error {
		err := l.db.writeTable(path, buffer)
		buffer.pairs.Reset()
		l.freeBuffers <- buffer
		if err != nil {
			return err
		}
		l.writtenPaths <- path
		return l.ingestWrittenTables()
	})
	l.current = <-l.freeBuffers
}

// ingestWrittenTables lets the tables that were written during one ingestion share the syncs of the next.
func (l *tableLoader) ingestWrittenTables() error {
	l.db.ingestMutex.Lock()
	defer l.db.ingestMutex.Unlock()
	var paths []string
	for len(l.writtenPaths) > 0 {
		paths = append(paths, <-l.writtenPaths)
	}
	if len(paths) == 0 {
		return nil
	}
	return l.db.pebble.Ingest(context.Background(), paths)
}

func (d *database) writeTable(path string, buffer *tableBuffer) error {
	buffer.encoded = slices.Grow(buffer.encoded[:0], buffer.pairs.Len())
	// The options of the last level would mark each deletion as obsolete, which hides it from reads.
	table := sstable.NewWriter(&buffer.encoded, d.options.MakeWriterOptions(0, d.pebble.TableFormat()))
	copyErr := copyPairs(table, buffer.pairs)
	if err := errors.Join(copyErr, table.Close()); err != nil {
		return err
	}
	return statefile.WriteSyncedFile(d.options.FS, path, buffer.encoded)
}

func copyPairs(table *sstable.Writer, pairs *pebble.Batch) error {
	for reader := pairs.Reader(); ; {
		kind, key, value, isValid, err := reader.Next()
		switch {
		case !isValid:
			return err
		case kind == pebble.InternalKeyKindDelete:
			err = table.Delete(key)
		default:
			err = table.Set(key, value)
		}
		if err != nil {
			return err
		}
	}
}
