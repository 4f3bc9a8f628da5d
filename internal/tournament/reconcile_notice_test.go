package tournament

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func newSignedHarness(t *testing.T) *harness {
	return newVersion2Harness(t, func(genesis *protocol.Genesis) {
		genesis.GovernorThreshold = 1
		genesis.Governors = []protocol.Address{testGovernor.Address()}
	})
}

// appendFile adds an action without a time to record.
func (h *harness) appendFile(record *protocol.BridgeRecord, governor *protocol.Signer, command Command) {
	action := *command.Governance
	action.Number = protocol.Uint64(len(record.Governance) + 1)
	action.Signatures = []protocol.Signature{governor.SignDigest(h.builder.domain.HashGovernance(&action))}
	record.Governance = append(record.Governance, protocol.GovernanceRecord{Governance: action})
}

// requireReplayable checks that the voters derive the restored parameters from the restored history.
func requireReplayable(t *testing.T, m *Machine) {
	replayed, err := ReplayGovernance(m.domain, m.archive.readGovernanceHistory(), m.nowMs)
	require.NoError(t, err)
	require.Equal(t, m.rules.Parameters.Hash(), replayed.Parameters.Hash())
}

func TestRestoreRequiresTheOrderOfAChangeAndARevocation(t *testing.T) {
	h := newSignedHarness(t)
	record := h.readBridgeRecord()
	h.appendFile(record, testGovernor, h.makeChange(doubleBond))
	h.appendFile(record, testGovernor, h.makeRevocation("monitor"))
	_, err := h.restoreBackup(h.store, record)
	var ambiguous *AmbiguousChangeError
	require.ErrorAs(t, err, &ambiguous)
	require.Equal(t, AmbiguousChangeError{ChangeNumber: 1, RevocationNumber: 2}, *ambiguous)

	for hasEnded, expected := range map[bool]protocol.GovernanceStatus{
		true: protocol.GovernanceApplied, false: protocol.GovernanceCancelled,
	} {
		m := Open(h.builder.domain, copyStore(h.store))
		require.NoError(t, m.Reconcile(record, testNumberOffset, NoticeStatus{Number: 1, HasEnded: hasEnded}))
		require.Equal(t, expected, m.archive.readGovernanceHistory()[0].Status)
		require.Empty(t, m.rules.Parameters.Monitors)
		requireReplayable(t, m)
	}
}

func TestRestoreActivatesOnlyTheChangeThatAppointedASigningGovernor(t *testing.T) {
	h := newSignedHarness(t)
	successor := protocol.GenerateSigner()
	appoint := func(p *protocol.Parameters) { p.Governors = []protocol.Address{successor.Address()} }
	record := h.readBridgeRecord()
	h.appendFile(record, testGovernor, h.makeChange(appoint))
	h.appendFile(record, testGovernor, h.makeChange(doubleBond))
	forged := *record
	forged.Governance = slices.Clone(record.Governance)
	cancellation := h.makeAction(h.Machine, protocol.Governance{Cancel: 2})
	h.appendFile(record, successor, cancellation)
	restored, err := h.restoreBackup(h.store, record)
	require.NoError(t, err)
	require.Equal(t, []protocol.Address{successor.Address()}, restored.rules.Parameters.Governors)
	require.Equal(t, h.rules.Parameters.Bond, restored.rules.Parameters.Bond)
	requireReplayable(t, restored.Machine)

	h.appendFile(&forged, protocol.GenerateSigner(), cancellation)
	_, err = h.restoreBackup(h.store, &forged)
	require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(err))

	record.Governance = record.Governance[:1]
	h.appendFile(record, successor, h.makeRevocation("monitor"))
	restored, err = h.restoreBackup(h.store, record)
	require.NoError(t, err, "the signature shows the order")
	require.Empty(t, restored.rules.Parameters.Monitors)
}

func TestRestoreRaisesTheRuleVersionThatAFileRequires(t *testing.T) {
	h := newSignedHarness(t)
	record := h.readBridgeRecord()
	spent := protocol.Governance{SpentWithdrawals: []protocol.Hash{toHash("w1")}}
	h.appendFile(record, testGovernor, h.makeAction(h.Machine, spent))
	restored, err := h.restoreBackup(h.store, record)
	require.NoError(t, err)
	require.EqualValues(t, protocol.RuleVersion3, restored.rules.RuleVersion)
	require.EqualValues(t, 1, restored.Summary().ReleaseCount)
}

func TestRestoreRepeatsAFreezeOnlyIfItMayNotHaveEnded(t *testing.T) {
	h := newSignedHarness(t)
	backup := copyStore(h.store)
	revocation := &protocol.Revocation{Keys: toAddresses("monitor"), Compromised: true}
	h.requireSignedAction(h.makeAction(h.Machine, protocol.Governance{Revoke: revocation}))
	isFrozen := func(endedFreezeMs protocol.Uint64, notices ...NoticeStatus) bool {
		record := h.readBridgeRecord()
		record.EndedFreezeMs = endedFreezeMs
		m := Open(h.builder.domain, copyStore(backup))
		require.NoError(t, m.Reconcile(record, testNumberOffset, notices...))
		return m.Summary().FrozenUntilMs > m.Summary().NowMs
	}
	require.True(t, isFrozen(0))
	require.True(t, isFrozen(h.Summary().FrozenUntilMs+1), "that is another freeze")
	require.False(t, isFrozen(h.Summary().FrozenUntilMs))
	require.False(t, isFrozen(0, NoticeStatus{Number: 1, HasEnded: true}))
}

func TestRestoreDatesAChangeByThePayoutsToItsTreasury(t *testing.T) {
	h, backups := writeGovernedHistory(t)
	record := h.readBridgeRecord()
	record.Governance = []protocol.GovernanceRecord{record.Governance[0], {Governance: record.Governance[1].Governance}}
	restored, err := h.restoreBackup(backups[2], record)
	require.NoError(t, err)
	history := readAll(restored.GetGovernance)
	var treasuries []protocol.Address
	for _, payout := range record.Payouts {
		if payout.Kind == protocol.PayoutTreasury {
			treasuries = protocol.AppendMissing(treasuries, payout.Recipient)
			require.Equal(t, payout.Recipient, h.builder.domain.FindParametersAt(history, payout.Sequence).Treasury)
		}
	}
	require.Len(t, treasuries, 2)
}

func TestRecordedRootShowsThatAFreezeHasEnded(t *testing.T) {
	h := newSignedHarness(t)
	before := copyStore(h.store)
	revocation := &protocol.Revocation{Keys: toAddresses("guardian"), Compromised: true}
	h.requireSignedAction(h.makeAction(h.Machine, protocol.Governance{Revoke: revocation}))
	isFrozen := func(backup Reader, record *protocol.BridgeRecord) bool {
		restored, err := h.restoreBackup(backup, record)
		require.NoError(t, err)
		return restored.Summary().FrozenUntilMs > restored.Summary().NowMs
	}
	record := h.readBridgeRecord()
	record.FrozenUntilMs = h.Summary().FrozenUntilMs
	require.True(t, isFrozen(before, record))
	require.True(t, isFrozen(h.store, record))
	record.Roots = []protocol.Root{{Epoch: 1, Root: toHash("root"), ClaimID: toHash("claim")}}
	require.False(t, isFrozen(before, record))
	record.FrozenUntilMs = 0
	require.False(t, isFrozen(h.store, record))
	require.True(t, isFrozen(before, record), "the root may precede the revocation")
}

func TestEndedNoticeDoesNotShortenThatOfALaterChange(t *testing.T) {
	h := newSignedHarness(t)
	revocation := &protocol.Revocation{Keys: toAddresses("former"), Compromised: true}
	for name, first := range map[string]Command{
		"change":    h.makeChange(doubleBond),
		"governors": h.makeChange(func(p *protocol.Parameters) { p.Governors = toAddresses("successor") }),
		"freeze":    h.makeAction(h.Machine, protocol.Governance{Revoke: revocation}),
	} {
		record := h.readBridgeRecord()
		h.appendFile(record, testGovernor, first)
		h.appendFile(record, testGovernor, h.makeChange(doubleBond))
		m := Open(h.builder.domain, copyStore(h.store))
		require.NoError(t, m.Reconcile(record, testNumberOffset, NoticeStatus{Number: 1, HasEnded: true}), name)
		require.Len(t, m.rules.PendingChanges, 1, name)
		require.GreaterOrEqual(t, m.getNextChangeMs()-m.nowMs, m.domain.GetNoticePeriodMs()-maxChangeSpacingMs, name)
		requireReplayable(t, m)
	}
}
