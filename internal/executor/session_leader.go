package executor

import (
	"slices"
	"sync/atomic"
	"time"

	"arbiter/internal/executor/queuepb"
	"arbiter/internal/fleet"
)

// leaderInterval is the longest time until a prover is told of a change of the leader's jobs.
const leaderInterval = 50 * time.Millisecond

// sessionList holds the open sessions. The oldest is the leader. The queue's mutex guards all changes.
type sessionList struct {
	sessions []*session
	// version rises whenever a queuepb.Leader may have changed.
	version atomic.Uint64
}

func (l *sessionList) add(s *session) {
	l.sessions = append(l.sessions, s)
	l.version.Add(1)
}

func (l *sessionList) remove(s *session) {
	l.sessions = slices.DeleteFunc(l.sessions, func(other *session) bool { return other == s })
	l.version.Add(1)
}

func (c *call) isListed() bool { return c.class == fleet.ClassRequired && !c.distrustsNodes }

// recordChange follows the start or the end of a call. It requires the queue's mutex.
func (s *session) recordChange(c *call) {
	if l := &s.queue.sessions; c.isListed() && len(l.sessions) > 1 && l.sessions[0] == s {
		l.version.Add(1)
	}
}

// describeNewLeader returns nil if nothing has changed since its last call.
func (s *session) describeNewLeader() *queuepb.Leader {
	l := &s.queue.sessions
	if l.version.Load() == s.leaderVersion {
		return nil
	}
	s.queue.mutex.Lock()
	defer s.queue.mutex.Unlock()
	s.leaderVersion = l.version.Load()
	leader := &queuepb.Leader{IsOtherSession: l.sessions[0] != s}
	if !leader.IsOtherSession {
		return leader
	}
	for _, c := range l.sessions[0].calls {
		if job := c.entry.key.job; c.isListed() {
			segment := &queuepb.Segment{Epoch: uint64(job.Epoch), Segment: uint64(job.Segment)}
			leader.Segments = append(leader.Segments, segment)
		}
	}
	return leader
}
