package withdrawal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/l1"
	"arbiter/internal/opstack"
	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

// ErrPaidOnL1 means that the bridge takes no claims, because a portal pays the deployment's withdrawals.
var ErrPaidOnL1 = errors.New("this deployment pays on L1: run `arbiter l1 finalize HASH`")

// selectGasLimit is l1.Contracts.SelectGasLimit if the client has an L1 node.
func (c *Client) selectGasLimit(
	ctx context.Context, target protocol.Address, value protocol.Amount, requested uint64,
) (uint64, error) {
	if requested > opstack.MaxGasLimit {
		return 0, fmt.Errorf("the gas limit is %d, but no L1 transaction can finalize a withdrawal with more than %d",
			requested, opstack.MaxGasLimit)
	}
	if c.locator == nil {
		return cmp.Or(requested, opstack.SafeGasLimit), nil
	}
	contracts, err := c.locator.GetContracts(ctx)
	if err != nil {
		return 0, err
	}
	return contracts.SelectGasLimit(ctx, target, value, requested)
}

// readPortalProgress never asks a bridge, whose table pays nothing in such a deployment.
func (c *Client) readPortalProgress(ctx context.Context, status Status) Progress {
	portal, state, err := c.readPortal(ctx, status.Hash)
	if err != nil {
		return newProgress(StateOutage, nil, "the portal's state is unknown: %v", err)
	}
	progress, isKnown := describePortal(status, portal, state)
	if !isKnown {
		return c.readUnrelayedProgress(ctx, status.Epoch, portal.WithdrawalDelayMs)
	}
	if c.locator == nil && status.Epoch <= portal.RelayedEpoch {
		progress.Detail += " (pass --l1-url to see whether it is already proven or finalized)"
	}
	return progress
}

// readPortal asks a replica if the client has no L1 node, and then returns the zero WithdrawalState.
func (c *Client) readPortal(ctx context.Context, hash protocol.Hash) (protocol.L1Status, l1.WithdrawalState, error) {
	if c.locator == nil {
		status, err := fetchL1Status(ctx, c.arbiter, c.replicas)
		if status == nil {
			return protocol.L1Status{}, l1.WithdrawalState{}, cmp.Or(err, errors.New("pass --l1-url"))
		}
		return *status, l1.WithdrawalState{}, err
	}
	contracts, err := readOnce(c.pageCache, "contracts", func() (*l1.Contracts, error) {
		return c.locator.RefreshContracts(ctx)
	})
	if err != nil {
		return protocol.L1Status{}, l1.WithdrawalState{}, err
	}
	status, statusError := readOnce(c.pageCache, "portal", func() (protocol.L1Status, error) {
		return contracts.GetStatus(ctx, protocol.Amount{})
	})
	state, stateError := contracts.GetWithdrawalState(ctx, hash)
	return status, state, cmp.Or(statusError, stateError)
}

type l1StatusReader interface {
	Connect(ctx context.Context) error
	GetL1Status(ctx context.Context) (*protocol.L1Status, error)
}

// fetchL1Status returns a status with L1Unavailable only if none of replicas reports another within failoverTimeout.
func fetchL1Status[R l1StatusReader](ctx context.Context, arbiter R, replicas []R) (*protocol.L1Status, error) {
	const failoverTimeout = 3 * time.Second
	status, err := arbiter.GetL1Status(ctx)
	if status == nil || !status.HasProblem(protocol.L1Unavailable) {
		return status, err
	}
	ctx, cancel := context.WithTimeout(ctx, failoverTimeout)
	defer cancel()
	other, _ := retry.Hedge[*protocol.L1Status]{
		TargetCount: len(replicas), Delay: pollInterval, DelayFactor: 2,
		Attempt: func(ctx context.Context, number int) (*protocol.L1Status, error) {
			replica := replicas[number%len(replicas)]
			if err := replica.Connect(ctx); err != nil { // A single attempt would not wait for a slow TLS handshake.
				return nil, err
			}
			status, err := replica.GetL1Status(ctx)
			if err == nil && (status == nil || status.HasProblem(protocol.L1Unavailable)) {
				err = errors.New("the replica has no working L1 node")
			}
			return status, err
		},
	}.Run(ctx)
	return cmp.Or(other, status), nil
}

// describePortal returns the progress of a withdrawal, unless it only waits for its root to reach L1.
func describePortal(status Status, portal protocol.L1Status, state l1.WithdrawalState) (_ Progress, isKnown bool) {
	blockers := []protocol.L1ProblemKind{
		protocol.L1Unavailable, protocol.L1NotAttached, protocol.L1FactoryReplaced, protocol.L1NotRespected,
	}
	if state.TimeLeftMs == nil {
		blockers = append(blockers, protocol.L1GameVoid)
	}
	var progress Progress
	switch blocker := portal.FindProblem(blockers...); {
	case state.IsFinalized && state.IsPaid == nil:
		progress = newProgress(StateOutage, nil,
			"the portal has finalized it, but the L1 node serves no log that shows whether it was paid")
	case state.IsFinalized && *state.IsPaid:
		progress = newProgress(StateFinalized, new(protocol.Uint64), "the portal has finalized and paid it")
	case state.IsHeld:
		progress = newProgress(StateHeld, nil,
			"the portal's bridge hook holds it until the chain's operator releases it")
	case state.IsReplayable:
		progress = newProgress(StateOutage, nil,
			"the portal has finalized it, but the messenger's call failed: anyone can repeat its relayMessage")
	case state.IsFinalized:
		progress = newProgress(StateFailed, nil,
			"the portal has finalized it without paying it: the call to the target failed, and cannot be repeated")
	case portal.HasProblem(protocol.L1PortalPaused):
		progress = newProgress(StatePaused, nil, "the portal is paused")
	case blocker != nil:
		progress = newProgress(StateOutage, nil, "%s", blocker.Detail)
	case portal.PortalBalance.Cmp(status.Value) < 0:
		progress = newProgress(StateUnderfunded, nil,
			"the portal has only %s, and finalizing the withdrawal now would lose it", portal.PortalBalance)
	case state.TimeLeftMs != nil && *state.TimeLeftMs > 0:
		progress = newProgress(StateHeld, state.TimeLeftMs, "it is proven, and within the portal's delay")
	case state.TimeLeftMs != nil:
		progress = newProgress(
			StateClaimable,
			state.TimeLeftMs,
			"the portal's delay has ended: wait for a finalizer, or run `arbiter l1 finalize`",
		)
	case status.Epoch <= portal.RelayedEpoch:
		progress = newProgress(StateRelayed, &portal.WithdrawalDelayMs,
			"the root of epoch %d is on L1: wait for a finalizer, or run `arbiter l1 finalize`", status.Epoch)
	default:
		return progress, false
	}
	return progress, true
}

func (c *Client) readUnrelayedProgress(ctx context.Context, epoch, delayMs protocol.Uint64) Progress {
	progress := c.readEpochProgress(ctx, epoch, delayMs)
	if progress.State != StateResolved {
		return progress
	}
	// Only a replica knows for how long the root has waited.
	if observed, _ := fetchL1Status(ctx, c.arbiter, c.replicas); observed != nil {
		if problem := observed.FindProblem(protocol.L1FactoryMisconfigured, protocol.L1RootsDelayed); problem != nil {
			return newProgress(StateOutage, nil, "%s", problem.Detail)
		}
	}
	return newProgress(StateResolved, &delayMs, "epoch %d has resolved, and its root is on the way to L1", epoch)
}
