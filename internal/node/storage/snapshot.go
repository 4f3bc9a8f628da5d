package storage

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"iter"

	"arbiter/internal/node/storage/record"
	"arbiter/protocol"
)

// A snapshot is snapshotMagic, a record with the header, one record per pair in key order, and an empty record.
// A pair is the key's length as a varint, the key and the value.
const (
	snapshotMagic      = "arbiter snapshot\n"
	snapshotBufferSize = 256 << 10
)

// Snapshot is the whole replicated state at one position.
type Snapshot struct {
	Version     int           `json:"version"`
	GenesisHash protocol.Hash `json:"genesisHash"`
	Position    Position      `json:"position"`
	// Cluster is the record of State.SetCluster.
	Cluster []byte `json:"cluster"`
	// Pairs yields the state machine's keys and values once, in ascending key order. It must run under Catch.
	Pairs iter.Seq2[[]byte, []byte] `json:"-"`
}

// Export writes a snapshot of the current state without blocking Update.
func (s *Store) Export(output io.Writer, genesisHash protocol.Hash) error {
	s.countExport(1)
	defer s.countExport(-1)
	var writeErr error
	if err := s.readSnapshot(func(r *reader) {
		writeErr = writeSnapshot(output, Snapshot{
			Version: FormatVersion, GenesisHash: genesisHash, Position: r.getPosition(),
			Cluster: r.getStored(clusterKey), Pairs: r.Scan(nil, nil),
		})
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

func writeSnapshot(output io.Writer, snapshot Snapshot) error {
	header, err := json.Marshal(snapshot)
	if err != nil {
		return err
	}
	buffer := record.Append([]byte(snapshotMagic), header)
	for key, value := range snapshot.Pairs {
		buffer = record.Append(buffer, binary.AppendUvarint(nil, uint64(len(key))), key, value)
		if len(buffer) >= snapshotBufferSize {
			if _, err := output.Write(buffer); err != nil {
				return err
			}
			buffer = buffer[:0]
		}
	}
	_, err = output.Write(record.Append(buffer))
	return err
}

// ReadSnapshot reads the header. Pairs reads the rest, and aborts with ErrDamaged if that is altered or incomplete.
func ReadSnapshot(input io.Reader) (snapshot Snapshot, err error) {
	buffered := bufio.NewReaderSize(input, snapshotBufferSize)
	magic := make([]byte, len(snapshotMagic))
	if _, err := io.ReadFull(buffered, magic); err != nil {
		return Snapshot{}, record.ClassifyReadError(err)
	}
	if string(magic) != snapshotMagic {
		return Snapshot{}, fmt.Errorf("%w: not an arbiter snapshot", ErrDamaged)
	}
	header, err := record.Read(buffered)
	if err != nil {
		return Snapshot{}, err
	}
	snapshot.Pairs = func(yield func(key, value []byte) bool) { readPairs(buffered, yield) }
	err = decodeVersioned(header, FormatVersion, &snapshot)
	return snapshot, err
}

func readPairs(input io.Reader, yield func(key, value []byte) bool) {
	for {
		payload, err := record.Read(input)
		Abort(err)
		if len(payload) == 0 {
			return
		}
		keySize, prefixSize := binary.Uvarint(payload)
		if prefixSize <= 0 || keySize > uint64(len(payload)-prefixSize) {
			Abort(fmt.Errorf("%w: key of %d bytes in a record of %d bytes", ErrDamaged, keySize, len(payload)))
		}
		if pair := payload[prefixSize:]; !yield(pair[:keySize], pair[keySize:]) {
			return
		}
	}
}
