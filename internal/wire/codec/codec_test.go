package codec_test

import (
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/wire/codec"
)

type record struct {
	tag     [2]byte
	pairs   []byte
	numbers []uint64
}

func (r *record) visitFields(c *codec.Codec) {
	c.Fixed(r.tag[:])
	c.Elements(&r.pairs, 2)
	codec.Length(c, &r.numbers, 8)
	for index := range r.numbers {
		codec.Uint64(c, &r.numbers[index])
	}
}

func encodeRecord(r record) []byte {
	encoder := codec.NewEncoder(nil)
	r.visitFields(&encoder)
	return encoder.Encoded()
}

func decodeRecord(data []byte) (r record, err error) {
	decoder := codec.NewDecoder(data)
	r.visitFields(&decoder)
	return r, decoder.Finish()
}

const encodedExample = "id" + "\x00\x00\x00\x02aabb" + "\x00\x00\x00\x01\x00\x00\x00\x00\x00\x00\x01\x02"

func TestLayoutIsBigEndianWithElementCounts(t *testing.T) {
	example := record{tag: [2]byte{'i', 'd'}, pairs: []byte("aabb"), numbers: []uint64{0x102}}
	require.Equal(t, encodedExample, string(encodeRecord(example)))
	decoded, err := decodeRecord([]byte(encodedExample))
	require.NoError(t, err)
	require.Equal(t, example, decoded)
	require.Equal(t, len(decoded.pairs), cap(decoded.pairs), "appending to a decoded field would overwrite the input")
}

func TestDecoderRejectsWrongSizes(t *testing.T) {
	for size := range len(encodedExample) {
		_, err := decodeRecord([]byte(encodedExample[:size]))
		require.ErrorIs(t, err, io.ErrUnexpectedEOF, "size %d", size)
	}
	_, err := decodeRecord([]byte(encodedExample + "x"))
	require.Error(t, err)

	decoded, err := decodeRecord([]byte("id\x00\x00\x00\x00\xff\xff\xff\xff"))
	require.ErrorIs(t, err, io.ErrUnexpectedEOF)
	require.Empty(t, decoded.numbers, "the decoder allocated for a count that the input cannot hold")
}

func FuzzDecoderAcceptsOnlyCanonicalInput(f *testing.F) {
	f.Add([]byte(encodedExample))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decoded, err := decodeRecord(data); err == nil {
			require.Equal(t, data, encodeRecord(decoded))
		}
	})
}
