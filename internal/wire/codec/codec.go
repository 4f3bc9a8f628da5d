// Package codec encodes and decodes big-endian records on hot paths without reflection or copies of bulk data.
// One function that visits a record's fields defines its layout for both directions.
package codec

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
)

// Codec appends the visited fields to a buffer, or fills them from one.
type Codec struct {
	buffer     []byte
	isDecoding bool
	// err is the first decoding error. Once it is set, buffer is empty.
	err error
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
	if c.err != nil {
		return c.err
	}
	if c.HasRemaining() {
		return fmt.Errorf("%d trailing bytes", len(c.buffer))
	}
	return nil
}

// StopDecoding makes a decoder fail with err, unless it has already failed.
func (c *Codec) StopDecoding(err error) {
	c.buffer = nil
	c.err = cmp.Or(c.err, err)
}

func (c *Codec) consume(size int) []byte {
	if size > len(c.buffer) {
		c.StopDecoding(io.ErrUnexpectedEOF)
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
	c.Fixed(word[:])
	if c.isDecoding {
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
		c.StopDecoding(io.ErrUnexpectedEOF)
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

// Bool visits one byte that is 0 or 1.
func (c *Codec) Bool(field *bool) {
	var value [1]byte
	if *field {
		value[0] = 1
	}
	c.Fixed(value[:])
	if value[0] > 1 {
		c.StopDecoding(fmt.Errorf("boolean is %d, expected 0 or 1", value[0]))
	}
	if c.isDecoding {
		*field = value[0] == 1
	}
}

// String visits a length followed by that many bytes.
func String[T ~string](c *Codec, field *T) {
	data := []byte(*field)
	c.Elements(&data, 1)
	if c.isDecoding {
		*field = T(data)
	}
}

// Optional visits whether a pointer is set, and then its value. A decoder allocates the value.
func Optional[T any](c *Codec, field **T, visit func(*T, *Codec)) {
	isSet := *field != nil
	c.Bool(&isSet)
	if !isSet {
		return
	}
	if c.isDecoding {
		*field = new(T)
	}
	visit(*field, c)
}

// Uvarint visits an integer of 1 to 10 bytes.
func Uvarint[T ~uint64](c *Codec, field *T) {
	if !c.isDecoding {
		c.buffer = binary.AppendUvarint(c.buffer, uint64(*field))
		return
	}
	value, size := binary.Uvarint(c.buffer)
	if size <= 0 {
		c.StopDecoding(io.ErrUnexpectedEOF)
		return
	}
	c.buffer, *field = c.buffer[size:], T(value)
}

// ShortBytes visits a Uvarint length followed by that many bytes. A decoded field shares memory with the input.
func (c *Codec) ShortBytes(field *[]byte) {
	size := uint64(len(*field))
	Uvarint(c, &size)
	if c.isDecoding {
		*field = c.consume(int(min(size, uint64(len(c.buffer))+1)))
	} else {
		c.buffer = append(c.buffer, *field...)
	}
}
