package bridge

import (
	"cmp"
	"math"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// This file is the payer. It trusts neither the replica that lists a release nor the bridge that submitted it.

func makeUnpaidKey(release Release) []byte {
	return append(tableUnpaid.makeNumberKey(release.Epoch), release.WithdrawalHash[:]...)
}

// payRelease holds a release that is new to the record, or keeps it in tableUnpaid. An unpaid release delays no other.
func (t *transaction) payRelease(release Release) {
	if release.Imported {
		return
	}
	if release.Proof != nil {
		t.header.RequiresProofs = true
	}
	if !t.header.RequiresProofs {
		t.payUnproven(release)
		return
	}
	if t.isProven(release) {
		t.holdRelease(release)
		return
	}
	t.header.UnpaidCount++
	t.setValue(makeUnpaidKey(release), release)
}

// isProven reports whether a recorded root, and so a certified one, contains the release's withdrawal.
// The roots that belong to another payer prove nothing.
func (t *transaction) isProven(release Release) bool {
	var root protocol.Root
	return !t.header.hasOtherPayer(release.Epoch) && t.getValue(tableRoots.makeNumberKey(release.Epoch), &root) &&
		opstack.VerifyRelease(root.Root, &release.Release) == nil
}

// payWaitingReleases holds the releases that preceded the certificate of epoch, which has just been recorded.
func (t *transaction) payWaitingReleases(epoch protocol.Uint64) {
	if t.header.UnpaidCount == 0 {
		return
	}
	bounds := &pebble.IterOptions{
		LowerBound: tableUnpaid.makeNumberKey(epoch), UpperBound: tableUnpaid.makeNumberKey(epoch + 1),
	}
	releases, err := scanValues(t.batch, bounds, math.MaxInt, t.isProven)
	t.recordError(err)
	for _, release := range releases {
		t.deleteUnpaid(release)
		t.holdRelease(release)
	}
}

func (t *transaction) deleteUnpaid(release Release) {
	t.header.UnpaidCount--
	t.deleteValue(makeUnpaidKey(release))
}

// requireProofsFrom treats every later release without a proof as forged, if ruleVersion has no such releases.
func (s *store) requireProofsFrom(ruleVersion protocol.Uint64) error {
	if ruleVersion < protocol.RuleVersion3 || s.getHeader().RequiresProofs {
		return nil
	}
	return s.updateState(func(t *transaction) error {
		t.header.RequiresProofs = true
		return nil
	})
}

// findRelease returns the recorded release of a withdrawal, or nil if there is none or it is unpaid.
// It returns ErrCreditHeld for one in tableHeld.
func (s *store) findRelease(withdrawalHash protocol.Hash) (release *Release, err error) {
	err = s.viewState(func(reader pebble.Reader) error {
		var recorded Release
		if exists, err := decodeValue(reader, makeReleaseKey(withdrawalHash), &recorded); !exists {
			return err
		}
		isHeld, err := decodeValue(reader, makeHeldTargetKey(recorded), new(protocol.Address))
		if isHeld || err != nil {
			return cmp.Or[error](err, CreditHeldError{Epoch: recorded.Epoch})
		}
		isUnpaid, err := decodeValue(reader, makeUnpaidKey(recorded), new(Release))
		if err == nil && !isUnpaid {
			release = &recorded
		}
		return err
	})
	return release, err
}
