package bridge

import (
	"math"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/protocol"
)

// This file applies this bridge's own hold and the pause to every listed release. The arbiter knows no hold, and
// accepts a guardian's release during a pause.

func makeHeldKey(release Release) []byte {
	return append(tableHeld.makeNumberKey(release.Epoch), release.WithdrawalHash[:]...)
}

func makeHeldTargetKey(release Release) []byte {
	return append(tableHeldTargets.makeKey(release.Target[:]...), release.WithdrawalHash[:]...)
}

// holdRelease keeps a verified release for creditHeldReleases.
func (t *transaction) holdRelease(release Release) {
	t.header.HeldCount++
	t.setValue(makeHeldKey(release), release.WithoutProof())
	t.setValue(makeHeldTargetKey(release), release.Target)
}

// creditHeldReleases credits the releases whose roots have passed the hold. control must not be older than any of them.
func (f *follower) creditHeldReleases(t *transaction, control protocol.BridgeState) error {
	control = control.Merge(protocol.BridgeState{DeniedEpoch: t.header.Control.DeniedEpoch})
	if control.Paused {
		return nil
	}
	for f.canClear(t, t.header.ClearedEpoch+1, control) {
		t.header.ClearedEpoch++
	}
	if t.header.HeldCount == 0 {
		return nil
	}
	lastEpoch := t.header.ClearedEpoch
	for lastEpoch > 0 && !f.hasHoldEnded(t, lastEpoch) { // The operator has raised hold.
		lastEpoch--
	}
	bounds := &pebble.IterOptions{LowerBound: tableHeld.makeKey(), UpperBound: tableHeld.makeNumberKey(lastEpoch + 1)}
	releases, err := scanValues(t.batch, bounds, math.MaxInt, func(Release) bool { return true })
	for _, release := range releases {
		t.creditHeldRelease(release)
	}
	if control.DeniedEpoch != 0 {
		f.creditTrustedReleases(t)
	}
	return err
}

// creditTrustedReleases credits the held releases that the trusted history has as paid, whether or not they are denied.
func (f *follower) creditTrustedReleases(t *transaction) {
	for _, trusted := range f.trusted.Releases {
		var held Release
		if !trusted.Imported && t.getValue(makeHeldKey(Release{Release: trusted}), &held) &&
			held.Target == trusted.Target && held.Value == trusted.Value && f.hasHoldEnded(t, held.Epoch) {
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

// canClear reports whether the root of epoch has passed the hold. A denied root must also have passed that of
// another bridge, or of a damaged record.
func (f *follower) canClear(t *transaction, epoch protocol.Uint64, control protocol.BridgeState) bool {
	isDenied := control.DeniedEpoch != 0 && epoch >= control.DeniedEpoch
	wasCleared := epoch <= t.header.Replaced.ClearedEpoch || (f.hasPeerCleared(epoch) && f.canPeerHaveCleared(t, epoch))
	return f.hasHoldEnded(t, epoch) && (!isDenied || f.hold == 0 || wasCleared)
}

func (f *follower) hasHoldEnded(t *transaction, epoch protocol.Uint64) bool {
	var root acceptedRoot
	return t.getValue(tableRoots.makeNumberKey(epoch), &root) && f.clock.computeHoldLeft(&root, f.hold) == 0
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
	targets, err := scanTable[protocol.Address](reader, tableHeldTargets.makeKey(address[:]...), 1)
	if err != nil {
		return err
	}
	var lastPayout protocol.Uint64
	_, err = decodeValue(reader, tableLastPayouts.makeKey(address[:]...), &lastPayout)
	hasPausedPayout := recorded.ArePayoutsPaused && lastPayout > recorded.PayoutCount-recorded.UncreditedPayoutCount
	if hasPausedPayout || (len(targets) > 0 && targets[0] == address) {
		return ErrCreditHeld
	}
	return err
}
