package pebbledb

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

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
	batchCounts := make([]int, len(logs))
	for index, log := range logs {
		headers := readBatchHeaders(log)
		batches, batchCounts[index] = append(batches, headers...), len(headers)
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
	firstUnflushed, err := readFirstUnflushedWAL(directory, fs)
	if err != nil {
		return err
	}
	for len(logs) > 0 && logs[0].Num < firstUnflushed {
		logs, batches, batchCounts = logs[1:], batches[batchCounts[0]:], batchCounts[1:]
	}
	if len(batches) == 0 {
		return nil
	}
	// The manifest's last sequence number hides a missing file, because each compaction records the one of its time.
	return cmp.Or(checkFirstWAL(directory, fs, logs[0].Num, firstUnflushed), checkContiguous(batches))
}

// checkFirstWAL verifies that no unflushed WAL file is missing before the one with the number found. The flush in
// pebble.Open records a number that no file has. That call then creates a WAL file, and after it the OPTIONS file.
func checkFirstWAL(directory string, fs vfs.FS, found, firstUnflushed wal.NumWAL) error {
	names, err := fs.List(directory)
	if err != nil {
		return err
	}
	var optionsNumber uint64
	for _, name := range names {
		if suffix, isOptions := strings.CutPrefix(name, "OPTIONS-"); isOptions {
			number, _ := strconv.ParseUint(suffix, 10, 64)
			optionsNumber = max(optionsNumber, number)
		}
	}
	if expected := max(firstUnflushed, wal.NumWAL(optionsNumber)); optionsNumber != 0 && found > expected {
		return fmt.Errorf("%w: the first unflushed WAL file is %s, expected at most %s",
			pebble.ErrCorruption, found, expected)
	}
	return nil
}

// checkContiguous requires that the database has ingested no table, which takes a sequence number outside the WAL.
func checkContiguous(batches []batchrepr.Header) error {
	for index := 1; index < len(batches); index++ {
		previous := batches[index-1]
		if expected := previous.SeqNum + pebble.SeqNum(previous.Count); batches[index].SeqNum > expected {
			return fmt.Errorf("%w: the WAL continues at sequence number %d, expected %d",
				pebble.ErrCorruption, batches[index].SeqNum, expected)
		}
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
