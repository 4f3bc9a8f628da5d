package tournament

import (
	"cmp"
	"fmt"
	"slices"

	"arbiter/protocol"
)

// replayRules repeats the rise of the rule version, the governance actions and the certificate revocations that record
// has and the state lacks. It returns the highest sequence that those actions imply.
func (m *Machine) replayRules(record *protocol.BridgeRecord) (lastSequence protocol.Uint64, err error) {
	if err := checkVersionSupported(record.RuleVersion); err != nil {
		return 0, err
	}
	version := record.RuleVersion
	if len(record.Governance)+len(record.RevokedCertificates)+len(record.Releases) > 0 {
		version = max(version, protocol.RuleVersion2)
	}
	if version > m.rules.RuleVersion {
		m.raiseRuleVersion(version)
	}
	replay := governanceReplay{machine: m, recorded: map[protocol.Uint64]*protocol.GovernanceRecord{}}
	replay.lastSequence = m.results.count
	if err := replay.replayActions(record); err != nil {
		return 0, err
	}
	for _, serial := range record.RevokedCertificates {
		if !slices.Contains(m.rules.RevokedCertificates, serial) {
			m.rules.RevokedCertificates = append(slices.Clip(m.rules.RevokedCertificates), serial)
		}
	}
	return replay.lastSequence, nil
}

// governanceReplay executes lost actions again at their recorded times. It checks their signatures, so a record that
// was tampered with can't change the parameters.
type governanceReplay struct {
	machine      *Machine
	recorded     map[protocol.Uint64]*protocol.GovernanceRecord
	lastSequence protocol.Uint64
}

func (r *governanceReplay) replayActions(record *protocol.BridgeRecord) error {
	var lastEffectMs protocol.Uint64
	for index := range record.Governance {
		action := &record.Governance[index]
		r.recorded[action.Number] = action
		if action.Status == protocol.GovernanceApplied {
			lastEffectMs = max(lastEffectMs, action.EffectiveMs)
		}
	}
	for _, action := range record.Governance {
		if action.Sequence == 0 { // Only its signed file is known, so it follows everything that the bridge has read.
			r.advanceTime(lastEffectMs)
			action.Sequence = max(r.lastSequence, record.GetLastLedgerSequence()) + 1
		}
		if err := r.replayAction(&action); err != nil {
			return fmt.Errorf("governance action %d: %w", action.Number, err)
		}
	}
	r.advanceTime(lastEffectMs)
	return nil
}

func (r *governanceReplay) replayAction(action *protocol.GovernanceRecord) error {
	m := r.machine
	if err := action.Validate(&m.domain.Genesis); err != nil {
		return err
	}
	if known := readRecord(m.store, tableGovernance.makeKey(action.Number), visitGovernance); known != nil {
		if m.domain.HashGovernance(&known.Governance) != m.domain.HashGovernance(&action.Governance) {
			return fmt.Errorf("the state has another action with that number, accepted at sequence %d", known.Sequence)
		}
		return nil
	}
	r.advanceTime(action.TimeMs)
	command := Command{Identified: m.domain.ComputeHashes(&protocol.Submission{Governance: &action.Governance})}
	if len(m.rules.Parameters.Governors) == 0 && action.Number == 1 && action.Change != nil {
		first := protocol.FirstGovernors{Governors: action.Change.Governors, Threshold: action.Change.GovernorThreshold}
		command = NewInternalCommand(m.domain, protocol.Internal{FirstGovernors: &first})
	}
	if err := m.checkRules(&command, true); err != nil {
		return err
	}
	handlers[command.Kind()].apply(m, &command, &protocol.Result{Sequence: action.Sequence})
	r.lastSequence = max(r.lastSequence, action.Sequence)
	return nil
}

// advanceTime activates the changes that are due at timeMs. It resolves nothing.
func (r *governanceReplay) advanceTime(timeMs protocol.Uint64) {
	m := r.machine
	m.advanceTime(timeMs)
	for m.hasDueChange() {
		if recorded := r.recorded[m.rules.PendingChanges[0].Number]; recorded != nil && recorded.Effect != nil {
			r.lastSequence = max(r.lastSequence, cmp.Or(recorded.Effect.FromSequence, 1)-1)
		}
		m.activateChange(r.lastSequence + 1)
	}
}

// replayReleases appends the lost releases.
func (m *Machine) replayReleases(releases []protocol.ReleaseRecord) error {
	for _, release := range releases {
		if release.Number <= m.releases.count {
			continue
		}
		if err := m.checkNotReleased(release.WithdrawalHash); err != nil {
			return fmt.Errorf("release %d of the bridge record: %w", release.Number, err)
		}
		m.appendRelease(release.Release)
	}
	return nil
}
