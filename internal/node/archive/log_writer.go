package archive

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"arbiter/internal/platform/service"
)

const (
	pollInterval = 25 * time.Millisecond
	// The leader writes an entry once it is leaderDelay old, and every other voter does if it is still absent after
	// followerDelay. So the archive waits for no election, and for no leader that can't reach the store.
	leaderDelay   = 175 * time.Millisecond
	followerDelay = 500 * time.Millisecond
	// backlogDelay is how long a follower leaves the next segment to a writer with a backlog. If the store's bandwidth
	// is the limit, a second copy would only slow that writer. It is multiplied by the rank, because two followers can
	// yield to each other.
	backlogDelay  = 3 * time.Second
	retryInterval = 250 * time.Millisecond
	// A leader reports a rollback once the archive has been ahead of it for rollbackDelay. A deposed leader is behind
	// too, until it steps down.
	rollbackDelay = 10 * time.Second
	// A segment holds what the last upload would have moved in targetUploadDuration, within these limits, or one entry.
	// An S3 client uploads the parts of a larger one concurrently, and it still becomes visible at once, so no crash
	// leaves a gap. See journal/archive.md.
	minSegmentSize       = 16 << 20
	maxSegmentSize       = 96 << 20
	maxSegmentPartCount  = 12
	targetUploadDuration = time.Second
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
	// heads holds the newest head that is still to be written.
	heads chan headUpdate
	own   ownSegments
	// uploadRate is that of the last segment in bytes a second, or 0 if its upload has failed.
	uploadRate float64
	// hasBacklog is set if the last pass has written a segment, and the next is due at once.
	hasBacklog bool
	// behindSince is zero unless the last pass has returned errRolledBack.
	behindSince time.Time
	// knownHeadTimes identify the last heads that this voter has queued or read, by their WrittenAt.
	knownHeadTimes []time.Time
	// otherBacklogAt is when the last head of another writer was first read, or zero if that had no backlog.
	otherBacklogAt time.Time
}

type headUpdate struct {
	cluster clusterStore
	head    head
}

func (w *logWriter) run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { w.writeHeads(context.WithoutCancel(ctx)) })
	defer group.Wait()
	defer close(w.heads)
	failures := failureLog{writer: w.Writer, task: "archive the log"}
	for (w.hasBacklog && ctx.Err() == nil) || service.Sleep(ctx, pollInterval) {
		w.hasBacklog = false
		view, exists := w.options.GetView()
		if !exists || w.lag.getAge() < getDelay(view) {
			continue
		}
		err := w.extendArchive(ctx, view, getDelay(view))
		hasFailed := w.isRollbackUnconfirmed(err) || failures.recordResult(err)
		if hasFailed || (w.isSnapshotNeeded.Load() && !w.hasBacklog) {
			service.Sleep(ctx, retryInterval)
		}
	}
	if view, exists := w.options.GetView(); exists {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), ShutdownTimeout)
		defer cancel()
		if err := w.extendArchive(ctx, view, 0); !w.isRollbackUnconfirmed(err) {
			failures.recordResult(err)
		}
	}
}

func (w *logWriter) isRollbackUnconfirmed(err error) bool {
	if !errors.Is(err, errRolledBack) {
		w.behindSince = time.Time{}
		return false
	}
	if w.behindSince.IsZero() {
		w.behindSince = time.Now()
	}
	return time.Since(w.behindSince) < rollbackDelay
}

// writeHeads runs beside the segments, because a store can make the writers of one key wait for each other.
func (w *logWriter) writeHeads(ctx context.Context) {
	failures := failureLog{writer: w.Writer, task: "update the archive's head"}
	for update := range w.heads {
		ctx, cancel := context.WithTimeout(ctx, requestTimeout)
		failures.recordResult(update.cluster.putSegment(ctx, headKey, update.head, nil))
		cancel()
	}
}

func (w *logWriter) queueHead(cluster clusterStore, next head) {
	next.WrittenAt = time.Now()
	w.rememberHead(next)
	select {
	case <-w.heads:
	default:
	}
	w.heads <- headUpdate{cluster, next}
}

func (w *logWriter) rememberHead(known head) {
	const maxCount = 16
	w.knownHeadTimes = append(w.knownHeadTimes[max(0, len(w.knownHeadTimes)-maxCount+1):], known.WrittenAt)
}

// observeHead notices another writer, also one that is behind this voter's own segments.
func (w *logWriter) observeHead(stored head) {
	if slices.ContainsFunc(w.knownHeadTimes, stored.WrittenAt.Equal) {
		return
	}
	w.rememberHead(stored)
	if w.otherBacklogAt = (time.Time{}); stored.HasBacklog {
		w.otherBacklogAt = time.Now()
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
	if w.own.clusterID != view.ClusterID {
		w.own = ownSegments{clusterID: view.ClusterID}
	}
	current, isStored, err := w.findEnd(ctx, cluster, view)
	if err != nil {
		return err
	}
	if w.isSnapshotNeeded.Load() {
		return w.extendUploadedSnapshot(ctx, cluster, view)
	}
	w.recordHead(current, view)
	switch {
	case w.lag.getAge() < delay, current.Last.Index >= view.Position.Index:
		if !isStored && current.Last.Index <= view.Position.Index {
			w.queueHead(cluster, current)
		}
		return nil
	case delay == followerDelay && time.Since(w.otherBacklogAt) < time.Duration(view.Rank)*backlogDelay:
		service.Sleep(ctx, retryInterval)
		return nil
	}
	if err := w.writeSegment(ctx, cluster, view, current); err != nil {
		return err
	}
	w.own.base = entryID{}
	w.queueHead(cluster, w.own.last)
	w.recordHead(w.own.last, view)
	return nil
}

// extendUploadedSnapshot writes a segment after the snapshot that this voter is uploading. Afterwards the log could be
// compacted faster than it is copied, and each snapshot would need the next.
func (w *logWriter) extendUploadedSnapshot(ctx context.Context, cluster clusterStore, view View) error {
	snapshot := w.uploadedSnapshot.Load()
	if snapshot == nil || snapshot.clusterID != view.ClusterID {
		return nil
	}
	if w.own.base != snapshot.last {
		w.own.base, w.own.last, w.own.lastKey = snapshot.last, head{Last: snapshot.last, LogSize: w.logSize.Load()}, ""
	}
	if w.own.last.Last.Index >= view.Position.Index {
		return nil
	}
	return w.writeSegment(ctx, cluster, view, w.own.last)
}

// recordHead confirms no entry that the voter has yet to apply, because it has not compared that one.
func (w *logWriter) recordHead(current head, view View) {
	w.lag.recordArchived(min(current.Last.Index, view.Position.Index))
	w.logSize.Store(current.LogSize)
}

func (w *logWriter) writeSegment(ctx context.Context, cluster clusterStore, view View, previous head) error {
	start := time.Now()
	sizeLimit := min(max(uint64(w.uploadRate*targetUploadDuration.Seconds()), minSegmentSize), maxSegmentSize)
	w.uploadRate = 0
	entries, err := view.Log.Entries(previous.Last.Index+1, view.Position.Index+1, sizeLimit)
	if err != nil {
		return err
	}
	next := head{Last: identifyEntry(entries[len(entries)-1]), LogSize: previous.LogSize}
	for _, entry := range entries {
		next.LogSize += int64(len(entry.GetData()))
	}
	size, isPartial := next.LogSize-previous.LogSize, next.Last.Index < view.Position.Index
	next.HasBacklog = isPartial || size > minSegmentSize
	header := next
	header.Previous = previous.Last
	if !isPartial {
		header.StateHash, header.Certificate = view.Position.StateHash, view.Certificate
	}
	ctx, cancel := context.WithTimeout(ctx, getUploadTimeout(size))
	defer cancel()
	key := formatSegmentKey(previous.Last.Index+1, next.Last)
	if err := cluster.putSegment(ctx, key, header, entries); err != nil {
		return err
	}
	w.own.last, w.own.lastKey = next, key
	w.uploadRate, w.hasBacklog = float64(size)/max(time.Since(start), time.Millisecond).Seconds(), next.HasBacklog
	return nil
}
