package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// DefaultSnapshotInterval is the longest time between two snapshots of a changing state.
const DefaultSnapshotInterval = time.Hour

// Log is the Raft log of a voter.
type Log interface {
	LastIndex() (uint64, error)
	Term(index uint64) (uint64, error)
	Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error)
}

// View is a voter's committed state at one instant.
type View struct {
	ClusterID protocol.Hash
	Position  storage.Position
	// Certificate is that of a root in this state, or zero.
	Certificate protocol.Root
	// Rank is 0 on the leader, and numbers the other voters from 1.
	Rank int
	Log  Log
	// ExportBackup writes the current state as `arbiter backup` saves it.
	ExportBackup func(context.Context, io.Writer) error
	// WaitForConfirmation returns once a majority has had this voter's state hash at index or later.
	WaitForConfirmation func(ctx context.Context, index uint64) error
	// ListReplacedClusters returns the clusters that a restore has replaced with this one.
	ListReplacedClusters func() ([]protocol.Hash, error)
}

// Options configures a Writer.
type Options struct {
	URL         string
	GenesisHash protocol.Hash
	// SnapshotInterval defaults to DefaultSnapshotInterval.
	SnapshotInterval time.Duration
	// GetView returns false while the replica is no voter, or has no state that a majority has confirmed.
	GetView func() (View, bool)
	Logger  *slog.Logger
}

// Writer keeps the archive current. Nothing waits for it.
type Writer struct {
	options Options
	lag     lagTracker
	// isSnapshotNeeded is set while this voter's log does not continue the archive.
	isSnapshotNeeded atomic.Bool
	// uploadedSnapshot is nil unless this voter is uploading one.
	uploadedSnapshot atomic.Pointer[snapshotID]
	// unusableSnapshot is nil, or the last snapshot from which a restore could not reach the archive's end.
	unusableSnapshot atomic.Pointer[snapshotDefect]
	// logSize is that of the last known head.
	logSize atomic.Int64
	// snapshotTime is when the newest snapshot was written, or the start of the process until one is known.
	snapshotTime atomic.Pointer[time.Time]
	failureCount atomic.Uint64
}

// NewWriter sends no request.
func NewWriter(options Options) *Writer {
	options.SnapshotInterval = cmp.Or(options.SnapshotInterval, DefaultSnapshotInterval)
	w := &Writer{options: options}
	w.snapshotTime.Store(new(time.Now()))
	return w
}

// GetArchivedIndex returns the last entry that this voter has seen in the archive.
func (w *Writer) GetArchivedIndex() uint64 { return w.lag.getArchivedIndex() }

// RegisterMetrics exposes the writer's state as arbiter_archive_* metrics.
func (w *Writer) RegisterMetrics(registry prometheus.Registerer) {
	addGauge := func(name, help string, read func() float64) {
		options := prometheus.GaugeOpts{Name: "arbiter_archive_" + name, Help: help}
		registry.MustRegister(prometheus.NewGaugeFunc(options, read))
	}
	addGauge("age_seconds", "Age of the oldest applied entry that this voter has not seen in the archive, or 0.",
		func() float64 { return w.lag.getAge().Seconds() })
	addGauge("index", "Last log entry that this voter has seen in the archive.",
		func() float64 { return float64(w.GetArchivedIndex()) })
	addGauge("snapshot_age_seconds", "Age of the archive's newest snapshot.",
		func() float64 { return time.Since(*w.snapshotTime.Load()).Seconds() })
	registry.MustRegister(prometheus.NewCounterFunc(
		prometheus.CounterOpts{Name: "arbiter_archive_failures_total", Help: "Failed attempts to update the archive."},
		func() float64 { return float64(w.failureCount.Load()) }))
}

// Run returns when ctx ends, after a last attempt to archive the applied entries. No failure of the store ends it.
func (w *Writer) Run(ctx context.Context) {
	var group sync.WaitGroup
	group.Go(func() { w.sampleState(ctx) })
	var root store
	failures := failureLog{writer: w, task: "open archive_url"}
	for {
		var err error
		if root, err = openStore(ctx, w.options.URL, true); !failures.recordResult(err) {
			break
		}
		if !service.Sleep(ctx, time.Second) {
			group.Wait()
			return
		}
	}
	group.Go(func() { (&logWriter{Writer: w, root: root, heads: make(chan headUpdate, 1)}).run(ctx) })
	group.Go(func() { (&snapshotWriter{Writer: w, root: root}).run(ctx) })
	group.Go(func() { (&verifier{Writer: w, root: root}).run(ctx) })
	group.Wait()
	_ = root.bucket.Close() // Every write has ended.
}

func (w *Writer) sampleState(ctx context.Context) {
	var clusterID protocol.Hash
	for service.Sleep(ctx, pollInterval) {
		view, exists := w.options.GetView()
		if !exists {
			w.lag.reset() // A replica that can't write has its own alert.
			continue
		}
		if view.ClusterID != clusterID {
			clusterID = view.ClusterID
			w.lag.reset()
		}
		w.lag.recordApplied(view.Position.Index)
	}
}

// failureLog counts the failures of one task, and logs one a minute.
type failureLog struct {
	writer *Writer
	task   string
	// loggedAt is zero while the task succeeds.
	loggedAt time.Time
}

func (f *failureLog) recordResult(err error) (hasFailed bool) {
	logger := f.writer.options.Logger
	switch {
	case errors.Is(err, context.Canceled):
	case err != nil:
		f.writer.failureCount.Add(1)
		if time.Since(f.loggedAt) >= time.Minute {
			f.loggedAt = time.Now()
			logger.Warn(fmt.Sprintf("cannot %s, and retrying", f.task), "error", err)
		}
	case !f.loggedAt.IsZero():
		f.loggedAt = time.Time{}
		logger.Info(fmt.Sprintf("can %s again", f.task))
	}
	return err != nil
}
