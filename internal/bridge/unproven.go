package bridge

import "arbiter/protocol"

// This file handles the releases of rule version 2, which have no proof. A forged log can list any such release and
// report any rule version, so only local evidence gets one credited: a claim that this bridge has verified, a proof
// that a proofFetcher has verified, or the trusted history.

func makeVerifiedKey(withdrawalHash protocol.Hash) []byte {
	return tableVerified.makeKey(withdrawalHash[:]...)
}

func makeUncreditedKey(withdrawalHash protocol.Hash) []byte {
	return tableUncredited.makeKey(withdrawalHash[:]...)
}

// saveVerified records that a certified root contains release. It must precede the submission without the proof.
func (s *store) saveVerified(release protocol.Release) error {
	return s.updateState(func(t *transaction) error {
		t.setValue(makeVerifiedKey(release.WithdrawalHash), release)
		return nil
	})
}

// payUnproven credits release if this bridge has verified its claim, and otherwise keeps it in tableUncredited.
func (t *transaction) payUnproven(release Release) {
	var verified protocol.Release
	key := makeVerifiedKey(release.WithdrawalHash)
	if t.getValue(key, &verified) && verified.Target == release.Target && verified.Value == release.Value {
		t.deleteValue(key)
		t.holdRelease(release)
		return
	}
	t.header.UncreditedCount++
	t.setValue(makeUncreditedKey(release.WithdrawalHash), release.WithdrawalHash)
}

// creditOnce credits release if it is in tableUncredited.
func (t *transaction) creditOnce(release Release) {
	key := makeUncreditedKey(release.WithdrawalHash)
	if t.getValue(key, new(protocol.Hash)) {
		t.header.UncreditedCount--
		t.deleteValue(key)
		t.holdRelease(release)
	}
}

// trustRelease credits a release of the trusted history, now or as soon as it is listed.
func (t *transaction) trustRelease(trusted protocol.Release) {
	var recorded Release
	switch {
	case trusted.Imported:
	case !t.getValue(makeReleaseKey(trusted.WithdrawalHash), &recorded):
		t.setValue(makeVerifiedKey(trusted.WithdrawalHash), trusted)
	case recorded.Target == trusted.Target && recorded.Value == trusted.Value:
		t.creditOnce(recorded)
	}
}
