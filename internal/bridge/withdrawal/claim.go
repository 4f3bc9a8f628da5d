package withdrawal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sort"
	"time"

	"arbiter/internal/bridge"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	pollInterval = 250 * time.Millisecond
	// proofRetryTimeout is the most that silent rollup nodes delay a claim that already has a proof.
	proofRetryTimeout = 5 * time.Second
)

// claimant is the state that the attempts to claim one withdrawal share.
type claimant struct {
	client     *Client
	firstEpoch protocol.Uint64
	// claim has firstEpoch until hasProof is set. A proof is kept, because the rollup node may prune its block during
	// the hold.
	claim    bridge.WithdrawalClaim
	hasProof bool
	// mayBeReleased is set once an attempt has ended without a definite answer.
	mayBeReleased bool
	// acceptsAnyRelease makes a payment without this claim a success.
	acceptsAnyRelease bool
	report            func(Progress)
}

// Claim proves a withdrawal to the most advanced bridge. If that bridge fails, it tries the others.
func (c *Client) Claim(ctx context.Context, hash protocol.Hash) (release bridge.Release, err error) {
	attempts, err := c.newClaimant(ctx, hash, func(Progress) {})
	if err != nil {
		return release, err
	}
	for range c.bridges {
		release, err = attempts.submitClaim(ctx)
		if !isFailure(err) || ctx.Err() != nil {
			break
		}
	}
	return release, attempts.explainFailure(err)
}

// WaitAndClaim repeats Claim until the withdrawal is paid, also without this claim, or no wait can help. It passes
// each new state to report.
func (c *Client) WaitAndClaim(
	ctx context.Context, hash protocol.Hash, report func(Progress),
) (release bridge.Release, err error) {
	var reported State
	attempts, err := c.newClaimant(ctx, hash, func(progress Progress) {
		if progress.State != reported && ctx.Err() == nil {
			reported = progress.State
			report(progress)
		}
	})
	if err != nil {
		return release, err
	}
	attempts.acceptsAnyRelease = true
	err = service.WaitUntil(ctx, pollInterval, func() (err error) {
		release, err = attempts.submitClaim(ctx)
		switch protocol.GetReason(err) {
		case bridge.ReasonAlreadyReleased, bridge.ReasonInvalidProof, bridge.ReasonPaidOnL1, protocol.ReasonRootDenied:
			return service.MarkPermanent(err)
		}
		return err
	})
	return release, attempts.explainFailure(err)
}

// explainFailure turns the last attempt's error into outcome_unknown if an attempt without an answer may still commit.
func (a *claimant) explainFailure(err error) error {
	if err == nil || !a.mayBeReleased || protocol.GetReason(err) == bridge.ReasonAlreadyReleased {
		return err
	}
	unknown := protocol.Errorf(protocol.ReasonOutcomeUnknown,
		"the claim was sent and not confirmed, so the withdrawal may still be paid. It is never paid twice: "+
			"claim it again, or run 'arbiter withdrawal status %s'", a.claim.Withdrawal.Hash())
	return fmt.Errorf("%w. Last attempt: %w", unknown, err)
}

func (c *Client) newClaimant(ctx context.Context, hash protocol.Hash, report func(Progress)) (*claimant, error) {
	if c.paysOnL1 {
		return nil, ErrPaidOnL1
	}
	included, err := c.findWithdrawal(ctx, hash, c.rollup.SelectWithdrawal)
	if err != nil {
		return nil, err
	}
	claim := bridge.WithdrawalClaim{Epoch: c.getFirstEpoch(included), Withdrawal: included.Withdrawal}
	return &claimant{client: c, firstEpoch: claim.Epoch, claim: claim, report: report}, nil
}

// isFailure reports whether err is neither success nor a bridge's refusal.
func isFailure(err error) bool {
	reason := protocol.GetReason(err)
	return err != nil && (reason == "" || reason.IsRetryable())
}

func (a *claimant) submitClaim(ctx context.Context) (bridge.Release, error) {
	progress, view := a.client.readProgress(ctx, a.claim.Withdrawal.Hash(), a.claim.Epoch)
	if progress.State == StateReleased && a.isSuccess(view.release) {
		return *view.release, nil
	}
	if view != nil && view.isLeftToPortal {
		return bridge.Release{}, protocol.Errorf(bridge.ReasonPaidOnL1, "%s", progress.Detail)
	}
	isDelayed := !slices.Contains([]State{StateClaimable, StateReleased}, progress.State)
	if isDelayed && view != nil && !view.isCreditHeld && a.claim.Epoch > a.firstEpoch {
		switch err := a.retryFirstEpoch(ctx); {
		case err == nil:
			return a.submitClaim(ctx)
		case progress.State == StateDenied && view.status.Control.DeniedEpoch > a.firstEpoch &&
			!errors.Is(err, opstack.ErrPruned):
			progress = newProgress(StateOutage, nil, "no rollup node proves it in epoch %d: %v", a.firstEpoch, err)
			a.report(progress)
			return bridge.Release{}, newRefusal(progress)
		}
	}
	// The view may be a moment older than the end of a pause or of an outage, so only the bridge can refuse for those.
	isProvable := view != nil && view.root != nil && !view.isCreditHeld && !view.isDeclined() &&
		slices.Contains([]State{StateHeld, StateClaimable, StatePaused, StateOutage}, progress.State)
	if isProvable && !a.hasProof {
		if err := a.buildProof(ctx, view); err != nil {
			a.report(newProgress(StateOutage, nil, "%v", err))
			return bridge.Release{}, err
		}
		if a.claim.Epoch != view.root.Epoch {
			return a.submitClaim(ctx)
		}
	}
	if progress.State != StateClaimable {
		a.report(progress)
	}
	if !isProvable || progress.State == StateHeld {
		return bridge.Release{}, newRefusal(progress)
	}
	ctx, cancel := withTimeShare(ctx, len(a.client.bridges))
	defer cancel()
	release, err := view.connection.ClaimWithdrawal(ctx, a.claim)
	if protocol.GetReason(err) == bridge.ReasonAlreadyReleased {
		previous, readError := view.connection.GetRelease(ctx, a.claim.Withdrawal.Hash())
		if previous != nil && a.isSuccess(previous) {
			return *previous, nil
		} else if previous == nil && a.acceptsAnyRelease {
			// This bridge holds the release of another one, or has just failed.
			return release, cmp.Or(readError, errors.New("the bridge has not paid the listed release yet"))
		}
	}
	a.mayBeReleased = a.mayBeReleased || isFailure(err)
	return release, err
}

// isSuccess reports whether an existing release ends the claim without an error. An imported one has paid nothing here.
func (a *claimant) isSuccess(release *bridge.Release) bool {
	return a.mayBeReleased || (a.acceptsAnyRelease && !release.Imported)
}

// newRefusal returns the error with which a bridge refuses a withdrawal that is not claimable.
func newRefusal(progress Progress) error {
	if progress.State == StateOutage {
		return errors.New(progress.Detail)
	}
	reason := map[State]protocol.Reason{
		StateReleased: bridge.ReasonAlreadyReleased,
		StateHalted:   bridge.ReasonHalted,
		StateDenied:   protocol.ReasonRootDenied,
		StatePaused:   protocol.ReasonBridgePaused,
		StateHeld:     bridge.ReasonHoldActive,
	}[progress.State]
	return protocol.Errorf(cmp.Or(reason, bridge.ReasonEpochUnresolved), "%s", progress.Detail)
}

// buildProof proves the withdrawal against the root of its own epoch, whose hold ends first. If the rollup nodes have
// pruned that state, it tries later roots.
func (a *claimant) buildProof(ctx context.Context, view *bridgeView) error {
	firstError := a.buildProofAt(ctx, a.claim.Epoch)
	if firstError == nil {
		return nil
	}
	for _, epoch := range a.listLaterEpochs(ctx, view) {
		if epoch > a.claim.Epoch && a.buildProofAt(ctx, epoch) == nil {
			return nil
		}
	}
	return fmt.Errorf("no rollup node proves the withdrawal in epoch %d or a later one: %w", a.claim.Epoch, firstError)
}

// retryFirstEpoch replaces the proof for a later epoch, because the failure that has caused it can be transient.
func (a *claimant) retryFirstEpoch(ctx context.Context) error {
	ctx, cancel := withTimeShare(ctx, 4)
	defer cancel()
	ctx, cancelRetry := context.WithTimeout(ctx, proofRetryTimeout)
	defer cancelRetry()
	return a.buildProofAt(ctx, a.firstEpoch)
}

func (a *claimant) buildProofAt(ctx context.Context, epoch protocol.Uint64) error {
	proof, err := a.client.rollup.BuildProof(ctx, a.claim.Withdrawal.Hash(), a.client.genesis.EpochEndBlock(epoch))
	if err == nil {
		a.claim.Epoch = epoch
		a.claim.Proof = proof
		a.hasProof = true
	}
	return err
}

// listLaterEpochs returns the last epoch whose hold has ended, the last accepted epoch and the last sealed epoch.
// A node prunes its oldest states first, so no epoch before one of these is available if that one is not.
func (a *claimant) listLaterEpochs(ctx context.Context, view *bridgeView) []protocol.Uint64 {
	ctx, cancel := withTimeShare(ctx, 4)
	defer cancel()
	claimableCount := sort.Search(int(view.status.Epoch), func(index int) bool {
		root, err := view.connection.GetRoot(ctx, protocol.Uint64(index+1))
		return err != nil || root == nil || root.HoldLeftMs > 0 || view.status.CheckNotSuspended(root.Epoch) != nil
	})
	summary, _ := a.client.arbiter.GetSummary(ctx) // Without it, the last candidate is 0 and is skipped.
	return slices.Compact([]protocol.Uint64{protocol.Uint64(claimableCount), view.status.Epoch, summary.SealedEpoch})
}
