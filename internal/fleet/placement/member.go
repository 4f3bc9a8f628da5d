package placement

import (
	"maps"
	"time"

	"arbiter/protocol"
)

const (
	// penaltyDuration is the time for which a failed source is avoided, and a full member gets no later epochs.
	penaltyDuration = time.Minute
	// maxAccuserCount members whose transfers from a source have failed make all others avoid it.
	maxAccuserCount = 2
	// maxFailureCount consecutive failures make a member unreliable.
	maxFailureCount = 3
	minRetryDelay   = 100 * time.Millisecond
	maxRetryDelay   = 5 * time.Second
	// silenceTimeout is the time without an announcement after which nobody waits for a member's transfer.
	silenceTimeout = 2 * HeartbeatInterval
	// transferTimeout is the time after which nobody waits for a transfer. It is the time of a full-size ledger at
	// 50 Mbit/s. The transfer continues, and the member ends it if its source is too slow.
	transferTimeout = 11 * time.Second
	// storeTransferTimeout replaces it for a member that shares the link of a store with the others.
	storeTransferTimeout = time.Minute
)

type member struct {
	id   MemberID
	host string
	Announcement
	// stripes are in the order of urgency. isPlanned is unset until the member has been part of a plan.
	stripes   []stripeID
	isPlanned bool
	// isStale is set if the next three fields may be outdated.
	isStale      bool
	needs        []need
	missingCount int
	isUrgent     bool
	running      *runningTransfer
	// failureCount counts the failures since the last transfer that succeeded in time.
	failureCount int
	retryTime    time.Time
	// fullEpoch is the first epoch for which the member has no space, until fullUntil.
	fullEpoch protocol.Uint64
	fullUntil time.Time
	// failedSources holds the sources that have failed this member, and accusers the members that it has failed as a
	// source. Each value is the end of the penalty.
	failedSources, accusers map[*member]time.Time
}

type runningTransfer struct {
	Transfer
	// holder is nil for SourceRollup.
	holder *member
	// deadline is the time after which nobody waits for the transfer.
	deadline time.Time
	// contactTime is that of the order, or of the last announcement since.
	contactTime time.Time
}

func (t *runningTransfer) isOverdue(now time.Time) bool {
	return now.After(t.deadline) || now.Sub(t.contactTime) > silenceTimeout
}

// isReliable reports whether others may count on the member's future transfers.
func (m *member) isReliable(now time.Time) bool {
	return m.failureCount < maxFailureCount && (m.running == nil || !m.running.isOverdue(now))
}

func (m *member) isServing() bool { return m.Port != 0 && len(m.accusers) == 0 }

func (m *member) hasSpace(epoch protocol.Uint64, now time.Time) bool {
	return epoch < m.fullEpoch || !now.Before(m.fullUntil)
}

// selectSource returns how receiver can read the member's objects, or SourceRollup if it cannot.
func (m *member) selectSource(receiver *member, now time.Time) Source {
	switch {
	case m == receiver || receiver.HasLocalNode || len(m.accusers) >= maxAccuserCount ||
		now.Before(receiver.failedSources[m]) || (receiver.IsExecutor && !m.IsExecutor):
		return SourceRollup
	case m.HasStore && receiver.HasStore:
		return SourceStore
	case m.Port != 0 && len(receiver.failedSources) < maxFailureCount:
		return SourcePeer
	default:
		return SourceRollup
	}
}

func (m *member) expirePenalties(now time.Time) {
	isExpired := func(_ *member, end time.Time) bool { return !now.Before(end) }
	maps.DeleteFunc(m.failedSources, isExpired)
	maps.DeleteFunc(m.accusers, isExpired)
}

// finishTransfer believes a success only if the inventory shows it.
func (p *Placer) finishTransfer(m *member, now time.Time) {
	ended := m.running
	m.running = nil
	switch {
	case m.Outcome == OutcomeFull:
		if m.hasSpace(ended.Epoch, now) {
			m.fullEpoch, m.fullUntil = ended.Epoch, now.Add(penaltyDuration)
		}
		return
	case m.Outcome == OutcomeSourceFailed && ended.holder != nil:
		m.failedSources[ended.holder] = now.Add(penaltyDuration)
		ended.holder.accusers[m] = now.Add(penaltyDuration)
		m.failureCount++
		return
	case m.Outcome == OutcomeSuccess && p.measureObject(m, ended.Object) >= max(1, ended.BlockCount):
		if m.failureCount = 0; ended.isOverdue(now) {
			m.failureCount = maxFailureCount
		}
		return
	}
	m.retryTime = now.Add(min(minRetryDelay<<min(m.failureCount, 16), maxRetryDelay))
	m.failureCount++
}

// measureObject returns the number of a segment's blocks that a member has. For a ledger it returns 1 or 0.
func (p *Placer) measureObject(m *member, object Object) int {
	held := m.Inventory[object.Epoch]
	switch {
	case !object.IsLedger:
		return held.CountBlocks(p.layout, object.Index)
	case held.hasLedger(p.layout, object.Index):
		return 1
	default:
		return 0
	}
}
