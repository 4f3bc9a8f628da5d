package l1

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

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
	if errors.Is(err, ErrNotDeployed) || isRevert(err) {
		return result, nil
	}
	if err == nil {
		result.owner, err = Read(ctx, result.Contract, bindings.Guardian.PackOwner(), bindings.Guardian.UnpackOwner)
	}
	return result, err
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

// IsPaused reports whether the portal refuses to prove and to finalize withdrawals.
func (c *Contracts) IsPaused(ctx context.Context) (bool, error) {
	return Read(ctx, c.Portal, bindings.Portal.PackPaused(), bindings.Portal.UnpackPaused)
}

// IsRespected reports whether the portal trusts the deployment's games.
func (c *Contracts) IsRespected(ctx context.Context) (bool, error) {
	gameType, err := Read(ctx, c.Portal,
		bindings.Portal.PackRespectedGameType(), bindings.Portal.UnpackRespectedGameType)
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
	call := guardian.NewCall(bindings.Guardian.PackPause(reason))
	call.IsUrgent = true
	return call, nil
}

// IsAttached is false for a deployment that runs beside a chain whose portal has never trusted it.
func (c *Contracts) IsAttached(ctx context.Context) (bool, error) {
	isRespected, err := c.IsRespected(ctx)
	if err != nil || isRespected {
		return isRespected, err
	}
	game, gameError := c.getRegisteredGame(ctx)
	nextEpoch, epochError := Read(ctx, c.Relay, bindings.Relay.PackNextEpoch(), bindings.Relay.UnpackNextEpoch)
	return game != (protocol.Address{}) || nextEpoch > 1, errors.Join(gameError, epochError)
}

// pauseControl is the contract that holds the portal's pause.
type pauseControl struct {
	Contract
	guardian guardian
	// identifier is what the PortalGuardian pauses, or nil if its pause call has the older form that never expires.
	identifier *protocol.Address
}

func (c *Contracts) getPauseControl(ctx context.Context) (pauseControl, error) {
	guardian, err := c.getGuardian(ctx)
	if err != nil {
		return pauseControl{}, err
	}
	control := pauseControl{Contract: c.Client.BindContract(superchainConfigArtifact, protocol.Address{}),
		guardian: guardian}
	if guardian.owner == (protocol.Address{}) {
		control.Address, err = Read(ctx, c.Portal,
			bindings.Portal.PackSuperchainConfig(), bindings.Portal.UnpackSuperchainConfig)
		return control, err
	}
	control.Address, err = Read(ctx, guardian.Contract,
		bindings.Guardian.PackPauseTarget(), bindings.Guardian.UnpackPauseTarget)
	if err != nil {
		return pauseControl{}, err
	}
	data, err := Read(ctx, guardian.Contract, bindings.Guardian.PackPauseData(), bindings.Guardian.UnpackPauseData)
	if identifier := common.BytesToAddress(data); bytes.Equal(data, bindings.ExpiringPause.PackPause(identifier)) {
		control.identifier = &identifier
	}
	return control, err
}

// getPauseExpiry returns the timestamp at which the PortalGuardian's pause ends or has ended by itself. That is 0 if it
// has no pause, and nil if its pauses never expire.
func (c *Contracts) getPauseExpiry(ctx context.Context) (*big.Int, error) {
	control, err := c.getPauseControl(ctx)
	if err != nil || control.identifier == nil {
		return nil, err
	}
	return Read(ctx, control.Contract,
		bindings.ExpiringPause.PackExpiration(*control.identifier), bindings.ExpiringPause.UnpackExpiration)
}

// isExtensionDue reports whether a paused portal needs the pause call again. If the pause is not the PortalGuardian's,
// but one of all chains, it can end at any time. That matters only to a caller that has a reason of its own.
func (c *Contracts) isExtensionDue(ctx context.Context, head *types.Header, hasReason bool) (bool, error) {
	expiry, err := c.getPauseExpiry(ctx)
	if expiry == nil {
		return false, err
	}
	if expiry.Uint64() <= head.Time {
		return hasReason, nil
	}
	return expiry.Uint64()-head.Time < uint64(pauseExtensionLead/time.Second), nil
}

// NewUnpauseCall returns the call that lets the portal process withdrawals again.
func (c *Contracts) NewUnpauseCall(ctx context.Context) (AuthorizedCall, error) {
	control, err := c.getPauseControl(ctx)
	if err != nil {
		return AuthorizedCall{}, err
	}
	call := control.NewCall(bindings.Superchain.PackUnpause())
	if control.identifier != nil {
		call.Data = bindings.ExpiringPause.PackUnpause(*control.identifier)
	}
	return control.guardian.authorizeCall(call), nil
}
