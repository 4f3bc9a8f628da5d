package history

import "arbiter/protocol"

// findCandidate returns the only pending child of the last resolved claim, and the time from which it resolves.
// It returns nil unless there is exactly one.
func (m *model) findCandidate() (candidate *claim, timeMs protocol.Uint64) {
	children := m.resolved[m.getResolvedEpoch()].children
	if len(children) != 1 {
		return nil, 0
	}
	for child := range children {
		candidate = child
	}
	switch {
	case candidate.proven && (candidate.endorsed || !m.hasTwoWindows()):
		timeMs = m.nowMs
	case candidate.proven || candidate.endorsed:
		timeMs = candidate.deadlineMs
	default:
		timeMs = candidate.fallbackDeadlineMs
	}
	return candidate, max(timeMs, m.nowMs, m.frozenUntilMs)
}

func (m *model) canResolve(timeMs protocol.Uint64) bool {
	candidate, earliestMs := m.findCandidate()
	return candidate != nil && earliestMs <= timeMs
}

func (m *model) canActivateChange(timeMs protocol.Uint64) bool {
	return len(m.pendingChanges) > 0 && m.pendingChanges[0].effectiveMs <= timeMs
}

// isCurrentAt reports whether time alone changes nothing until timeMs.
func (m *model) isCurrentAt(timeMs protocol.Uint64) bool {
	return !m.canResolve(timeMs) && !m.canActivateChange(timeMs)
}

// resolveNext resolves one epoch at the earliest possible time, and returns false if that is after timeMs.
func (m *model) resolveNext(timeMs protocol.Uint64) bool {
	if !m.canResolve(timeMs) {
		return false
	}
	next, earliestMs := m.findCandidate()
	m.nowMs = earliestMs
	next.resolvedMs = earliestMs
	next.resolvedSequence = m.sequence
	m.closeClaim(next, protocol.StatusResolved)
	m.resolved = append(m.resolved, next)
	m.addEvent(protocol.Event{
		Kind:       protocol.EventResolved,
		Epoch:      next.epoch,
		ClaimID:    next.id,
		Root:       next.getRoot(),
		DeadlineMs: next.deadlineMs,
	})
	return true
}

// applyTimeStep makes the next change that a log entry with timeMs causes by its time alone. It returns false if none
// remains. Parameter changes come before resolutions.
func (m *model) applyTimeStep(timeMs protocol.Uint64) bool {
	if !m.canActivateChange(timeMs) {
		return m.resolveNext(timeMs)
	}
	change := m.pendingChanges[0]
	m.pendingChanges = m.pendingChanges[1:]
	m.nowMs = max(m.nowMs, change.effectiveMs)
	m.activateChange(change)
	m.addConfigEvent()
	return true
}
