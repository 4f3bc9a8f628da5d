package storage

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"sync"

	"arbiter/internal/node/storage/record"
	"arbiter/internal/wire/codec"
	"arbiter/protocol"
)

// exportChunkCount bounds the chunks of one export that are encoded at once.
const exportChunkCount = 8

// exportChunk is a run of consecutive pairs. While encoding is in progress, only that goroutine uses the other fields.
type exportChunk struct {
	encoding sync.WaitGroup
	// stored holds each key and its stored value, and resolvedSize is their size once references are resolved.
	stored       codec.Codec
	resolvedSize int
	// records and err are the result of the encoding.
	records []byte
	err     error
}

// Export writes a snapshot of the current state without blocking Update.
func (s *Store) Export(output io.Writer, genesisHash protocol.Hash) error {
	s.countExport(1)
	defer s.countExport(-1)
	var writeErr error
	if err := s.readSnapshot(func(r *reader) { writeErr = r.writeSnapshot(output, genesisHash) }); err != nil {
		return err
	}
	return writeErr
}

func (s *Store) countExport(delta int) {
	s.readersMutex.Lock()
	defer s.readersMutex.Unlock()
	s.exportCount += delta
}

// writeSnapshot returns the errors of output, which must not fail the store. It aborts with those of reads.
func (r *reader) writeSnapshot(output io.Writer, genesisHash protocol.Hash) error {
	header, err := json.Marshal(Snapshot{
		Version: FormatVersion, GenesisHash: genesisHash, Position: r.getPosition(), Cluster: r.getStored(clusterKey),
	})
	if err != nil {
		return err
	}
	if _, err := output.Write(record.Append([]byte(snapshotMagic), header)); err != nil {
		return err
	}
	if err := r.writePairs(output); err != nil {
		return err
	}
	_, err = output.Write(record.Append(nil))
	return err
}

// writePairs fills a ring of chunks, and writes them in the same order. Each body is a random read of the log, so
// the chunks are encoded in parallel.
func (r *reader) writePairs(output io.Writer) error {
	var chunks [exportChunkCount]exportChunk
	defer func() {
		// The segments can be removed once the caller has released its snapshot.
		for index := range chunks {
			chunks[index].encoding.Wait()
		}
	}()
	current := 0
	advanceRing := func() error {
		filled := &chunks[current]
		filled.encoding.Go(func() { filled.err = Catch(func() { filled.encodeRecords(r) }) })
		current = (current + 1) % len(chunks)
		return chunks[current].flushRecords(output)
	}
	for key, stored := range r.scanStored([]byte{prefixState}, []byte{prefixState + 1}) {
		chunks[current].addPair(key[1:], stored)
		if chunks[current].resolvedSize < snapshotBufferSize {
			continue
		}
		if err := advanceRing(); err != nil {
			return err
		}
	}
	for range exportChunkCount {
		if err := advanceRing(); err != nil {
			return err
		}
	}
	return nil
}

func (c *exportChunk) addPair(key, stored []byte) {
	c.stored.Elements(&key, 1)
	c.stored.Elements(&stored, 1)
	c.resolvedSize += len(key) + len(stored)
	if stored[0] == tagReference {
		source, _ := decodeReference(stored)
		c.resolvedSize += int(source.Size)
	}
}

func (c *exportChunk) encodeRecords(r *reader) {
	var keySize [binary.MaxVarintLen64]byte
	for decoder := codec.NewDecoder(c.stored.Encoded()); decoder.HasRemaining(); {
		var key, stored []byte
		decoder.Elements(&key, 1)
		decoder.Elements(&stored, 1)
		prefix := binary.AppendUvarint(keySize[:0], uint64(len(key)))
		c.records = record.Append(c.records, prefix, key, r.resolveValue(stored))
	}
}

// flushRecords waits for the encoding, writes its result and empties the chunk.
func (c *exportChunk) flushRecords(output io.Writer) (err error) {
	c.encoding.Wait()
	Abort(c.err)
	if len(c.records) > 0 {
		_, err = output.Write(c.records)
	}
	c.stored = codec.NewEncoder(c.stored.Encoded()[:0])
	c.resolvedSize = 0
	c.records = c.records[:0]
	return err
}
