package consensus

import (
	"time"

	"go.etcd.io/raft/v3"

	"arbiter/internal/wire/retry"
)

// A follower's timeout covers recentDelayFactor times the delays of the last seconds, which show a busy host, and
// rareDelayFactor times those of the last minutes. So a leader that was only paused raises the timeout above its pause.
// See journal/failover.md.
const (
	recentDelayFactor   = 4
	recentDelayHalfLife = 3 * time.Second
	rareDelayFactor     = 2
	rareDelayHalfLife   = 10 * time.Minute
	// roundTripFactor gives members that are 80 ms apart the whole default election timeout.
	roundTripFactor = 5
)

// silenceDetector decides for how long a follower's leader may be silent. It counts ticks and not time, so that a pause
// of this process is no silence of the leader. A wrong decision costs an election, and never safety.
type silenceDetector struct {
	minTimeout, maxTimeout   time.Duration
	recentDelays, rareDelays retry.Peak

	// tickCount counts the ticks since the last message of a leader, which came from senderID at heardAt.
	tickCount int
	senderID  uint64
	heardAt   time.Duration
	// suspectID is the last leader that timed out, until its next message. It had been silent since suspectHeardAt.
	suspectID      uint64
	suspectHeardAt time.Duration
	tickedAt       time.Duration
}

// newSilenceDetector starts with maxTimeout, because it knows nothing about the delays yet.
func newSilenceDetector(now, minTimeout, maxTimeout time.Duration) *silenceDetector {
	s := &silenceDetector{
		minTimeout: minTimeout, maxTimeout: maxTimeout, tickedAt: now,
		recentDelays: retry.Peak{HalfLife: recentDelayHalfLife}, rareDelays: retry.Peak{HalfLife: rareDelayHalfLife},
	}
	s.recentDelays.AddSample(now, maxTimeout/recentDelayFactor)
	return s
}

func (s *silenceDetector) getTickInterval() time.Duration { return s.maxTimeout / electionTicks }

// observeLeader records a heartbeat or an append.
func (s *silenceDetector) observeLeader(now time.Duration, id uint64) {
	if id == s.senderID {
		s.addSilence(now, min(now-s.heardAt, time.Duration(s.tickCount+1)*s.getTickInterval()))
	}
	s.tickCount, s.senderID, s.heardAt = 0, id, now
}

// observeSender must see each message. A replaced leader sends no more heartbeats, so any message ends its silence.
func (s *silenceDetector) observeSender(now time.Duration, id uint64) {
	if id == s.suspectID && id != raft.None {
		s.suspectID = raft.None
		s.addSilence(now, now-s.suspectHeardAt)
	}
}

// addSilence ignores a silence that no timeout would have outlasted. That is a failure, and not a delay.
func (s *silenceDetector) addSilence(now, silence time.Duration) {
	if silence <= s.maxTimeout {
		delay := silence - heartbeatTicks*s.getTickInterval()
		s.recentDelays.AddSample(now, delay)
		s.rareDelays.AddSample(now, delay)
	}
}

// observeTick must see each tick, in any role. A late one shows that this host is busy, as the leader's may be.
func (s *silenceDetector) observeTick(now time.Duration) {
	s.recentDelays.AddSample(now, min(now-s.tickedAt-s.getTickInterval(), s.maxTimeout))
	s.tickedAt = now
}

// getTimeout adds electionDuration, because an earlier election gains nothing unless it is short.
func (s *silenceDetector) getTimeout(now, electionDuration time.Duration) time.Duration {
	delay := max(recentDelayFactor*s.recentDelays.GetValue(now), rareDelayFactor*s.rareDelays.GetValue(now))
	return min(max(heartbeatTicks*s.getTickInterval()+delay, s.minTimeout)+electionDuration, s.maxTimeout)
}

// countTick reports whether the leader has now been silent for timeout.
func (s *silenceDetector) countTick(timeout time.Duration) bool {
	s.tickCount++
	hasTimedOut := s.tickCount > int(timeout/s.getTickInterval())
	if hasTimedOut && s.senderID != raft.None {
		s.suspectID, s.suspectHeardAt, s.senderID = s.senderID, s.heardAt, raft.None
	}
	return hasTimedOut
}
