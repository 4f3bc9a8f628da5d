package pebbledb

import (
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/batchrepr"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// withoutWAL hides the WAL files of every directory.
type withoutWAL struct{ vfs.FS }

func (f withoutWAL) List(directory string) ([]string, error) {
	names, err := f.FS.List(directory)
	return slices.DeleteFunc(names, func(name string) bool {
		_, _, isWAL := wal.ParseLogFilename(name)
		return isWAL
	}), err
}

// checkWAL verifies that the WAL continues the manifest's last sequence number. If the manifest has lost the record of
// a flush whose WAL file is gone, Pebble would omit those writes and replay the later ones. It changes no file.
func checkWAL(directory string, fs vfs.FS) error {
	// pebble.Open reports an unreadable directory, or creates a missing one.
	logs, _ := wal.Scan(wal.Dir{FS: fs, Dirname: directory})
	var batches []batchrepr.Header
	for _, log := range logs {
		batches = append(batches, readBatchHeaders(log)...)
	}
	if len(batches) == 0 {
		return nil
	}
	flushed, err := pebble.Open(directory, &pebble.Options{FS: withoutWAL{fs}, ReadOnly: true, Logger: logger{}})
	if err != nil {
		return err
	}
	defer flushed.Close()
	nextNumber := getNextSequenceNumber(flushed)
	for _, batch := range batches {
		if batch.SeqNum > nextNumber {
			return fmt.Errorf("%w: the WAL continues at sequence number %d, expected at most %d",
				pebble.ErrCorruption, batch.SeqNum, nextNumber)
		}
		nextNumber = max(nextNumber, batch.SeqNum+pebble.SeqNum(batch.Count))
	}
	return nil
}

// readBatchHeaders stops at the first unreadable record. pebble.Open decides whether that is a torn write or damage.
func readBatchHeaders(log wal.LogicalLog) (headers []batchrepr.Header) {
	reader := log.OpenForRead()
	defer reader.Close()
	for {
		record, _, err := reader.NextRecord()
		if err != nil {
			return headers
		}
		encoded := make([]byte, batchrepr.HeaderLen)
		if _, err := io.ReadFull(record, encoded); err != nil {
			return headers
		}
		header, _ := batchrepr.ReadHeader(encoded)
		headers = append(headers, header)
	}
}
