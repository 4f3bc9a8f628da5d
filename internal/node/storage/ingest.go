package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"slices"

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

// tableLoader fills an empty database. Sorted pairs need no memtable and no compaction, so each byte is written once.
// Only the goroutine of ingestPairs changes its fields.
type tableLoader struct {
	db          *database
	freeBuffers chan *tableBuffer
	writers     *errgroup.Group
	paths       []string
}

// ingestPairs durably adds the state machine's pairs. It returns ErrDamaged unless their keys are strictly ascending.
func (d *database) ingestPairs(pairs iter.Seq2[[]byte, []byte]) error {
	writers, writersContext := errgroup.WithContext(context.Background())
	loader := tableLoader{db: d, freeBuffers: make(chan *tableBuffer, tableBufferCount), writers: writers}
	for range tableBufferCount {
		batch := d.pebble.NewBatch(pebble.WithMaxRetainedSizeBytes(2 * ingestedTableSize))
		loader.freeBuffers <- &tableBuffer{pairs: batch}
	}
	readErr := Catch(func() { loader.splitIntoTables(writersContext, pairs) })
	if err := errors.Join(readErr, writers.Wait()); err != nil || len(loader.paths) == 0 {
		return err
	}
	return d.pebble.Ingest(context.Background(), loader.paths)
}

// splitIntoTables returns early if ctx ends, which means that a writer has failed.
func (l *tableLoader) splitIntoTables(ctx context.Context, pairs iter.Seq2[[]byte, []byte]) {
	buffer := <-l.freeBuffers
	var previousKey []byte
	for key, value := range pairs {
		if previousKey != nil && bytes.Compare(key, previousKey) <= 0 {
			Abort(fmt.Errorf("%w: key %.64x follows key %.64x, expected ascending keys", ErrDamaged, key, previousKey))
		}
		previousKey = append(previousKey[:0], key...)
		setTagged(buffer.pairs, key, tagInline, value)
		if buffer.pairs.Len() < ingestedTableSize {
			continue
		}
		l.startWriter(buffer)
		buffer = <-l.freeBuffers
		if ctx.Err() != nil {
			return
		}
	}
	if !buffer.pairs.Empty() {
		l.startWriter(buffer)
	}
}

// startWriter takes ownership of buffer, and returns it to freeBuffers empty.
func (l *tableLoader) startWriter(buffer *tableBuffer) {
	path := filepath.Join(l.db.path, fmt.Sprintf("ingest-%d", len(l.paths)))
	l.paths = append(l.paths, path)
	l.writers.Go(func() error {
		err := l.db.writeTable(path, buffer)
		buffer.pairs.Reset()
		l.freeBuffers <- buffer
		return err
	})
}

func (d *database) writeTable(path string, buffer *tableBuffer) error {
	buffer.encoded = slices.Grow(buffer.encoded[:0], buffer.pairs.Len())
	lastLevel := len(d.options.Levels) - 1
	table := sstable.NewWriter(&buffer.encoded, d.options.MakeWriterOptions(lastLevel, d.pebble.TableFormat()))
	copyErr := copyPairs(table, buffer.pairs)
	if err := errors.Join(copyErr, table.Close()); err != nil {
		return err
	}
	return statefile.WriteSyncedFile(d.options.FS, path, buffer.encoded)
}

func copyPairs(table *sstable.Writer, pairs *pebble.Batch) error {
	for reader := pairs.Reader(); ; {
		_, key, value, isValid, err := reader.Next()
		if !isValid {
			return err
		}
		if err := table.Set(key, value); err != nil {
			return err
		}
	}
}
