package l1

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/core/types"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// pauseExpiryNotice is the time that an operator gets to extend a pause that no monitor has extended.
const pauseExpiryNotice = 14 * 24 * time.Hour

// pauseControl is the contract that holds the portal's pause, with the identifier that it has now.
type pauseControl struct {
	Contract
	guardian guardian
	// identifier is nil if the contract has the older form, whose pause has no identifier and never expires.
	identifier *protocol.Address
	// expiry is the timestamp at which the identifier's pause ends or has ended by itself, or 0 if it has none.
	expiry uint64
	// isGuardianOutdated means that a PortalGuardian has stored a stock pause call, and that this is another call.
	isGuardianOutdated bool
	// hasOtherCall means that a PortalGuardian's call, of any form, is not the one that sets expiry.
	hasOtherCall bool
}

// getPauseControl derives the pause from the portal, unless a PortalGuardian's owner has selected that of all chains.
func (c *Contracts) getPauseControl(ctx context.Context) (pauseControl, error) {
	guardian, guardianError := c.getGuardian(ctx)
	identifier, identifierError := c.GetEtherHolder(ctx)
	address, err := Read(ctx, c.Portal, bindings.Portal.PackSuperchainConfig(), bindings.Portal.UnpackSuperchainConfig)
	if err := cmp.Or(guardianError, identifierError, err); err != nil {
		return pauseControl{}, err
	}
	var stored Call
	if guardian.isPortalGuardian() {
		if stored, err = guardian.getPauseCall(ctx); err != nil {
			return pauseControl{}, err
		}
	}
	if stored.To == address && bytes.Equal(stored.Data, bindings.ExpiringPause.PackPause(protocol.Address{})) {
		identifier = protocol.Address{}
	}
	control := pauseControl{Contract: c.Client.BindContract(superchainConfigArtifact, address), guardian: guardian}
	expiry, err := Read(ctx, control.Contract,
		bindings.ExpiringPause.PackExpiration(identifier), bindings.ExpiringPause.UnpackExpiration)
	if err == nil {
		control.identifier = &identifier
		control.expiry = expiry.Uint64()
	} else if !isRevert(err) {
		return pauseControl{}, err
	}
	control.isGuardianOutdated = control.isOutdated(stored)
	control.hasOtherCall = guardian.isPortalGuardian() &&
		(stored.To != address || !bytes.Equal(stored.Data, control.newPauseCall().Data))
	return control, nil
}

// isOutdated is false for a call of an unknown form, whose effect only a simulation shows.
func (p pauseControl) isOutdated(stored Call) bool {
	const selectorLength = 4
	switch {
	case bytes.Equal(stored.Data, bindings.ExpiringPause.PackPause(common.BytesToAddress(stored.Data))):
		return stored.To != p.Address || !bytes.Equal(stored.Data, p.newPauseCall().Data)
	case bytes.HasPrefix(stored.Data, bindings.Superchain.PackPause("")[:selectorLength]):
		return stored.To != p.Address || p.identifier != nil
	}
	return false
}

// newPauseCall returns the guardian's call that starts a pause.
func (p pauseControl) newPauseCall() Call {
	call := p.NewCall(bindings.Superchain.PackPause("arbiter"))
	if p.identifier != nil {
		call.Data = bindings.ExpiringPause.PackPause(*p.identifier)
	}
	return call
}

// IsPaused reports whether the portal refuses to prove and to finalize withdrawals.
func (c *Contracts) IsPaused(ctx context.Context) (bool, error) {
	return Read(ctx, c.Portal, bindings.Portal.PackPaused(), bindings.Portal.UnpackPaused)
}

// CheckPaused returns an error unless IsPaused returns expected after the block of a receipt.
func (c *Contracts) CheckPaused(ctx context.Context, receipt *types.Receipt, expected bool) error {
	isPaused, err := c.AtBlock(receipt.BlockNumber).IsPaused(ctx)
	switch {
	case err != nil:
		return fmt.Errorf("transaction %s has succeeded, but its effect is unknown: %w", receipt.TxHash, err)
	case expected && !isPaused:
		return fmt.Errorf("transaction %s has succeeded, but the portal is not paused", receipt.TxHash)
	case !expected && isPaused:
		return fmt.Errorf("transaction %s has succeeded, but the portal is still paused: "+
			"its guardian must also end the other pause, such as that of all chains", receipt.TxHash)
	}
	return nil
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

func (c *Contracts) findPauseProblems(ctx context.Context) (problems []protocol.L1Problem, _ error) {
	isPaused, pausedError := c.IsPaused(ctx)
	control, controlError := c.getPauseControl(ctx)
	if isPaused {
		problems = newProblem(protocol.L1PortalPaused, "the portal is paused")
	}
	problems = append(problems, control.findGuardianProblems()...)
	if control.expiry == 0 {
		return problems, cmp.Or(pausedError, controlError)
	}
	head, err := c.Client.GetHead(ctx)
	expiryTime := time.Unix(int64(control.expiry), 0)
	if err == nil && expiryTime.Sub(time.Unix(int64(head.Time), 0)) < pauseExpiryNotice {
		problems = append(problems, newProblem(protocol.L1PauseExpiring,
			"the portal's pause lasts until %s, and no monitor has extended it",
			expiryTime.UTC().Format(time.RFC3339))...)
	}
	return problems, cmp.Or(pausedError, err)
}

func (p pauseControl) findGuardianProblems() []protocol.L1Problem {
	if !p.isGuardianOutdated {
		return nil
	}
	return newProblem(protocol.L1PauseMisconfigured, "the portal has another lockbox or SuperchainConfig than its "+
		"PortalGuardian pauses, so no monitor can pause it until the guardian's owner runs `arbiter l1 deploy`")
}

// updatePauseCall repairs an outdated PortalGuardian. One of this version then derives the call from the portal again.
// One of an earlier version can only store the current call.
func (d *deployer) updatePauseCall(ctx context.Context, contracts *Contracts) error {
	control, err := contracts.getPauseControl(ctx)
	if err != nil || !control.isGuardianOutdated {
		return err
	}
	portal, err := Read(ctx, control.guardian.Contract, bindings.Guardian.PackPortal(), bindings.Guardian.UnpackPortal)
	if err != nil && !isRevert(err) {
		return err
	}
	var pause Call
	if portal != contracts.Portal.Address {
		pause = control.newPauseCall()
	}
	call := control.guardian.NewCall(bindings.Guardian.PackSetPauseCall(pause.To, pause.Data))
	return d.sendIfAuthorized(ctx, AuthorizedCall{From: control.guardian.owner, Call: call})
}
