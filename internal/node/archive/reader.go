package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/record"
	"arbiter/protocol"
)

// ReadOptions select one cluster's history.
type ReadOptions struct {
	URL         string
	GenesisHash protocol.Hash
	// ClusterID may be zero if a restore has replaced every cluster in the archive but one.
	ClusterID protocol.Hash
	// UntilIndex, if not 0, is the last entry to read.
	UntilIndex uint64
}

// Report describes what has been read.
type Report struct {
	ClusterID     protocol.Hash `json:"clusterId"`
	SnapshotIndex uint64        `json:"snapshotIndex"`
	// Last is the position of the restored state.
	Last storage.Position `json:"last"`
	// LastWrittenAt is when the last entry was archived, by the clock of its writer or of the store.
	LastWrittenAt time.Time `json:"lastWrittenAt"`
	// OmittedEntryCount entries follow ReadOptions.UntilIndex in the archive.
	OmittedEntryCount uint64 `json:"omittedEntryCount,omitzero"`
	// DamagedObjects were skipped, because others have their content. A missing head is among them.
	DamagedObjects []string `json:"damagedObjects,omitempty"`
	// DivergedSegments have a state hash that a later segment contradicts. Their entries were applied.
	DivergedSegments []string `json:"divergedSegments,omitempty"`
	// Certificate is the last one that a segment has, unverified, or zero.
	Certificate protocol.Root `json:"-"`
}

// IsEndConfirmed reports whether the loss of the last segments would have been an error.
func (r *Report) IsEndConfirmed() bool { return !slices.Contains(r.DamagedObjects, headKey) }

// LoadSnapshotFunc replaces the caller's state with a snapshot, and returns the machine that continues it.
type LoadSnapshotFunc func(backup io.Reader) (Machine, error)

// Read loads the newest intact snapshot, and applies the entries after it. It fails unless those are one complete
// history up to the archive's end.
func Read(ctx context.Context, options ReadOptions, load LoadSnapshotFunc) (report Report, err error) {
	root, err := openStore(ctx, options.URL, false)
	if err != nil {
		return report, err
	}
	defer root.bucket.Close()
	if options.ClusterID == (protocol.Hash{}) {
		if options.ClusterID, err = selectClusterID(ctx, root, options.GenesisHash); err != nil {
			return report, err
		}
	}
	r := &logReader{
		cluster: root.selectCluster(options.GenesisHash, options.ClusterID), untilIndex: math.MaxUint64,
		report: Report{ClusterID: options.ClusterID},
	}
	if options.UntilIndex != 0 {
		r.untilIndex = options.UntilIndex
	}
	// head is read first, so that the listings have everything that it covers.
	current, err := r.cluster.readHead(ctx)
	if errors.Is(err, record.ErrDamaged) || (err == nil && current.Last.Index == 0) {
		r.report.DamagedObjects = append(r.report.DamagedObjects, headKey)
	} else if err != nil {
		return report, err
	}
	r.endIndex = current.Last.Index
	if err := r.loadSnapshot(ctx, load); err != nil {
		return report, err
	}
	err = r.applySegments(ctx)
	return r.report, err
}

func (r *logReader) loadSnapshot(ctx context.Context, load LoadSnapshotFunc) error {
	snapshots, _, err := r.cluster.listDirectory(ctx, snapshotDirectory)
	if err != nil {
		return err
	}
	failures := fmt.Errorf("cluster %s has no intact snapshot", r.cluster.clusterID)
	if r.untilIndex != math.MaxUint64 {
		failures = fmt.Errorf("%w up to entry %d", failures, r.untilIndex)
	}
	for _, snapshot := range slices.Backward(snapshots) {
		r.endIndex = max(r.endIndex, snapshot.lastIndex)
		if snapshot.lastIndex > r.untilIndex {
			continue
		}
		err := r.readSnapshot(ctx, snapshot, load)
		if !errors.Is(err, record.ErrDamaged) {
			return err
		}
		r.report.DamagedObjects = append(r.report.DamagedObjects, snapshot.key)
		failures = errors.Join(failures, err)
	}
	return failures
}

func (r *logReader) readSnapshot(ctx context.Context, snapshot object, load LoadSnapshotFunc) error {
	content, err := r.cluster.openObject(ctx, snapshot.key)
	if err == nil {
		defer content.Close()
		r.machine, err = load(content)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", snapshot.key, err)
	}
	position := r.machine.GetPosition()
	if id := r.machine.GetClusterID(); id != r.cluster.clusterID || position.Index != snapshot.lastIndex {
		return fmt.Errorf("%w: %s holds entry %d of cluster %s", record.ErrDamaged, snapshot.key, position.Index, id)
	}
	r.report.SnapshotIndex, r.report.Last, r.report.LastWrittenAt = position.Index, position, snapshot.modifiedAt.UTC()
	r.recent = []appliedEntry{{entryID{Index: position.Index, Term: position.Term}, position.StateHash}}
	return nil
}

// selectClusterID returns the only cluster that no other has replaced. It must also have written last, because a
// replaced cluster can continue after an abandoned restore.
func selectClusterID(ctx context.Context, root store, genesisHash protocol.Hash) (protocol.Hash, error) {
	clusterIDs, err := listHashes(ctx, root.selectDirectory(genesisHash.Hex()))
	if err != nil {
		return protocol.Hash{}, err
	}
	if len(clusterIDs) == 0 {
		return protocol.Hash{}, fmt.Errorf("the archive has no cluster of genesis %s", genesisHash)
	}
	current := slices.Clone(clusterIDs)
	for _, id := range clusterIDs {
		replacedIDs, err := listHashes(ctx, root.selectCluster(genesisHash, id).selectDirectory(replacesDirectory))
		if err != nil {
			return protocol.Hash{}, err
		}
		current = slices.DeleteFunc(current, func(id protocol.Hash) bool { return slices.Contains(replacedIDs, id) })
	}
	var descriptions strings.Builder
	var latest head
	for _, id := range clusterIDs {
		last, err := root.selectCluster(genesisHash, id).readHead(ctx) // A cluster without a head shows entry 0.
		if err != nil && !errors.Is(err, record.ErrDamaged) {
			return protocol.Hash{}, err
		}
		if last.WrittenAt.After(latest.WrittenAt) {
			latest = last
		}
		fmt.Fprintf(&descriptions, "\n  %s ends at entry %d, written at %s",
			id, last.Last.Index, last.WrittenAt.Format(time.RFC3339))
	}
	if len(current) == 1 && (len(clusterIDs) == 1 || current[0] == latest.ClusterID) {
		return current[0], nil
	}
	return protocol.Hash{}, fmt.Errorf("the archive has several clusters: pass one as --cluster-id:%s", &descriptions)
}

func listHashes(ctx context.Context, directory store) (hashes []protocol.Hash, err error) {
	objects, err := directory.listObjects(ctx)
	for _, listed := range objects {
		var hash protocol.Hash
		if hash.UnmarshalText([]byte(listed.Key)) == nil {
			hashes = append(hashes, hash)
		}
	}
	return hashes, err
}
