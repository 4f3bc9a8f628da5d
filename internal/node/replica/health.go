package replica

import (
	"sync/atomic"
	"time"

	"arbiter/protocol"
)

// stallTimeout is how long one disk operation may take before the replica leaves service.
const stallTimeout = 2 * time.Second

var (
	errSessionEnded = protocol.Errorf(protocol.ReasonRecovering, "the replica is reopening its data directory")
	errCatchingUp   = protocol.Errorf(protocol.ReasonRecovering, "the replica has not caught up with a majority")
	errDiskFull     = protocol.Errorf(protocol.ReasonRecovering, "the replica's disk is full")
	errDiskStalled  = protocol.Errorf(protocol.ReasonRecovering, "a write to the replica's disk has taken over %v", stallTimeout)
	errDisputed     = protocol.Errorf(protocol.ReasonRecovering, "the replica's state hash differs from a peer's, and no majority confirms it")
	errRemoved      = protocol.Errorf(protocol.ReasonNoQuorum, "the replica has been removed from the cluster")
	errNoQuorum     = protocol.Errorf(protocol.ReasonNoQuorum, "the replica cannot reach a leader that has a majority")
)

// CheckReady returns nil if the replica accepts writes and linearizable reads, and otherwise a retryable error.
func (r *Replica) CheckReady() error {
	_, err := r.getReadySession()
	return err
}

// getServingSession returns the session if its state may be shown to clients.
func (r *Replica) getServingSession() (*session, error) {
	s, err := r.getSession()
	switch {
	case err != nil:
		return nil, err
	case !s.barriers.hasCompleted():
		return nil, errCatchingUp
	case s.hashes.isDisputed.Load():
		return nil, errDisputed
	}
	return s, nil
}

func (r *Replica) getSession() (*session, error) {
	if s := r.session.Load(); s != nil && s.ctx.Err() == nil {
		return s, nil
	}
	if r.directory.IsFull() {
		return nil, errDiskFull
	}
	return nil, &protocol.Error{Reason: protocol.ReasonRecovering, Message: *r.outage.Load()}
}

func (r *Replica) getReadySession() (*session, error) {
	s, err := r.getServingSession()
	if err != nil {
		return nil, err
	}
	now := getUptime()
	if err := s.checkDisk(now); err != nil {
		return nil, err
	}
	if s.applied.Load().cluster.find(s.id) == nil {
		return nil, errRemoved
	}
	return s, s.barriers.checkRecent(now)
}

func (s *session) checkDisk(now time.Duration) error {
	switch {
	case s.directory.IsFull():
		return errDiskFull
	case s.writing.getDuration(now) > stallTimeout, s.applying.getDuration(now) > stallTimeout:
		return errDiskStalled
	}
	return nil
}

// GetStatus returns the replica's own view of the cluster, in any state.
func (r *Replica) GetStatus() protocol.Status {
	state := r.published.Load()
	status := protocol.Status{
		Name: r.options.Name, Version: r.options.Version, Ready: true, Members: []protocol.Member{},
		AppliedIndex: protocol.Uint64(state.Index), StateHash: state.StateHash,
		LogRejectionCount: protocol.Uint64(r.logRejectionCount.Load()),
	}
	if err := r.CheckReady(); err != nil {
		status.Ready, status.Detail = false, err.Error()
	}
	if s := r.session.Load(); s != nil {
		status.Term = protocol.Uint64(s.term.Load())
		if leader := state.cluster.find(s.leaderID.Load()); leader != nil {
			status.Leader = leader.Name
		}
	}
	for _, member := range state.cluster.Members {
		observed := protocol.Member{Name: member.Name, Signer: member.Signer, Voter: !member.IsLearner}
		if member.Name == status.Name {
			observed.Reachable, observed.Ready, observed.AppliedIndex = true, status.Ready, status.AppliedIndex
		} else if report := r.peers.getReport(member.id); report != nil {
			observed.Reachable, observed.Ready, observed.AppliedIndex = true, report.IsReady, protocol.Uint64(report.Index)
		}
		status.Members = append(status.Members, observed)
	}
	return status
}

var processStart = time.Now()

// getUptime reads the monotonic clock as a positive number that fits an atomic integer.
func getUptime() time.Duration { return time.Since(processStart) + 1 }

// stopwatch exposes the duration of a goroutine's running operation.
type stopwatch struct{ startedAt atomic.Int64 }

func (w *stopwatch) measure(operation func() error) error {
	w.startedAt.Store(int64(getUptime()))
	defer w.startedAt.Store(0)
	return operation()
}

func (w *stopwatch) getDuration(now time.Duration) time.Duration {
	if startedAt := w.startedAt.Load(); startedAt != 0 {
		return now - time.Duration(startedAt)
	}
	return 0
}
