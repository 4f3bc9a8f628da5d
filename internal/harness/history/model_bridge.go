package history

import (
	"slices"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

func (m *model) checkRelease(sender protocol.Address, release *protocol.Release) protocol.Reason {
	needsProof := m.ruleVersion >= protocol.RuleVersion3
	switch {
	case release.Proof != nil && !needsProof:
		return protocol.ReasonRuleVersion
	case m.releasedHashes[release.WithdrawalHash]:
		return protocol.ReasonAlreadyReleased
	case release.Imported && needsProof && m.bridge.Open:
		return protocol.ReasonUnauthorized
	case release.Imported:
		return ""
	case !m.bridge.Open:
		return protocol.ReasonRecordIncomplete
	case m.bridge.DeniedEpoch != 0 && release.Epoch >= m.bridge.DeniedEpoch:
		return protocol.ReasonRootDenied
	case m.bridge.Paused && (!needsProof || !slices.Contains(m.parameters.Guardians, sender)):
		return protocol.ReasonBridgePaused
	case release.Epoch == 0 || release.Epoch > m.getResolvedEpoch():
		return protocol.ReasonEpochUnresolved
	case needsProof && opstack.VerifyRelease(m.resolved[release.Epoch].getRoot(), release) != nil:
		return protocol.ReasonInvalidProof
	}
	return ""
}

func (m *model) checkReleaseBatch(sender protocol.Address, batch *protocol.ReleaseBatch) protocol.Reason {
	isChecked := map[protocol.Hash]bool{}
	for _, release := range batch.Releases {
		if m.releasedHashes[release.WithdrawalHash] || isChecked[release.WithdrawalHash] {
			continue
		}
		isChecked[release.WithdrawalHash] = true
		if reason := m.checkRelease(sender, &release); reason != "" {
			return reason
		}
	}
	if len(isChecked) == 0 {
		return protocol.ReasonAlreadyReleased
	}
	return ""
}

func (m *model) applyReleaseBatch(batch *protocol.ReleaseBatch, result *protocol.Result) {
	for _, release := range batch.Releases {
		if !m.releasedHashes[release.WithdrawalHash] {
			m.applyRelease(release, new(protocol.Result))
			result.ReleasedCount++
		}
	}
	result.Number = protocol.Uint64(len(m.releases))
}

func (m *model) markSpent(withdrawalHashes []protocol.Hash) {
	for _, hash := range withdrawalHashes {
		if !m.releasedHashes[hash] {
			m.applyRelease(protocol.Release{WithdrawalHash: hash, Imported: true}, new(protocol.Result))
		}
	}
}

func (m *model) applyRelease(release protocol.Release, result *protocol.Result) {
	result.Number = protocol.Uint64(len(m.releases) + 1)
	result.Epoch = release.Epoch
	result.Amount = release.Value
	m.releasedHashes[release.WithdrawalHash] = true
	m.releases = append(m.releases, protocol.ReleaseRecord{Number: result.Number, Release: release})
}

func (m *model) checkBridgeControl(control *protocol.BridgeControl) protocol.Reason {
	if control.Version != m.bridge.Version {
		return protocol.ReasonStaleVersion
	}
	return ""
}

func (m *model) applyBridgeControl(s protocol.Identified, result *protocol.Result) {
	control := s.BridgeControl
	switch {
	case control.Action == protocol.BridgeOpen:
		m.bridge.Open = true
	case control.Action == protocol.BridgeResume:
		m.bridge = protocol.BridgeState{
			Version:     m.bridge.Version,
			Open:        m.bridge.Open,
			DeniedEpoch: m.bridge.DeniedEpoch,
		}
	case control.Action == protocol.BridgePause && !m.bridge.Paused:
		m.bridge.Paused = true
		m.bridge.PausedBy = s.Sender
		m.bridge.PausedEpoch = control.Epoch
		m.bridge.Note = control.Note
	case control.Action == protocol.BridgeDeny && (m.bridge.DeniedEpoch == 0 || control.Epoch < m.bridge.DeniedEpoch):
		m.bridge.DeniedEpoch = control.Epoch
	}
	m.bridge.Version++
	result.Number = m.bridge.Version
	result.Epoch = control.Epoch
	m.addEvent(protocol.Event{Kind: protocol.EventBridgeControlled, Account: s.Sender})
}
