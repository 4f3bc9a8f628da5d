package storage

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"iter"
	"net"

	"arbiter/internal/node/storage/record"
	"arbiter/protocol"
)

// ServePatch is the source's side of StagePatch. It does not block Update. After a failure it closes stream, which must
// interrupt the reads and writes.
func (s *Store) ServePatch(stream io.ReadWriteCloser, genesisHash protocol.Hash) error {
	return s.runExport(stream, genesisHash, func(r *reader) error {
		key, err := record.Read(stream)
		if err != nil {
			return err
		}
		if len(key) != fingerprintKeySize {
			return fmt.Errorf("%w: key of %d bytes, expected %d", errMalformedPatch, len(key), fingerprintKeySize)
		}
		source := patchSource{stream, newFingerprinter([fingerprintKeySize]byte(key)), make(chan struct{}, 1)}
		if err := source.answerRequests(r); err != nil {
			return err
		}
		return source.writeRecords(record.Append(nil))
	})
}

// patchSource answers the requests of one patch.
type patchSource struct {
	stream        io.ReadWriteCloser
	fingerprinter fingerprinter
	// writeLock keeps the pipelines from interleaving their records. Unlike a mutex, it makes them alternate.
	writeLock chan struct{}
}

// answerRequests returns the errors of the stream, and aborts with those of reads.
func (s *patchSource) answerRequests(r *reader) error {
	tasks := newStreamTasks(context.Background(), s.stream)
	requests := [pipelineCount]chan rangeRequest{make(chan rangeRequest, maxGapCount), make(chan rangeRequest)}
	for _, laneRequests := range requests {
		tasks.start(func(context.Context) error { return s.answerPipeline(&chunkRing{reader: r}, laneRequests) })
	}
	tasks.start(func(ctx context.Context) error { return s.readRequests(ctx, requests) })
	return tasks.wait()
}

func (s *patchSource) readRequests(ctx context.Context, requests [pipelineCount]chan rangeRequest) error {
	for _, laneRequests := range requests {
		defer close(laneRequests)
	}
	for {
		payload, err := record.Read(s.stream)
		if err != nil || len(payload) == 0 {
			return err
		}
		request, err := decodeRangeRequest(payload)
		if err != nil {
			return err
		}
		select {
		case requests[request.getPipeline()] <- request:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// answerPipeline combines the short records of a range, because each write waits for one of the other pipeline.
func (s *patchSource) answerPipeline(ring *chunkRing, requests <-chan rangeRequest) error {
	var unsent []byte
	flush := func(last []byte) error {
		defer func() { unsent = unsent[:0] }()
		return s.writeRecords(unsent, last)
	}
	consume := func(encoded []byte) error {
		if len(unsent)+len(encoded) >= chunkSize {
			return flush(encoded)
		}
		unsent = append(unsent, encoded...)
		return nil
	}
	for request := range requests {
		if err := ring.encodeRange(request.keyRange, s.newEncoder(request), consume); err != nil {
			return err
		}
		if err := flush(record.Append(nil, []byte{byte(request.getPipeline())})); err != nil {
			return err
		}
	}
	return nil
}

// newEncoder returns the encoder of the answer to request. It writes one record for each chunk.
func (s *patchSource) newEncoder(request rangeRequest) chunkEncoder {
	baseIndexes := make(map[uint64]uint64, len(request.fingerprints)/fingerprintSize)
	for offset := 0; offset < len(request.fingerprints); offset += fingerprintSize {
		baseIndexes[binary.BigEndian.Uint64(request.fingerprints[offset:])] = uint64(offset / fingerprintSize)
	}
	return func(buffer []byte, pairs iter.Seq2[[]byte, []byte]) []byte {
		return record.AppendWith(buffer, func(payload []byte) []byte {
			return s.appendOperations(append(payload, byte(request.getPipeline())), pairs, baseIndexes)
		})
	}
}

// appendOperations requires that baseIndexes maps the fingerprint of each of the base's pairs to its index.
func (s *patchSource) appendOperations(
	buffer []byte, pairs iter.Seq2[[]byte, []byte], baseIndexes map[uint64]uint64,
) []byte {
	computeFingerprint := s.fingerprinter.newFunction()
	var run operation
	endRun := func() {
		if run.keptCount > 0 {
			buffer, run = run.appendTo(buffer), operation{}
		}
	}
	for key, value := range pairs {
		index, isInBase := uint64(0), false
		if len(baseIndexes) > 0 {
			index, isInBase = baseIndexes[computeFingerprint(key, value)]
		}
		switch {
		case !isInBase:
			endRun()
			buffer = operation{key: key, value: value}.appendTo(buffer)
		case index == run.firstKept+run.keptCount:
			run.keptCount++
		default:
			endRun()
			run = operation{firstKept: index, keptCount: 1}
		}
	}
	endRun()
	return buffer
}

func (s *patchSource) writeRecords(parts ...[]byte) error {
	s.writeLock <- struct{}{}
	defer func() { <-s.writeLock }()
	_, err := (*net.Buffers)(&parts).WriteTo(s.stream)
	return err
}
