package l1

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/l1/bindings"
	"arbiter/protocol"
)

// pauseExpiryNotice is the time that an operator gets to extend a pause that no monitor has extended.
const pauseExpiryNotice = 14 * 24 * time.Hour

func newProblem(kind protocol.L1ProblemKind, format string, arguments ...any) []protocol.L1Problem {
	return []protocol.L1Problem{{Kind: kind, Detail: fmt.Sprintf(format, arguments...)}}
}

// GetStatus returns the state of the contracts, with every problem that one read of L1 can show. The portal is
// underfunded unless it has more than minBalance.
func (c *Contracts) GetStatus(ctx context.Context, minBalance protocol.Amount) (protocol.L1Status, error) {
	nextEpoch, epochError := Read(ctx, c.Relay, bindings.Relay.PackNextEpoch(), bindings.Relay.UnpackNextEpoch)
	balance, balanceError := c.GetPortalBalance(ctx)
	delay, delayError := c.GetWithdrawalDelay(ctx)
	if err := cmp.Or(epochError, balanceError, delayError); err != nil {
		return protocol.L1Status{}, err
	}
	status := protocol.L1Status{
		Portal: c.Portal.Address, PortalBalance: balance, WithdrawalDelayMs: protocol.Uint64(delay.Milliseconds()),
		RelayedEpoch: protocol.Uint64(nextEpoch - 1), Problems: []protocol.L1Problem{},
	}
	for _, findProblems := range []func(context.Context) ([]protocol.L1Problem, error){
		c.FindRegistrationProblems, c.findPauseProblems, c.findGameProblems,
	} {
		problems, err := findProblems(ctx)
		if err != nil {
			return protocol.L1Status{}, err
		}
		status.Problems = append(status.Problems, problems...)
	}
	if balance.Cmp(minBalance) <= 0 {
		problems := newProblem(protocol.L1PortalUnderfunded, "the portal has only %s to pay withdrawals with", balance)
		status.Problems = append(status.Problems, problems...)
	}
	return status, nil
}

// FindRegistrationProblems returns the reasons for which the next root would not become a game that the portal trusts.
func (c *Contracts) FindRegistrationProblems(ctx context.Context) ([]protocol.L1Problem, error) {
	gameType := GetGameType(c.Domain)
	isRespected, respectedError := c.IsRespected(ctx)
	isAttached, attachedError := c.IsAttached(ctx)
	bond, bondError := Read(ctx, c.Factory, bindings.Factory.PackInitBonds(gameType), bindings.Factory.UnpackInitBonds)
	relay, relayError := c.getRegisteredRelay(ctx)
	switch err := cmp.Or(respectedError, attachedError, bondError, relayError); {
	case err != nil:
		return nil, err
	case !isAttached:
		return newProblem(protocol.L1NotAttached, "the portal does not use this deployment's roots yet"), nil
	case !isRespected:
		return newProblem(protocol.L1NotRespected, "the portal trusts another game type than %d", gameType), nil
	case relay != c.Relay.Address:
		return newProblem(protocol.L1FactoryMisconfigured,
			"the factory lacks this deployment's implementation of game type %d", gameType), nil
	case bond.Sign() > 0:
		return newProblem(protocol.L1FactoryMisconfigured,
			"the factory demands a bond of %s for game type %d, and the relay pays none", ToAmount(bond), gameType), nil
	}
	return nil, nil
}

func (c *Contracts) findPauseProblems(ctx context.Context) (problems []protocol.L1Problem, _ error) {
	isPaused, pausedError := c.IsPaused(ctx)
	expiry, expiryError := c.getPauseExpiry(ctx)
	if isPaused {
		problems = newProblem(protocol.L1PortalPaused, "the portal is paused")
	}
	if expiry == nil || expiry.Sign() == 0 {
		return problems, cmp.Or(pausedError, expiryError)
	}
	head, err := c.Client.GetHead(ctx)
	expiryTime := time.Unix(expiry.Int64(), 0)
	if err == nil && expiryTime.Sub(time.Unix(int64(head.Time), 0)) < pauseExpiryNotice {
		problems = append(problems, newProblem(protocol.L1PauseExpiring,
			"the portal's pause lasts until %s, and no monitor has extended it",
			expiryTime.UTC().Format(time.RFC3339))...)
	}
	return problems, cmp.Or(pausedError, err)
}

func (c *Contracts) findGameProblems(ctx context.Context) ([]protocol.L1Problem, error) {
	_, err := c.FindGame(ctx, 0)
	switch {
	case errors.Is(err, errVoidGame):
		return newProblem(protocol.L1GameVoid, "the portal's guardian has voided the latest game"), nil
	case errors.Is(err, errNoGame):
		return nil, nil
	}
	return nil, err
}

// getEtherHolder returns the account from which the portal pays. A current portal can keep its ETH in a lockbox.
func (c *Contracts) getEtherHolder(ctx context.Context) (protocol.Address, error) {
	lockbox, err := Read(ctx, c.Portal, bindings.LockboxPortal.PackEthLockbox(),
		bindings.LockboxPortal.UnpackEthLockbox)
	if err != nil && !isRevert(err) {
		return protocol.Address{}, err
	}
	return cmp.Or(lockbox, c.Portal.Address), nil
}

// GetPortalBalance returns the ETH from which the portal pays.
func (c *Contracts) GetPortalBalance(ctx context.Context) (protocol.Amount, error) {
	holder, err := c.getEtherHolder(ctx)
	if err != nil {
		return protocol.Amount{}, err
	}
	balance, err := c.Client.BalanceAt(ctx, holder, nil)
	if err != nil {
		return protocol.Amount{}, err
	}
	return ToAmount(balance), nil
}
