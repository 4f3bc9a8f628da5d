package bridge

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/client"
	"arbiter/protocol"
)

// This file applies this bridge's own hold and the pause to every listed release. The arbiter knows no hold, and
// accepts a guardian's release during a pause.

// creditPageSize bounds the time for which one transaction keeps a new root from the record.
const creditPageSize = 1024

func makeHeldKey(release Release) []byte { return tableHeld.makePositionKey(getPosition(release)) }

func makeHeldTargetKey(release Release) []byte {
	return append(tableHeldTargets.makeKey(release.Target[:]...), release.WithdrawalHash[:]...)
}

// holdRelease credits a verified release, or keeps it for creditHeldReleases.
func (t *transaction) holdRelease(release Release) {
	if t.payableEpoch != 0 && release.Epoch <= t.payableEpoch {
		t.creditBalance(release.Target, release.Value)
		return
	}
	key := makeHeldKey(release)
	if t.header.HeldCount == 0 || bytes.Compare(key, tableHeld.makePositionKey(t.header.HeldFrom)) < 0 {
		t.header.HeldFrom = getPosition(release)
	}
	t.header.HeldCount++
	t.setValue(key, release.WithoutProof())
	t.setValue(makeHeldTargetKey(release), release.Target)
}

// endHolds advances ClearedEpoch and sets payableEpoch. It returns false during a pause. control must not be older
// than any release that the transaction credits.
func (f *follower) endHolds(t *transaction, control protocol.BridgeState) bool {
	recorded := t.header.Control
	control = control.Merge(protocol.BridgeState{
		DeniedEpoch: recorded.DeniedEpoch, Paused: recorded.Paused && recorded.Version > control.Version,
	})
	rule := f.newHoldRule(t)
	clearedEpoch, canPay := rule.EndHolds(t.header.ClearedEpoch, control)
	if !canPay {
		return false
	}
	t.header.ClearedEpoch, t.payableEpoch = clearedEpoch, clearedEpoch
	for t.payableEpoch > 0 && !rule.HasHoldEnded(t.payableEpoch) { // The operator has raised hold.
		t.payableEpoch--
	}
	return true
}

// listPayableHeld returns the first limit held releases up to payableEpoch.
func (t *transaction) listPayableHeld(limit int) []Release {
	if t.header.HeldCount == 0 || t.header.HeldFrom.Epoch > t.payableEpoch {
		return nil
	}
	releases, err := scanValues(t.batch, &pebble.IterOptions{
		LowerBound: tableHeld.makePositionKey(t.header.HeldFrom),
		UpperBound: tableHeld.makeNumberKey(t.payableEpoch + 1),
	}, limit, func(Release) bool { return true })
	t.recordError(err)
	return releases
}

// creditHeldReleases credits up to limit releases whose roots have passed the hold. It follows endHolds.
func (f *follower) creditHeldReleases(t *transaction, control protocol.BridgeState, limit int) {
	releases := t.listPayableHeld(limit)
	for _, release := range releases {
		t.creditHeldRelease(release)
		t.header.HeldFrom = getPosition(release)
	}
	if len(releases) == creditPageSize {
		f.releasePoller.Wake()
	}
	if t.header.HeldCount > 0 && (control.DeniedEpoch != 0 || t.header.Control.DeniedEpoch != 0) {
		f.creditTrustedReleases(t)
	}
}

// creditTrustedReleases credits the held releases that the trusted history has as paid, whether or not they are denied.
func (f *follower) creditTrustedReleases(t *transaction) {
	rule := f.newHoldRule(t)
	for _, trusted := range f.trusted.Releases {
		var held Release
		if !trusted.Imported && t.getValue(makeHeldKey(Release{Release: trusted}), &held) &&
			held.Target == trusted.Target && held.Value == trusted.Value && rule.HasHoldEnded(held.Epoch) {
			t.creditHeldRelease(held)
		}
	}
}

func (t *transaction) creditHeldRelease(release Release) {
	t.header.HeldCount--
	t.deleteValue(makeHeldKey(release))
	t.deleteValue(makeHeldTargetKey(release))
	t.creditBalance(release.Target, release.Value)
}

// newHoldRule returns the rule for the roots that t has recorded. A denied root is cleared only if it has also passed
// the hold of another bridge, or of a damaged record.
func (f *follower) newHoldRule(t *transaction) client.HoldRule {
	return client.HoldRule{
		Hold: f.hold, HoldTime: f.clock.GetTime(),
		GetHoldStart: func(epoch protocol.Uint64) (time.Duration, bool) {
			var root acceptedRoot
			isAccepted := t.getValue(tableRoots.makeNumberKey(epoch), &root)
			return root.HoldStart, isAccepted
		},
		IsExemptFromDenial: func(epoch protocol.Uint64) bool {
			return f.hold == 0 || epoch <= t.header.Replaced.ClearedEpoch ||
				(f.hasPeerCleared(epoch) && f.canPeerHaveCleared(t, epoch))
		},
	}
}

// ErrCreditHeld means that the arbiter lists a payment that the bridge has verified and not credited.
var ErrCreditHeld = protocol.Errorf(protocol.ReasonRecovering,
	"a pause, a denial or this bridge's hold delays a listed payment, which another bridge may have made")

// CreditHeldError is ErrCreditHeld with the epoch of the release. Epoch is 0 for a balance.
type CreditHeldError struct{ Epoch protocol.Uint64 }

func (CreditHeldError) Error() string { return ErrCreditHeld.Error() }
func (CreditHeldError) Unwrap() error { return ErrCreditHeld }

// checkBalanceIsComplete returns ErrCreditHeld if the hold or a pause delays a credit to address.
func checkBalanceIsComplete(reader pebble.Reader, recorded header, address protocol.Address) error {
	if recorded.HeldCount > 0 {
		prefix := tableHeldTargets.makeKey(address[:]...)
		end := slices.Concat(prefix, bytes.Repeat([]byte{0xff}, len(protocol.Hash{})+1))
		bounds := &pebble.IterOptions{LowerBound: prefix, UpperBound: end}
		targets, err := scanValues(reader, bounds, 1, func(protocol.Address) bool { return true })
		if err != nil || len(targets) > 0 {
			return cmp.Or(err, ErrCreditHeld)
		}
	}
	var lastPayout protocol.Uint64
	_, err := decodeValue(reader, tableLastPayouts.makeKey(address[:]...), &lastPayout)
	hasPausedPayout := recorded.ArePayoutsPaused && lastPayout > recorded.PayoutCount-recorded.UncreditedPayoutCount
	if hasPausedPayout {
		return ErrCreditHeld
	}
	return err
}
