// Package codec encodes and decodes big-endian records on hot paths without reflection or copies of bulk data.
// One function that visits a record's fields defines its layout for both directions.
package codec

import (
	"encoding/binary"
	"fmt"
	"io"
)

// Codec appends the visited fields to a buffer, or fills them from one.
type Codec struct {
	buffer      []byte
	isDecoding  bool
	isTruncated bool
}

// NewEncoder returns a Codec that appends to buffer.
func NewEncoder(buffer []byte) Codec { return Codec{buffer: buffer} }

// NewDecoder returns a Codec that consumes data.
func NewDecoder(data []byte) Codec { return Codec{buffer: data, isDecoding: true} }

// IsDecoding reports whether visited fields are overwritten.
func (c *Codec) IsDecoding() bool { return c.isDecoding }

// Encoded returns an encoder's buffer.
func (c *Codec) Encoded() []byte { return c.buffer }

// HasRemaining reports whether a decoder has unconsumed bytes.
func (c *Codec) HasRemaining() bool { return len(c.buffer) > 0 }

// Finish returns an error unless a decoder consumed exactly its input.
func (c *Codec) Finish() error {
	if c.isTruncated {
		return io.ErrUnexpectedEOF
	}
	if c.HasRemaining() {
		return fmt.Errorf("%d trailing bytes", len(c.buffer))
	}
	return nil
}

func (c *Codec) consume(size int) []byte {
	if size > len(c.buffer) {
		c.buffer, c.isTruncated = nil, true
		return nil
	}
	consumed := c.buffer[:size:size]
	c.buffer = c.buffer[size:]
	return consumed
}

// Fixed visits a field of len(field) bytes.
func (c *Codec) Fixed(field []byte) {
	if c.isDecoding {
		copy(field, c.consume(len(field)))
	} else {
		c.buffer = append(c.buffer, field...)
	}
}

// Uint64 visits an 8-byte integer.
func Uint64[T ~uint64](c *Codec, field *T) {
	var word [8]byte
	binary.BigEndian.PutUint64(word[:], uint64(*field))
	if c.Fixed(word[:]); c.isDecoding {
		*field = T(binary.BigEndian.Uint64(word[:]))
	}
}

// visitCount visits a 4-byte element count. A decoded count never exceeds what the remaining input can hold.
func (c *Codec) visitCount(count, elementSize int) int {
	var word [4]byte
	binary.BigEndian.PutUint32(word[:], uint32(count))
	c.Fixed(word[:])
	visited := binary.BigEndian.Uint32(word[:])
	if c.isDecoding && uint64(visited) > uint64(len(c.buffer)/elementSize) {
		c.buffer, c.isTruncated = nil, true
		return 0
	}
	return int(visited)
}

// Elements visits a count followed by that many elements of elementSize bytes.
// A decoded field shares memory with the input.
func (c *Codec) Elements(field *[]byte, elementSize int) {
	count := c.visitCount(len(*field)/elementSize, elementSize)
	if c.isDecoding {
		*field = c.consume(count * elementSize)
	} else {
		c.buffer = append(c.buffer, *field...)
	}
}

// Length visits the length of a slice whose encoded elements take at least elementSize bytes each.
// A decoder allocates the slice. The caller then visits each element.
func Length[T any](c *Codec, field *[]T, elementSize int) {
	if count := c.visitCount(len(*field), elementSize); c.isDecoding {
		*field = make([]T, count)
	}
}
