// Package record frames the checksummed records of the manifest, the Raft log and snapshots.
package record

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"arbiter/internal/wire/codec"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A record is checksum || length || payload. The checksum covers the length and the payload.
const (
	checksumSize  = 4
	HeaderSize    = checksumSize + 4
	maxRecordSize = 64 << 20
)

// ErrDamaged means that stored data is missing, incomplete or altered.
var ErrDamaged = errors.New("damaged data")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// ComputeChecksum returns the CRC-32C of data.
func ComputeChecksum(data []byte) uint32 { return crc32.Checksum(data, castagnoli) }

// Append appends one record whose payload is the concatenation of parts.
func Append(buffer []byte, parts ...[]byte) []byte {
	return AppendWith(buffer, func(extended []byte) []byte {
		for _, part := range parts {
			extended = append(extended, part...)
		}
		return extended
	})
}

// AppendWith appends one record whose payload appendPayload appends.
func AppendWith(buffer []byte, appendPayload func([]byte) []byte) []byte {
	start := len(buffer)
	buffer = appendPayload(append(buffer, make([]byte, HeaderSize)...))
	record := buffer[start:]
	binary.BigEndian.PutUint32(record[checksumSize:], uint32(len(record)-HeaderSize))
	binary.BigEndian.PutUint32(record, ComputeChecksum(record[checksumSize:]))
	return buffer
}

// GetSize returns the size that a record's header states, including that of the header.
func GetSize(header []byte) uint64 {
	return HeaderSize + uint64(binary.BigEndian.Uint32(header[checksumSize:]))
}

// Read returns the next payload. A missing, incomplete or altered record is ErrDamaged.
func Read(reader io.Reader) ([]byte, error) { return ReadInto(nil, reader) }

// ReadInto is Read, but overwrites buffer if that has the capacity for the payload.
func ReadInto(buffer []byte, reader io.Reader) ([]byte, error) {
	var header [HeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return nil, ClassifyReadError(err)
	}
	size := binary.BigEndian.Uint32(header[checksumSize:])
	if size > maxRecordSize {
		return nil, fmt.Errorf("%w: record of %d bytes, limit %d", ErrDamaged, size, maxRecordSize)
	}
	payload := slices.Grow(buffer[:0], int(size))[:size]
	if _, err := io.ReadFull(reader, payload); err != nil {
		return nil, ClassifyReadError(err)
	}
	if crc32.Update(ComputeChecksum(header[checksumSize:]), castagnoli, payload) != binary.BigEndian.Uint32(header[:]) {
		return nil, fmt.Errorf("%w: record checksum mismatch", ErrDamaged)
	}
	return payload, nil
}

// ClassifyReadError turns the end of the input into ErrDamaged.
func ClassifyReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: the data ends early", ErrDamaged)
	}
	return err
}

// ReadFile returns the payload of a file that holds one record.
func ReadFile(fs vfs.FS, path string) ([]byte, error) {
	file, err := fs.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	payload, err := Read(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return payload, nil
}

// EncodeIntegers returns the values as 8-byte big-endian integers.
func EncodeIntegers(values ...uint64) []byte {
	encoder := codec.NewEncoder(make([]byte, 0, 8*len(values)))
	for index := range values {
		codec.Uint64(&encoder, &values[index])
	}
	return encoder.Encoded()
}

// DecodeIntegers reverses EncodeIntegers. Another length is ErrDamaged.
func DecodeIntegers(data []byte, targets ...*uint64) error {
	decoder := codec.NewDecoder(data)
	for _, target := range targets {
		codec.Uint64(&decoder, target)
	}
	if err := decoder.Finish(); err != nil {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	return nil
}
