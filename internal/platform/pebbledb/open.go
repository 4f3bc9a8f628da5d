// Package pebbledb opens every Pebble database.
package pebbledb

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Open is pebble.Open with the process's logger. It refuses a database whose manifest contradicts its other files.
func Open(directory string, options *pebble.Options) (*pebble.DB, error) {
	options.Logger = logger{}
	fs := cmp.Or(options.FS, vfs.Default)
	if err := checkWAL(directory, fs); err != nil {
		return nil, err
	}
	ordered := options.Clone()
	ordered.FS = markerOrderingFS{fs}
	db, err := pebble.Open(directory, ordered)
	if err != nil {
		return nil, err
	}
	if err := checkSequenceNumber(db); err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return db, nil
}

// checkSequenceNumber verifies that every stored write precedes the next one. Pebble ignores a damaged last record of
// its manifest, which can be the only one with the last sequence number. It then numbers the writes from the start, and
// each stored value reappears once its number is reached. See journal/truncated-manifest.md.
func checkSequenceNumber(db *pebble.DB) error {
	// The tables are listed first, so that the snapshot is newer than all of them.
	levels, err := db.SSTables()
	if err != nil {
		return err
	}
	nextNumber := getNextSequenceNumber(db)
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= nextNumber {
			return fmt.Errorf("%w: table %s has sequence number %d, expected less than %d",
				pebble.ErrCorruption, table.FileNum, table.LargestSeqNum, nextNumber)
		}
	}
	return nil
}

func getNextSequenceNumber(db *pebble.DB) pebble.SeqNum {
	snapshot := db.NewSnapshot()
	defer snapshot.Close()
	return db.Metrics().Snapshots.EarliestSeqNum
}
