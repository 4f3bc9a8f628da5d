package replica

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/service"
)

const recoveryRetryInterval = 100 * time.Millisecond

// laggingError ends the session of an intact follower that needs entries which the leader has compacted.
type laggingError struct {
	leaderID, snapshotIndex uint64
	hardState               storage.HardState
}

func (e *laggingError) Error() string {
	return fmt.Sprintf("the leader has compacted its log, and offers the state at entry %d", e.snapshotIndex)
}

// supervise alternates between sessions and the repairs that their ends call for.
func (r *Replica) supervise(ctx context.Context) error {
	for name, address := range r.options.Peers {
		r.peers.add(name, address)
	}
	for ctx.Err() == nil {
		err := r.runOnce(ctx)
		if errors.Is(err, errMisconfigured) {
			return err
		}
		if err != nil && ctx.Err() == nil {
			r.reportOutage(err)
			service.Sleep(ctx, recoveryRetryInterval)
		}
	}
	return nil
}

func (r *Replica) reportOutage(cause error) {
	if detail := cause.Error(); *r.outage.Swap(&detail) != detail {
		r.options.Logger.Warn("replica is out of service", "cause", detail)
	}
}

func (r *Replica) runOnce(ctx context.Context) error {
	if r.suspicion != nil {
		if err := r.directory.Update(func(manifest *storage.Manifest) { manifest.Suspicion = r.suspicion.Error() }); err != nil {
			return fmt.Errorf("%w; recording that failed: %w", r.suspicion, err)
		}
		r.suspicion = nil
	}
	if err := r.directory.Verify(); err != nil {
		return r.recoverFromMajority(ctx, err)
	}
	store, err := r.directory.OpenStore()
	if err != nil {
		// The cause can be transient, so the next attempt opens the store again unless the recovery has replaced it.
		return r.recoverFromMajority(ctx, err)
	}
	cause := r.runSession(ctx, store)
	if errors.Is(cause, errDiverged) {
		r.divergenceCount.Add(1)
		r.options.Logger.Error("state diverged", "cause", cause)
	}
	if errors.Is(cause, errDiverged) || errors.Is(cause, errRolledBack) || storage.IsUntrusted(cause) {
		r.suspicion = cause
		r.discardState()
	}
	if err := store.Close(); err != nil {
		return errors.Join(cause, err)
	}
	if lagging, ok := errors.AsType[*laggingError](cause); ok {
		return r.catchUp(ctx, lagging)
	}
	if r.suspicion != nil {
		return nil
	}
	return cause
}

// recoverFromMajority replaces a suspect replica's data. The replica runs no Raft node meanwhile, so the entry that
// the donor commits first has a majority without it. The snapshot therefore includes everything that it ever
// acknowledged and that can still commit, and no election in which it voted can be won any more.
func (r *Replica) recoverFromMajority(ctx context.Context, suspicion error) error {
	err := r.downloadFromMajority(ctx, func(snapshot storage.Snapshot) error {
		r.reportOutage(fmt.Errorf("%w; downloading the state from a peer", suspicion))
		return r.directory.Install(snapshot, r.newHardState(snapshot), func(manifest *storage.Manifest) {
			manifest.Name, manifest.Boot.RecoveryIndex = r.options.Name, snapshot.Position.Index
		})
	})
	if err != nil {
		return fmt.Errorf("%w; waiting for a majority that does not include this replica: %w", suspicion, err)
	}
	r.recoveryCount.Add(1)
	r.options.Logger.Info("replica recovered from its peers")
	return nil
}

// catchUp installs a snapshot on an intact replica. It keeps its vote, so it needs no majority without itself.
// The donor is the leader, which then keeps the entries after the snapshot for as long as the download takes.
func (r *Replica) catchUp(ctx context.Context, lagging *laggingError) error {
	r.reportOutage(lagging)
	leader := r.peers.find(lagging.leaderID)
	if leader == nil {
		return errNoDonor
	}
	install := func(snapshot storage.Snapshot) error {
		state := lagging.hardState
		if state.Term < snapshot.Position.Term {
			state = r.newHardState(snapshot)
		}
		return r.directory.Install(snapshot, state, func(*storage.Manifest) {})
	}
	return leader.download(ctx, snapshotRequest{MinIndex: lagging.snapshotIndex}, install)
}

// newHardState spends the vote of the snapshot's term, whose leader has been elected already.
func (r *Replica) newHardState(snapshot storage.Snapshot) storage.HardState {
	return storage.HardState{Term: snapshot.Position.Term, Vote: getMemberID(r.options.Name)}
}
