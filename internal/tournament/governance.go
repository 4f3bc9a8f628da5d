package tournament

import (
	"slices"

	"arbiter/protocol"
)

// Readers retain the slices of m.rules, so every function here replaces a slice instead of modifying it.

func (m *Machine) checkGovernance(command *Command) error {
	return m.rules.CheckAction(command.Governance)
}

func (m *Machine) applyGovernance(command *Command, result *protocol.Result) {
	record := protocol.GovernanceRecord{
		Governance: *command.Governance, Status: protocol.GovernanceApplied,
		Sequence: result.Sequence, TimeMs: m.nowMs, EffectiveMs: m.nowMs,
	}
	record.Signatures = []protocol.Signature{}
	for _, signature := range command.Governance.Signatures {
		record.Signatures = append(record.Signatures, signature.Normalize())
	}
	if record.Cancel != 0 {
		m.cancelChanges(func(change *protocol.GovernanceRecord) bool { return change.Number == record.Cancel })
	}
	if record.Revoke != nil {
		m.revokeKeys(&record)
	}
	m.revokeCertificates(record.RevokeCertificates...)
	m.markSpent(record.SpentWithdrawals)
	if record.Change != nil {
		record.RevocationEffect = record.Effect
		record.Effect = nil
		record.Change = new(record.Change.Clone())
		record.Status = protocol.GovernancePending
		record.EffectiveMs += m.domain.GetNoticePeriodMs()
		m.rules.PendingChanges = append(slices.Clip(m.rules.PendingChanges), record)
	}
	m.appendGovernance(&record)
	result.Number = record.Number
	result.EffectiveMs = record.EffectiveMs
}

func (m *Machine) appendGovernance(record *protocol.GovernanceRecord) {
	m.rules.GovernanceCount = record.Number
	m.saveGovernance(record)
	m.saveRules(record.Sequence + 1)
}

func (m *Machine) saveGovernance(record *protocol.GovernanceRecord) {
	writeRecord(m, tableGovernance.makeKey(record.Number), visitGovernance, record)
}

func (m *Machine) cancelChanges(shouldCancel func(*protocol.GovernanceRecord) bool) {
	remaining := []protocol.GovernanceRecord{}
	for _, change := range m.rules.PendingChanges {
		if shouldCancel(&change) {
			change.Status = protocol.GovernanceCancelled
			m.saveGovernance(&change)
		} else {
			remaining = append(remaining, change)
		}
	}
	m.rules.PendingChanges = remaining
}

func (m *Machine) revokeCertificates(serials ...protocol.Hash) {
	for _, serial := range serials {
		if !slices.Contains(m.rules.RevokedCertificates, serial) {
			m.rules.RevokedCertificates = append(slices.Clip(m.rules.RevokedCertificates), serial)
		}
	}
}

func (m *Machine) revokeKeys(record *protocol.GovernanceRecord) {
	revocation := record.Revoke
	m.rules.RevokedKeys = protocol.AppendMissing(slices.Clip(m.rules.RevokedKeys), revocation.Keys...)
	m.cancelChanges(func(change *protocol.GovernanceRecord) bool {
		return slices.ContainsFunc(revocation.Keys, change.Change.HasAddress)
	})
	if revocation.Compromised {
		m.orphanSubtrees(m.resolved.getChildren().entries)
		if previous := m.header.compromise; previous.sequence != 0 && m.hasVersion4() {
			m.store.Set(tableCompromise.makeKey(previous.sequence), encodeNumber(previous.resolvedEpoch))
		}
		m.header.compromise = compromise{sequence: record.Sequence, resolvedEpoch: m.header.resolvedEpoch}
		m.header.frozenUntilMs = m.nowMs + m.domain.GetNoticePeriodMs()
	}
	if m.voidsSeals(revocation) {
		m.voidUnresolvedSeals()
	}
	m.setParameters(record, revocation.ApplyTo(&m.rules.Parameters), record.Sequence+1)
	m.clearEndorsements(revocation.Keys)
}

// setParameters puts parameters in force and notes that in record. The caller saves the record and the rules.
func (m *Machine) setParameters(
	record *protocol.GovernanceRecord, parameters protocol.Parameters, fromSequence protocol.Uint64,
) {
	m.rules.AwaitsVanguards = m.hasVersion3() && m.rules.RequiresEndorsement() && len(parameters.Vanguards) == 0
	m.rules.Parameters = parameters
	record.Status = protocol.GovernanceApplied
	record.Effect = &protocol.GovernanceEffect{
		Parameters: parameters, FromSequence: fromSequence, ConfigVersion: m.rules.ConfigVersion + 1,
	}
	m.endorseVanguardProposals()
}

func (m *Machine) hasDueChange() bool {
	return len(m.rules.PendingChanges) > 0 && m.rules.PendingChanges[0].EffectiveMs <= m.nowMs
}

// activateChange puts the first pending change in force.
func (m *Machine) activateChange(fromSequence protocol.Uint64) {
	record := m.rules.PendingChanges[0]
	m.rules.PendingChanges = m.rules.PendingChanges[1:]
	m.setParameters(&record, *record.Change, fromSequence)
	if record.WithoutVanguards {
		m.rules.AwaitsVanguards = false
	}
	m.saveGovernance(&record)
	m.saveRules(fromSequence)
}

// compromise locates the latest revocation as compromised. It is zero if there has been none.
type compromise struct{ sequence, resolvedEpoch protocol.Uint64 }

// isUndone reports whether a revocation as compromised undid what the submission with a sequence did in an epoch.
func (m *Machine) isUndone(sequence, epoch protocol.Uint64) bool {
	switch latest := m.header.compromise; {
	case epoch == 0 || sequence >= latest.sequence:
		return false
	case epoch > latest.resolvedEpoch:
		return true
	}
	// Of the revocations after the submission, the first has the lowest resolvedEpoch.
	for _, resolvedEpoch := range m.store.Scan(tableCompromise.makeKey(sequence), tableCompromise.makeUpperBound()) {
		return epoch > decodeNumber(resolvedEpoch)
	}
	return false
}

// isConvictionVoided reports whether the record is that of a faulty claim whose conviction no longer counts.
func (m *Machine) isConvictionVoided(record *claimRecord) bool {
	return record.status == statusFaulty && m.isUndone(record.sequence, record.epoch)
}
