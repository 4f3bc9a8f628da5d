package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"gocloud.dev/gcerrors"

	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/record"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// verificationInterval is the time between two passes on the leader. Each rank adds it once more.
	verificationInterval = time.Minute
	// verificationRate limits the bytes that are read back each second, so that the uploads keep the store's bandwidth.
	verificationRate = 10 << 20
)

// snapshotDefect means that a restore from the snapshot would not reach the archive's end.
type snapshotDefect struct {
	object
	clusterID protocol.Hash
	// isDamaged is false if the defect is in the log after the snapshot.
	isDamaged bool
}

// verifier is the goroutine that checks what a restore needs: the newest snapshot and the segments after it. Every
// voter looks for gaps, and the leader also reads each object back once. A defect makes a snapshot due.
type verifier struct {
	*Writer
	root store
	// snapshot of clusterID has been read back, and so have the segments after it up to segmentKey.
	clusterID  protocol.Hash
	snapshot   object
	segmentKey string
}

func (v *verifier) run(ctx context.Context) {
	failures := failureLog{writer: v.Writer, task: "verify the archive"}
	for passCount := 1; service.Sleep(ctx, verificationInterval); passCount++ {
		if view, exists := v.options.GetView(); exists && passCount%(1+view.Rank) == 0 {
			failures.recordResult(v.verifyArchive(ctx, view))
		}
	}
}

func (v *verifier) verifyArchive(ctx context.Context, view View) error {
	cluster := v.root.selectCluster(v.options.GenesisHash, view.ClusterID)
	archivedIndex := v.GetArchivedIndex() // The listings that follow cover it.
	// The snapshots are listed last, because a newer one permits the deletion of segments.
	segments, _, err := cluster.listDirectory(ctx, logDirectory)
	if err != nil {
		return err
	}
	snapshots, _, err := cluster.listDirectory(ctx, snapshotDirectory)
	if err != nil || len(snapshots) == 0 {
		return err
	}
	// An archive that is ahead can hold the history that a rollback has lost, which no snapshot may interrupt.
	current, _ := v.options.GetView()
	isAhead := func(listed object) bool { return listed.lastIndex > current.Position.Index }
	isReadBack := view.Rank == 0 && !slices.ContainsFunc(slices.Concat(segments, snapshots), isAhead)
	defect := snapshotDefect{object: snapshots[len(snapshots)-1], clusterID: view.ClusterID}
	err = findGap(defect.lastIndex, segments, archivedIndex)
	if err == nil && isReadBack {
		err = v.readSnapshot(ctx, cluster, defect.object)
		if defect.isDamaged = errors.Is(err, record.ErrDamaged); err == nil {
			err = v.readSegments(ctx, cluster, view.Log, segments)
		}
	}
	switch {
	case errors.Is(err, record.ErrDamaged), errors.Is(err, ErrGap), errors.Is(err, ErrFork):
		v.unusableSnapshot.Store(&defect)
		return fmt.Errorf("%w, so a new snapshot is due", err)
	case gcerrors.Code(err) == gcerrors.NotFound:
		return nil // It has been pruned, or the next pass finds the gap.
	}
	return err
}

// findGap returns an error unless segments have the entries after snapshotIndex up to endIndex.
func findGap(snapshotIndex uint64, segments []object, endIndex uint64) error {
	lastIndex := snapshotIndex
	for _, listed := range segments {
		if listed.firstIndex <= lastIndex+1 {
			lastIndex = max(lastIndex, listed.lastIndex)
		}
	}
	if lastIndex < endIndex {
		return fmt.Errorf("%w: the store has lost entry %d", ErrGap, lastIndex+1)
	}
	return nil
}

func (v *verifier) readSnapshot(ctx context.Context, cluster clusterStore, listed object) error {
	if v.clusterID == cluster.clusterID && v.snapshot.key == listed.key {
		return nil
	}
	content, err := cluster.openObject(ctx, listed.key)
	if err == nil {
		defer content.Close()
		_, _, err = storage.ReadBackup(throttledReader{ctx, content}, func(_, _ []byte) {})
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", listed.key, err)
	}
	v.clusterID, v.snapshot, v.segmentKey = cluster.clusterID, listed, ""
	return nil
}

// readSegments also compares each entry with log, unless that has been compacted. It returns after
// verificationInterval, because a newer snapshot can have made the other segments unnecessary.
func (v *verifier) readSegments(ctx context.Context, cluster clusterStore, log Log, segments []object) error {
	start := time.Now()
	for _, listed := range segments {
		if listed.lastIndex <= v.snapshot.lastIndex || listed.key <= v.segmentKey {
			continue
		}
		stored := segment{object: listed}
		if err := stored.download(ctx, cluster); err != nil {
			return fmt.Errorf("read %s: %w", listed.key, err)
		}
		for _, entry := range stored.entries {
			if own, isInLog := findEntry(log, entry.GetIndex()); isInLog && own.conflictsWith(identifyEntry(entry)) {
				return fmt.Errorf("%w: %s differs from this voter's log at entry %d", ErrFork, listed.key, own.Index)
			}
		}
		v.segmentKey = listed.key
		if !throttleRead(ctx, listed.size) || time.Since(start) >= verificationInterval {
			break
		}
	}
	return nil
}

// throttleRead waits for the time that size bytes take at verificationRate. It returns false if ctx ends first.
func throttleRead(ctx context.Context, size int64) bool {
	return service.Sleep(ctx, time.Duration(size)*time.Second/verificationRate)
}

type throttledReader struct {
	ctx   context.Context
	input io.Reader
}

func (r throttledReader) Read(buffer []byte) (int, error) {
	size, err := r.input.Read(buffer)
	if !throttleRead(r.ctx, int64(size)) {
		return size, r.ctx.Err()
	}
	return size, err
}
