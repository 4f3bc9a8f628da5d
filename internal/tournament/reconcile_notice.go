package tournament

import (
	"fmt"
	"slices"

	"arbiter/protocol"
)

// NoticeStatus is the operator's statement about an action whose notice period no record shows to have ended.
type NoticeStatus struct {
	Number protocol.Uint64
	// HasEnded means that the action's change took effect, and its freeze ended. Otherwise its change was still pending
	// at the later revocations.
	HasEnded bool
}

// AmbiguousChangeError means that the parameters depend on whether a change took effect before a revocation.
type AmbiguousChangeError struct {
	ChangeNumber, RevocationNumber protocol.Uint64
}

func (e *AmbiguousChangeError) Error() string {
	return fmt.Sprintf("no record shows whether the change of action %d had taken effect before the revocation of "+
		"action %d", e.ChangeNumber, e.RevocationNumber)
}

// maxChangeSpacingMs separates two changes without a recorded time, so that the first can take effect alone.
const maxChangeSpacingMs = 64

// replayUntimedActions executes the actions of which only the signed file is known. They follow everything that a
// record has. A change stays pending, and a freeze restarts, unless something shows that its notice period had ended.
func (r *governanceReplay) replayUntimedActions(actions []protocol.GovernanceRecord) error {
	m := r.machine
	r.lastSequence = max(r.lastSequence, r.ledger.GetLastLedgerSequence())
	restartsFreeze := false
	for index, action := range actions {
		isNew := action.Number > m.rules.GovernanceCount
		if err := r.replayUntimedAction(&action, actions[index:]); err != nil {
			return fmt.Errorf("governance action %d: %w", action.Number, err)
		}
		if isNew && action.Revoke != nil && action.Revoke.Compromised {
			restartsFreeze = !r.hasNoticeEnded[action.Number]
		}
	}
	for _, action := range m.archive.readGovernanceHistory() {
		isStated := r.hasNoticeEnded[action.Number]
		if isStated && action.Status == protocol.GovernanceCancelled && action.Revoke == nil {
			return fmt.Errorf("governance action %d is named as applied, but was cancelled", action.Number)
		}
		if isStated || (action.Status == protocol.GovernancePending && r.findFirstUse(action.Change) != 0) {
			r.advanceTime(action.TimeMs + m.getNoticePeriodMs(&action))
		}
	}
	if restartsFreeze {
		m.header.frozenUntilMs = m.nowMs + m.domain.GetNoticePeriodMs()
	}
	return nil
}

// getNoticePeriodMs returns how long after its acceptance an action's change takes effect, or its freeze ends.
func (m *Machine) getNoticePeriodMs(action *protocol.GovernanceRecord) protocol.Uint64 {
	if action.Revoke != nil && action.Revoke.Compromised {
		return m.domain.GetNoticePeriodMs()
	}
	return action.EffectiveMs - action.TimeMs
}

func (r *governanceReplay) replayUntimedAction(
	action *protocol.GovernanceRecord, remaining []protocol.GovernanceRecord,
) error {
	m := r.machine
	if action.Number != m.rules.GovernanceCount+1 {
		return r.replayAction(action) // It compares a known action, and rejects any other.
	}
	// The lost cluster accepted the action, so the governors that it requires were in force by then.
	for len(m.rules.PendingChanges) > 0 && m.requiresOtherGovernors(&action.Governance) {
		r.advanceTime(m.getNextChangeMs())
	}
	if err := r.activateChangesBefore(action); err != nil {
		return err
	}
	if action.Change != nil && !r.isStatedAsEnded(action.Number) {
		r.skipEndedNotices(remaining)
	}
	if action.Change != nil && len(m.rules.PendingChanges) > 0 {
		action.TimeMs = m.nowMs + min(maxChangeSpacingMs, (m.getNextChangeMs()-m.nowMs)/2)
	}
	action.Sequence = r.lastSequence + 1
	return r.replayAction(action)
}

func (m *Machine) requiresOtherGovernors(action *protocol.Governance) bool {
	command := Command{Identified: m.domain.ComputeHashes(&protocol.Submission{Governance: action})}
	reason := protocol.GetReason(m.checkRules(&command, true))
	return reason == protocol.ReasonUnauthorized || reason == protocol.ReasonTooFewGovernors
}

// activateChangesBefore activates each change that had taken effect before an action's revocation, if their order
// matters: a revocation cancels a pending change that names its keys, and a change replaces the keys that it appoints.
func (r *governanceReplay) activateChangesBefore(action *protocol.GovernanceRecord) error {
	revocation := action.Revoke
	if revocation == nil {
		return nil
	}
	appointsKeys := len(revocation.Executors)+len(revocation.Vanguards) > 0
	for _, change := range slices.Backward(r.machine.rules.PendingChanges) {
		if !appointsKeys && !slices.ContainsFunc(revocation.Keys, change.Change.HasAddress) {
			continue
		}
		hasEnded, isStated := r.hasNoticeEnded[change.Number]
		if hasEnded || (!isStated && !appointsKeys && r.findFirstUse(change.Change) != 0) {
			r.advanceTime(change.EffectiveMs) // Every earlier change is due by then.
			return nil
		}
		if !isStated {
			return &AmbiguousChangeError{ChangeNumber: change.Number, RevocationNumber: action.Number}
		}
	}
	return nil
}

// findFirstUse returns the first sequence at which the lost ledger uses a pending change's new treasury or custodian,
// or 0 if it uses neither.
func (r *governanceReplay) findFirstUse(change *protocol.Parameters) protocol.Uint64 {
	m := r.machine
	var sequences []protocol.Uint64
	for _, payout := range r.ledger.Payouts {
		if payout.Sequence >= r.effectSequence && change.Treasury != m.rules.Parameters.Treasury &&
			payout.Kind == protocol.PayoutTreasury && payout.Recipient == change.Treasury {
			sequences = append(sequences, payout.Sequence)
			break
		}
	}
	for _, deposit := range r.ledger.Deposits {
		if deposit.Sequence >= r.effectSequence && change.Custodian != m.rules.Parameters.Custodian &&
			m.domain.IsDepositSignedBy(deposit, change.Custodian) {
			sequences = append(sequences, deposit.Sequence)
			break
		}
	}
	if len(sequences) == 0 {
		return 0
	}
	return slices.Min(sequences)
}

// findEffectSequence returns the first sequence under the first pending change.
func (r *governanceReplay) findEffectSequence() protocol.Uint64 {
	pending := r.machine.rules.PendingChanges
	if recorded := r.recorded[pending[0].Number]; recorded != nil && recorded.Effect != nil {
		return max(r.lastSequence+1, recorded.Effect.FromSequence)
	}
	sequence := r.lastSequence + 1
	for index := range pending {
		if firstUse := r.findFirstUse(pending[index].Change); firstUse != 0 {
			sequence = min(sequence, firstUse)
		}
	}
	return sequence
}
