package l1

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/big"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// GameStatus is the OP Stack's state of a dispute game.
type GameStatus string

// The states of a game, in the order of the contracts' enumeration.
const (
	GameInProgress     GameStatus = "in_progress"
	GameChallengerWins GameStatus = "challenger_wins"
	GameDefenderWins   GameStatus = "defender_wins"
)

var gameStatuses = []GameStatus{GameInProgress, GameChallengerWins, GameDefenderWins}

// superGameTypes are the types whose claim the portal reads as a super root.
var superGameTypes = []uint32{4, 5, 7, 9, 10}

// StockGame is what a game of the chain's own fault proofs claims about the deployment's chain.
type StockGame struct {
	Index  uint64     `json:"index"`
	Status GameStatus `json:"status"`
	// L2Timestamp is set by a super game, and L2BlockNumber by any other.
	L2Timestamp   protocol.Uint64 `json:"l2Timestamp,omitzero"`
	L2BlockNumber protocol.Uint64 `json:"l2BlockNumber"`
	// Root is zero if the game has no well-formed claim about the chain.
	Root protocol.Hash `json:"root"`
}

// ListStockGames returns up to limit games of the type that the portal respects, the newest first.
func (c *Contracts) ListStockGames(ctx context.Context, limit int) (games []StockGame, err error) {
	gameType, err := c.getRespectedGameType(ctx)
	if err != nil {
		return nil, err
	}
	if gameType == GetGameType(c.Domain) {
		return nil, fmt.Errorf("the portal already trusts this deployment's game type %d: run `arbiter audit`",
			gameType)
	}
	count, err := Read(ctx, c.Factory, bindings.Factory.PackGameCount(), bindings.Factory.UnpackGameCount)
	if err != nil || count.Sign() == 0 {
		return nil, err
	}
	entries, err := Read(ctx, c.Factory,
		bindings.Factory.PackFindLatestGames(gameType, count.Sub(count, common.Big1), big.NewInt(int64(limit))),
		bindings.Factory.UnpackFindLatestGames)
	for _, entry := range entries {
		game := StockGame{Index: entry.Index.Uint64()}
		if slices.Contains(superGameTypes, gameType) {
			game.L2Timestamp, game.Root = decodeSuperRoot(entry.ExtraData, entry.RootClaim, c.Domain.ChainID)
		} else if len(entry.ExtraData) >= common.HashLength {
			if number := common.Hash(entry.ExtraData).Big(); number.IsUint64() {
				game.L2BlockNumber, game.Root = protocol.Uint64(number.Uint64()), entry.RootClaim
			}
		}
		// The low 20 bytes of the metadata are the game's address.
		contract := c.Client.BindContract(gameArtifact, common.BytesToAddress(entry.Metadata[:]))
		status, err := Read(ctx, contract, bindings.Game.PackStatus(), bindings.Game.UnpackStatus)
		if err != nil {
			return nil, err
		}
		if int(status) >= len(gameStatuses) {
			return nil, fmt.Errorf("game %s has the unknown status %d", contract.Address, status)
		}
		game.Status = gameStatuses[status]
		games = append(games, game)
	}
	return games, err
}

// decodeSuperRoot returns zeros unless preimage hashes to superRoot and has an output root of chainID. A preimage is
// the version 1, a timestamp of 8 bytes, and pairs of a chain ID and an output root.
func decodeSuperRoot(
	preimage []byte, superRoot protocol.Hash, chainID protocol.Uint64,
) (timestamp protocol.Uint64, outputRoot protocol.Hash) {
	const headerLength, pairLength = 9, 2 * common.HashLength
	if len(preimage)%pairLength != headerLength || preimage[0] != 1 || crypto.Keccak256Hash(preimage) != superRoot {
		return 0, protocol.Hash{}
	}
	for pair := range slices.Chunk(preimage[headerLength:], pairLength) {
		if common.Hash(pair).Big().Cmp(toBig(chainID)) == 0 {
			return protocol.Uint64(binary.BigEndian.Uint64(preimage[1:])), protocol.Hash(pair[common.HashLength:])
		}
	}
	return 0, protocol.Hash{}
}
