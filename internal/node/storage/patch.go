package storage

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"fmt"
	"iter"

	"google.golang.org/protobuf/encoding/protowire"

	"arbiter/internal/node/storage/record"
	"arbiter/internal/wire/codec"
)

// A patch turns whatever state the receiver has, its base, into the source's snapshot. Nothing about the base is
// trusted, so it can be an old state, a fork or the result of an interrupted patch. See journal/catch-up.md.
//
// The source sends the header of its snapshot. The receiver then sends records:
//
//   - the random key of the fingerprints,
//   - range requests that cover stateRange, each with the fingerprints of the base's pairs in that range,
//   - an empty record.
//
// The source answers each request with records that start with the request's pipeline. One with nothing else ends the
// answer. The others hold operations in key order: a pair that the base lacks, or a run of the base's pairs to keep.
// The receiver deletes every other pair of the range. An empty record ends the patch.

// pipeline selects one of two sequences of requests, which ascend by key and are answered concurrently. The link thus
// carries the gaps while the processors compare the rest.
type pipeline byte

const (
	// gapPipeline has the ranges in which the base has no key. The tail of each growing list is one.
	gapPipeline pipeline = iota
	comparedPipeline
	pipelineCount
)

const (
	// maxGapCount is one more than the number of tables: one for each first byte of a key, and one for the empty key.
	maxGapCount = 258
	// These limits bound the source's memory. A chunk of the shortest pairs has about 1 MiB of fingerprints.
	maxRequestSize    = 2 << 20
	maxGapRequestSize = 8 << 10
	// With fingerprintSize, a million changed pairs in ranges of 16,384 have a false match with probability 1e-9.
	fingerprintSize    = 8
	fingerprintKeySize = 32
	aesKeySize         = fingerprintKeySize / 2
)

var errMalformedPatch = fmt.Errorf("%w: malformed patch", ErrDamaged)

// fingerprinter is a pseudorandom function of a pair: GMAC, whose tag is encrypted with a second key. Clients choose
// the values, but never learn the keys, so they cannot construct a collision. It is safe for concurrent use.
type fingerprinter struct {
	hash      cipher.AEAD
	finalizer cipher.Block
}

func newFingerprinter(key [fingerprintKeySize]byte) (f fingerprinter) {
	// The constructors fail only for other sizes.
	block, _ := aes.NewCipher(key[:aesKeySize])
	f.hash, _ = cipher.NewGCM(block)
	f.finalizer, _ = aes.NewCipher(key[aesKeySize:])
	return f
}

// newFunction returns the function for one goroutine.
func (f fingerprinter) newFunction() func(key, value []byte) uint64 {
	nonce := make([]byte, f.hash.NonceSize())
	var sealed []byte
	return func(key, value []byte) uint64 {
		sealed = f.hash.Seal(sealed[:0], nonce, key, value)
		tag := sealed[len(key):]
		f.finalizer.Encrypt(tag, tag)
		return binary.BigEndian.Uint64(tag)
	}
}

// rangeRequest describes the base's pairs in one range.
type rangeRequest struct {
	keyRange
	// fingerprints has fingerprintSize bytes for each pair, in key order.
	fingerprints []byte
}

func (r *rangeRequest) visitFields(c *codec.Codec) {
	c.Elements(&r.lower, 1)
	c.Elements(&r.upper, 1)
	c.Elements(&r.fingerprints, fingerprintSize)
}

func (r *rangeRequest) getPipeline() pipeline {
	if len(r.fingerprints) == 0 {
		return gapPipeline
	}
	return comparedPipeline
}

func (r *rangeRequest) encodeRecord() []byte {
	encoder := codec.NewEncoder(nil)
	r.visitFields(&encoder)
	return record.Append(nil, encoder.Encoded())
}

func decodeRangeRequest(payload []byte) (request rangeRequest, err error) {
	decoder := codec.NewDecoder(payload)
	request.visitFields(&decoder)
	if limit := [pipelineCount]int{maxGapRequestSize, maxRequestSize}[request.getPipeline()]; len(payload) > limit {
		return request, fmt.Errorf("%w: request of %d bytes, limit %d", errMalformedPatch, len(payload), limit)
	}
	if decoder.Finish() != nil || bytes.Compare(request.lower, stateRange.lower) < 0 ||
		bytes.Compare(request.lower, request.upper) >= 0 || bytes.Compare(request.upper, stateRange.upper) > 0 {
		return request, fmt.Errorf("%w: request for the keys from %.64x to %.64x", errMalformedPatch,
			request.lower, request.upper)
	}
	return request, nil
}

// operation keeps keptCount of the request's pairs from firstKept on. If keptCount is 0, it sets key to value.
type operation struct {
	keptCount, firstKept uint64
	key, value           []byte
}

func (o operation) appendTo(buffer []byte) []byte {
	buffer = protowire.AppendVarint(buffer, o.keptCount)
	if o.keptCount > 0 {
		return protowire.AppendVarint(buffer, o.firstKept)
	}
	return protowire.AppendBytes(protowire.AppendBytes(buffer, o.key), o.value)
}

// decodeOperations must run under Catch.
func decodeOperations(data []byte) iter.Seq[operation] {
	return func(yield func(operation) bool) {
		for len(data) > 0 {
			decoded := operation{keptCount: consumeField(&data, protowire.ConsumeVarint)}
			if decoded.keptCount > 0 {
				decoded.firstKept = consumeField(&data, protowire.ConsumeVarint)
			} else {
				decoded.key = consumeField(&data, protowire.ConsumeBytes)
				decoded.value = consumeField(&data, protowire.ConsumeBytes)
			}
			if !yield(decoded) {
				return
			}
		}
	}
}

func consumeField[T any](data *[]byte, consume func([]byte) (T, int)) T {
	field, size := consume(*data)
	if size < 0 {
		Abort(fmt.Errorf("%w: %w", errMalformedPatch, protowire.ParseError(size)))
	}
	*data = (*data)[size:]
	return field
}
