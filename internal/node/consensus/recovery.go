package consensus

import (
	"context"
	"errors"
	"fmt"
	"syscall"
	"time"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/consensus/peers"
	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/platform/service"
)

// failedInstallDelay keeps a replica whose disk refuses writes from loading its peers with downloads.
const failedInstallDelay = time.Second

var errNoSnapshotSource = errors.New("no peer is ready")

// recoverFromMajority replaces a suspect replica's data. The replica runs no Raft node meanwhile, so the entry that
// the source commits first has a majority without it. The snapshot therefore includes everything that it ever
// acknowledged and that can still commit, and no election in which it voted can be won any more.
func (s *supervisor) recoverFromMajority(ctx context.Context, reason error) error {
	d := s.dependencies
	err := errNoSnapshotSource
	for _, source := range s.listSnapshotSources() {
		err = s.recoverFromPeer(ctx, source, reason)
		if err == nil {
			d.metrics.RecoveryCount.Add(1)
			d.options.Logger.Info("replica recovered from its peers")
			return nil
		}
		if _, isDiskError := errors.AsType[syscall.Errno](err); isDiskError {
			service.Sleep(ctx, failedInstallDelay)
		}
		err = fmt.Errorf("%s: %w", source.Name, err)
	}
	return fmt.Errorf("%w; waiting for a majority that does not include this replica: %w. "+
		"If a majority has lost its data, only a restore helps", reason, err)
}

func (s *supervisor) recoverFromPeer(ctx context.Context, source *peers.Peer, reason error) error {
	staging, err := s.downloadSnapshot(ctx, source, peerapi.SnapshotRequest{NeedsCommit: true}, reason)
	if err != nil {
		return err
	}
	position := staging.GetSnapshot().Position
	return staging.Commit(s.newHardState(position), func(manifest *storage.Manifest) {
		manifest.Name = s.dependencies.options.Name
		manifest.Boot.RecoveryIndex = position.Index
		manifest.RecoveredAt = time.Now()
	})
}

// newHardState spends the vote of a snapshot's term, whose leader has been elected already.
func (s *supervisor) newHardState(position storage.Position) raftlog.HardState {
	return raftlog.HardState{Term: position.Term, Vote: s.dependencies.id}
}
