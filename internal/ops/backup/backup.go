// Package backup saves the state of a running cluster, and creates a new cluster from it after the loss of a majority.
package backup

import (
	"bufio"
	"cmp"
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
			info, err = copyBackup(file, stream)
			return err
		})
	})
	if err != nil {
		return Info{}, fmt.Errorf("save a backup to %s: %w", path, err)
	}
	return info, nil
}

// Stream is Save for an output that can't be replaced. After an error, output holds an incomplete backup or nothing.
func Stream(ctx context.Context, admin replica.Admin, output io.Writer) (info Info, err error) {
	var copyErr error
	err = admin.Backup(ctx, func(stream io.Reader) error {
		buffered := bufio.NewReader(stream)
		// Another replica can take over only before the first byte.
		if _, err := buffered.Peek(1); err != nil {
			return err
		}
		info, copyErr = copyBackup(output, buffered)
		return nil
	})
	if err = cmp.Or(err, copyErr); err != nil {
		return Info{}, fmt.Errorf("write a backup: %w", err)
	}
	return info, nil
}

func copyBackup(output io.Writer, stream io.Reader) (info Info, err error) {
	snapshot, _, err := readSnapshot(io.TeeReader(stream, output), func(_, _ []byte) { info.KeyCount++ })
	info.GenesisHash, info.Position = snapshot.GenesisHash, snapshot.Position
	return info, err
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
