package storage

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A record is checksum || length || payload. The checksum covers the length and the payload.
const (
	checksumSize     = 4
	recordHeaderSize = checksumSize + 4
	maxRecordSize    = 64 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func computeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// appendRecord appends one record whose payload is the concatenation of parts.
func appendRecord(buffer []byte, parts ...[]byte) []byte {
	start := len(buffer)
	buffer = append(buffer, make([]byte, recordHeaderSize)...)
	for _, part := range parts {
		buffer = append(buffer, part...)
	}
	record := buffer[start:]
	binary.BigEndian.PutUint32(record[checksumSize:], uint32(len(record)-recordHeaderSize))
	binary.BigEndian.PutUint32(record, computeChecksum(record[checksumSize:]))
	return buffer
}

// readRecord returns the next payload. A missing, incomplete or altered record is ErrDamaged.
func readRecord(reader io.Reader) ([]byte, error) {
	var header [recordHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, classifyReadError(err)
	}
	size := binary.BigEndian.Uint32(header[checksumSize:])
	if size > maxRecordSize {
		return nil, fmt.Errorf("%w: record of %d bytes, limit %d", ErrDamaged, size, maxRecordSize)
	}
	payload := make([]byte, size)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return nil, classifyReadError(err)
	}
	if crc32.Update(computeChecksum(header[checksumSize:]), castagnoli, payload) != binary.BigEndian.Uint32(header[:]) {
		return nil, fmt.Errorf("%w: record checksum mismatch", ErrDamaged)
	}
	return payload, nil
}

func classifyReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the data ends early", ErrDamaged)
	}
	return err
}

// readRecordFile returns the payload of a file that holds one record.
func readRecordFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	payload, err := readRecord(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return payload, nil
}

// writeSyncedFile creates a file with durable content. The caller syncs the directory.
func writeSyncedFile(fs vfs.FS, path string, content []byte) error {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, bytes.NewReader(content))
	return errors.Join(err, file.Sync(), file.Close())
}

func syncDirectory(fs vfs.FS, path string) error {
	directory, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
