// Package backup saves the state of a running cluster, and creates a new cluster from it after the loss of a majority.
package backup

import (
	"context"
	"fmt"
	"io"

	"arbiter/internal/node/replica"
	"arbiter/internal/node/storage"
	"arbiter/internal/platform/atomicfile"
	"arbiter/protocol"
)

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
			snapshot, err := readSnapshot(io.TeeReader(stream, file), func(_, _ []byte) { info.KeyCount++ })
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
func readSnapshot(input io.Reader, visit func(key, value []byte)) (storage.Snapshot, error) {
	snapshot, err := storage.ReadSnapshot(input)
	if err != nil {
		return snapshot, err
	}
	return snapshot, storage.Catch(func() {
		for key, value := range snapshot.Pairs {
			visit(key, value)
		}
	})
}
