package bridge

import (
	"cmp"
	"context"
	"errors"
	"time"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/gateway"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

// WithdrawalClaim is the parameter of bridge_claimWithdrawal. Its JSON has the fields that viem's
// buildProveWithdrawal returns.
type WithdrawalClaim struct {
	// Epoch selects the root against which Proof is verified: the withdrawal's epoch or any later one.
	Epoch      protocol.Uint64    `json:"l2OutputIndex"`
	Withdrawal opstack.Withdrawal `json:"withdrawal"`
	opstack.Proof
}

func (c WithdrawalClaim) toRelease() protocol.Release {
	return opstack.NewRelease(c.Epoch, c.Withdrawal, c.Proof)
}

// releaseWithdrawal pays the withdrawal's target, or returns an error with the reason for the refusal.
// It returns a release only once the record has it, so that a restore of the cluster from the record keeps it.
func (f *follower) releaseWithdrawal(ctx context.Context, claim WithdrawalClaim, hold time.Duration) (Release, error) {
	if err := f.checkClaim(ctx, claim, hold); err != nil {
		return Release{}, err
	}
	release := claim.toRelease()
	opstack.NormalizeProof(&release) // The replicas store a proof as it is submitted.
	// Concurrent claims of one withdrawal share a submission, so they can't exhaust the bridge's reserved capacity.
	isFirst := false
	result, err, _ := f.claims.Do(release.WithdrawalHash.Hex(), func() (any, error) {
		isFirst = true
		// The first caller must not be able to fail the others by disconnecting.
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), waitTimeout)
		defer cancel()
		return f.recordRelease(ctx, release)
	})
	if err == nil && !isFirst {
		err = newAlreadyReleasedError(result.(Release))
	}
	return result.(Release), err
}

func (f *follower) recordRelease(ctx context.Context, requested protocol.Release) (Release, error) {
	refusal := convertOutage(f.commitRelease(ctx, requested))
	if refusal != nil && protocol.GetReason(refusal) != ReasonAlreadyReleased {
		return Release{}, refusal
	}
	_ = f.releasePoller.RequestRound(ctx) // The record shows whether the round has succeeded.
	release, _ := f.store.findRelease(requested.WithdrawalHash)
	if release == nil {
		return Release{}, protocol.Errorf(protocol.ReasonOutcomeUnknown,
			"the arbiter has a release of the withdrawal, which the bridge has not read and verified yet")
	}
	return *release, refusal
}

// commitRelease appends a proven release to the arbiter's list. checkCanRelease has succeeded.
func (f *follower) commitRelease(ctx context.Context, release protocol.Release) error {
	if f.rules.Load().RuleVersion < protocol.RuleVersion3 && !f.store.getHeader().RequiresProofs {
		unproven := release
		unproven.Proof = nil
		if err := f.store.saveVerified(unproven); err != nil {
			return err
		}
		// invalid_proof means that the rule version has risen since the last poll.
		if err := f.getSubmitter().submitRelease(ctx, unproven); protocol.GetReason(err) != ReasonInvalidProof {
			return err
		}
	}
	return f.getSubmitter().submitRelease(ctx, release)
}

// checkClaim returns the first reason to refuse a claim that the record shows. The arbiter repeats the checks of its
// own state when it commits the release.
func (f *follower) checkClaim(ctx context.Context, claim WithdrawalClaim, hold time.Duration) error {
	if f.isPaidOnL1() {
		return protocol.Errorf(ReasonPaidOnL1, "prove and finalize the withdrawal at the portal on L1")
	}
	previous, err := f.store.findRelease(claim.Withdrawal.Hash())
	if previous != nil {
		return newAlreadyReleasedError(*previous)
	}
	if errors.Is(err, ErrCreditHeld) {
		return protocol.Errorf(ReasonAlreadyReleased,
			"withdrawal %s is released, but a pause, a denial or the hold delays its payment here",
			claim.Withdrawal.Hash())
	}
	if err := cmp.Or(err, f.store.getHeader().CheckNotHalted()); err != nil {
		return err
	}
	root, err := f.store.verifyClaim(claim)
	if err != nil {
		return err
	}
	gateway.FreeSlot(ctx)
	// A refusal must not be stale.
	if f.checkControl(claim.Epoch) != nil {
		if err := f.controlPoller.RequestRound(ctx); err != nil {
			return convertOutage(err)
		}
	}
	if err := f.checkControl(claim.Epoch); err != nil {
		return err
	}
	if holdLeft := f.clock.ComputeHoldLeft(root.HoldStart, hold); holdLeft > 0 {
		return protocol.Errorf(ReasonHoldActive, "the hold on the root of epoch %d ends in %s",
			claim.Epoch, holdLeft.Round(time.Millisecond))
	}
	return nil
}

func (f *follower) checkControl(epoch protocol.Uint64) error {
	return cmp.Or(f.store.getHeader().CheckNotSuspended(epoch), f.checkCanRelease())
}

// checkCanRelease returns an error unless a complete record of releases accepts new ones from this bridge.
func (f *follower) checkCanRelease() error {
	switch {
	case !f.store.getHeader().Control.Open && !f.isPaidOnL1(): // A portal has its own record of paid withdrawals.
		return errRecordIncomplete
	case f.signer == nil:
		return errNoKey
	case !f.hasRole():
		return protocol.Errorf(protocol.ReasonUnauthorized,
			"the parameter bridges does not list %s", f.signer.Address())
	}
	return nil
}

var errNoKey = protocol.Errorf(protocol.ReasonUnauthorized, "the bridge's configuration has no [key]")

var errRecordIncomplete = protocol.Errorf(protocol.ReasonRecordIncomplete,
	"the arbiter lacks the earlier releases: a guardian must run 'arbiter bridge import'")

func (s *store) verifyClaim(claim WithdrawalClaim) (*acceptedRoot, error) {
	if claim.Epoch == 0 {
		return nil, protocol.Errorf(protocol.ReasonMalformed, "l2OutputIndex is 0 or missing, expected an epoch from 1")
	}
	root, err := readValue[acceptedRoot](s, tableRoots.makeNumberKey(claim.Epoch))
	if err != nil {
		return nil, err
	}
	if root == nil {
		return nil, protocol.Errorf(ReasonEpochUnresolved,
			"the bridge has no certified root for epoch %d; its last is for epoch %d", claim.Epoch, s.getHeader().Epoch)
	}
	return root, opstack.VerifyRelease(root.Root.Root, new(claim.toRelease()))
}

func newAlreadyReleasedError(release Release) error {
	return protocol.Errorf(ReasonAlreadyReleased, "withdrawal %s was paid to %s as release %d",
		release.WithdrawalHash, release.Target, release.Number)
}

// convertOutage gives the reason no_quorum to an error of the arbiter's client that has none.
func convertOutage(err error) error {
	if err == nil || protocol.GetReason(err) != "" {
		return err
	}
	if errors.Is(err, keys.ErrSigner) {
		return protocol.Errorf(protocol.ReasonNoQuorum, "the bridge cannot sign; its /readyz gives the cause")
	}
	return protocol.Errorf(protocol.ReasonNoQuorum, "the bridge cannot read the arbiter; its /readyz gives the cause")
}
