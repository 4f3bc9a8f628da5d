package storage

import (
	"iter"
	"sync"

	"arbiter/internal/wire/codec"
)

const (
	// chunkSize is the size of the keys and values after which the next chunk starts.
	chunkSize = 256 << 10
	// chunkCount bounds the chunks of one chunkRing that are encoded at once.
	chunkCount = 8
)

// keyRange is the Pebble keys from lower up to, but excluding, upper.
type keyRange struct{ lower, upper []byte }

// stateRange holds every key of the state machine.
var stateRange = keyRange{[]byte{prefixState}, []byte{prefixState + 1}}

// chunkEncoder appends the encoding of consecutive pairs of the state machine to buffer. Calls run concurrently.
type chunkEncoder func(buffer []byte, pairs iter.Seq2[[]byte, []byte]) []byte

// chunk is a run of consecutive pairs. While encoding is in progress, only that goroutine uses the other fields.
type chunk struct {
	encoding sync.WaitGroup
	// stored holds each key and its stored value, and resolvedSize is their size once references are resolved.
	stored       codec.Codec
	resolvedSize int
	// encoded and err are the result of the encoding.
	encoded []byte
	err     error
}

// chunkRing encodes the state in parallel, because each body is a random read of the log. One goroutine owns it.
type chunkRing struct {
	reader *reader
	chunks [chunkCount]chunk
}

// encodeRange passes consume the encoding of each chunk of keys, in key order. It returns the errors of consume, and
// aborts with those of reads. After either, the ring is unusable.
func (r *chunkRing) encodeRange(keys keyRange, encode chunkEncoder, consume func(encoded []byte) error) error {
	defer func() {
		// The segments can be removed once the caller has released its snapshot.
		for index := range r.chunks {
			r.chunks[index].encoding.Wait()
		}
	}()
	current := 0
	advanceRing := func() error {
		if filled := &r.chunks[current]; filled.stored.HasRemaining() {
			filled.encoding.Go(func() {
				filled.err = Catch(func() { filled.encoded = encode(filled.encoded, filled.resolvePairs(r.reader)) })
			})
		}
		current = (current + 1) % chunkCount
		return r.chunks[current].flush(consume)
	}
	for key, stored := range r.reader.scanStored(keys.lower, keys.upper) {
		r.chunks[current].addPair(key[1:], stored)
		if r.chunks[current].resolvedSize < chunkSize {
			continue
		}
		if err := advanceRing(); err != nil {
			return err
		}
	}
	for range chunkCount {
		if err := advanceRing(); err != nil {
			return err
		}
	}
	return nil
}

func (c *chunk) addPair(key, stored []byte) {
	c.stored.Elements(&key, 1)
	c.stored.Elements(&stored, 1)
	c.resolvedSize += len(key) + len(stored)
	if stored[0] == tagReference {
		source, _ := decodeReference(stored)
		c.resolvedSize += int(source.Size)
	}
}

func (c *chunk) resolvePairs(r *reader) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		for decoder := codec.NewDecoder(c.stored.Encoded()); decoder.HasRemaining(); {
			var key, stored []byte
			decoder.Elements(&key, 1)
			decoder.Elements(&stored, 1)
			if !yield(key, r.resolveValue(stored)) {
				return
			}
		}
	}
}

// flush waits for the encoding, consumes its result and empties the chunk.
func (c *chunk) flush(consume func(encoded []byte) error) (err error) {
	c.encoding.Wait()
	Abort(c.err)
	if len(c.encoded) > 0 {
		err = consume(c.encoded)
	}
	c.stored = codec.NewEncoder(c.stored.Encoded()[:0])
	c.resolvedSize = 0
	c.encoded = c.encoded[:0]
	return err
}
