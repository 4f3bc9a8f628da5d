package compare

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"arbiter/internal/harness/adversary"
	"arbiter/protocol"
)

const syncedChunkBytes = 8 << 20

// measureDiskBandwidth returns the bytes per second at which one writer per replica appends and syncs large chunks.
func measureDiskBandwidth(directory string, totalBytes int) (int, error) {
	directory, err := os.MkdirTemp(directory, "disk")
	if err != nil {
		return 0, err
	}
	chunk := protocol.HashesToBytes(adversary.Seed{}.NewHashes(syncedChunkBytes / len(protocol.Hash{})))
	chunkCount := 1 + totalBytes/replicaCount/len(chunk)
	var writers errgroup.Group
	start := time.Now()
	for range replicaCount {
		writers.Go(func() error { return appendChunks(directory, chunk, chunkCount) })
	}
	err = writers.Wait()
	bytesPerSecond := float64(replicaCount*chunkCount*len(chunk)) / time.Since(start).Seconds()
	return int(bytesPerSecond), errors.Join(err, os.RemoveAll(directory))
}

func appendChunks(directory string, chunk []byte, count int) error {
	file, err := os.CreateTemp(directory, "")
	if err != nil {
		return err
	}
	for ; count > 0 && err == nil; count-- {
		_, err = file.Write(chunk)
		if err == nil {
			err = file.Sync()
		}
	}
	return errors.Join(err, file.Close())
}
