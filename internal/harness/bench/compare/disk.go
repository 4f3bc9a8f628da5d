package compare

import (
	"errors"
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/harness/adversary"
	"arbiter/protocol"
)

const syncedChunkBytes = 8 << 20

// measureDiskBandwidth returns the bytes per second at which one writer per replica appends and syncs large chunks.
// Like a write phase, it ends after totalBytes or WriteDuration.
func (c *comparison) measureDiskBandwidth(totalBytes int) (int, error) {
	directory, err := os.MkdirTemp(c.Directory, "disk")
	if err != nil {
		return 0, err
	}
	chunk := protocol.HashesToBytes(adversary.Seed{}.NewHashes(syncedChunkBytes / len(protocol.Hash{})))
	var writtenBytes atomic.Int64
	var writers errgroup.Group
	start := time.Now()
	recordChunk := func() bool {
		return writtenBytes.Add(syncedChunkBytes) >= int64(totalBytes) || c.hasWriteDurationElapsed(start)
	}
	for range replicaCount {
		writers.Go(func() error { return appendChunks(directory, chunk, recordChunk) })
	}
	err = writers.Wait()
	bytesPerSecond := float64(writtenBytes.Load()) / time.Since(start).Seconds()
	return int(bytesPerSecond), errors.Join(err, os.RemoveAll(directory))
}

func appendChunks(directory string, chunk []byte, recordChunk func() (isLast bool)) error {
	file, err := os.CreateTemp(directory, "")
	if err != nil {
		return err
	}
	for isLast := false; !isLast && err == nil; isLast = recordChunk() {
		_, err = file.Write(chunk)
		if err == nil {
			err = file.Sync()
		}
	}
	return errors.Join(err, file.Close())
}
