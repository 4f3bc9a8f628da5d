package archive

import (
	"context"
	"errors"
	"fmt"

	"arbiter/internal/node/storage/record"
	"arbiter/protocol"
)

var errRolledBack = errors.New("the cluster may have been rolled back")

// ownSegments are the last segments that this voter has written. head can be behind them, because it is written later,
// and by every voter.
type ownSegments struct {
	clusterID protocol.Hash
	// base is zero if the archive was complete up to last. Otherwise the segments start after this entry, whose
	// snapshot had not been stored yet.
	base    entryID
	last    head
	lastKey string
}

// canExtend reports whether the segments continue an archive that is complete up to end.
func (s *ownSegments) canExtend(end entryID) bool {
	reachesBase := end.Index > s.base.Index || (end.Index == s.base.Index && !end.conflictsWith(s.base))
	return s.lastKey != "" && reachesBase && end.Index < s.last.Last.Index
}

// findEnd returns an entry up to which the archive is complete, and whether head names it. The voter's log continues
// that entry, or its state is behind it. If there is none, findEnd sets isSnapshotNeeded.
//
// It asks the store each time, because a failover or a mount can have returned that to an older state.
func (w *logWriter) findEnd(ctx context.Context, cluster clusterStore, view View) (end head, isStored bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	stored, err := cluster.readHead(ctx)
	if err != nil && !errors.Is(err, record.ErrDamaged) {
		return head{}, false, err
	}
	w.observeHead(stored)
	if end, isUsable, err := w.resolveEnd(ctx, cluster, view, stored); isUsable || err != nil {
		return end, end.Last.Index == stored.Last.Index, err
	}
	snapshots, _, err := cluster.listDirectory(ctx, snapshotDirectory)
	if err != nil {
		return head{}, false, err
	}
	if count := len(snapshots); count > 0 && snapshots[count-1].lastIndex >= stored.Last.Index {
		last := entryID{Index: snapshots[count-1].lastIndex, Term: snapshots[count-1].term}
		end, isUsable, err := w.resolveEnd(ctx, cluster, view, head{Last: last, LogSize: stored.LogSize})
		if isUsable || err != nil {
			return end, false, err
		}
	}
	if _, isInLog := findEntry(view.Log, stored.Last.Index); !w.isSnapshotNeeded.Swap(true) && isInLog {
		w.failureCount.Add(1)
		w.options.Logger.Error("the archive has another history, and continues from a new snapshot",
			"index", stored.Last.Index)
	}
	return head{}, false, nil
}

// resolveEnd advances end over the voter's own segments, if the store still has them. It clears isSnapshotNeeded if the
// result is usable.
func (w *logWriter) resolveEnd(
	ctx context.Context, cluster clusterStore, view View, end head,
) (resolved head, isUsable bool, err error) {
	if w.own.canExtend(end.Last) {
		exists, err := cluster.bucket.Exists(ctx, cluster.prefix+w.own.lastKey)
		if err != nil {
			return head{}, false, fmt.Errorf("read %s: %w", w.own.lastKey, err)
		}
		if exists {
			end = w.own.last
		}
	}
	if end.Last.Index <= view.Position.Index {
		own, isInLog := findEntry(view.Log, end.Last.Index)
		if !isInLog || own.conflictsWith(end.Last) {
			return head{}, false, nil
		}
		end.Last = own
	}
	w.isSnapshotNeeded.Store(false)
	if lastIndex, _ := view.Log.LastIndex(); view.Rank == 0 && end.Last.Index > lastIndex {
		return head{}, false, fmt.Errorf("the archive ends at entry %d, but the leader's log ends at entry %d: %w",
			end.Last.Index, lastIndex, errRolledBack)
	}
	return end, true, nil
}

// findEntry reports whether log has the entries after index.
func findEntry(log Log, index uint64) (id entryID, exists bool) {
	term, err := log.Term(index)
	if err != nil || index == 0 {
		return entryID{}, false
	}
	if entries, err := log.Entries(index, index+1, 0); err == nil {
		return identifyEntry(entries[0]), true
	}
	return entryID{Index: index, Term: term}, true
}
