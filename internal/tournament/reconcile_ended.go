package tournament

import (
	"slices"

	"arbiter/protocol"
)

// skipEndedNotices advances the time through the notice periods that are known to have ended, so that they do not
// shorten that of the next change. It stops just before a change that one of the remaining actions may precede.
func (r *governanceReplay) skipEndedNotices(remaining []protocol.GovernanceRecord) {
	m := r.machine
	hasEnded := func(change protocol.GovernanceRecord) bool {
		return r.isStatedAsEnded(change.Number) || r.findFirstUse(change.Change) != 0 ||
			m.hasActionAuthorizedOnlyBy(remaining, change.Change, &m.rules.Parameters)
	}
	hasRevocation := slices.ContainsFunc(remaining, func(action protocol.GovernanceRecord) bool {
		return action.Revoke != nil
	})
	for slices.ContainsFunc(m.rules.PendingChanges, hasEnded) {
		next := m.rules.PendingChanges[0]
		if (hasRevocation && !r.hasNoticeEnded[next.Number]) ||
			m.hasActionAuthorizedOnlyBy(remaining, &m.rules.Parameters, next.Change) {
			r.advanceTime(next.EffectiveMs - min(next.EffectiveMs, maxChangeSpacingMs))
			return
		}
		r.advanceTime(next.EffectiveMs)
	}
	for _, action := range m.archive.readGovernanceHistory() {
		if r.hasNoticeEnded[action.Number] {
			r.advanceTime(action.TimeMs + m.getNoticePeriodMs(&action))
		}
	}
}

// isStatedAsEnded reports whether the operator has named the action with this number, or a later one, as applied.
func (r *governanceReplay) isStatedAsEnded(number protocol.Uint64) bool {
	if r.hasNoticeEnded[number] {
		return true
	}
	return slices.ContainsFunc(r.ledger.Governance, func(action protocol.GovernanceRecord) bool {
		hasNotice := action.Change != nil || (action.Revoke != nil && action.Revoke.Compromised)
		return action.Number > number && hasNotice && r.hasNoticeEnded[action.Number]
	})
}

// hasActionAuthorizedOnlyBy reports whether an action has enough governors of accepting, but not of rejecting.
func (m *Machine) hasActionAuthorizedOnlyBy(
	actions []protocol.GovernanceRecord, accepting, rejecting *protocol.Parameters,
) bool {
	return slices.ContainsFunc(actions, func(action protocol.GovernanceRecord) bool {
		command := Command{Identified: m.domain.ComputeHashes(&protocol.Submission{Governance: &action.Governance})}
		signers, err := m.getCosigners(&command)
		return err == nil && accepting.CheckGovernors(signers) == nil && rejecting.CheckGovernors(signers) != nil
	})
}
