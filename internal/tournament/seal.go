package tournament

import (
	"slices"

	"arbiter/protocol"
)

// listSequencers returns every key that is or has been the sequencer.
func (m *Machine) listSequencers() []protocol.Address {
	sequencers := []protocol.Address{m.domain.Sequencer}
	for _, record := range m.archive.readGovernanceHistory() {
		if record.Effect != nil && record.Effect.Parameters.Sequencer != (protocol.Address{}) {
			sequencers = protocol.AppendMissing(sequencers, record.Effect.Parameters.Sequencer)
		}
	}
	return sequencers
}

// voidsSeals reports whether a revocation, which may be nil, makes the seals untrustworthy. A former sequencer counts,
// because the governors may have replaced the key before they learned what it had signed.
func (m *Machine) voidsSeals(revocation *protocol.Revocation) bool {
	if revocation == nil || !revocation.Compromised || !m.hasVersion3() {
		return false
	}
	isRevoked := func(key protocol.Address) bool { return slices.Contains(revocation.Keys, key) }
	return slices.ContainsFunc(m.listSequencers(), isRevoked)
}

// voidUnresolvedSeals returns every unresolved epoch to the unsealed state. No claim may be pending.
func (m *Machine) voidUnresolvedSeals() {
	h := &m.header
	if h.sealedEpoch == h.resolvedEpoch {
		return
	}
	m.deleteSeals(h.resolvedEpoch+1, h.sealedEpoch)
	m.epochs = nil
	h.sealedEpoch = h.resolvedEpoch
	// Otherwise no result would expire until the last falsely sealed epoch has resolved.
	h.retention.epoch = min(h.retention.epoch, h.resolvedEpoch)
	m.emitEvent(protocol.Event{Kind: protocol.EventSealsVoided, Epoch: h.resolvedEpoch + 1})
}

// deleteSeals also forgets the seals' submission IDs, so that an equal seal takes effect again and is no retry.
func (m *Machine) deleteSeals(firstEpoch, lastEpoch protocol.Uint64) {
	sequencers := m.listSequencers()
	for epoch := firstEpoch; epoch <= lastEpoch; epoch++ {
		inputsRoot := m.archive.GetSeal(epoch)
		if inputsRoot == nil {
			continue // A restore has resolved the epoch without its seal.
		}
		m.store.Delete(tableSeal.makeKey(epoch))
		seal := &protocol.Seal{Epoch: epoch, InputsRoot: *inputsRoot}
		for _, sender := range sequencers { // A seal does not record its sender.
			id := m.domain.ComputeHashes(&protocol.Submission{Sender: sender, Seal: seal}).ID
			m.store.Delete(tableResultID.makeHashKey(id))
		}
	}
}
