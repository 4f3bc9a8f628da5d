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

func newProblem(kind protocol.L1ProblemKind, format string, arguments ...any) []protocol.L1Problem {
	return []protocol.L1Problem{{Kind: kind, Detail: fmt.Sprintf(format, arguments...)}}
}

// GetStatus returns the state of the contracts, with every problem that one read of L1 can show. The portal is
// underfunded unless it has more than minBalance.
func (c *Contracts) GetStatus(ctx context.Context, minBalance protocol.Amount) (protocol.L1Status, error) {
	nextEpoch, epochError := Read(ctx, c.Relay, bindings.Relay.PackNextEpoch(), bindings.Relay.UnpackNextEpoch)
	balance, balanceError := c.GetPortalBalance(ctx)
	delay, delayError := c.getPaymentDelay(ctx)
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
	if balance.Cmp(minBalance) > 0 {
		return status, nil
	}
	problems, err := c.findFundingProblems(ctx, balance)
	status.Problems = append(status.Problems, problems...)
	return status, err
}

// FindAttachmentProblems returns what an upgrade of the portal can break, and Deploy repairs.
func (c *Contracts) FindAttachmentProblems(ctx context.Context) ([]protocol.L1Problem, error) {
	problems, err := c.FindRegistrationProblems(ctx)
	control, controlError := c.getPauseControl(ctx)
	return append(problems, control.findGuardianProblems()...), cmp.Or(err, controlError)
}

// FindRegistrationProblems returns the reasons for which the next root would not become a game that the portal trusts.
func (c *Contracts) FindRegistrationProblems(ctx context.Context) ([]protocol.L1Problem, error) {
	gameType := GetGameType(c.Domain)
	isRespected, err := c.IsRespected(ctx)
	isAttached := isRespected
	if err == nil && !isRespected {
		isAttached, err = c.IsAttached(ctx)
	}
	switch {
	case err != nil:
		return nil, err
	case !isAttached:
		return newProblem(protocol.L1NotAttached, "the portal does not use this deployment's roots yet"), nil
	case c.relay.factory != c.Factory.Address:
		return newProblem(protocol.L1FactoryReplaced,
			"the portal has migrated to factory %s, but the relay creates its games in %s",
			c.Factory.Address, c.relay.factory), nil
	case !isRespected:
		return newProblem(protocol.L1NotRespected, "the portal trusts another game type than %d", gameType), nil
	}
	return c.findFactoryProblems(ctx)
}

func (c *Contracts) findFactoryProblems(ctx context.Context) ([]protocol.L1Problem, error) {
	gameType := GetGameType(c.Domain)
	bond, bondError := Read(ctx, c.Factory, bindings.Factory.PackInitBonds(gameType), bindings.Factory.UnpackInitBonds)
	relay, relayError := c.getRegisteredRelay(ctx)
	switch err := cmp.Or(bondError, relayError); {
	case err != nil:
		return nil, err
	case relay != c.Relay.Address:
		return newProblem(protocol.L1FactoryMisconfigured,
			"the factory lacks this deployment's implementation of game type %d", gameType), nil
	case bond.Sign() > 0:
		return newProblem(protocol.L1FactoryMisconfigured,
			"the factory demands a bond of %s for game type %d, and the relay pays none", ToAmount(bond), gameType), nil
	}
	registry, err := c.Client.readRegistry(ctx, c.Portal.Address)
	if err != nil || registry == (protocol.Address{}) {
		return nil, err
	}
	game, err := c.getRegisteredGame(ctx)
	if err != nil {
		return nil, err
	}
	gameRegistry, err := c.Client.readRegistry(ctx, game)
	if err != nil || gameRegistry == registry {
		return nil, err
	}
	return newProblem(protocol.L1FactoryMisconfigured,
		"the portal has registry %s, which refuses the factory's implementation of game type %d",
		registry, gameType), nil
}

func (c *Contracts) findGameProblems(ctx context.Context) ([]protocol.L1Problem, error) {
	_, err := c.FindGame(ctx, 0)
	switch {
	case errors.Is(err, errVoidGame):
		return newProblem(protocol.L1GameVoid, "the portal's guardian or an upgrade has voided the latest game"), nil
	case !errors.Is(err, errNoGame):
		return nil, err
	case c.relay == c.firstRelay:
		return nil, nil
	}
	nextEpoch, err := Read(ctx, c.SignerSet, bindings.Relay.PackNextEpoch(), bindings.Relay.UnpackNextEpoch)
	if err != nil || nextEpoch == 1 {
		return nil, err
	}
	return newProblem(protocol.L1GameVoid, "the portal's new factory has no game of this deployment yet"), nil
}

// findFundingProblems returns nothing for a chain with a custom gas token, whose portal pays no ETH.
func (c *Contracts) findFundingProblems(ctx context.Context, balance protocol.Amount) ([]protocol.L1Problem, error) {
	config, configError := Read(ctx, c.Portal, bindings.Portal.PackSystemConfig(), bindings.Portal.UnpackSystemConfig)
	holder, holderError := c.GetEtherHolder(ctx)
	if err := cmp.Or(configError, holderError); err != nil {
		return nil, err
	}
	isCustomGasToken, err := Read(ctx, c.Client.BindContract(systemConfigArtifact, config),
		bindings.GasToken.PackIsCustomGasToken(), bindings.GasToken.UnpackIsCustomGasToken)
	switch err := ignoreMissingMethod(err); {
	case err != nil || isCustomGasToken:
		return nil, err
	case holder == c.Portal.Address:
		return newProblem(protocol.L1PortalUnderfunded, "the portal has only %s to pay withdrawals with", balance), nil
	}
	return newProblem(protocol.L1PortalUnderfunded, "the portal's lockbox %s has only %s to pay withdrawals with: "+
		"ETH in the portal or in a former lockbox counts only after migrateLiquidity", holder, balance), nil
}

// getPaymentDelay returns the longer of the portal's delays, which is the wait after a proof against a new game.
func (c *Contracts) getPaymentDelay(ctx context.Context) (time.Duration, error) {
	proofDelay, proofError := c.GetWithdrawalDelay(ctx)
	gameDelaySeconds, gameError := Read(ctx, c.Portal,
		bindings.Portal.PackDisputeGameFinalityDelaySeconds(), bindings.Portal.UnpackDisputeGameFinalityDelaySeconds)
	if err := cmp.Or(proofError, gameError); err != nil {
		return 0, err
	}
	return max(proofDelay, time.Duration(gameDelaySeconds.Int64())*time.Second), nil
}

// GetLockbox returns the contract that holds the portal's ETH and identifies its pause, or zero if it has none.
func (c *Contracts) GetLockbox(ctx context.Context) (protocol.Address, error) {
	lockbox, err := Read(ctx, c.Portal, bindings.LockboxPortal.PackEthLockbox(),
		bindings.LockboxPortal.UnpackEthLockbox)
	if isRevert(err) {
		return protocol.Address{}, nil
	}
	return lockbox, err
}

// GetEtherHolder returns the account from which the portal pays. A current portal can keep its ETH in a lockbox.
func (c *Contracts) GetEtherHolder(ctx context.Context) (protocol.Address, error) {
	lockbox, err := c.GetLockbox(ctx)
	return cmp.Or(lockbox, c.Portal.Address), err
}

// GetPortalBalance returns the ETH from which the portal pays.
func (c *Contracts) GetPortalBalance(ctx context.Context) (protocol.Amount, error) {
	holder, err := c.GetEtherHolder(ctx)
	if err != nil {
		return protocol.Amount{}, err
	}
	balance, err := c.Client.BalanceAt(ctx, holder, nil)
	if err != nil {
		return protocol.Amount{}, err
	}
	return ToAmount(balance), nil
}
