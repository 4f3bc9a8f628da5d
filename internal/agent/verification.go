package agent

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"arbiter/protocol"
)

const maxComparisonTimeout = 2 * time.Second

// HistoryRecord is what the comparison of resolved roots has established. An agent may keep it across restarts. The
// tracker checks it against the arbiter and the rollup again, so an outdated record is harmless.
type HistoryRecord struct {
	// Every root up to VerifiedEpoch is correct, provided that VerifiedClaimID, which commits to them, is resolved.
	VerifiedEpoch   protocol.Uint64 `json:"verifiedEpoch"`
	VerifiedClaimID protocol.Hash   `json:"verifiedClaimId"`
	// HasWrongRoot is set if WrongEpoch has resolved to WrongRoot, which nodes that confirm a later root deny.
	HasWrongRoot bool            `json:"hasWrongRoot"`
	WrongEpoch   protocol.Uint64 `json:"wrongEpoch,omitzero"`
	WrongRoot    protocol.Hash   `json:"wrongRoot,omitzero"`
}

// GetHistoryRecord returns the current record.
func (t *Tracker) GetHistoryRecord() HistoryRecord {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.record
}

// SetHistoryRecord continues from the record of an earlier run. Call it before Agent.Run.
func (t *Tracker) SetHistoryRecord(record HistoryRecord) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.record = record
}

// The methods below require the mutex.

// getComparisonTimeout bounds the time for which a comparison with slow nodes can leave an epoch undefended.
func (t *Tracker) getComparisonTimeout() time.Duration {
	return min(t.view.Rules.Parameters.Window()/4, maxComparisonTimeout)
}

// updateVerification decides whether the chain may be extended, and returns the known reason if not. Only a wrong root
// prevents that for long: a comparison that is slow, fails or keeps restarting must not leave an epoch undefended.
func (t *Tracker) updateVerification() error {
	if err := t.findDivergence(); err != nil {
		if t.view.isVerified {
			t.discardChain()
		}
		t.historyDeadline = time.Time{}
		return err
	}
	hasDeadline := !t.historyDeadline.IsZero()
	if t.view.isVerified || (hasDeadline && !time.Now().Before(t.historyDeadline)) {
		t.view.isVerified = true
		t.historyDeadline = time.Time{}
		return nil
	}
	if !hasDeadline && slices.ContainsFunc(t.sources, func(s *source) bool { return s.err == nil }) {
		timeout := t.getComparisonTimeout()
		t.historyDeadline = time.Now().Add(timeout)
		time.AfterFunc(timeout, func() {
			t.mutex.Lock()
			defer t.mutex.Unlock()
			t.extendChain()
		})
	}
	return t.historyErr
}

// findDivergence returns an ErrDiverged if a resolved root is known to be wrong.
func (t *Tracker) findDivergence() error {
	isContradicted := errors.Is(t.historyErr, ErrDiverged)
	switch {
	case isContradicted && (t.record.HasWrongRoot || !t.isResolvedRootConfirmed()):
		return t.historyErr
	case t.record.HasWrongRoot:
		return fmt.Errorf("%w: epoch %d resolved to %s, which an earlier comparison found wrong",
			ErrDiverged, t.record.WrongEpoch, t.record.WrongRoot)
	}
	return nil
}

// isResolvedRootConfirmed reports whether a majority has the last resolved root, which commits to all earlier blocks.
func (t *Tracker) isResolvedRootConfirmed() bool {
	return t.isTrueForMajority(func(s *source) bool { return s.hasLastRoot(t.resolved) })
}
