package replica

import (
	"errors"
	"log/slog"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
)

// raftStorage implements raft.Storage.
type raftStorage struct {
	*storage.Log
	session *session
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.HardState()
	return &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}, s.session.applied.Load().cluster.getConfState(), nil
}

// Entries ends the session on a read error, on which Raft would panic.
func (s raftStorage) Entries(low, high, maxSize uint64) ([]*raftpb.Entry, error) {
	entries, err := s.Log.Entries(low, high, maxSize)
	if err == nil || errors.Is(err, raft.ErrUnavailable) {
		return entries, err
	}
	if first, _ := s.FirstIndex(); low >= first {
		storage.Abort(err)
	}
	return nil, raft.ErrCompacted
}

func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	applied := s.session.applied.Load()
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: applied.cluster.getConfState(), Index: new(applied.Index), Term: new(applied.Term),
	}}, nil
}

func newRaftLogger(logger *slog.Logger) raft.Logger {
	return &raft.DefaultLogger{Logger: slog.NewLogLogger(logger.With("component", "raft").Handler(), slog.LevelDebug)}
}
