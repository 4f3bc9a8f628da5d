package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"gocloud.dev/gcerrors"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// snapshotCheckInterval is the time between two listings of the snapshots while the log continues the archive.
	snapshotCheckInterval = 10 * time.Second
	// A snapshot is also due once the log after the newest is larger than it and than minLogSize. That bounds the
	// replay of a restore.
	minLogSize = 256 << 20
	// keptSnapshotCount snapshots are kept, with the log after the oldest.
	keptSnapshotCount = 3
	// Each voter leaves a snapshot to those of a lower rank for minRankDelay, or for an upload at usualUploadRate.
	minRankDelay    = 5 * time.Second
	usualUploadRate = 10 << 20
	// snapshotStartTimeout is added to the timeout of a snapshot's upload.
	snapshotStartTimeout = 25 * time.Second
	pruneTimeout         = 10 * time.Minute
	// abandonedUploadAge is the age at which the temporary file of an upload is deleted.
	abandonedUploadAge = 6 * time.Hour
	// requestCount is the number of concurrent downloads or deletions.
	requestCount = 16
)

var errSlowUpload = fmt.Errorf("the store accepts less than %d bytes a second", minUploadRate)

type snapshotID struct {
	clusterID protocol.Hash
	last      entryID
}

// snapshotWriter is the goroutine that writes snapshots, and prunes the archive after each.
type snapshotWriter struct {
	*Writer
	root store
	// newest is the last snapshot that was listed, and baseLogSize is logSize at its first listing.
	newest      object
	baseLogSize int64
	// dueSince is zero while no snapshot is due. writtenAt is the time of this writer's last one.
	dueSince, writtenAt time.Time
}

func (w *snapshotWriter) run(ctx context.Context) {
	failures := failureLog{writer: w.Writer, task: "archive a snapshot"}
	var checkedAt time.Time
	// failureDelay keeps a store that refuses only large objects from causing exports without end.
	var failureDelay time.Duration
	for service.Sleep(ctx, pollInterval) {
		interval := min(snapshotCheckInterval, w.options.SnapshotInterval)
		if w.isSnapshotNeeded.Load() {
			interval = min(interval, 2*retryInterval)
		}
		view, exists := w.options.GetView()
		if !exists || time.Since(checkedAt) < max(interval, failureDelay) {
			continue
		}
		start := time.Now()
		failureDelay = 0
		if failures.recordResult(w.updateSnapshots(ctx, view)) {
			failureDelay = time.Since(start)
		}
		checkedAt = time.Now()
	}
}

func (w *snapshotWriter) updateSnapshots(ctx context.Context, view View) error {
	cluster := w.root.selectCluster(w.options.GenesisHash, view.ClusterID)
	if err := w.findNewest(ctx, cluster); err != nil {
		return err
	}
	if !w.isDue(view) {
		w.dueSince = time.Time{}
		return nil
	}
	if w.dueSince.IsZero() {
		w.dueSince = time.Now()
	}
	rankDelay := max(minRankDelay, time.Duration(w.newest.size/usualUploadRate)*time.Second)
	if time.Since(w.dueSince) < time.Duration(view.Rank)*rankDelay {
		return nil
	}
	if err := writeReplacedClusters(ctx, cluster, view); err != nil {
		return err
	}
	if err := w.writeSnapshot(ctx, cluster, view); err != nil {
		return err
	}
	w.writtenAt = time.Now()
	if err := w.findNewest(ctx, cluster); err != nil {
		return err
	}
	// A damaged snapshot must not count toward keptSnapshotCount, or a series of them would displace the intact ones.
	defect := w.unusableSnapshot.Swap(nil)
	isReplaced := defect != nil && defect.isDamaged && defect.clusterID == view.ClusterID && defect.key < w.newest.key
	if isReplaced {
		return pruneArchive(ctx, cluster, defect.object)
	}
	return pruneArchive(ctx, cluster)
}

func (w *snapshotWriter) findNewest(ctx context.Context, cluster clusterStore) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	snapshots, _, err := cluster.listDirectory(ctx, snapshotDirectory)
	if err != nil {
		return err
	}
	if len(snapshots) == 0 {
		w.newest = object{}
		return nil
	}
	if newest := snapshots[len(snapshots)-1]; newest.key != w.newest.key {
		w.newest, w.baseLogSize, w.dueSince = newest, w.logSize.Load(), time.Time{}
		w.snapshotTime.Store(&newest.modifiedAt)
	}
	if w.baseLogSize == 0 { // No head had been read.
		w.baseLogSize = w.logSize.Load()
	}
	return nil
}

func (w *snapshotWriter) isDue(view View) bool {
	defect := w.unusableSnapshot.Load()
	isUnusable := defect != nil && defect.clusterID == view.ClusterID && defect.key == w.newest.key
	if w.newest.key == "" || isUnusable || w.isSnapshotNeeded.Load() {
		return true
	}
	// writtenAt limits the effect of a store whose clock is behind.
	age := min(time.Since(w.newest.modifiedAt), time.Since(w.writtenAt))
	return view.Position.Index > w.newest.lastIndex &&
		(age >= w.options.SnapshotInterval || w.logSize.Load()-w.baseLogSize >= max(minLogSize, w.newest.size))
}

func writeReplacedClusters(ctx context.Context, cluster clusterStore, view View) error {
	ctx, cancel := context.WithTimeout(ctx, snapshotStartTimeout)
	defer cancel()
	replacedIDs, err := view.ListReplacedClusters()
	for _, id := range replacedIDs {
		err = errors.Join(err, cluster.putObject(ctx, replacesDirectory+"/"+id.Hex(), strings.NewReader("")))
	}
	return err
}

// writeSnapshot streams the state. An export keeps the voter from compacting its log, so it ends once the upload is too
// slow, even if that is blocked in a system call.
func (w *snapshotWriter) writeSnapshot(ctx context.Context, cluster clusterStore, view View) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	reader, writer := io.Pipe()
	context.AfterFunc(ctx, func() { reader.CloseWithError(context.Cause(ctx)) })
	paced := &pacedWriter{output: writer, start: time.Now()}
	paced.timer = time.AfterFunc(snapshotStartTimeout, func() { cancel(errSlowUpload) })
	defer paced.timer.Stop()
	go func() { writer.CloseWithError(view.ExportBackup(ctx, paced)) }()

	var header bytes.Buffer
	snapshot, err := storage.ReadSnapshotHeader(io.TeeReader(reader, &header))
	if err == nil {
		// No later segment could correct the snapshot of a diverged state.
		err = view.WaitForConfirmation(ctx, snapshot.Position.Index)
	}
	if err == nil {
		last := entryID{Index: snapshot.Position.Index, Term: snapshot.Position.Term}
		w.uploadedSnapshot.Store(&snapshotID{view.ClusterID, last})
		defer w.uploadedSnapshot.Store(nil)
		err = cluster.putObject(ctx, formatSnapshotKey(last.Index, last.Term), io.MultiReader(&header, reader))
	}
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// pacedWriter lets timer fire once output has accepted less than minUploadRate on average, or has stalled.
type pacedWriter struct {
	output io.Writer
	start  time.Time
	size   int64
	timer  *time.Timer
}

func (w *pacedWriter) Write(data []byte) (int, error) {
	// An S3 client buffers this much before it blocks.
	const bufferSize = 64 << 20
	w.size += int64(len(data))
	remaining := min(getUploadTimeout(w.size)-time.Since(w.start), getUploadTimeout(bufferSize))
	w.timer.Reset(snapshotStartTimeout + remaining)
	return w.output.Write(data)
}

// pruneArchive deletes the older snapshots before the segments, so that each remaining snapshot has its log.
func pruneArchive(ctx context.Context, cluster clusterStore, damaged ...object) error {
	ctx, cancel := context.WithTimeout(ctx, pruneTimeout)
	defer cancel()
	if err := deleteObjects(ctx, cluster, damaged); err != nil {
		return err
	}
	snapshots, uploads, err := cluster.listDirectory(ctx, snapshotDirectory)
	if err != nil || len(snapshots) == 0 {
		return err
	}
	prunedCount := max(0, len(snapshots)-keptSnapshotCount)
	if err := deleteObjects(ctx, cluster, snapshots[:prunedCount]); err != nil {
		return err
	}
	segments, segmentUploads, err := cluster.listDirectory(ctx, logDirectory)
	if err != nil {
		return err
	}
	oldest := snapshots[prunedCount]
	segments = slices.DeleteFunc(segments, func(o object) bool { return o.lastIndex > oldest.lastIndex })
	uploads = slices.DeleteFunc(append(uploads, segmentUploads...), func(o object) bool {
		return !strings.HasSuffix(o.key, ".tmp") || time.Since(o.modifiedAt) < abandonedUploadAge
	})
	return deleteObjects(ctx, cluster, append(segments, uploads...))
}

func deleteObjects(ctx context.Context, cluster clusterStore, objects []object) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(requestCount)
	for _, deleted := range objects {
		group.Go(func() error {
			// Another voter may prune at the same time.
			if err := cluster.bucket.Delete(ctx, cluster.prefix+deleted.key); gcerrors.Code(err) != gcerrors.NotFound {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}
