package storage

import (
	"fmt"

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

// newPebbleOptions configures Pebble without its own write-ahead log: the Raft log replays what was not flushed.
func newPebbleOptions(fs vfs.FS, onDamage func(error)) *pebble.Options {
	options := &pebble.Options{
		FS:                          fs,
		FormatMajorVersion:          pebble.FormatTableFormatV6,
		DisableWAL:                  true,
		CacheSize:                   64 << 20,
		MemTableSize:                16 << 20,
		MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold:       64,
		Logger:                      pebbleLogger{pebble.DefaultLogger},
		EventListener: &pebble.EventListener{DataCorruption: func(info pebble.DataCorruptionInfo) {
			onDamage(fmt.Errorf("%w: %s: %w", ErrDamaged, info.Path, info.Details))
		}},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// The data is mostly hashes and signatures.
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	options.EnsureDefaults()
	return options
}

// pebbleLogger drops Pebble's informational messages.
type pebbleLogger struct{ pebble.Logger }

func (pebbleLogger) Infof(string, ...any) {}
