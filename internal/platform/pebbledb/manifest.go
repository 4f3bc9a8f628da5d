package pebbledb

import (
	"encoding/binary"
	"io"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/wal"
)

// The tags of the two optional fields with which a record of Pebble's manifest starts.
const (
	tagComparator = 1
	tagLogNumber  = 2
)

// readFirstUnflushedWAL returns the number of the first WAL file that Pebble replays, or 0 before the first flush.
// Pebble has no API for it. Like Pebble, it stops at the first unreadable record.
func readFirstUnflushedWAL(directory string, fs vfs.FS) (number wal.NumWAL, _ error) {
	description, err := pebble.Peek(directory, fs)
	if err != nil {
		return 0, err
	}
	file, err := fs.Open(description.ManifestFilename)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	reader := record.NewReader(file, 0)
	for edit := readRecord(reader); len(edit) > 0; edit = readRecord(reader) {
		if edit[0] == tagComparator {
			nameSize, size := binary.Uvarint(edit[1:])
			edit = edit[min(uint64(1+max(size, 0))+nameSize, uint64(len(edit))):]
		}
		if len(edit) > 0 && edit[0] == tagLogNumber {
			value, _ := binary.Uvarint(edit[1:])
			number = wal.NumWAL(value)
		}
	}
	return number, nil
}

// readRecord returns nil at the end, and for an unreadable record.
func readRecord(reader *record.Reader) []byte {
	content, err := reader.Next()
	if err != nil {
		return nil
	}
	data, err := io.ReadAll(content)
	if err != nil {
		return nil
	}
	return data
}
