package bridge

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"arbiter/protocol"
)

// Nothing proves a peer's ClearedEpoch. This file computes an upper bound on the time for which any bridge can have
// held a root before its denial, from the summaries of a majority of the replicas.

// observations define the unpaused time: the Unix time, less the intervals in which no bridge's HoldClock can have run.
// It advances at least as fast as every HoldClock, also while this bridge is stopped.
type observations struct {
	PausedTime time.Duration `json:"pausedTime"`
	// PausedUntil is the Unix time up to which PausedTime covers the current pause, or 0 outside of a pause.
	PausedUntil    time.Duration   `json:"pausedUntil"`
	ControlVersion protocol.Uint64 `json:"controlVersion"`
	IsRestorePause bool            `json:"isRestorePause,omitzero"`
	// CaughtUpAt is an unpaused time at which no root after the recorded ones had resolved, or 0.
	CaughtUpAt time.Duration `json:"caughtUpAt"`
}

func (o observations) getUnpausedTime(now time.Time) time.Duration {
	return time.Duration(now.UnixNano()) - o.PausedTime
}

// recordPause takes the bridge state that a majority had between requestedAt and answeredAt.
func (o *observations) recordPause(control protocol.BridgeState, requestedAt, answeredAt time.Time) {
	isRestorePause := control.Paused && control.PausedBy == protocol.Address{}
	// A resume and another pause take two versions, but a restore can lose a resume with its version.
	isNewPause := o.PausedUntil == 0 || control.Version-o.ControlVersion > 1 || isRestorePause != o.IsRestorePause
	switch {
	case !control.Paused:
		o.PausedUntil = 0
	case isNewPause:
		o.PausedUntil = time.Duration(answeredAt.UnixNano()) + holdLease
	default:
		elapsed := max(0, time.Duration(requestedAt.UnixNano())-o.PausedUntil)
		o.PausedTime += elapsed
		o.PausedUntil += elapsed
	}
	o.ControlVersion, o.IsRestorePause = control.Version, isRestorePause
}

// saveObservations records a majority's answer to a request at requestedAt.
func (f *follower) saveObservations(ctx context.Context, control protocol.BridgeState, requestedAt time.Time) error {
	answeredAt := time.Now()
	isCaughtUp := f.isConfirmed(ctx, func(summary protocol.Summary) bool {
		return summary.ResolvedEpoch <= f.store.getHeader().Epoch
	})
	return f.store.updateState(func(t *transaction) error {
		observed := &t.header.Observations
		observed.recordPause(control, requestedAt, answeredAt)
		// A restored cluster can lack roots that had resolved and passed a peer's hold.
		if isCaughtUp && !observed.IsRestorePause {
			observed.CaughtUpAt = observed.getUnpausedTime(requestedAt)
		}
		key := tableDenials.makeNumberKey(control.DeniedEpoch)
		if control.DeniedEpoch != 0 && !t.getValue(key, new(time.Duration)) {
			t.setValue(key, observed.getUnpausedTime(answeredAt))
		}
		return nil
	})
}

// canPeerHaveCleared reports whether a hold as long as this bridge's can have ended before the denial of epoch.
func (f *follower) canPeerHaveCleared(t *transaction, epoch protocol.Uint64) bool {
	var root acceptedRoot
	t.getValue(tableRoots.makeNumberKey(epoch), &root)
	bounds := &pebble.IterOptions{LowerBound: tableDenials.makeKey(), UpperBound: tableDenials.makeNumberKey(epoch + 1)}
	denialTimes, err := scanValues(t.batch, bounds, math.MaxInt, func(time.Duration) bool { return true })
	t.recordError(err)
	deniedAt := slices.Min(append(denialTimes, t.header.Observations.getUnpausedTime(time.Now())))
	return deniedAt+holdLease-root.UnresolvedAt >= f.hold
}
