package l1

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"arbiter/protocol"
)

// AuthorizedCall is a call that only one address may make.
type AuthorizedCall struct {
	From protocol.Address `json:"from"`
	Call
}

// guardian is the portal's guardian, which is either a PortalGuardian or any other account.
type guardian struct {
	Contract
	// owner is zero unless the guardian is a PortalGuardian.
	owner   protocol.Address
	pausers []protocol.Address
}

func (c *Contracts) getGuardian(ctx context.Context) (guardian, error) {
	address, err := Read[protocol.Address](ctx, c.Portal, "guardian")
	if err != nil {
		return guardian{}, err
	}
	result := guardian{Contract: c.Client.BindContract(guardianArtifact(), address)}
	result.pausers, err = Read[[]protocol.Address](ctx, result.Contract, "getPausers")
	if errors.Is(err, ErrNotDeployed) || isRevert(err) {
		return result, nil
	}
	if err == nil {
		result.owner, err = Read[protocol.Address](ctx, result.Contract, "owner")
	}
	return result, err
}

// authorizeCall returns the transaction that makes call as the guardian.
func (g guardian) authorizeCall(call Call) AuthorizedCall {
	if g.owner == (protocol.Address{}) {
		return AuthorizedCall{From: g.Address, Call: call}
	}
	wrapped := g.NewCall("execute", call.To, []byte(call.Data))
	wrapped.Description = call.Description
	return AuthorizedCall{From: g.owner, Call: wrapped}
}

// IsPaused reports whether the portal refuses to prove and to finalize withdrawals.
func (c *Contracts) IsPaused(ctx context.Context) (bool, error) {
	return Read[bool](ctx, c.Portal, "paused")
}

// IsRespected reports whether the portal trusts the deployment's games.
func (c *Contracts) IsRespected(ctx context.Context) (bool, error) {
	gameType, err := Read[uint32](ctx, c.Portal, "respectedGameType")
	return gameType == GetGameType(c.Domain), err
}

// NewPauseCall returns the call with which pauser pauses the portal. It fails if pauser lacks that right.
func (c *Contracts) NewPauseCall(ctx context.Context, pauser protocol.Address, reason string) (Call, error) {
	guardian, err := c.getGuardian(ctx)
	if err != nil {
		return Call{}, err
	}
	if !slices.Contains(guardian.pausers, pauser) {
		return Call{}, fmt.Errorf("%s is not a pauser of the portal's guardian %s", pauser, guardian.Address)
	}
	return guardian.NewCall("pause", reason), nil
}

// NewUnpauseCall returns the call that lets the portal process withdrawals again.
func (c *Contracts) NewUnpauseCall(ctx context.Context) (AuthorizedCall, error) {
	guardian, guardianError := c.getGuardian(ctx)
	address, addressError := Read[protocol.Address](ctx, c.Portal, "superchainConfig")
	if err := errors.Join(guardianError, addressError); err != nil {
		return AuthorizedCall{}, err
	}
	return guardian.authorizeCall(c.Client.BindContract(superchainConfigArtifact(), address).NewCall("unpause")), nil
}
