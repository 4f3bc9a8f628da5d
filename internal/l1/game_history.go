package l1

import (
	"context"
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

const (
	// historyPageSize is the number of games in one request, which then needs about 10,000,000 gas.
	historyPageSize = 1024
	// checkpointInterval is the progress that a killed command loses at most.
	checkpointInterval = 10 * time.Second
)

// VerifyGames compares every game of the deployment with the sources, the newest first. It returns an error for each
// game that is wrong or undecided, and one if the portal still trusts a game of an earlier type. If it cannot finish,
// it returns the findings so far together with err.
func (c *Contracts) VerifyGames(ctx context.Context, sources RootSources) (findings []error, err error) {
	err = c.visitAllGames(ctx, func(claims []gameClaim) error {
		for _, finding := range sources.verifyClaims(ctx, c.Domain, claims) {
			if ctx.Err() != nil {
				return fmt.Errorf("verify the roots on L1: %w", context.Cause(ctx))
			} else if finding != nil {
				findings = append(findings, finding)
			}
		}
		return nil
	})
	if err != nil {
		return findings, err
	}
	game, err := c.findUnretiredGame(ctx)
	if game != (protocol.Address{}) {
		findings = append(findings, fmt.Errorf("%w is possible: the portal still trusts game %s of an earlier game "+
			"type, which no monitor verifies; run `arbiter l1 deploy`, which retires it", ErrWrongGame, game))
	}
	return findings, err
}

// ReadGameRoots maps the L2 block of each of the deployment's games to its root. Of two games, the newer one counts.
func (c *Contracts) ReadGameRoots(ctx context.Context) (map[protocol.Uint64]protocol.Hash, error) {
	roots := map[protocol.Uint64]protocol.Hash{}
	return roots, c.visitAllGames(ctx, func(claims []gameClaim) error {
		for _, claim := range claims {
			if _, exists := roots[claim.L2BlockNumber]; !exists {
				roots[claim.L2BlockNumber] = claim.Root
			}
		}
		return nil
	})
}

// gameCheckpoint is the finalized games that an unfinished scan has read. It holds no result of a verification, because
// the next run can have other sources.
type gameCheckpoint struct {
	// Head was the node's latest block when the scan began. Only a chain with that block has these games.
	Head    blockID     `json:"head"`
	Indexes indexRange  `json:"indexes"`
	Claims  []gameClaim `json:"claims"`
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

// visitAllGames passes all claims to visit, the newest first. It resumes the checkpoint in Client.CheckpointDirectory.
func (c *Contracts) visitAllGames(ctx context.Context, visit func([]gameClaim) error) error {
	counts, err := retryRead(ctx, c.Client, c.readGameCounts)
	if err != nil {
		return err
	}
	store := c.newCheckpointStore()
	checkpoint, err := store.loadCheckpoint(ctx, c.Client, counts)
	if err != nil {
		return err
	}
	games := scanner[gameClaim]{pageSize: historyPageSize, maxPageSize: historyPageSize}
	readRange := func(indexes indexRange, onPage func(page[gameClaim])) error {
		for page, err := range games.readPages(ctx, c.Client, indexes, c.readGameClaims) {
			if err != nil {
				return err
			}
			onPage(page)
			if err := visit(page.items); err != nil {
				return err
			}
		}
		return nil
	}

	if err := readRange(indexRange{checkpoint.Indexes.End, counts.latest}, func(page[gameClaim]) {}); err != nil {
		return err
	}
	if err := visit(checkpoint.Claims); err != nil {
		return err
	}
	saveTime := time.Now()
	err = readRange(indexRange{End: checkpoint.Indexes.Start}, func(page page[gameClaim]) {
		checkpoint.Indexes.Start = page.Start
		checkpoint.Claims = append(checkpoint.Claims, page.items...)
		if time.Since(saveTime) > checkpointInterval {
			store.saveCheckpoint(checkpoint)
			saveTime = time.Now()
		}
	})
	if err == nil {
		checkpoint = gameCheckpoint{}
	}
	store.saveCheckpoint(checkpoint)
	return err
}

// checkpointStore ignores the errors of its file, whose loss costs only time. An empty path stores nothing.
type checkpointStore struct {
	file statefile.File[gameCheckpoint]
}

// newCheckpointStore names the file after the node's URL too, so that no run trusts what another node has answered.
func (c *Contracts) newCheckpointStore() (store checkpointStore) {
	if directory := c.Client.CheckpointDirectory; directory != "" {
		id := sha256.Sum256(fmt.Appendf(nil, "%s %s %s", c.Client.url, c.Factory.Address, c.Domain.GenesisHash))
		store.file.Path = filepath.Join(directory, fmt.Sprintf("games-%.16x.json", id))
		store.file.OnDamage = statefile.Recompute
	}
	return store
}

// loadCheckpoint returns an empty checkpoint at the finalized count, unless a saved one is of the node's chain and
// within the factory's list. A node that has followed a wrong chain keeps its URL when it is repaired.
func (s checkpointStore) loadCheckpoint(
	ctx context.Context, client *Client, counts gameCounts,
) (checkpoint gameCheckpoint, err error) {
	checkpoint.Indexes = indexRange{counts.finalized, counts.finalized}
	if s.file.Path == "" {
		return checkpoint, nil
	}
	if saved, _ := s.file.LoadValue(); !saved.Indexes.isEmpty() && saved.Indexes.End <= counts.latest {
		block, err := client.readBlockID(ctx, rpc.BlockNumber(saved.Head.Number))
		if err == nil && block == saved.Head && block != (blockID{}) {
			return saved, nil
		}
	}
	checkpoint.Head, err = client.readBlockID(ctx, rpc.LatestBlockNumber)
	return checkpoint, err
}

// saveCheckpoint removes the file if checkpoint is empty.
func (s checkpointStore) saveCheckpoint(checkpoint gameCheckpoint) {
	switch {
	case s.file.Path == "":
	case checkpoint.Indexes.isEmpty():
		_ = s.file.Remove()
	case os.MkdirAll(filepath.Dir(s.file.Path), 0o700) == nil:
		_ = s.file.SaveValue(checkpoint)
	}
}
