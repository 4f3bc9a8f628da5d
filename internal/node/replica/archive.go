package replica

import (
	"cmp"
	"context"
	"encoding/json"
	"io"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/archive"
	"arbiter/internal/node/consensus"
	"arbiter/internal/node/consensus/peerapi"
	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/node/storage/record"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// GetArchiveView is archive.Options.GetView.
func (r *Replica) GetArchiveView() (archive.View, bool) {
	current, err := r.host.GetServingIncarnation()
	if err != nil {
		return archive.View{}, false
	}
	certificate := r.roots.GetLastCertificate()
	state := current.GetState()
	if !state.Members.IsVoter(r.host.GetID()) {
		return archive.View{}, false
	}
	view := archive.View{
		ClusterID: state.Members.ClusterID, Position: state.Position,
		Log: openLog{current.GetStore().Log, current.GetStore()},
		ExportBackup: func(ctx context.Context, output io.Writer) error {
			return r.exportBackup(ctx, current, peerapi.SnapshotRequest{}, output)
		},
		WaitForConfirmation: current.WaitForConfirmation, ListReplacedClusters: r.listReplacedClusters,
	}
	if certificate.Epoch <= getTournament(state).summary.ResolvedEpoch {
		view.Certificate = certificate
	}
	if !current.IsLeader() {
		view.Rank = 1 + slices.Index(state.Members.VoterIDs, r.host.GetID())
	}
	return view, true
}

func (r *Replica) listReplacedClusters() ([]protocol.Hash, error) {
	if r.options.FencePath == "" {
		return nil, nil
	}
	saved, err := r.options.getFenceFile().LoadValue()
	return saved.ReplacedClusterIDs, err
}

// openLog keeps the store open during each read of the log's files.
type openLog struct {
	*raftlog.Log
	store *storage.Store
}

func (l openLog) Entries(low, high, maxSize uint64) (entries []*raftpb.Entry, err error) {
	storeErr := l.store.Read(func(tournament.Reader) { entries, err = l.Log.Entries(low, high, maxSize) })
	return entries, cmp.Or(storeErr, err)
}

// exportBackup writes a snapshot, and then the last certificate as one record.
func (r *Replica) exportBackup(
	ctx context.Context, current *consensus.Incarnation, request peerapi.SnapshotRequest, output io.Writer,
) error {
	// The certificate is read first, so that the snapshot has its root.
	certificate := r.roots.GetLastCertificate()
	if err := current.ExportSnapshot(ctx, request, output); err != nil || certificate.Epoch == 0 {
		return err
	}
	encoded, _ := json.Marshal(certificate) // No field has an encoding that can fail.
	_, err := output.Write(record.Append(nil, encoded))
	return err
}
