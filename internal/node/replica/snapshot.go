package replica

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
	"arbiter/internal/platform/pki"
	"arbiter/internal/platform/transport"
)

// downloadIdleTimeout is how long a donor may send nothing before another is tried.
const downloadIdleTimeout = 3 * time.Second

var (
	snapshotMethod = transport.Method[snapshotRequest, struct{}]{Name: "/arbiter.Peer/Snapshot", Role: pki.RoleReplica}

	errNoDonor = errors.New("no peer is ready")
)

type snapshotRequest struct {
	// NeedsCommit makes the sender commit a new entry first.
	NeedsCommit bool `json:"needsCommit"`
	// MinIndex is the lowest acceptable position.
	MinIndex uint64 `json:"minIndex"`
}

func (r *Replica) sendSnapshot(request snapshotRequest, stream transport.Stream) error {
	s, err := r.getSession()
	if err != nil {
		return err
	}
	if request.NeedsCommit {
		encode := func(id requestID) ([]byte, error) { return (&entry{id: id}).encode(), nil }
		if err := s.proposals.commit(stream.Context(), raftpb.EntryNormal, encode); err != nil {
			return err
		}
	}
	switch {
	case s.hashes.isDisputed.Load():
		return errDisputed
	case s.applied.Load().Index < request.MinIndex:
		return errCatchingUp
	}
	// Returning from the handler is what interrupts a write to a receiver that has stopped reading.
	result := make(chan error, 1)
	go func() { result <- s.store.Export(transport.NewByteStream(stream), r.Domain().GenesisHash) }()
	select {
	case err := <-result:
		return err
	case <-s.ctx.Done():
		return errSessionEnded
	}
}

// downloadFromMajority passes install the snapshot of the first ready peer that can commit an entry.
func (r *Replica) downloadFromMajority(ctx context.Context, install func(storage.Snapshot) error) error {
	err := errNoDonor
	for _, donor := range r.peers.list() {
		if !r.peers.isReady(donor.id) {
			continue
		}
		if err = donor.download(ctx, snapshotRequest{NeedsCommit: true}, install); err == nil {
			return nil
		}
		err = fmt.Errorf("%s: %w", donor.name, err)
	}
	return err
}

func (p *peer) download(ctx context.Context, request snapshotRequest, install func(storage.Snapshot) error) error {
	connection, err := p.dial()
	if err != nil {
		return err
	}
	defer connection.Close()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := snapshotMethod.Open(ctx, connection, request)
	if err != nil {
		return err
	}
	snapshot, err := storage.ReadSnapshot(timeoutReader{transport.NewByteStream(stream), cancel})
	if err != nil {
		return err
	}
	if err := p.replica.checkOrigin(snapshot); err != nil {
		return err
	}
	return install(snapshot)
}

// checkOrigin refuses the state of another deployment, and of another cluster than the one this process has served.
func (r *Replica) checkOrigin(snapshot storage.Snapshot) error {
	if expected := r.Domain().GenesisHash; snapshot.GenesisHash != expected {
		return fmt.Errorf("%w: the cluster has genesis %s, but the configured genesis is %s", errMisconfigured, snapshot.GenesisHash, expected)
	}
	origin, err := decodeCluster(snapshot.Cluster)
	if known := r.published.Load(); err == nil && known.Index != 0 && origin.ID != known.cluster.ID {
		return fmt.Errorf("the snapshot is of cluster %s, expected %s", origin.ID, known.cluster.ID)
	}
	return err
}

// timeoutReader calls cancel if one read takes longer than downloadIdleTimeout.
type timeoutReader struct {
	reader io.Reader
	cancel func()
}

func (r timeoutReader) Read(buffer []byte) (int, error) {
	defer time.AfterFunc(downloadIdleTimeout, r.cancel).Stop()
	return r.reader.Read(buffer)
}
