package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/platform/service"
)

var (
	errOutdatedSource    = errors.New("a voter has a later term than the downloaded snapshot")
	errReplacedInDispute = errors.New("a snapshot replaces a state that another voter disputes")
)

// laggingError ends the incarnation of an intact member that needs entries which the source has compacted.
type laggingError struct {
	sourceID       uint64
	compactedIndex uint64
	// unqueried is the ended incarnation if that has not asked its peers, and otherwise nil.
	unqueried *Incarnation
}

func (e *laggingError) Error() string {
	return fmt.Sprintf("a peer has compacted its log up to entry %d, and offers its state", e.compactedIndex)
}

// catchUp installs a snapshot on an intact member. It keeps its vote, so it needs no majority without itself.
func (s *supervisor) catchUp(ctx context.Context, lagging *laggingError, state raftlog.HardState) error {
	source := s.dependencies.peers.Find(lagging.sourceID)
	if source == nil {
		return errNoSnapshotSource
	}
	var peerQuery sync.WaitGroup
	if lagging.unqueried != nil {
		// The end of the incarnation has cancelled its absence checks, so their results count for nothing.
		peerQuery.Go(func() { lagging.unqueried.queryRollbackPeers(ctx, nil) })
	}
	staging, err := s.downloadSnapshot(ctx, source, peerapi.SnapshotRequest{MinIndex: lagging.compactedIndex}, lagging)
	var position storage.Position
	if err == nil {
		defer staging.Close()
		position = staging.GetSnapshot().Position
	}
	// The commit replaces the log by which a peer recognizes a rollback.
	peerQuery.Wait()
	if lagging.unqueried != nil {
		err = cmp.Or(s.concludePeerQuery(ctx, lagging.unqueried), err)
		// Nobody has elected the source. A voter that has answered late can have a later term than the source's fork.
		if _, latest := lagging.unqueried.findLatestVoter(); err == nil && latest.Term > position.Term {
			err = errOutdatedSource
		}
	}
	if err != nil {
		return err
	}
	if state.Term < position.Term {
		state = s.newHardState(position)
	}
	previous := s.dependencies.directory.Manifest()
	return staging.Commit(state, func(manifest *storage.Manifest) {
		// A disputed state can be the only copy of acknowledged entries, so the directory keeps it.
		if len(previous.HashMismatches) > 0 {
			s.reportDivergence(errReplacedInDispute)
			manifest.DivergedAt, manifest.DivergedGeneration = time.Now(), previous.Generation
		}
	})
}

// concludePeerQuery follows queryRollbackPeers on an ended incarnation. It fails unless the directory is trusted.
func (s *supervisor) concludePeerQuery(ctx context.Context, ended *Incarnation) error {
	if rollback := ended.reportedRollback.Load(); rollback != nil {
		s.untrustedReason = *rollback
		s.dependencies.publisher.discardState()
		return errors.Join(*rollback, s.saveUntrustedReason())
	}
	s.hasQueriedPeers = ctx.Err() == nil
	return ctx.Err()
}

// waitForSnapshotSource returns a laggingError if the reachable voter that would win an election is a snapshot source.
// It first waits until that voter has compared this member's state, so that no snapshot replaces a fork unnoticed.
func (n *Incarnation) waitForSnapshotSource(ctx context.Context) *laggingError {
	for {
		sourceID, status := n.findLatestVoter()
		switch {
		case !n.isSnapshotSource(sourceID, status):
			return nil
		case status.PingedPosition == n.GetState().Position:
			return &laggingError{sourceID: sourceID, compactedIndex: status.CompactedIndex}
		case !service.Sleep(ctx, contactPollInterval):
			return nil
		}
	}
}

// isSnapshotSource reports whether a voter has compacted the entries after this member's log, and does not dispute
// this member's state.
func (n *Incarnation) isSnapshotSource(voterID uint64, status peerapi.Status) bool {
	canFollow := n.dependencies.options.CanFollow
	lastIndex, _ := n.store.Log.LastIndex()
	lastTerm, _ := n.store.Log.Term(lastIndex)
	return status.CompactedIndex > lastIndex && status.Term >= lastTerm &&
		(status.Compared.Index == 0 || status.Compared == n.findComparable(status.Compared)) &&
		(canFollow == nil || canFollow(voterID))
}

// findLatestVoter returns the other reachable voter with the highest applied term and index, or zeros. The membership
// can be outdated, so it skips a name that has passed to a non-voting replica, whose key must not suffice to forge a
// voter's state.
func (n *Incarnation) findLatestVoter() (latestID uint64, latest peerapi.Status) {
	d := n.dependencies
	for _, id := range n.GetState().Members.VoterIDs {
		status := d.peers.GetStatus(id)
		if status != nil && !d.isNonVoting(id) && isBehind(getShownProgress(&latest), getShownProgress(status)) {
			latestID, latest = id, *status
		}
	}
	return latestID, latest
}

// discardStaging deletes the rest of an interrupted download once the member has caught up without it. It returns when
// ctx ends.
func (n *Incarnation) discardStaging(ctx context.Context) error {
	if service.WaitUntil(ctx, progressSaveInterval, n.checkReady) == nil {
		if err := n.dependencies.directory.DiscardStaging(); err != nil {
			n.dependencies.options.Logger.Warn("cannot delete an unused generation", "error", err)
		}
	}
	<-ctx.Done()
	return nil
}
