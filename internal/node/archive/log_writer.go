package archive

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/node/storage/record"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	pollInterval = 25 * time.Millisecond
	// The leader writes an entry once it is leaderDelay old, and every other voter does if it is still absent after
	// followerDelay. So the archive waits for no election, and for no leader that can't reach the store.
	leaderDelay   = 175 * time.Millisecond
	followerDelay = 500 * time.Millisecond
	// backlogDelay is how long a follower leaves the next segment to a writer with a backlog. If the store's bandwidth
	// is the limit, a second copy would only slow that writer.
	backlogDelay  = 3 * time.Second
	retryInterval = 250 * time.Millisecond
	// maxSegmentSize can be exceeded by a segment of one entry.
	maxSegmentSize = 16 << 20
	// requestTimeout applies to a request without data. Each minUploadRate bytes add a second.
	requestTimeout = 5 * time.Second
	minUploadRate  = 1 << 20
	// ShutdownTimeout bounds the last write of a process.
	ShutdownTimeout = time.Second
)

func getUploadTimeout(size int64) time.Duration {
	return requestTimeout + time.Duration(float64(size)/minUploadRate*float64(time.Second))
}

// logWriter is the goroutine that writes segments and head.
type logWriter struct {
	*Writer
	root store
	// written is the head of writtenClusterID that the previous pass wrote as the leader, or zero.
	written          head
	writtenClusterID protocol.Hash
	// seenIndex is that of the last known head. seenAt is when it was first read, or zero if this voter wrote it.
	seenIndex uint64
	seenAt    time.Time
}

func (w *logWriter) run(ctx context.Context) {
	failures := failureLog{writer: w.Writer, task: "archive the log"}
	for service.Sleep(ctx, pollInterval) {
		view, exists := w.options.GetView()
		if !exists || w.lag.getAge() < getDelay(view) {
			continue
		}
		if failures.recordResult(w.extendArchive(ctx, view, getDelay(view))) || w.isSnapshotNeeded.Load() {
			service.Sleep(ctx, retryInterval)
		}
	}
	if view, exists := w.options.GetView(); exists {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ShutdownTimeout)
		defer cancel()
		failures.recordResult(w.extendArchive(ctx, view, 0))
	}
}

func getDelay(view View) time.Duration {
	if view.Rank == 0 {
		return leaderDelay
	}
	return followerDelay
}

// extendArchive writes at most one segment, unless the archive has every entry that is older than delay.
func (w *logWriter) extendArchive(ctx context.Context, view View, delay time.Duration) error {
	cluster := w.root.selectCluster(w.options.GenesisHash, view.ClusterID)
	current := w.written
	w.written = head{}
	if view.Rank != 0 || current.Last.Index == 0 || w.writtenClusterID != view.ClusterID {
		var err error
		if current, err = w.findHead(ctx, cluster, view); err != nil || w.isSnapshotNeeded.Load() {
			return err
		}
		w.recordHead(current, view)
		if current.Last.Index != w.seenIndex {
			w.seenIndex, w.seenAt = current.Last.Index, time.Now()
		}
		if w.lag.getAge() < delay {
			return nil
		}
		if delay == followerDelay && current.HasBacklog && time.Since(w.seenAt) < backlogDelay {
			service.Sleep(ctx, retryInterval)
			return nil
		}
	}
	if current.Last.Index >= view.Position.Index {
		w.recordHead(current, view)
		return nil
	}
	next, err := writeSegment(ctx, cluster, view, current)
	if err != nil {
		return err
	}
	w.recordHead(next, view)
	w.seenIndex, w.seenAt = next.Last.Index, time.Time{}
	if view.Rank == 0 {
		w.written, w.writtenClusterID = next, view.ClusterID
	}
	return nil
}

// recordHead confirms no entry that the voter has yet to apply, because it has not compared that one.
func (w *logWriter) recordHead(current head, view View) {
	w.lag.recordArchived(min(current.Last.Index, view.Position.Index))
	w.logSize.Store(current.LogSize)
}

// findHead returns a head that the voter's log continues, or one that is ahead of its state. If there is none, it
// sets isSnapshotNeeded.
func (w *logWriter) findHead(ctx context.Context, cluster clusterStore, view View) (head, error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	current, err := cluster.readHead(ctx)
	if err != nil && !errors.Is(err, record.ErrDamaged) {
		return head{}, err
	}
	if lastIndex, _ := view.Log.LastIndex(); view.Rank == 0 && current.Last.Index > lastIndex {
		return head{}, fmt.Errorf("the archive ends at entry %d, but the leader's log ends at entry %d: "+
			"the cluster may have been rolled back", current.Last.Index, lastIndex)
	}
	own, isInLog := findEntry(view.Log, current.Last.Index)
	if current.Last.Index > view.Position.Index || (isInLog && !own.conflictsWith(current.Last)) {
		w.isSnapshotNeeded.Store(false)
		return current, nil
	}
	if isInLog && !w.isSnapshotNeeded.Load() {
		w.failureCount.Add(1)
		w.options.Logger.Error("the archive has another history, and continues from a new snapshot",
			"index", current.Last.Index)
	}
	snapshots, _, err := cluster.listDirectory(ctx, snapshotDirectory)
	if err != nil {
		return head{}, err
	}
	if len(snapshots) > 0 {
		newest := snapshots[len(snapshots)-1]
		own, isInLog := findEntry(view.Log, newest.lastIndex)
		if newest.lastIndex >= current.Last.Index && isInLog && own.Term == newest.term {
			w.isSnapshotNeeded.Store(false)
			current.Last, current.HasBacklog = own, false
			return current, cluster.putSegment(ctx, headKey, current, nil)
		}
	}
	w.isSnapshotNeeded.Store(true)
	return head{}, nil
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

func writeSegment(ctx context.Context, cluster clusterStore, view View, previous head) (head, error) {
	entries, err := view.Log.Entries(previous.Last.Index+1, view.Position.Index+1, maxSegmentSize)
	if err != nil {
		return head{}, err
	}
	next := head{Last: identifyEntry(entries[len(entries)-1]), LogSize: previous.LogSize}
	for _, entry := range entries {
		next.LogSize += int64(len(entry.GetData()))
	}
	next.HasBacklog = next.Last.Index < view.Position.Index
	header := next
	header.Previous = previous.Last
	if !header.HasBacklog {
		header.StateHash, header.Certificate = view.Position.StateHash, view.Certificate
	}
	ctx, cancel := context.WithTimeout(ctx, getUploadTimeout(next.LogSize-previous.LogSize))
	defer cancel()
	if err := cluster.putSegment(ctx, formatSegmentKey(previous.Last.Index+1, next.Last), header, entries); err != nil {
		return head{}, err
	}
	return next, cluster.putSegment(ctx, headKey, next, nil)
}
