package l1

import (
	"context"
	"errors"
	"math/big"

	"github.com/ethereum/go-ethereum/crypto"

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
	selectType := c.Portal.NewCall("setRespectedGameType", GetGameType(c.Domain))
	if !hasRegistry {
		return []Call{selectType}, nil
	}
	selectType.Description = "AnchorStateRegistry.setRespectedGameType"
	selectType.To = registry
	// A registry keeps trusting the games of the previous type, and so a predecessor's wrong root, until this call.
	retireGames := Call{
		Description: "AnchorStateRegistry.updateRetirementTimestamp",
		To:          registry,
		Data:        crypto.Keccak256([]byte("updateRetirementTimestamp()"))[:4],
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
	count, countError := Read[*big.Int](ctx, c.Factory, "gameCount")
	retirementTime, timeError := Read[uint64](ctx, c.Portal, "respectedGameTypeUpdatedAt")
	if err := errors.Join(countError, timeError); err != nil {
		return false, err
	}
	for index := count.Int64() - 1; index >= 0; index-- {
		game, err := Read[factoryEntry](ctx, c.Factory, "gameAtIndex", big.NewInt(index))
		if err != nil || game.GameType == GetGameType(c.Domain) || game.Timestamp <= retirementTime {
			return false, err
		}
		contract := c.Client.BindContract(gameArtifact(), game.Proxy)
		wasRespected, err := Read[bool](ctx, contract, "wasRespectedGameTypeWhenCreated")
		if err != nil || wasRespected {
			return wasRespected, err
		}
	}
	return false, nil
}
