package l1

import (
	"context"
	"errors"
	"fmt"

	"arbiter/internal/l1/bindings"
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
	address, err := Read(ctx, c.Portal, bindings.Portal.PackGuardian(), bindings.Portal.UnpackGuardian)
	if err != nil {
		return guardian{}, err
	}
	result := guardian{Contract: c.Client.BindContract(guardianArtifact, address)}
	result.pausers, err = Read(ctx, result.Contract,
		bindings.Guardian.PackGetPausers(), bindings.Guardian.UnpackGetPausers)
	if err != nil {
		return result, ignoreMissingMethod(err)
	}
	result.owner, err = Read(ctx, result.Contract, bindings.Guardian.PackOwner(), bindings.Guardian.UnpackOwner)
	return result, err
}

// isPortalGuardian also holds for one whose owner has renounced its rights.
func (g guardian) isPortalGuardian() bool { return g.pausers != nil }

// getPauseCall returns the call that a PortalGuardian makes for a pauser.
func (g guardian) getPauseCall(ctx context.Context) (Call, error) {
	target, targetError := Read(ctx, g.Contract,
		bindings.Guardian.PackPauseTarget(), bindings.Guardian.UnpackPauseTarget)
	data, dataError := Read(ctx, g.Contract, bindings.Guardian.PackPauseData(), bindings.Guardian.UnpackPauseData)
	return Call{To: target, Data: data}, errors.Join(targetError, dataError)
}

// authorizeCall returns the transaction that makes call as the guardian.
func (g guardian) authorizeCall(call Call) AuthorizedCall {
	if g.owner == (protocol.Address{}) {
		return AuthorizedCall{From: g.Address, Call: call}
	}
	wrapped := g.NewCall(bindings.Guardian.PackExecute(call.To, call.Data))
	wrapped.Description = call.Description
	return AuthorizedCall{From: g.owner, Call: wrapped}
}

func (g guardian) newSetPausersCall(pausers []protocol.Address) AuthorizedCall {
	return AuthorizedCall{From: g.owner, Call: g.NewCall(bindings.Guardian.PackSetPausers(pausers))}
}

// GetPausers returns who may pause the portal, or nil if that is not this deployment's choice: the guardian is no
// PortalGuardian, or the portal trusts another deployment.
func (c *Contracts) GetPausers(ctx context.Context) ([]protocol.Address, error) {
	if isRespected, err := c.IsRespected(ctx); err != nil || !isRespected {
		return nil, err
	}
	guardian, err := c.getGuardian(ctx)
	return guardian.pausers, err
}

// NewSetPausersCall returns the call that replaces all pausers.
func (c *Contracts) NewSetPausersCall(ctx context.Context, pausers []protocol.Address) (AuthorizedCall, error) {
	guardian, err := c.getGuardian(ctx)
	if err != nil {
		return AuthorizedCall{}, err
	}
	if guardian.owner == (protocol.Address{}) {
		return AuthorizedCall{}, fmt.Errorf("the portal's guardian %s is no PortalGuardian", guardian.Address)
	}
	return guardian.newSetPausersCall(pausers), nil
}

// IsRespected reports whether the portal trusts the deployment's games.
func (c *Contracts) IsRespected(ctx context.Context) (bool, error) {
	gameType, err := c.getRespectedGameType(ctx)
	return gameType == GetGameType(c.Domain), err
}

func (c *Contracts) getRespectedGameType(ctx context.Context) (uint32, error) {
	return Read(ctx, c.Portal, bindings.Portal.PackRespectedGameType(), bindings.Portal.UnpackRespectedGameType)
}

// IsAttached is false for a deployment that runs beside a chain whose portal has never trusted it.
func (c *Contracts) IsAttached(ctx context.Context) (bool, error) {
	isRespected, err := c.IsRespected(ctx)
	if err != nil || isRespected {
		return isRespected, err
	}
	game, err := c.getRegisteredGame(ctx)
	if err != nil || game != (protocol.Address{}) {
		return err == nil, err
	}
	// A SuccessorRelay starts one epoch before the first relay's next one.
	for _, relay := range []Contract{c.Relay, c.SignerSet} {
		nextEpoch, err := Read(ctx, relay, bindings.Relay.PackNextEpoch(), bindings.Relay.UnpackNextEpoch)
		if err != nil || nextEpoch > 1 {
			return err == nil, err
		}
	}
	return false, nil
}
