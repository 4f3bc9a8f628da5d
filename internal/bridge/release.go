package bridge

import (
	"time"

	"arbiter/internal/opstack"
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

// releaseWithdrawal credits the withdrawal's target, or returns an error with the reason for the refusal.
func (s *store) releaseWithdrawal(claim WithdrawalClaim, hold time.Duration) (Release, error) {
	// An accepted root never changes, so the proof is verified without the store's lock.
	root, verificationError := s.verifyClaim(claim)
	release := Release{WithdrawalHash: claim.Withdrawal.Hash(), Epoch: claim.Epoch, Target: claim.Withdrawal.Target, Value: claim.Withdrawal.Value}
	err := s.updateState(func(t *transaction) error {
		if err := t.checkReleasable(release.WithdrawalHash); err != nil {
			return err
		}
		if verificationError != nil {
			return verificationError
		}
		if holdLeft := root.computeHoldLeft(hold); holdLeft > 0 {
			return protocol.Errorf(ReasonHoldActive, "the hold on the root of epoch %d ends in %s", claim.Epoch, holdLeft.Round(time.Millisecond))
		}
		t.totals.ReleaseCount++
		release.Number = t.totals.ReleaseCount
		t.setValue(tableReleases.makeKey(release.WithdrawalHash[:]...), release)
		t.creditBalance(release.Target, release.Value)
		return nil
	})
	return release, err
}

func (s *store) verifyClaim(claim WithdrawalClaim) (*acceptedRoot, error) {
	if claim.Epoch == 0 {
		return nil, protocol.Errorf(protocol.ReasonMalformed, "l2OutputIndex is 0 or missing, expected an epoch from 1")
	}
	root, err := readValue[acceptedRoot](s, tableRoots.makeNumberKey(claim.Epoch))
	if err != nil {
		return nil, err
	}
	if root == nil {
		return nil, protocol.Errorf(ReasonEpochUnresolved, "the bridge has no certified root for epoch %d; its last is for epoch %d",
			claim.Epoch, s.getTotals().Epoch)
	}
	if err := opstack.VerifyWithdrawal(root.Root.Root, claim.Withdrawal, claim.Proof); err != nil {
		return nil, protocol.Errorf(ReasonInvalidProof, "epoch %d: %v", claim.Epoch, err)
	}
	return root, nil
}

func (t *transaction) checkReleasable(withdrawalHash protocol.Hash) error {
	var previous Release
	if t.getValue(tableReleases.makeKey(withdrawalHash[:]...), &previous) {
		return protocol.Errorf(ReasonAlreadyReleased, "withdrawal %s was paid to %s as release %d", withdrawalHash, previous.Target, previous.Number)
	}
	return t.totals.CheckNotHalted()
}
