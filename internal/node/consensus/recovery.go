package consensus

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/platform/service"
)

// failedInstallDelay keeps a replica whose disk refuses writes from loading its peers with downloads.
const failedInstallDelay = time.Second

var errNoSnapshotSource = errors.New("no peer is ready")

// laggingError ends the incarnation of an intact follower that needs entries which the leader has compacted.
type laggingError struct {
	leaderID      uint64
	snapshotIndex uint64
	hardState     raftlog.HardState
}

func (e *laggingError) Error() string {
	return fmt.Sprintf("the leader has compacted its log up to entry %d, and offers its state", e.snapshotIndex)
}

// recoverFromMajority replaces a suspect replica's data. The replica runs no Raft node meanwhile, so the entry that
// the source commits first has a majority without it. The snapshot therefore includes everything that it ever
// acknowledged and that can still commit, and no election in which it voted can be won any more.
func (s *supervisor) recoverFromMajority(ctx context.Context, reason error) error {
	d := s.dependencies
	install := func(snapshot storage.Snapshot) error {
		s.reportOutage(fmt.Errorf("%w; downloading the state from a peer", reason))
		err := d.directory.Install(snapshot, s.newHardState(snapshot), func(manifest *storage.Manifest) {
			manifest.Name = d.options.Name
			manifest.Boot.RecoveryIndex = snapshot.Position.Index
			manifest.RecoveredAt = time.Now()
		})
		if _, isDiskError := errors.AsType[syscall.Errno](err); isDiskError {
			service.Sleep(ctx, failedInstallDelay)
		}
		return err
	}
	err := errNoSnapshotSource
	for _, source := range s.listSnapshotSources() {
		err = s.downloadSnapshot(ctx, source, peerapi.SnapshotRequest{NeedsCommit: true}, install)
		if err == nil {
			d.metrics.RecoveryCount.Add(1)
			d.options.Logger.Info("replica recovered from its peers")
			return nil
		}
		err = fmt.Errorf("%s: %w", source.Name, err)
	}
	return fmt.Errorf("%w; waiting for a majority that does not include this replica: %w", reason, err)
}

// catchUp installs the leader's snapshot on an intact replica. It keeps its vote, so it needs no majority without
// itself.
func (s *supervisor) catchUp(ctx context.Context, lagging *laggingError) error {
	leader := s.dependencies.peers.Find(lagging.leaderID)
	if leader == nil {
		return errNoSnapshotSource
	}
	install := func(snapshot storage.Snapshot) error {
		state := lagging.hardState
		if state.Term < snapshot.Position.Term {
			state = s.newHardState(snapshot)
		}
		return s.dependencies.directory.Install(snapshot, state, func(*storage.Manifest) {})
	}
	return s.downloadSnapshot(ctx, leader, peerapi.SnapshotRequest{MinIndex: lagging.snapshotIndex}, install)
}

// newHardState spends the vote of the snapshot's term, whose leader has been elected already.
func (s *supervisor) newHardState(snapshot storage.Snapshot) raftlog.HardState {
	return raftlog.HardState{Term: snapshot.Position.Term, Vote: s.dependencies.id}
}
