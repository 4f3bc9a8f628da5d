package storage

import (
	"bytes"
	"errors"
	"fmt"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/node/storage/record"
)

// failure is the panic value with which a failed operation unwinds to Catch.
type failure struct{ err error }

// Abort unwinds to the enclosing Catch if err is not nil.
func Abort(err error) {
	if err == nil {
		return
	}
	if pebble.IsCorruptionError(err) {
		err = fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	panic(failure{err})
}

// Catch runs an operation that uses a store without error results, and returns the error that aborted it.
func Catch(operation func()) (err error) {
	defer func() {
		switch recovered := recover().(type) {
		case nil:
		case failure:
			err = recovered.err
		default:
			panic(recovered)
		}
	}()
	operation()
	return nil
}

// reader implements tournament.Reader. Its methods must run under Catch.
type reader struct {
	getSource func() pebble.Reader
	log       *raftlog.Log
}

func toStateKey(key []byte) []byte {
	return append(append(make([]byte, 0, 1+len(key)), prefixState), key...)
}

// Get implements tournament.Reader.
func (r *reader) Get(key []byte) []byte {
	stored := r.getStored(toStateKey(key))
	if stored == nil {
		return nil
	}
	return r.resolveValue(stored)
}

// Scan implements tournament.Reader.
func (r *reader) Scan(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	upperKey := []byte{prefixState + 1}
	if upper != nil {
		upperKey = toStateKey(upper)
	}
	return func(yield func(key, value []byte) bool) {
		for key, stored := range r.scanStored(toStateKey(lower), upperKey) {
			if !yield(key[1:], r.resolveValue(stored)) {
				return
			}
		}
	}
}

func (r *reader) getStored(key []byte) []byte {
	value, closer, err := r.getSource().Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	Abort(err)
	defer closer.Close()
	return bytes.Clone(value)
}

func (r *reader) scanStored(lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return ScanDatabase(r.getSource(), lower, upper)
}

// ScanDatabase yields the entries of source from lower up to, but without, upper. It must run under Catch.
func ScanDatabase(source pebble.Reader, lower, upper []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(key, value []byte) bool) {
		iterator, err := source.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
		Abort(err)
		defer iterator.Close()
		for isValid := iterator.First(); isValid; isValid = iterator.Next() {
			value, err := iterator.ValueAndErr()
			Abort(err)
			if !yield(iterator.Key(), value) {
				return
			}
		}
		Abort(iterator.Error())
	}
}

func (r *reader) resolveValue(stored []byte) []byte {
	if stored[0] == tagInline {
		return stored[1:]
	}
	source, checksum := decodeReference(stored)
	body, err := r.log.ReadExtent(source)
	Abort(err)
	if uint64(record.ComputeChecksum(body)) != checksum {
		Abort(fmt.Errorf("%w: checksum mismatch at byte %d of segment %d", ErrDamaged, source.Offset, source.Segment))
	}
	return body
}

func decodeReference(stored []byte) (source raftlog.Extent, checksum uint64) {
	Abort(record.DecodeIntegers(stored[1:], &source.Segment, &source.Offset, &source.Size, &checksum))
	return source, checksum
}

func (r *reader) getPosition() (position Position) {
	stored := r.getStored(positionKey)
	hashSize := copy(position.StateHash[:], stored)
	Abort(record.DecodeIntegers(stored[hashSize:], &position.Index, &position.Term))
	return position
}
