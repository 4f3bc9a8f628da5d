package consensus

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/consensus/peers"
	"arbiter/internal/node/storage"
)

// The time for which the source of a snapshot may send nothing doubles whenever it has been exceeded.
const (
	minDownloadTimeout = 3 * time.Second
	maxDownloadTimeout = 5 * time.Minute
)

var (
	errDownloadTimeout = errors.New("the source of the snapshot has stopped sending")
	errExportTimeout   = errors.New("the receiver of the snapshot has stopped reading")
)

// ExportSnapshot writes the whole state to output.
func (n *Incarnation) ExportSnapshot(ctx context.Context, request peerapi.SnapshotRequest, output io.Writer) error {
	if request.NeedsCommit {
		if err := n.commitEmptyEntry(ctx); err != nil {
			return err
		}
		// A lagging follower needs no confirmed state, because it can be the only voter that could confirm it.
		if err := n.checkServing(); err != nil {
			return err
		}
	}
	switch {
	case n.hashes.hasHashMismatch.Load():
		return ErrHashMismatch
	case n.applier.getState().Index < request.MinIndex:
		return errCatchingUp
	}
	// Returning from the handler is what interrupts a write to a receiver that has stopped reading.
	timer := time.NewTimer(maxDownloadTimeout)
	defer timer.Stop()
	result := make(chan error, 1)
	go func() { result <- n.store.Export(timeoutWriter{output, timer}, n.dependencies.options.GenesisHash) }()
	select {
	case err := <-result:
		return err
	case <-timer.C:
		return errExportTimeout
	case <-n.ctx.Done():
		return ErrIncarnationEnded
	}
}

// timeoutWriter restarts timer with each write. An export keeps the log from compaction, so it must not stall for good.
type timeoutWriter struct {
	writer io.Writer
	timer  *time.Timer
}

func (w timeoutWriter) Write(data []byte) (int, error) {
	w.timer.Reset(maxDownloadTimeout)
	return w.writer.Write(data)
}

// downloadSnapshot passes install the source's snapshot. The peers keep their logs from that index on.
func (s *supervisor) downloadSnapshot(
	ctx context.Context, source *peers.Peer, request peerapi.SnapshotRequest, install func(storage.Snapshot) error,
) error {
	if updateRevocations := s.dependencies.options.UpdateRevocations; updateRevocations != nil {
		updateRevocations(ctx)
	}
	client, err := source.Dial()
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	snapshot, err := s.openSnapshot(ctx, client, request, func() { cancel(errDownloadTimeout) })
	if err == nil {
		s.neededIndex.Store(snapshot.Position.Index)
		if guardSnapshot := s.dependencies.options.GuardSnapshot; guardSnapshot != nil {
			snapshot = guardSnapshot(ctx, s.dependencies.directory, snapshot)
		}
		err = install(snapshot)
	}
	if err == nil {
		s.downloadTimeout = minDownloadTimeout
		return nil
	}
	s.neededIndex.Store(0)
	if errors.Is(context.Cause(ctx), errDownloadTimeout) {
		s.downloadTimeout = min(2*s.downloadTimeout, maxDownloadTimeout)
		return errDownloadTimeout
	}
	return err
}

// openSnapshot calls onTimeout if the connection, or any later read, takes longer than the download timeout.
func (s *supervisor) openSnapshot(
	ctx context.Context, client *peerapi.Client, request peerapi.SnapshotRequest, onTimeout func(),
) (storage.Snapshot, error) {
	request.MaxRuleVersion = s.dependencies.options.MaxRuleVersion
	timer := time.AfterFunc(s.downloadTimeout, onTimeout)
	reader, err := client.DownloadSnapshot(ctx, request)
	timer.Stop()
	if err != nil {
		return storage.Snapshot{}, err
	}
	snapshot, err := storage.ReadSnapshot(timeoutReader{reader, timer, s.downloadTimeout})
	if err != nil {
		return storage.Snapshot{}, err
	}
	return snapshot, s.checkOrigin(snapshot)
}

// checkOrigin refuses the state of another deployment, and of another cluster than the one this process has served.
func (s *supervisor) checkOrigin(snapshot storage.Snapshot) error {
	if expected := s.dependencies.options.GenesisHash; snapshot.GenesisHash != expected {
		return fmt.Errorf("%w: the cluster has genesis %s, but the configured genesis is %s",
			ErrMisconfigured, snapshot.GenesisHash, expected)
	}
	origin, err := membership.Decode(snapshot.Cluster)
	if err != nil {
		return err
	}
	if known := s.dependencies.publisher.getState(); known.Index != 0 {
		return checkClusterID(origin.ClusterID, known.Members)
	}
	return nil
}

// timeoutReader runs timer during each read.
type timeoutReader struct {
	reader  io.Reader
	timer   *time.Timer
	timeout time.Duration
}

func (r timeoutReader) Read(buffer []byte) (int, error) {
	r.timer.Reset(r.timeout)
	defer r.timer.Stop()
	return r.reader.Read(buffer)
}
