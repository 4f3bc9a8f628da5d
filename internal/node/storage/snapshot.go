package storage

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"errors"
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
	// The yielded slices are valid until the next iteration.
	Pairs iter.Seq2[[]byte, []byte] `json:"-"`
}

// ReadSnapshot reads the header. Pairs reads the rest, and aborts with ErrDamaged if that is altered or incomplete.
func ReadSnapshot(input io.Reader) (Snapshot, error) {
	buffered := bufio.NewReaderSize(input, snapshotBufferSize)
	snapshot, err := ReadSnapshotHeader(buffered)
	snapshot.Pairs = func(yield func(key, value []byte) bool) { readPairs(buffered, yield) }
	return snapshot, err
}

// ReadBackup passes each pair to visit. It fails unless the snapshot is complete and passes its checksums.
// certificate is the root that follows the snapshot, unverified, or the zero value.
func ReadBackup(
	input io.Reader, visit func(key, value []byte),
) (snapshot Snapshot, certificate protocol.Root, err error) {
	buffered := bufio.NewReaderSize(input, snapshotBufferSize) // ReadSnapshot shares it, and so reads no further.
	snapshot, err = ReadSnapshot(buffered)
	if err != nil {
		return snapshot, certificate, err
	}
	err = Catch(func() {
		for key, value := range snapshot.Pairs {
			visit(key, value)
		}
	})
	if err != nil {
		return snapshot, certificate, err
	}
	if _, err := buffered.Peek(1); errors.Is(err, io.EOF) {
		return snapshot, certificate, nil
	}
	encoded, err := record.Read(buffered)
	if err == nil {
		err = json.Unmarshal(encoded, &certificate)
	}
	return snapshot, certificate, err
}

// ReadSnapshotHeader reads nothing beyond the header, and leaves Pairs nil.
func ReadSnapshotHeader(input io.Reader) (snapshot Snapshot, err error) {
	magic := make([]byte, len(snapshotMagic))
	if _, err := io.ReadFull(input, magic); err != nil {
		return Snapshot{}, record.ClassifyReadError(err)
	}
	if string(magic) != snapshotMagic {
		return Snapshot{}, fmt.Errorf("%w: not an arbiter snapshot", ErrDamaged)
	}
	header, err := record.Read(input)
	if err != nil {
		return Snapshot{}, err
	}
	err = decodeVersioned(header, FormatVersion, &snapshot)
	return snapshot, err
}

func readPairs(input io.Reader, yield func(key, value []byte) bool) {
	var payload []byte
	for {
		var err error
		payload, err = record.ReadInto(payload, input)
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
