package l1

import (
	"context"
	"errors"
	"math/big"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// planRespectCalls returns the guardian's calls after which the portal trusts the games of this deployment, and no
// others. registry is the portal's AnchorStateRegistry, or zero if it has none. isRegistered means that the relay can
// already create games.
func (c *Contracts) planRespectCalls(
	ctx context.Context, registry protocol.Address, isRegistered bool,
) ([]Call, error) {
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
	// The relayers resume at selectType, so a later retirement would void their games.
	if !isRespected && isRegistered {
		return []Call{retireGames, selectType}, nil
	}
	if !isRespected {
		return []Call{selectType, retireGames}, nil
	}
	isRequired, err := c.trustsEarlierGameType(ctx)
	if err != nil || !isRequired {
		return nil, err
	}
	return []Call{retireGames}, nil
}

// trustsEarlierGameType reports whether a registry still accepts a game of another type. The search ends at a game of
// this deployment, whose type is registered only after the retirement.
func (c *Contracts) trustsEarlierGameType(ctx context.Context) (bool, error) {
	ctx = WithQuotaWait(ctx)
	count, countError := Read(ctx, c.Factory, bindings.Factory.PackGameCount(), bindings.Factory.UnpackGameCount)
	retirementTime, timeError := Read(ctx, c.Portal,
		bindings.Portal.PackRespectedGameTypeUpdatedAt(), bindings.Portal.UnpackRespectedGameTypeUpdatedAt)
	if err := errors.Join(countError, timeError); err != nil {
		return false, err
	}
	for index := count.Int64() - 1; index >= 0; index-- {
		game, err := retryRead(ctx, c.Client, func(ctx context.Context) (bindings.GameAtIndexOutput, error) {
			return Read(ctx, c.Factory,
				bindings.Factory.PackGameAtIndex(big.NewInt(index)), bindings.Factory.UnpackGameAtIndex)
		})
		if err != nil || game.GameType == GetGameType(c.Domain) || game.Timestamp <= retirementTime {
			return false, err
		}
		wasRespected, err := retryRead(ctx, c.Client, func(ctx context.Context) (bool, error) {
			return Read(ctx, c.Client.BindContract(gameArtifact, game.Proxy),
				bindings.Game.PackWasRespectedGameTypeWhenCreated(),
				bindings.Game.UnpackWasRespectedGameTypeWhenCreated)
		})
		if err != nil || wasRespected {
			return wasRespected, err
		}
	}
	return false, nil
}
