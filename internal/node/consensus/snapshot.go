package consensus

import (
	"cmp"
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
	return n.runExport(ctx, request, output, func(timed io.Writer) error {
		return n.store.Export(timed, n.dependencies.options.GenesisHash)
	})
}

// exportPatch sends the pairs that the other end of stream lacks.
func (n *Incarnation) exportPatch(
	ctx context.Context, request peerapi.SnapshotRequest, stream io.ReadWriteCloser,
) error {
	return n.runExport(ctx, request, stream, func(timed io.Writer) error {
		return n.store.ServePatch(combinedStream{stream, timed, stream}, n.dependencies.options.GenesisHash)
	})
}

// combinedStream replaces one direction of a stream.
type combinedStream struct {
	io.Reader
	io.Writer
	io.Closer
}

// runExport calls export once the state satisfies request. It gives up when export has stopped writing to output.
func (n *Incarnation) runExport(
	ctx context.Context, request peerapi.SnapshotRequest, output io.Writer, export func(timed io.Writer) error,
) error {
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
	go func() { result <- export(timeoutWriter{output, timer}) }()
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

// download is one attempt to stage a peer's snapshot.
type download struct {
	*supervisor
	client  *peerapi.Client
	request peerapi.SnapshotRequest
	// reason is why the member needs the snapshot.
	reason error
	// timer runs while the attempt waits for the source.
	timer *time.Timer
}

// downloadSnapshot stages the source's snapshot. The peers keep their logs from its index on.
func (s *supervisor) downloadSnapshot(
	ctx context.Context, source *peers.Peer, request peerapi.SnapshotRequest, reason error,
) (*storage.Staging, error) {
	d := s.dependencies
	if d.options.UpdateRevocations != nil {
		d.options.UpdateRevocations(ctx)
	}
	client, err := source.Dial()
	if err != nil {
		return nil, err
	}
	defer client.Close()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(s.downloadTimeout, func() { cancel(errDownloadTimeout) })
	defer timer.Stop()
	request.MaxRuleVersion = d.options.MaxRuleVersion
	attempt := download{supervisor: s, client: client, request: request, reason: reason, timer: timer}
	staging, err := attempt.stagePatch(ctx)
	if peerapi.IsUnsupported(err) {
		staging, err = attempt.stageWholeSnapshot(ctx)
	}
	if err == nil {
		if err = s.checkStaging(ctx, staging); err == nil {
			s.downloadTimeout = minDownloadTimeout
			return staging, nil
		}
	}
	s.neededIndex.Store(0)
	if errors.Is(context.Cause(ctx), errDownloadTimeout) {
		s.downloadTimeout = min(2*s.downloadTimeout, maxDownloadTimeout)
		return nil, errDownloadTimeout
	}
	return nil, err
}

func (d download) stagePatch(ctx context.Context) (*storage.Staging, error) {
	stream, err := d.client.DownloadPatch(ctx, d.request)
	if err != nil {
		return nil, err
	}
	input := timeoutReader{stream, d.timer, d.downloadTimeout}
	header, err := d.acceptHeader(storage.ReadSnapshotHeader(input))
	if err != nil {
		return nil, err
	}
	return d.dependencies.directory.StagePatch(ctx, header, combinedStream{input, stream, stream})
}

// stageWholeSnapshot is stagePatch for a source whose release sends no patches.
func (d download) stageWholeSnapshot(ctx context.Context) (*storage.Staging, error) {
	d.timer.Reset(d.downloadTimeout)
	input, err := d.client.DownloadSnapshot(ctx, d.request)
	if err != nil {
		return nil, err
	}
	snapshot, err := d.acceptHeader(storage.ReadSnapshot(timeoutReader{input, d.timer, d.downloadTimeout}))
	if err != nil {
		return nil, err
	}
	return d.dependencies.directory.StageSnapshot(snapshot)
}

// acceptHeader takes the results of reading a snapshot's header, and announces the download.
func (d download) acceptHeader(snapshot storage.Snapshot, err error) (storage.Snapshot, error) {
	if err == nil {
		err = d.checkOrigin(snapshot)
	}
	if err == nil {
		d.neededIndex.Store(snapshot.Position.Index)
		d.reportOutage(fmt.Errorf("%w; downloading the state from a peer", d.reason))
	}
	return snapshot, err
}

// checkStaging applies Options.CheckSnapshot, and closes staging if that refuses it.
func (s *supervisor) checkStaging(ctx context.Context, staging *storage.Staging) (err error) {
	d := s.dependencies
	if d.options.CheckSnapshot == nil {
		return nil
	}
	readErr := storage.Catch(func() { err = d.options.CheckSnapshot(ctx, d.directory, staging.GetSnapshot()) })
	if err = cmp.Or(readErr, err); err != nil {
		return errors.Join(err, staging.Close())
	}
	return nil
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
