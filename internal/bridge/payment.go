package bridge

import (
	"cmp"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/client"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// This file is the payer. It trusts neither the replica that lists a release nor the bridge that submitted it.

func makeUnpaidKey(release Release) []byte { return tableUnpaid.makePositionKey(getPosition(release)) }

// payRelease holds a release that is new to the record, or keeps it in tableUnpaid. An unpaid release delays no other.
func (t *transaction) payRelease(checked client.CheckedRelease) {
	release := checked.ReleaseRecord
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
	// The root can have been recorded since the check.
	if (checked.IsProven && !t.header.hasOtherPayer(release.Epoch)) || t.isProven(release) {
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

// payWaitingReleases checks up to limit releases that preceded the certificates of their roots, and holds the proven
// ones. It reports whether more may remain.
func (t *transaction) payWaitingReleases(limit int) bool {
	if t.header.UnpaidCount == 0 || t.header.UncheckedFrom.Epoch > t.header.Epoch {
		return false
	}
	releases, err := scanValues(t.batch, &pebble.IterOptions{
		LowerBound: tableUnpaid.makePositionKey(t.header.UncheckedFrom),
		UpperBound: tableUnpaid.makeNumberKey(t.header.Epoch + 1),
	}, limit+1, func(Release) bool { return true })
	t.recordError(err)
	t.header.UncheckedFrom = releasePosition{Epoch: t.header.Epoch + 1}
	for index, release := range releases {
		if index == limit {
			t.header.UncheckedFrom = getPosition(release)
		} else if t.isProven(release) {
			t.deleteUnpaid(release)
			t.holdRelease(release)
		}
	}
	return len(releases) > limit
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

// releaseState is what the record knows of a withdrawal. Each value implies the previous ones.
type releaseState int

const (
	// releaseOpen has no release, or an unpaid one.
	releaseOpen releaseState = iota
	// releaseSpent can be imported or uncredited.
	releaseSpent
	// releaseProven is held or credited.
	releaseProven
)

// readReleaseState takes the withdrawal's item of tableReleases, or nil.
func readReleaseState(reader pebble.Reader, totals Totals, recorded *Release) (releaseState, error) {
	if recorded == nil {
		return releaseOpen, nil
	}
	if totals.UnpaidCount > 0 {
		if isUnpaid, err := decodeValue(reader, makeUnpaidKey(*recorded), new(Release)); isUnpaid || err != nil {
			return releaseOpen, err
		}
	}
	if totals.UncreditedCount > 0 {
		isUncredited, err := decodeValue(reader, makeUncreditedKey(recorded.WithdrawalHash), new(protocol.Hash))
		if isUncredited || err != nil {
			return releaseSpent, err
		}
	}
	if recorded.Imported {
		return releaseSpent, nil
	}
	return releaseProven, nil
}

// removeRecorded returns those of releases whose withdrawals have not reached removedState.
func (s *store) removeRecorded(
	releases []protocol.Release, removedState releaseState,
) (remaining []protocol.Release, err error) {
	// Short views let the transactions proceed.
	for page := range slices.Chunk(releases, protocol.MaxBatchReleaseCount) {
		keys := make([][]byte, len(page))
		for index := range page {
			keys[index] = makeReleaseKey(page[index].WithdrawalHash)
		}
		err = cmp.Or(err, s.viewState(func(reader pebble.Reader) error {
			totals := s.getHeader().Totals
			recorded, err := decodeValues[Release](reader, keys)
			for index := 0; index < len(page) && err == nil; index++ {
				var state releaseState
				if state, err = readReleaseState(reader, totals, recorded[index]); state < removedState {
					remaining = append(remaining, page[index])
				}
			}
			return err
		}))
	}
	return remaining, err
}
