package l1

import (
	"context"
	"crypto/sha256"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

// checkpointInterval is the progress that a killed command loses at most.
const checkpointInterval = 10 * time.Second

// listLengths are the lengths of a list on L1 in two blocks. finalized is at most latest.
type listLengths struct{ finalized, latest uint64 }

// checkpoint is the finalized items that an unfinished scan has read. It holds no conclusion from them, because the
// next run can have other sources.
type checkpoint[T any] struct {
	// Head was the node's latest block when the scan began. Only a chain with that block has these items.
	Head    blockID    `json:"head"`
	Indexes indexRange `json:"indexes"`
	Items   []T        `json:"items"`
}

// blockID has the hash that the node reports, because a header of a future fork has fields that this client omits.
type blockID struct {
	Number protocol.Uint64 `json:"number"`
	Hash   protocol.Hash   `json:"hash"`
}

// readBlockID returns zero if the node has no such block.
func (c *Client) readBlockID(ctx context.Context, number rpc.BlockNumber) (blockID, error) {
	return retryRead(ctx, c, func(ctx context.Context) (id blockID, err error) {
		err = c.Client.Client().CallContext(ctx, &id, "eth_getBlockByNumber", number, false)
		return id, err
	})
}

// readList is readPages for a whole list. A scan that a failed read or the end of ctx interrupts leaves a checkpoint in
// Client.CheckpointDirectory, and the next one with that name and node yields those items as one page.
func (s *scanner[T]) readList(
	ctx context.Context, client *Client, name string, lengths listLengths, read pageReader[T],
) iter.Seq2[page[T], error] {
	return func(yield func(page[T], error) bool) {
		store := newCheckpointStore[T](client, name)
		progress, err := store.loadCheckpoint(ctx, client, lengths)
		if err != nil {
			yield(page[T]{}, err)
			return
		}
		defer func() {
			if err == nil && ctx.Err() == nil {
				progress = checkpoint[T]{}
			}
			store.saveCheckpoint(progress)
		}()
		var next page[T]
		for next, err = range s.readPages(ctx, client, indexRange{progress.Indexes.End, lengths.latest}, read) {
			if !yield(next, err) || err != nil {
				return
			}
		}
		if !progress.Indexes.isEmpty() && !yield(page[T]{progress.Indexes, progress.Items}, nil) {
			return
		}
		saveTime := time.Now()
		for next, err = range s.readPages(ctx, client, indexRange{End: progress.Indexes.Start}, read) {
			if err == nil && store.file.Path != "" {
				progress.Indexes.Start = next.Start
				progress.Items = append(progress.Items, next.items...)
			}
			if time.Since(saveTime) > checkpointInterval {
				store.saveCheckpoint(progress)
				saveTime = time.Now()
			}
			if !yield(next, err) {
				return
			}
		}
	}
}

// checkpointStore ignores the errors of its file, whose loss costs only time. An empty path stores nothing.
type checkpointStore[T any] struct {
	file statefile.File[checkpoint[T]]
}

// newCheckpointStore names the file after the node's URL too, so that no run trusts what another node has answered.
func newCheckpointStore[T any](client *Client, name string) (store checkpointStore[T]) {
	if directory := client.CheckpointDirectory; directory != "" {
		id := sha256.Sum256(fmt.Appendf(nil, "%s %s", client.url, name))
		store.file.Path = filepath.Join(directory, fmt.Sprintf("scan-%.16x.json", id))
		store.file.OnDamage = statefile.Recompute
	}
	return store
}

// loadCheckpoint returns an empty checkpoint at the finalized length, unless a saved one is of the node's chain and
// within the list. A node that has followed a wrong chain keeps its URL when it is repaired.
func (s checkpointStore[T]) loadCheckpoint(
	ctx context.Context, client *Client, lengths listLengths,
) (empty checkpoint[T], err error) {
	empty.Indexes = indexRange{lengths.finalized, lengths.finalized}
	if s.file.Path == "" {
		return empty, nil
	}
	if saved, _ := s.file.LoadValue(); !saved.Indexes.isEmpty() && saved.Indexes.End <= lengths.latest {
		block, err := client.readBlockID(ctx, rpc.BlockNumber(saved.Head.Number))
		if err == nil && block == saved.Head && block != (blockID{}) {
			return saved, nil
		}
	}
	empty.Head, err = client.readBlockID(ctx, rpc.LatestBlockNumber)
	return empty, err
}

// saveCheckpoint removes the file if progress is empty.
func (s checkpointStore[T]) saveCheckpoint(progress checkpoint[T]) {
	switch {
	case s.file.Path == "":
	case progress.Indexes.isEmpty():
		_ = s.file.Remove()
	case os.MkdirAll(filepath.Dir(s.file.Path), 0o700) == nil:
		_ = s.file.SaveValue(progress)
	}
}
