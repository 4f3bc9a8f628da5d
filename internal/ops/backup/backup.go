// Package backup saves the state of a running cluster, and creates a new cluster from it after the loss of a majority.
package backup

import (
	"bufio"
	"cmp"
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
	snapshot, _, err := storage.ReadBackup(io.TeeReader(stream, output), func(_, _ []byte) { info.KeyCount++ })
	info.GenesisHash, info.Position = snapshot.GenesisHash, snapshot.Position
	return info, err
}
