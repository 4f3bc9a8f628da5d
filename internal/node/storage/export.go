package storage

import (
	"encoding/binary"
	"encoding/json"
	"io"
	"iter"

	"arbiter/internal/node/storage/record"
	"arbiter/protocol"
)

// Export writes a snapshot of the current state without blocking Update.
func (s *Store) Export(output io.Writer, genesisHash protocol.Hash) error {
	return s.runExport(output, genesisHash, func(r *reader) error {
		err := (&chunkRing{reader: r}).encodeRange(stateRange, appendPairRecords, func(records []byte) error {
			_, err := output.Write(records)
			return err
		})
		if err == nil {
			_, err = output.Write(record.Append(nil))
		}
		return err
	})
}

// runExport writes the header of a snapshot of the current state, and then calls writeBody. That returns the errors of
// output, which must not fail the store, and aborts with those of reads.
func (s *Store) runExport(output io.Writer, genesisHash protocol.Hash, writeBody func(*reader) error) error {
	s.countExport(1)
	defer s.countExport(-1)
	var writeErr error
	if err := s.readSnapshot(func(r *reader) {
		if writeErr = r.writeHeader(output, genesisHash); writeErr == nil {
			writeErr = writeBody(r)
		}
	}); err != nil {
		return err
	}
	return writeErr
}

func (s *Store) countExport(delta int) {
	s.readersMutex.Lock()
	defer s.readersMutex.Unlock()
	s.exportCount += delta
}

func (r *reader) writeHeader(output io.Writer, genesisHash protocol.Hash) error {
	header, err := json.Marshal(Snapshot{
		Version: FormatVersion, GenesisHash: genesisHash, Position: r.getPosition(), Cluster: r.getStored(clusterKey),
	})
	if err == nil {
		_, err = output.Write(record.Append([]byte(snapshotMagic), header))
	}
	return err
}

func appendPairRecords(records []byte, pairs iter.Seq2[[]byte, []byte]) []byte {
	var keySize [binary.MaxVarintLen64]byte
	for key, value := range pairs {
		records = record.Append(records, binary.AppendUvarint(keySize[:0], uint64(len(key))), key, value)
	}
	return records
}
