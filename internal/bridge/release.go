package bridge

import (
	"cmp"
	"context"
	"time"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/gateway"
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

// releaseWithdrawal pays the withdrawal's target, or returns an error with the reason for the refusal.
// It returns a release only once the record has it, so that a restore of the cluster from the record keeps it.
func (f *follower) releaseWithdrawal(ctx context.Context, claim WithdrawalClaim, hold time.Duration) (Release, error) {
	if err := f.checkClaim(ctx, claim, hold); err != nil {
		return Release{}, err
	}
	release := protocol.Release{
		WithdrawalHash: claim.Withdrawal.Hash(), Epoch: claim.Epoch,
		Target: claim.Withdrawal.Target, Value: claim.Withdrawal.Value,
	}
	// Concurrent claims of one withdrawal share a submission, so that they can't exhaust the bridge's reserved capacity.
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
	refusal := f.commitRelease(ctx, requested)
	if refusal != nil && protocol.GetReason(refusal) != ReasonAlreadyReleased {
		return Release{}, refusal
	}
	_ = f.releasePoller.requestRun(ctx) // The record shows whether the run has succeeded.
	release, _ := readValue[Release](f.store, makeReleaseKey(requested.WithdrawalHash))
	if release == nil {
		return Release{}, protocol.Errorf(protocol.ReasonOutcomeUnknown, "the release is not in the bridge's record yet")
	}
	return *release, refusal
}

// commitRelease appends a release to the list that decides whether a withdrawal has been paid.
func (f *follower) commitRelease(ctx context.Context, release protocol.Release) error {
	switch {
	case f.store.getHeader().IsAuthoritative:
		return f.store.releaseLocally(release)
	case f.signer == nil:
		return errNoKey
	default:
		return convertOutage(f.getSubmitter().submitRelease(ctx, release))
	}
}

// checkClaim returns the first reason to refuse a claim that the record shows. The arbiter repeats the checks of its
// own state when it commits the release.
func (f *follower) checkClaim(ctx context.Context, claim WithdrawalClaim, hold time.Duration) error {
	previous, err := readValue[Release](f.store, makeReleaseKey(claim.Withdrawal.Hash()))
	if previous != nil {
		return newAlreadyReleasedError(*previous)
	}
	if err := cmp.Or(err, f.store.getHeader().CheckNotHalted()); err != nil {
		return err
	}
	root, err := f.store.verifyClaim(claim)
	if err != nil {
		return err
	}
	gateway.ReleaseSlot(ctx)
	// A refusal must not be stale, and nothing checks a local release again.
	if f.checkControl(claim.Epoch) != nil || f.store.getHeader().IsAuthoritative {
		if err := f.controlPoller.requestRun(ctx); err != nil {
			return convertOutage(err)
		}
	}
	if err := f.checkControl(claim.Epoch); err != nil {
		return err
	}
	if holdLeft := f.clock.computeHoldLeft(root, hold); holdLeft > 0 {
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
	recorded := f.store.getHeader()
	switch {
	case recorded.IsAuthoritative && !recorded.IsTransferring:
		return nil
	case !recorded.Control.Open:
		return errRecordIncomplete
	case f.signer == nil:
		return errNoKey
	case !f.hasRole():
		return protocol.Errorf(protocol.ReasonUnauthorized, "the parameter bridges does not list %s", f.signer.Address())
	}
	return nil
}

var errNoKey = protocol.Errorf(protocol.ReasonUnauthorized, "the bridge's configuration has no [key]")

var errRecordIncomplete = protocol.Errorf(protocol.ReasonRecordIncomplete, "the arbiter lacks the earlier releases: "+
	"the bridge with the original data directory must import them, or a guardian with 'arbiter bridge import'")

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
	if err := opstack.VerifyWithdrawal(root.Root.Root, claim.Withdrawal, claim.Proof); err != nil {
		return nil, protocol.Errorf(ReasonInvalidProof, "epoch %d: %v", claim.Epoch, err)
	}
	return root, nil
}

// releaseLocally numbers and pays a release in an authoritative record.
func (t *transaction) releaseLocally(release protocol.Release) error {
	var previous Release
	if t.getValue(makeReleaseKey(release.WithdrawalHash), &previous) {
		return newAlreadyReleasedError(previous)
	}
	if !t.header.IsAuthoritative || t.header.IsTransferring {
		return errRecordIncomplete
	}
	t.header.ReleaseCount++
	numbered := Release{Number: t.header.ReleaseCount, Release: release}
	t.setValue(makeReleaseKey(release.WithdrawalHash), numbered)
	t.markUnreplicated(numbered)
	t.creditBalance(release.Target, release.Value)
	return t.header.CheckNotHalted()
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
	return protocol.Errorf(protocol.ReasonNoQuorum, "the bridge cannot read the arbiter; its /readyz gives the cause")
}
