package l1

import (
	"context"
	"math/big"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// planRespectCalls returns the guardian's calls after which the portal trusts the games of this deployment, and no
// others. registry is the portal's AnchorStateRegistry, or zero if it has none.
func (c *Contracts) planRespectCalls(ctx context.Context, registry protocol.Address) ([]Call, error) {
	isRespected, err := c.IsRespected(ctx)
	hasRegistry := registry != protocol.Address{}
	if err != nil || (isRespected && !hasRegistry) {
		return nil, err
	}
	if !hasRegistry {
		return []Call{c.Portal.NewCall(bindings.Portal.PackSetRespectedGameType(GetGameType(c.Domain)))}, nil
	}
	contract := c.Client.BindContract(registryArtifact, registry)
	selectType := contract.NewCall(bindings.Registry.PackSetRespectedGameType(GetGameType(c.Domain)))
	// A registry keeps trusting the games of the previous type, and so a predecessor's wrong root, until this call.
	retireGames := contract.NewCall(bindings.Registry.PackUpdateRetirementTimestamp())
	if !isRespected { // In the other order, a game of the previous type that is created in between would stay valid.
		return []Call{selectType, retireGames}, nil
	}
	game, err := c.findUnretiredGame(ctx)
	if err != nil || game == (protocol.Address{}) {
		return nil, err
	}
	return []Call{retireGames}, nil
}

// findUnretiredGame returns a game of another type that the portal's registry still accepts although it now respects
// this deployment's type, or zero. No monitor verifies such a game. After a reattachment it can precede any number of
// the deployment's games, so the search ends only at the retirement time.
func (c *Contracts) findUnretiredGame(ctx context.Context) (protocol.Address, error) {
	c = c.AtBlock(nil)
	var retirementTime uint64
	gameCount, err := retryRead(ctx, c.Client, func(ctx context.Context) (uint64, error) {
		registry, err := c.Client.readRegistry(ctx, c.Portal.Address)
		if err != nil || registry == (protocol.Address{}) {
			return 0, err
		}
		if isRespected, err := c.IsRespected(ctx); err != nil || !isRespected {
			return 0, err
		}
		retirementTime, err = Read(ctx, c.Portal,
			bindings.Portal.PackRespectedGameTypeUpdatedAt(), bindings.Portal.UnpackRespectedGameTypeUpdatedAt)
		if err != nil {
			return 0, err
		}
		counts, err := c.readGameCounts(ctx)
		return counts.latest, err
	})
	if err != nil {
		return protocol.Address{}, err
	}
	games := scanner[gameClaim]{pageSize: 1, maxPageSize: historyPageSize}
	for page, err := range games.readPages(ctx, c.Client, indexRange{End: gameCount}, c.readGameClaims) {
		if err != nil {
			return protocol.Address{}, err
		}
		for end, own := page.End, page.items; end > page.Start; end-- {
			var game listedGame
			if len(own) > 0 && own[0].Index == end-1 {
				game.creationTime, own = own[0].CreationTime, own[1:]
			} else if game, err = c.readListedGame(ctx, end-1); err != nil {
				return protocol.Address{}, err
			}
			if game.creationTime <= retirementTime {
				return protocol.Address{}, nil
			} else if game.wasRespected {
				return game.address, nil
			}
		}
	}
	return protocol.Address{}, nil
}

// listedGame is an entry of the factory's list, of any type.
type listedGame struct {
	address      protocol.Address
	creationTime uint64
	// wasRespected means that the portal respected the game's type when the game was created.
	wasRespected bool
}

func (c *Contracts) readListedGame(ctx context.Context, index uint64) (listedGame, error) {
	return retryRead(ctx, c.Client, func(ctx context.Context) (listedGame, error) {
		entry, err := Read(ctx, c.Factory,
			bindings.Factory.PackGameAtIndex(new(big.Int).SetUint64(index)), bindings.Factory.UnpackGameAtIndex)
		if err != nil {
			return listedGame{}, err
		}
		wasRespected, err := Read(ctx, c.Client.BindContract(gameArtifact, entry.Proxy),
			bindings.Game.PackWasRespectedGameTypeWhenCreated(), bindings.Game.UnpackWasRespectedGameTypeWhenCreated)
		if isRevert(err) { // The registry makes the same call, so it accepts no such game.
			err = nil
		}
		return listedGame{address: entry.Proxy, creationTime: entry.Timestamp, wasRespected: wasRespected}, err
	})
}
