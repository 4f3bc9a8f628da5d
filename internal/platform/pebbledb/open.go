// Package pebbledb opens every Pebble database.
package pebbledb

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// Open is pebble.Open with the process's logger. It refuses a database whose manifest has lost the sequence number.
func Open(directory string, options *pebble.Options) (*pebble.DB, error) {
	options.Logger = logger{}
	db, err := pebble.Open(directory, options)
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
	snapshot := db.NewSnapshot()
	defer snapshot.Close()
	nextNumber := db.Metrics().Snapshots.EarliestSeqNum
	for _, table := range slices.Concat(levels...) {
		if table.LargestSeqNum >= nextNumber {
			return fmt.Errorf("%w: table %s has sequence number %d, expected less than %d",
				pebble.ErrCorruption, table.FileNum, table.LargestSeqNum, nextNumber)
		}
	}
	return nil
}
