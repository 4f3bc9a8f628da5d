package tournament

import (
	"fmt"
	"math"

	"arbiter/protocol"
)

// IsRestored reports whether the state has passed Reconcile.
func (m *Machine) IsRestored() bool { return m.header.versionOffset != 0 }

// Reconcile prepares a backup's state for a new cluster. It replays everything that record has and the state
// lacks, and restarts the windows of every pending claim, since the backup may lack a rival.
// The caller has verified the certificates in record. After an error, the machine and its store are unusable.
//
// numberOffset must exceed every event number and version that the lost history can have reached. They continue from
// it, so that no earlier withdrawal, bridge control or event cursor applies to the new history.
func (m *Machine) Reconcile(
	record *protocol.BridgeRecord, numberOffset protocol.Uint64, notices ...NoticeStatus,
) error {
	if record.GenesisHash != m.domain.GenesisHash {
		return fmt.Errorf("the bridge record belongs to genesis %s, expected %s",
			record.GenesisHash, m.domain.GenesisHash)
	}
	if numberOffset <= m.events.count {
		return fmt.Errorf("number offset %d does not exceed the last event number %d", numberOffset, m.events.count)
	}
	m.header.versionOffset = numberOffset
	m.events.count = numberOffset
	m.events.trimThrough(numberOffset)
	if err := m.replayRecord(record, notices); err != nil {
		return err
	}
	if m.results.count > numberOffset {
		return fmt.Errorf("the bridge record has sequence %d, expected at most %d", m.results.count, numberOffset)
	}
	if m.hasVersion2() {
		m.rules.ConfigVersion = m.events.count // Each version has had an event.
		m.saveRules(m.getSequence())
		m.bridge.Version = numberOffset
		m.saveBridge(protocol.Address{})
	}
	for c := range filterPending(m.pending.entries) {
		m.startWindows(c)
		m.savePendingClaim(c)
	}
	m.resolveReadyClaims()
	m.flushEntry()
	return m.compareLists(record)
}

// RestrictResolutions makes the end of a window resolve only the epochs that isAllowed accepts.
// A restore uses it for log entries that may be uncommitted.
func (m *Machine) RestrictResolutions(isAllowed func(epoch protocol.Uint64) bool) {
	m.isResolutionAllowed = isAllowed
}

func (m *Machine) isResolutionWithheld(c *claim) bool {
	return m.isResolutionAllowed != nil && m.getWindowEndMs(c, c.isEndorsed) != 0 && !m.isResolutionAllowed(c.epoch)
}

// compareLists returns an error unless the state's deposits and payouts start with those of record.
func (m *Machine) compareLists(record *protocol.BridgeRecord) error {
	deposits := make([]protocol.DepositRecord, len(record.Deposits))
	for index, deposit := range record.Deposits {
		deposits[index] = deposit.WithoutSignature()
	}
	if err := compareItems(m.store, depositList, deposits); err != nil {
		return fmt.Errorf("deposit %w", err)
	}
	if err := compareItems(m.store, payoutList, record.Payouts); err != nil {
		return fmt.Errorf("payout %w", err)
	}
	return nil
}

func (m *Machine) replayRecord(record *protocol.BridgeRecord, notices []NoticeStatus) error {
	backup := m.Summary()
	for _, root := range record.Roots {
		if err := m.replayRoot(root, record.Checkpoints[root.ClaimID]); err != nil {
			return err
		}
	}
	if err := m.replayRuleVersion(record); err != nil {
		return err
	}
	// An action can append releases too, whose position only the recorded list shows.
	if err := m.replayReleases(record); err != nil {
		return err
	}
	lastSequence, err := m.replayRules(record, notices)
	if err != nil {
		return err
	}
	for _, action := range record.Governance {
		if action.Number > backup.GovernanceCount && m.voidsSeals(action.Revoke) {
			// The replayed roots may have resolved under other seals than the backup's.
			m.deleteSeals(backup.ResolvedEpoch+1, m.header.resolvedEpoch)
		}
	}
	if err := m.replayLedger(record.Deposits, record.Payouts); err != nil {
		return err
	}
	m.results.count = max(m.results.count, lastSequence)
	if m.hasVersion2() {
		m.appendUnlisted(record.UnlistedReleases)
		if record.Bridge.Paused && record.Bridge.PausedBy == (protocol.Address{}) {
			m.bridge = m.bridge.Merge(record.Bridge).PauseForRestore(record.Bridge.Note)
		}
		m.bridge = m.bridge.Merge(record.Bridge) // It keeps a pause or a denial that either side has.
	}
	return nil
}

// replayRoot resolves the next epoch. checkpoints is nil if the record lacks them.
func (m *Machine) replayRoot(root protocol.Root, checkpoints []protocol.Hash) error {
	if known := m.archive.GetRoot(root.Epoch); known != nil {
		if known.Root != root.Root || known.ClaimID != root.ClaimID {
			return fmt.Errorf("epoch %d resolved to claim %s in the bridge record, but to claim %s in the state",
				root.Epoch, root.ClaimID, known.ClaimID)
		}
		return nil
	}
	if expected := m.header.resolvedEpoch + 1; root.Epoch != expected {
		return fmt.Errorf("the bridge record has the root of epoch %d, but not that of epoch %d", root.Epoch, expected)
	}
	if checkpoints != nil {
		if err := m.restoreCheckpoints(root, checkpoints); err != nil {
			return err
		}
	}
	if root.Epoch > m.header.sealedEpoch {
		m.header.sealedEpoch = root.Epoch
		m.epochs = []openEpoch{{}}
	}
	winner := m.findPending(root.ClaimID)
	m.orphanSubtrees(m.resolved.findOtherChildren(winner))
	if winner != nil {
		m.endClaim(winner, statusResolved)
	} else {
		winner = newResolvedClaim(&root)
		record := claimRecord{claimFlags: winner.claimFlags, claimFields: winner.claimFields, parentID: m.resolved.id}
		writeRecord(m, tableClaim.makeHashKey(winner.id), (*claimRecord).visitFields, &record)
	}
	m.appendRoot(winner)
	return nil
}

// restoreCheckpoints stores the link from the last resolved claim to root, as a proposal without a signature.
func (m *Machine) restoreCheckpoints(root protocol.Root, checkpoints []protocol.Hash) error {
	if !root.Extends(m.resolved.id, checkpoints) {
		return fmt.Errorf("epoch %d of the bridge record does not extend claim %s", root.Epoch, m.resolved.id)
	}
	// The backup may hold a removed instance of this claim, whose later collection would delete the body.
	m.flushEntry()
	m.collectClaims(math.MaxInt)
	key := tableBody.makeHashKey(root.ClaimID)
	if m.store.Get(key) != nil {
		return nil
	}
	proposal := protocol.Submission{Propose: &protocol.Propose{Parent: m.resolved.id, Checkpoints: checkpoints}}
	body, err := proposal.AppendBinary(nil)
	m.store.Set(key, body)
	return err
}

// replayLedger applies the lost deposits and payouts in the order of their submissions.
func (m *Machine) replayLedger(deposits []protocol.DepositRecord, payouts []protocol.Payout) error {
	history := m.archive.readGovernanceHistory()
	for len(deposits) > 0 || len(payouts) > 0 {
		if len(deposits) == 0 || (len(payouts) > 0 && payouts[0].Sequence < deposits[0].Sequence) {
			m.replayPayout(&payouts[0], m.findTreasury(history, payouts))
			payouts = payouts[1:]
			continue
		}
		if err := m.replayDeposit(history, &deposits[0]); err != nil {
			return fmt.Errorf("deposit %d of the bridge record: %w", deposits[0].Number, err)
		}
		deposits = deposits[1:]
	}
	return nil
}

// findTreasury returns the treasury at the time of the first payout. The payouts may be newer than history.
func (m *Machine) findTreasury(history []protocol.GovernanceRecord, payouts []protocol.Payout) protocol.Address {
	for _, payout := range payouts[:min(2, len(payouts))] {
		if payout.Kind == protocol.PayoutTreasury {
			return payout.Recipient
		}
	}
	return m.domain.FindParametersAt(history, payouts[0].Sequence).Treasury
}

func (m *Machine) replayDeposit(history []protocol.GovernanceRecord, record *protocol.DepositRecord) error {
	if record.Sequence <= m.results.count {
		return nil
	}
	custodian := m.domain.FindParametersAt(history, record.Sequence).Custodian
	submission := &protocol.Submission{Sender: custodian, Signature: record.Signature, Deposit: &record.Deposit}
	command := Command{Identified: m.domain.ComputeHashes(submission)}
	if m.domain.Vault != nil {
		deposit := protocol.VaultDeposit{Number: record.Number, Account: record.Account, Amount: record.Amount}
		command = NewInternalCommand(m.domain, protocol.Internal{VaultDeposit: &deposit})
	}
	if err := m.checkRules(&command, false); err != nil {
		return err
	}
	m.results.count = record.Sequence - 1
	m.acceptCommand(&command)
	return nil
}

// replayPayout repeats the withdrawal or elimination behind a payout. A refund and the second part of a forfeit
// already exist by then. One proof can eliminate many identities, so consecutive calls can share a sequence.
func (m *Machine) replayPayout(payout *protocol.Payout, treasury protocol.Address) {
	if payout.Number <= m.payouts.count || payout.Sequence < m.results.count {
		return
	}
	source := m.findAccount(payout.Source)
	if source.proposals.count > 0 {
		// These proposals have ended, but the record doesn't say how, or which other claims ended with them.
		m.orphanSubtrees(m.resolved.findOtherChildren(nil))
	}
	m.results.count = payout.Sequence - 1
	switch payout.Kind {
	case protocol.PayoutWithdrawal:
		m.withdrawBalance(source)
	case protocol.PayoutReward:
		record := eliminationRecord{Elimination: protocol.Elimination{Beneficiary: payout.Recipient}}
		m.eliminateAccount(source, record, treasury)
	case protocol.PayoutTreasury:
		m.eliminateAccount(source, eliminationRecord{}, treasury)
	case protocol.PayoutRefund: // its deposit is missing, which compareItems reports
	}
	m.results.count = payout.Sequence
}

// compareItems returns an error unless the stored list starts with the recorded items.
func compareItems[T comparable](reader Reader, l list[T], recorded []T) error {
	index := 0
	for _, stored := range l.scanItems(reader, 0) {
		if index == len(recorded) {
			break
		}
		if stored != recorded[index] {
			return fmt.Errorf("%d is %+v in the bridge record, but %+v in the state", index+1, recorded[index], stored)
		}
		index++
	}
	if index < len(recorded) {
		return fmt.Errorf("%d of the bridge record, %+v, does not follow from the state", index+1, recorded[index])
	}
	return nil
}
