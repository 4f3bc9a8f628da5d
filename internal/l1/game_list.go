package l1

import (
	"cmp"
	"context"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// assumedUnfinalizedCount is the number of games that count as replaceable if their finality is unknown.
const assumedUnfinalizedCount = 256

// gameClaim is what one of the deployment's games asserts.
type gameClaim struct {
	// Index is the position in the factory's list.
	Index         uint64          `json:"index"`
	L2BlockNumber protocol.Uint64 `json:"l2BlockNumber"`
	Root          protocol.Hash   `json:"root"`
	// CreationTime is the timestamp of the game's L1 block.
	CreationTime uint64 `json:"creationTime"`
}

func compareNewestFirst(a, b gameClaim) int { return cmp.Compare(b.Index, a.Index) }

// readGameCounts takes the latest count from the block of c.Factory.
func (c *Contracts) readGameCounts(ctx context.Context) (listLengths, error) {
	calldata := bindings.Factory.PackGameCount()
	finalized, finalizedError := Read(ctx, c.Factory.AtBlock(finalizedBlock), calldata,
		bindings.Factory.UnpackGameCount)
	latest, err := Read(ctx, c.Factory, calldata, bindings.Factory.UnpackGameCount)
	if err != nil {
		return listLengths{}, err
	}
	counts := listLengths{latest: latest.Uint64()}
	if finalizedError == nil { // A load balancer can send the two reads to different nodes.
		counts.finalized = min(finalized.Uint64(), counts.latest)
	} else { // While finality stalls, a full node prunes the finalized block's state.
		counts.finalized = counts.latest - min(counts.latest, assumedUnfinalizedCount)
	}
	return counts, nil
}

// readGameClaims is the pageReader of the factory's list. It makes two requests for each game type in the page.
//
// It reads the latest block: entries never change, and a node can prune the state of an earlier block during a scan.
// It requires the type of every index, because a node that lags answers a search beyond its list with no games.
func (c *Contracts) readGameClaims(ctx context.Context, indexes indexRange) (claims []gameClaim, _ error) {
	factory := c.Factory.AtBlock(nil)
	ownType := GetGameType(c.Domain)
	isRead := map[uint64]bool{}
	for end := indexes.End; end > indexes.Start; end-- {
		if isRead[end-1] {
			continue
		}
		index := new(big.Int).SetUint64(end - 1)
		entry, err := Read(ctx, factory, bindings.Factory.PackGameAtIndex(index), bindings.Factory.UnpackGameAtIndex)
		if err != nil {
			return nil, err
		}
		unreadCount := indexes.End - indexes.Start - uint64(len(isRead))
		if unreadCount == 1 && entry.GameType != ownType {
			break
		}
		games, err := Read(ctx, factory,
			bindings.Factory.PackFindLatestGames(entry.GameType, index, new(big.Int).SetUint64(unreadCount)),
			bindings.Factory.UnpackFindLatestGames)
		for _, game := range games {
			if !indexes.hasIndex(game.Index.Uint64()) {
				break
			}
			isRead[game.Index.Uint64()] = true
			if entry.GameType == ownType {
				claims = append(claims, newGameClaim(game))
			}
		}
		if !isRead[end-1] {
			return nil, fmt.Errorf("read game %d: %w", index, cmp.Or(err, errIncompletePage))
		}
	}
	slices.SortFunc(claims, compareNewestFirst)
	return claims, nil
}

func newGameClaim(game bindings.IDisputeGameFactoryGameSearchResult) gameClaim {
	block := new(big.Int).SetBytes(game.ExtraData[:min(len(game.ExtraData), common.HashLength)])
	return gameClaim{
		Index: game.Index.Uint64(), L2BlockNumber: protocol.Uint64(block.Uint64()), Root: game.RootClaim,
		CreationTime: game.Timestamp,
	}
}
