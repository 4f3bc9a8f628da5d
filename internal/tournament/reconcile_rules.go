package tournament

import (
	"fmt"
	"iter"
	"slices"

	"arbiter/protocol"
)

func (m *Machine) replayRuleVersion(record *protocol.BridgeRecord) error {
	if err := checkVersionSupported(record.RuleVersion); err != nil {
		return err
	}
	if version := inferRuleVersion(record); version > m.rules.RuleVersion {
		m.raiseRuleVersion(version)
	}
	return nil
}

// replayRules repeats the governance actions and the certificate revocations that record has and the state lacks.
// It returns the highest sequence that those actions imply.
func (m *Machine) replayRules(record *protocol.BridgeRecord, notices []NoticeStatus) (protocol.Uint64, error) {
	replay := governanceReplay{
		machine: m, recorded: map[protocol.Uint64]*protocol.GovernanceRecord{}, ledger: *record,
		hasNoticeEnded: map[protocol.Uint64]bool{}, lastSequence: m.results.count, effectSequence: m.getSequence(),
	}
	for _, notice := range notices {
		replay.hasNoticeEnded[notice.Number] = notice.HasEnded
	}
	if err := replay.replayActions(record); err != nil {
		return 0, err
	}
	for _, notice := range notices {
		if notice.Number == 0 || notice.Number > m.rules.GovernanceCount {
			return 0, fmt.Errorf("governance action %d is named as applied or pending, but the last action is %d",
				notice.Number, m.rules.GovernanceCount)
		}
	}
	m.revokeCertificates(record.RevokedCertificates...)
	return replay.lastSequence, nil
}

// inferRuleVersion returns the lowest version that can have produced record. A signed file states no version.
func inferRuleVersion(record *protocol.BridgeRecord) protocol.Uint64 {
	isCombined := func(action protocol.GovernanceRecord) bool { return action.IsCombined() }
	switch {
	case slices.ContainsFunc(record.Governance, isCombined):
		return max(record.RuleVersion, protocol.RuleVersion3)
	case len(record.Governance)+len(record.RevokedCertificates) > 0, record.Bridge.DeniedEpoch > 0:
		return max(record.RuleVersion, protocol.RuleVersion2)
	}
	return record.RuleVersion
}

// governanceReplay executes lost actions again at their recorded times. It checks their signatures, so a record that
// was tampered with can't change the parameters.
type governanceReplay struct {
	machine  *Machine
	recorded map[protocol.Uint64]*protocol.GovernanceRecord
	// ledger holds the recorded deposits and payouts.
	ledger protocol.BridgeRecord
	// hasNoticeEnded holds each NoticeStatus by its number.
	hasNoticeEnded map[protocol.Uint64]bool
	lastSequence   protocol.Uint64
	// effectSequence is the lowest sequence from which the next change can be in force.
	effectSequence protocol.Uint64
}

// replayActions requires the actions with a Sequence to precede those without one.
func (r *governanceReplay) replayActions(record *protocol.BridgeRecord) error {
	m := r.machine
	// The recorded roots have been replayed, and none can have resolved during a freeze of the source.
	endedFreezes := []protocol.Uint64{record.EndedFreezeMs}
	if m.header.resolvedEpoch > m.header.compromise.resolvedEpoch {
		endedFreezes = append(endedFreezes, m.header.frozenUntilMs)
	}
	if m.header.resolvedEpoch > record.FrozenEpoch {
		endedFreezes = append(endedFreezes, record.FrozenUntilMs)
	}
	var timed, untimed []protocol.GovernanceRecord
	for _, action := range record.Governance {
		if action.Sequence == 0 {
			untimed = append(untimed, action)
		} else {
			timed = append(timed, action)
			r.recorded[action.Number] = &action
		}
	}
	for _, action := range timed {
		if err := r.replayAction(&action); err != nil {
			return fmt.Errorf("governance action %d: %w", action.Number, err)
		}
	}
	// The state's own times count, because they differ from the recorded ones if an earlier restore had only a file.
	for _, change := range m.rules.PendingChanges {
		if recorded := r.recorded[change.Number]; recorded != nil && recorded.Status == protocol.GovernanceApplied {
			r.advanceTime(change.EffectiveMs)
		}
	}
	if slices.Contains(endedFreezes, m.header.frozenUntilMs) {
		r.advanceTime(m.header.frozenUntilMs)
	}
	return r.replayUntimedActions(untimed)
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
		r.effectSequence = r.findEffectSequence()
		r.lastSequence = max(r.lastSequence, r.effectSequence-1)
		m.activateChange(r.effectSequence)
	}
}

// replayReleases compares the releases that the state has, and appends the lost ones. It reads the record once.
func (m *Machine) replayReleases(record *protocol.BridgeRecord) error {
	nextStored, stop := iter.Pull(m.archive.scanReleases(0))
	defer stop()
	storedCount, number := m.releases.count, protocol.Uint64(0)
	for release, err := range record.IterateReleases() {
		if number++; err != nil {
			return err
		} else if release.Number != number {
			return fmt.Errorf("release %d of the bridge record has number %d", number, release.Number)
		}
		if number <= storedCount {
			stored, _ := nextStored()
			release.Nonce = stored.Nonce // An import has given a release a new nonce, which the hash chain omits.
			if release.WithoutProof() != stored.WithoutProof() {
				return fmt.Errorf("release %d is %+v in the bridge record, but %+v in the state",
					number, release.WithoutProof(), stored.WithoutProof())
			}
			continue
		}
		stop() // A write ends the validity of a scan.
		if !m.hasVersion2() {
			m.raiseRuleVersion(protocol.RuleVersion2)
		}
		if err := m.checkNotReleased(release.WithdrawalHash); err != nil {
			return fmt.Errorf("release %d of the bridge record: %w", number, err)
		}
		m.appendRelease(release.Release)
	}
	return nil
}
