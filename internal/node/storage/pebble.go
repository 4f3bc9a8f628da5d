package storage

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// The first byte of a Pebble key.
const (
	// prefixState precedes each key of the state machine.
	prefixState = 's'
	// prefixBodies, a segment number and a log index map to the keys that refer to bodies in that entry.
	prefixBodies = 'b'
)

var (
	positionKey = []byte("p")
	clusterKey  = []byte("c")
)

// The first byte of a value under prefixState.
const (
	tagInline = iota
	// tagReference precedes the segment, offset, size and checksum of a body in the log.
	tagReference
)

// Two keys of each proposal are hashes, so every compaction of level 0 rewrites all such keys of the base level, on the
// disk whose fsyncs the writers wait for. These values make compactions rare and cheap. See journal/write-path.md.
const (
	// level0CompactionThreshold starts a compaction after half as many flushes.
	level0CompactionThreshold = 16
	baseLevelSize             = 256 << 20
	// blockSize is also the size of a compaction's system calls. The other levels inherit it from level 0.
	blockSize = 16 << 10
)

// backgroundRetryDelay keeps Pebble's retries from using a whole core until the database is closed.
const backgroundRetryDelay = 5 * time.Millisecond

var errBackgroundFailure = errors.New("a flush or compaction of the state failed")

// newPebbleOptions configures Pebble without its own write-ahead log: the Raft log replays what was not flushed.
// fail receives damage, and the error of a flush or a compaction, which Pebble would otherwise retry without end.
func newPebbleOptions(fs vfs.FS, fail func(error)) *pebble.Options {
	options := &pebble.Options{
		FS:                          tableBufferingFS{fs},
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		DisableWAL:                  true,
		CacheSize:                   64 << 20,
		MemTableSize:                16 << 20,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       level0CompactionThreshold,
		LBaseMaxBytes:               baseLevelSize,
		L0StopWritesThreshold:       64,
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				fail(fmt.Errorf("%w: %s: %w", ErrDamaged, info.Path, info.Details))
			},
			BackgroundError: func(err error) {
				fail(fmt.Errorf("%w: %w", errBackgroundFailure, err))
				time.Sleep(backgroundRetryDelay)
			},
		},
	}
	options.Levels[0].BlockSize = blockSize
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// The data is mostly hashes and signatures.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.EnsureDefaults()
	return options
}

// flushDatabase makes the committed batches durable. Pebble never reports a failed flush to its caller, so ctx must
// end with the database's first failure.
func flushDatabase(ctx context.Context, db *pebble.DB) error {
	flushed, err := db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
