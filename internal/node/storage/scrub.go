package storage

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
	"golang.org/x/sync/errgroup"
)

const (
	// startupVerifySize bounds the time that verifyTables adds to a restart.
	startupVerifySize = 256 << 20
	scrubSizePerPass  = 4 << 20
	scrubInterval     = time.Hour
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
	if !m.scrubAt.IsZero() { // OpenStore has verified the tables for the first cycle.
		Abort(m.db.verifyTables(1))
	}
	m.scrubKey = nil
	m.scrubAt = time.Now().Add(scrubInterval)
}

// verifyTables checks the newest tables on disk. A scan can find their blocks in the cache instead.
func (d *database) verifyTables(concurrency int) error {
	levels, err := d.pebble.SSTables()
	var verifiers errgroup.Group
	verifiers.SetLimit(concurrency)
	size := uint64(0)
	for _, table := range slices.Concat(levels...) {
		size += table.Size
		if size > startupVerifySize {
			break
		}
		path := filepath.Join(d.path, table.BackingSSTNum.String()+".sst")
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
