// Package backup saves the state of a running cluster, and creates a new cluster from it after the loss of a majority.
package backup

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"arbiter/internal/node/replica"
	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/record"
	"arbiter/internal/platform/atomicfile"
	"arbiter/protocol"
)

// readBufferSize is at least that of storage.ReadSnapshot, which therefore shares the buffer and reads no further.
const readBufferSize = 1 << 20

// Info describes a backup file.
type Info struct {
	GenesisHash protocol.Hash    `json:"genesisHash"`
	Position    storage.Position `json:"position"`
	KeyCount    int              `json:"keyCount"`
}

// Save writes a backup with every submission that was acknowledged before the call. It replaces the file at path
// only once the new content is complete, verified and durable.
func Save(ctx context.Context, admin replica.Admin, path string) (info Info, err error) {
	err = admin.Backup(ctx, func(stream io.Reader) error {
		return atomicfile.WriteFunc(path, 0o600, func(file io.Writer) error {
			info = Info{}
			snapshot, _, err := readSnapshot(io.TeeReader(stream, file), func(_, _ []byte) { info.KeyCount++ })
			info.GenesisHash = snapshot.GenesisHash
			info.Position = snapshot.Position
			return err
		})
	})
	if err != nil {
		return Info{}, fmt.Errorf("save a backup to %s: %w", path, err)
	}
	return info, nil
}

// readSnapshot passes each pair to visit. It fails unless the snapshot is complete and passes its checksums.
// certificate is the root that follows the snapshot, unverified, or the zero value.
func readSnapshot(
	input io.Reader, visit func(key, value []byte),
) (snapshot storage.Snapshot, certificate protocol.Root, err error) {
	buffered := bufio.NewReaderSize(input, readBufferSize)
	snapshot, err = storage.ReadSnapshot(buffered)
	if err != nil {
		return snapshot, certificate, err
	}
	err = storage.Catch(func() {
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
