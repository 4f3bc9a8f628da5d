package storage

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/wire/codec"
)

// startupVerifySize bounds the time that verifyTables adds to a restart. Only tests change it.
var startupVerifySize uint64 = 256 << 20

const (
	scrubSizePerPass = 4 << 20
	scrubInterval    = time.Hour
	bodiesPerTask    = 256
)

// scrub reads the next part of the state, so that damage is found while the other replicas are still intact.
func (m *maintainer) scrub() {
	if time.Now().Before(m.scrubAt) {
		return
	}
	size := 0
	for key, value := range (&reader{m.db.getReader, m.Log}).Scan(m.scrubKey, nil) {
		if size >= scrubSizePerPass {
			m.scrubKey = append(m.scrubKey[:0], key...)
			return
		}
		size += len(key) + len(value)
	}
	if !m.scrubAt.IsZero() { // VerifyState has verified the tables for the first cycle.
		Abort(m.db.verifyTables(context.Background(), 1, startupVerifySize))
	}
	m.scrubKey = nil
	m.scrubAt = time.Now().Add(scrubInterval)
}

// VerifyState checks every table, and every body that the state keeps in the log, on half of the processors. It may run
// concurrently with any other method. It stops without an error once ctx ends, and skips a state that has just
// been staged.
func (s *Store) VerifyState(ctx context.Context) error {
	if s.isVerified {
		return nil
	}
	concurrency := max(1, runtime.GOMAXPROCS(0)/2)
	return s.readSnapshot(func(r *reader) {
		Abort(s.db.verifyTables(ctx, concurrency, math.MaxUint64))
		Abort(r.verifyBodies(ctx, concurrency))
	})
}

func (r *reader) verifyBodies(ctx context.Context, concurrency int) error {
	var verifiers errgroup.Group
	verifiers.SetLimit(concurrency)
	startVerifier := func(references [][]byte) {
		verifiers.Go(func() error {
			return Catch(func() {
				for index := 0; index < len(references) && ctx.Err() == nil; index++ {
					r.resolveValue(references[index])
				}
			})
		})
	}
	err := Catch(func() {
		var references [][]byte
		keys, hasBodies := r.findBodyKeyRange()
		if !hasBodies {
			return
		}
		for _, stored := range r.scanStored(keys.lower, keys.upper) {
			if ctx.Err() != nil {
				return
			}
			if stored[0] == tagReference {
				references = append(references, bytes.Clone(stored))
			}
			if len(references) == bodiesPerTask {
				startVerifier(references)
				references = nil
			}
		}
		startVerifier(references)
	})
	return errors.Join(err, verifiers.Wait())
}

// findBodyKeyRange covers every reference to a body. The rest of the state, which grows without end, needs no scan.
func (r *reader) findBodyKeyRange() (keys keyRange, hasBodies bool) {
	var lowest, highest []byte
	for _, list := range r.scanStored([]byte{prefixBodies}, []byte{prefixBodies + 1}) {
		for decoder := codec.NewDecoder(list); decoder.HasRemaining(); hasBodies = true {
			var key []byte
			decoder.Elements(&key, 1)
			if !hasBodies || bytes.Compare(key, lowest) < 0 {
				lowest = bytes.Clone(key)
			}
			if bytes.Compare(key, highest) > 0 {
				highest = bytes.Clone(key)
			}
		}
	}
	return keyRange{toStateKey(lowest), append(toStateKey(highest), 0)}, hasBodies
}

// verifyTables checks the newest maxSize bytes of tables on disk. A scan can find their blocks in the cache instead.
func (d *database) verifyTables(ctx context.Context, concurrency int, maxSize uint64) error {
	levels, err := d.pebble.SSTables()
	var verifiers errgroup.Group
	verifiers.SetLimit(concurrency)
	size := uint64(0)
	for _, table := range slices.Concat(levels...) {
		size += table.Size
		if size > maxSize || ctx.Err() != nil {
			break
		}
		path := filepath.Join(d.path, table.BackingSSTNum.String()+tableSuffix)
		verifiers.Go(func() error {
			// A compaction can have replaced the table.
			if err := verifyTable(d.options, path); err != nil && !errors.Is(err, os.ErrNotExist) {
				return fmt.Errorf("%s: %w", path, err)
			}
			return nil
		})
	}
	return errors.Join(err, verifiers.Wait())
}

func verifyTable(options *pebble.Options, path string) error {
	file, err := options.FS.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	table, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, file.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}
