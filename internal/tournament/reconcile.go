package tournament

import (
	"fmt"

	"arbiter/protocol"
)

// Reconcile prepares a backup's state for a new cluster. It replays the roots, deposits and payouts that record
// has and the state lacks, and restarts the window of every pending claim, since the backup may lack a rival.
// The caller has verified the certificates in record. After an error, the machine and its store are unusable.
//
// numberOffset must exceed every account version and event number that the lost history can have reached.
// Both continue from it, so that no earlier withdrawal or event cursor applies to the new history.
func (m *Machine) Reconcile(record *protocol.BridgeRecord, numberOffset protocol.Uint64) error {
	if record.GenesisHash != m.domain.GenesisHash {
		return fmt.Errorf("the bridge record belongs to genesis %s, expected %s", record.GenesisHash, m.domain.GenesisHash)
	}
	if numberOffset <= m.events.count {
		return fmt.Errorf("number offset %d does not exceed the last event number %d", numberOffset, m.events.count)
	}
	m.header.versionOffset, m.events.count = numberOffset, numberOffset
	m.events.trimThrough(numberOffset)
	for _, root := range record.Roots {
		if err := m.replayRoot(root); err != nil {
			return err
		}
	}
	if err := m.replayLedger(record.Deposits, record.Payouts); err != nil {
		return err
	}
	if m.results.count > numberOffset {
		return fmt.Errorf("the bridge record has sequence %d, expected at most %d", m.results.count, numberOffset)
	}
	for c := range filterPending(m.pending.entries) {
		c.deadlineMs = m.nowMs + m.domain.WindowMs
		m.savePendingClaim(c)
	}
	m.resolveReadyClaims()
	m.flushEntry()
	if err := compareItems(m.store, depositList, record.Deposits); err != nil {
		return fmt.Errorf("deposit %w", err)
	}
	if err := compareItems(m.store, payoutList, record.Payouts); err != nil {
		return fmt.Errorf("payout %w", err)
	}
	return nil
}

func (m *Machine) replayRoot(root protocol.Root) error {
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
	if root.Epoch > m.header.sealedEpoch {
		m.header.sealedEpoch, m.epochs = root.Epoch, []openEpoch{{}}
	}
	winner := m.findPending(root.ClaimID)
	m.orphanSubtrees(findOtherChildren(m.resolved, winner))
	if winner != nil {
		m.endClaim(winner, protocol.StatusResolved)
	} else {
		winner = &claim{claimRecord: claimRecord{
			status: protocol.StatusResolved, epoch: root.Epoch, id: root.ClaimID, parentID: m.resolved.id, root: root.Root,
		}}
		writeRecord(m, tableClaim.makeHashKey(winner.id), (*claimRecord).visitFields, &winner.claimRecord)
	}
	m.appendRoot(winner)
	return nil
}

// replayLedger applies the lost deposits and payouts in the order of their submissions.
func (m *Machine) replayLedger(deposits []protocol.DepositRecord, payouts []protocol.Payout) error {
	for len(deposits) > 0 || len(payouts) > 0 {
		if len(deposits) == 0 || (len(payouts) > 0 && payouts[0].Sequence < deposits[0].Sequence) {
			m.replayPayout(&payouts[0])
			payouts = payouts[1:]
			continue
		}
		if err := m.replayDeposit(&deposits[0]); err != nil {
			return fmt.Errorf("deposit %d of the bridge record: %w", deposits[0].Number, err)
		}
		deposits = deposits[1:]
	}
	return nil
}

func (m *Machine) replayDeposit(record *protocol.DepositRecord) error {
	if record.Sequence <= m.results.count {
		return nil
	}
	identified, err := m.domain.Identify(&protocol.Submission{Sender: m.domain.Custodian, Deposit: &record.Deposit})
	if err != nil {
		return err
	}
	if err := m.checkDeposit(&record.Deposit); err != nil {
		return err
	}
	m.results.count = record.Sequence - 1
	m.acceptCommand(&Command{Identified: identified})
	return nil
}

// replayPayout repeats the withdrawal or elimination behind a payout. A refund and the second part of a forfeit
// already exist by then. One proof can eliminate many identities, so consecutive calls can share a sequence.
func (m *Machine) replayPayout(payout *protocol.Payout) {
	if payout.Number <= m.payouts.count || payout.Sequence < m.results.count {
		return
	}
	source := m.findAccount(payout.Source)
	if source.proposals.count > 0 {
		// These proposals have ended, but the record doesn't say how, or which other claims ended with them.
		m.orphanSubtrees(m.resolved.children.entries)
	}
	m.results.count = payout.Sequence - 1
	switch payout.Kind {
	case protocol.PayoutWithdrawal:
		m.withdrawBalance(source)
	case protocol.PayoutReward:
		m.eliminateAccount(source, eliminationRecord{Elimination: protocol.Elimination{Beneficiary: payout.Recipient}})
	case protocol.PayoutTreasury:
		m.eliminateAccount(source, eliminationRecord{})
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
