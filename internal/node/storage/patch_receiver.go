package storage

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/internal/node/storage/record"
	"arbiter/internal/wire/codec"
)

const (
	// A compared range ends once it has this many pairs or chunks.
	rangePairCount  = 16 << 10
	rangeChunkCount = 16
	// maxPendingRanges bounds the compared ranges whose keys are in memory.
	maxPendingRanges = 32
)

// StagePatch receives the snapshot whose header has been read from stream, at whose other end ServePatch runs. It
// transfers only the pairs that the directory lacks, and keeps those for the next call if it fails. After a failure it
// closes stream, which must interrupt the reads and writes. No Store may be open.
func (d *Directory) StagePatch(ctx context.Context, header Snapshot, stream io.ReadWriteCloser) (*Staging, error) {
	s, err := d.openBase()
	if err != nil {
		return nil, err
	}
	s.snapshot = header
	var streamErr error
	if err := Catch(func() { streamErr = s.receivePatch(ctx, stream) }); err != nil {
		d.hasUnusableBase.Store(true)
		return nil, errors.Join(err, s.Close())
	}
	if streamErr != nil {
		return nil, errors.Join(streamErr, s.Close())
	}
	return s, nil
}

// receivePatch returns the errors of the stream, and aborts with those of the disk.
func (s *Staging) receivePatch(ctx context.Context, stream io.ReadWriteCloser) error {
	base := s.db.pebble.NewSnapshot()
	defer base.Close()
	receiver := patchReceiver{
		stream: stream, ring: chunkRing{reader: &reader{func() pebble.Reader { return base }, s.reader.log}},
	}
	for index, capacity := range [pipelineCount]int{gapPipeline: maxGapCount, comparedPipeline: maxPendingRanges} {
		receiver.pipelines[index] = patchPipeline{
			loader: s.db.newTableLoader(index), pending: make(chan baseRange, capacity),
		}
	}
	tasks := newStreamTasks(ctx, stream)
	tasks.start(receiver.sendRequests)
	tasks.start(receiver.applyAnswers)
	tasks.start(func(ctx context.Context) error {
		s.secureBase(ctx)
		return ctx.Err()
	})
	return tasks.wait()
}

// patchReceiver has one goroutine that sends requests, and one that applies the answers. They share only the channels.
type patchReceiver struct {
	stream    io.ReadWriter
	ring      chunkRing
	pipelines [pipelineCount]patchPipeline
}

// baseRange is a requested range.
type baseRange struct {
	keyRange
	// keys holds the state machine's key of each of the base's pairs.
	keys [][]byte
}

// patchPipeline applies the answers of one pipeline.
type patchPipeline struct {
	loader *tableLoader
	// pending receives each range before its request is sent, and is closed after the last.
	pending chan baseRange
	// current is the range that is being answered, or nil. Its keys before nextIndex have been kept or replaced.
	current   *baseRange
	nextIndex uint64
}

func (r *patchReceiver) sendRequests(ctx context.Context) error {
	var key [fingerprintKeySize]byte
	rand.Read(key[:])
	if _, err := r.stream.Write(record.Append(nil, key[:])); err != nil {
		return err
	}
	tables, gaps := r.ring.reader.divideStateRange()
	for _, gap := range gaps {
		if err := r.sendRequest(ctx, rangeRequest{keyRange: gap}, nil); err != nil {
			return err
		}
	}
	for _, table := range tables {
		if err := r.requestComparison(ctx, table, newFingerprinter(key)); err != nil {
			return err
		}
	}
	for index := range r.pipelines {
		close(r.pipelines[index].pending)
	}
	_, err := r.stream.Write(record.Append(nil))
	return err
}

// divideStateRange returns the range from the first to the last key of each table, which is the keys with one first
// byte, and the ranges between those. It takes two seeks for each table.
func (r *reader) divideStateRange() (tables, gaps []keyRange) {
	bounds := &pebble.IterOptions{LowerBound: stateRange.lower, UpperBound: stateRange.upper}
	iterator, err := r.getSource().NewIter(bounds)
	Abort(err)
	defer iterator.Close()
	lower := stateRange.lower
	for iterator.SeekGE(lower) {
		first := bytes.Clone(iterator.Key())
		if !bytes.Equal(lower, first) {
			gaps = append(gaps, keyRange{lower, first})
		}
		switch {
		case len(first) == 1: // The empty key is a table of its own.
		case first[1] == 0xff:
			iterator.Last()
		default:
			iterator.SeekLT([]byte{prefixState, first[1] + 1})
		}
		Abort(iterator.Error())
		lower = append(bytes.Clone(iterator.Key()), 0)
		tables = append(tables, keyRange{first, lower})
	}
	Abort(iterator.Error())
	return tables, append(gaps, keyRange{lower, stateRange.upper})
}

// requestComparison sends the fingerprints of a table, whose upper bound directly follows its last key.
func (r *patchReceiver) requestComparison(ctx context.Context, table keyRange, f fingerprinter) error {
	encode := func(buffer []byte, pairs iter.Seq2[[]byte, []byte]) []byte {
		encoder, computeFingerprint := codec.NewEncoder(buffer), f.newFunction()
		for key, value := range pairs {
			encoder.Elements(&key, 1)
			codec.Uint64(&encoder, new(computeFingerprint(key, value)))
		}
		return encoder.Encoded()
	}
	request, chunkCount := rangeRequest{keyRange: keyRange{lower: table.lower}}, 0
	var keys [][]byte
	return r.ring.encodeRange(table, encode, func(encoded []byte) error {
		for decoder := codec.NewDecoder(bytes.Clone(encoded)); decoder.HasRemaining(); {
			var key []byte
			var fingerprint uint64
			decoder.Elements(&key, 1)
			codec.Uint64(&decoder, &fingerprint)
			keys = append(keys, key)
			request.fingerprints = binary.BigEndian.AppendUint64(request.fingerprints, fingerprint)
		}
		chunkCount++
		request.upper = append(toStateKey(keys[len(keys)-1]), 0)
		if len(keys) < rangePairCount && chunkCount < rangeChunkCount && !bytes.Equal(request.upper, table.upper) {
			return nil
		}
		err := r.sendRequest(ctx, request, keys)
		request.lower, request.fingerprints = request.upper, request.fingerprints[:0]
		keys, chunkCount = make([][]byte, 0, len(keys)), 0
		return err
	})
}

func (r *patchReceiver) sendRequest(ctx context.Context, request rangeRequest, keys [][]byte) error {
	select {
	case r.pipelines[request.getPipeline()].pending <- baseRange{request.keyRange, keys}:
	case <-ctx.Done():
		return ctx.Err()
	}
	_, err := r.stream.Write(request.encodeRecord())
	return err
}

// applyAnswers makes what it has received durable, also if it fails.
func (r *patchReceiver) applyAnswers(context.Context) error {
	var streamErr error
	// A malformed answer aborts like a failed disk does, so the next patch starts from an empty base.
	err := Catch(func() { streamErr = r.readAnswers() })
	Abort(errors.Join(err, r.pipelines[gapPipeline].loader.finishTables(),
		r.pipelines[comparedPipeline].loader.finishTables()))
	return streamErr
}

func (r *patchReceiver) readAnswers() (err error) {
	var payload []byte
	for {
		payload, err = record.ReadInto(payload, r.stream)
		switch {
		case err != nil:
			return err
		case len(payload) == 0:
			r.pipelines[gapPipeline].checkComplete()
			r.pipelines[comparedPipeline].checkComplete()
			return nil
		case pipeline(payload[0]) >= pipelineCount:
			Abort(fmt.Errorf("%w: answer in pipeline %d", errMalformedPatch, payload[0]))
		}
		r.pipelines[payload[0]].applyAnswer(payload[1:])
	}
}

// checkComplete aborts unless every range has been requested and answered.
func (l *patchPipeline) checkComplete() {
	select {
	case _, isOpen := <-l.pending:
		if !isOpen && l.current == nil {
			return
		}
	default:
	}
	Abort(fmt.Errorf("%w: it ends before the last answer", errMalformedPatch))
}

func (l *patchPipeline) applyAnswer(operations []byte) {
	if l.current == nil {
		if len(l.pending) == 0 {
			Abort(fmt.Errorf("%w: answer without a request", errMalformedPatch))
		}
		l.current, l.nextIndex = new(<-l.pending), 0
	}
	if len(operations) == 0 {
		l.deleteBefore(uint64(len(l.current.keys)))
		l.current = nil
	}
	for next := range decodeOperations(operations) {
		if next.keptCount > 0 {
			l.keepPairs(next.firstKept, next.keptCount)
		} else {
			l.setPair(next.key, next.value)
		}
	}
}

func (l *patchPipeline) keepPairs(firstIndex, count uint64) {
	if keyCount := uint64(len(l.current.keys)); firstIndex < l.nextIndex || firstIndex > keyCount ||
		count > keyCount-firstIndex {
		Abort(fmt.Errorf("%w: it keeps %d pairs from index %d, expected indexes from %d to %d", errMalformedPatch,
			count, firstIndex, l.nextIndex, keyCount))
	}
	l.deleteBefore(firstIndex)
	l.nextIndex += count
}

func (l *patchPipeline) setPair(key, value []byte) {
	keys, lower, upper := l.current.keys, l.current.lower, l.current.upper
	if bytes.Compare(key, lower[1:]) < 0 || (upper[0] == prefixState && bytes.Compare(key, upper[1:]) >= 0) {
		Abort(fmt.Errorf("%w: key %.64x is outside the requested range", errMalformedPatch, key))
	}
	for ; l.nextIndex < uint64(len(keys)) && bytes.Compare(keys[l.nextIndex], key) <= 0; l.nextIndex++ {
		if !bytes.Equal(keys[l.nextIndex], key) {
			l.loader.deleteKey(keys[l.nextIndex])
		}
	}
	l.loader.setPair(key, value)
}

func (l *patchPipeline) deleteBefore(index uint64) {
	for ; l.nextIndex < index; l.nextIndex++ {
		l.loader.deleteKey(l.current.keys[l.nextIndex])
	}
}
