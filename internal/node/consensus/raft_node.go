package consensus

import (
	"errors"
	"log/slog"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
)

const (
	electionTicks  = 20
	heartbeatTicks = 2
)

// raftNode is the state that the parts of the Raft loop share. Only the loop's goroutine uses it.
type raftNode struct {
	raw    *raft.RawNode
	id     uint64
	log    *raftlog.Log
	router *router
	// getApplied returns the applier's latest state.
	getApplied func() *AppliedState
	getUptime  uptimeClock

	// status is read once in each iteration, after the inbox has been handled.
	status raft.BasicStatus
	// now is the uptime at the start of the current iteration, and wakeDelay the time until the next one.
	now       time.Duration
	wakeDelay time.Duration
}

func newRaftNode(n *Incarnation) (*raftNode, error) {
	node := &raftNode{
		id: n.dependencies.id, log: n.store.Log, router: n.router, getApplied: n.applier.getState,
		getUptime: n.dependencies.getUptime, now: n.dependencies.getUptime(),
	}
	handler := n.dependencies.options.Logger.With("component", "raft").Handler()
	var err error
	node.raw, err = raft.NewRawNode(&raft.Config{
		ID:                        node.id,
		ElectionTick:              electionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   raftStorage{node.log, node.getApplied},
		Applied:                   node.getApplied().Index,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxBatchSize,
		MaxCommittedSizePerReady:  8 << 20,
		MaxUncommittedEntriesSize: 64 << 20,
		MaxInflightMsgs:           1024,
		MaxInflightBytes:          16 << 20,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		StepDownOnRemoval:         true,
		Logger:                    &raft.DefaultLogger{Logger: slog.NewLogLogger(handler, slog.LevelDebug)},
	})
	return node, err
}

func (n *raftNode) isLeader() bool { return n.status.RaftState == raft.StateLeader }

// wakeAfter shortens the time until the next iteration. It ignores a delay of 0 or less.
func (n *raftNode) wakeAfter(delay time.Duration) {
	if delay > 0 {
		n.wakeDelay = min(n.wakeDelay, delay)
	}
}

// hasDurableEntry reports whether this replica's disk has an entry with the index and the term.
func (n *raftNode) hasDurableEntry(index, term uint64) bool {
	found, err := n.log.Term(index)
	return err == nil && found == term
}

// hasAppliedCurrentTerm reports whether every entry of an earlier term has been applied and its proposal completed.
// It uses Raft's applied index, because the applier publishes its state before it completes the proposals.
func (n *raftNode) hasAppliedCurrentTerm() bool {
	status := n.raw.BasicStatus()
	return n.hasDurableEntry(status.Applied, status.GetTerm())
}

// raftStorage implements raft.Storage.
type raftStorage struct {
	*raftlog.Log
	getApplied func() *AppliedState
}

func (s raftStorage) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	state := s.HardState()
	hardState := &raftpb.HardState{Term: &state.Term, Vote: &state.Vote, Commit: &state.Commit}
	return hardState, s.getApplied().Members.GetConfState(), nil
}

// Entries ends the incarnation on a read error, on which Raft would panic.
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

// Snapshot offers the oldest state from which the log continues. A follower that has already downloaded a later one
// then declines it, whereas it would accept the newest state every time.
func (s raftStorage) Snapshot() (*raftpb.Snapshot, error) {
	first, _ := s.FirstIndex()
	term, err := s.Term(first - 1)
	if err != nil {
		return nil, raft.ErrSnapshotTemporarilyUnavailable
	}
	return &raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{
		ConfState: s.getApplied().Members.GetConfState(), Index: new(first - 1), Term: &term,
	}}, nil
}
