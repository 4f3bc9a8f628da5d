package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// A restore verifies the governors' signatures, so these tests need a real key.
var testGovernor = protocol.GenerateSigner()

func (h *harness) requireSignedAction(command Command) {
	action := command.Governance
	action.Signatures = []protocol.Signature{testGovernor.SignDigest(h.builder.domain.HashGovernance(action))}
	h.requireAccepted(h.makeCommand("courier", protocol.Submission{Governance: action}))
}

// writeGovernedHistory upgrades a version 1 deployment and uses every rule that a restore must keep.
// It returns a backup from before each step.
func writeGovernedHistory(t *testing.T) (*harness, []*recordingStore) {
	h := newBondedHarness(t, "v1", "a0", "a1")
	eliminate := func(name string) {
		wrong := h.makeWrong(h.genesis, 0, name)
		h.requireAccepted(h.makeProposal(name, wrong), h.makeConviction(0, wrong))
	}
	appointRoles := func(p *protocol.Parameters) {
		p.Treasury = toAddress("treasury2")
		p.Bridges = toAddresses("bridge")
		p.Guardians = toAddresses("guardian")
	}
	var backups []*recordingStore
	for _, step := range []func(){
		func() { h.requireAccepted(h.makeInternal(protocol.Internal{RuleVersion: protocol.RuleVersion2})) },
		func() { h.requireAccepted(h.makeFirstGovernors(testGovernor.Address())) },
		func() { h.requireSignedAction(h.makeChange(appointRoles)) },
		func() { h.requireSignedAction(h.makeChange(doubleBond)) },
		func() { h.requireSignedAction(h.makeAction(h.Machine, protocol.Governance{Cancel: 3})) },
		func() { eliminate("a0") },
		func() { h.advanceTo(testWindowMs) },
		func() { eliminate("a1") },
		h.resolveThreeEpochs,
		func() { h.requireAccepted(h.makeControl(h.Machine, "bridge", protocol.BridgeOpen, 0)) },
		func() { h.requireAccepted(h.makeRelease("bridge", "w1", 1, false), h.makeDeposit("a2", testBond)) },
		func() { h.requireAccepted(h.makeControl(h.Machine, "guardian", protocol.BridgeDeny, 3)) },
		func() { h.requireAccepted(h.makeControl(h.Machine, "guardian", protocol.BridgePause, 0)) },
		func() { h.requireAccepted(h.makeInternal(protocol.Internal{RevokeCertificate: toHash("serial")})) },
		func() { h.requireSignedAction(h.makeRevocation("sequencer")) },
		func() {
			h.requireSignedAction(h.makeChange(func(p *protocol.Parameters) { p.Sequencer = toAddress("sequencer2") }))
		},
	} {
		backups = append(backups, copyStore(h.store))
		step()
	}
	return h, append(backups, copyStore(h.store))
}

func (h *harness) readComparableRecord() *protocol.BridgeRecord {
	record := h.readBridgeRecord()
	record.Bridge.Version = 0
	for _, action := range record.Governance {
		if action.Effect != nil {
			action.Effect.ConfigVersion = 0
		}
	}
	return record
}

func TestRestoreUndoesNoRuleAndNoRelease(t *testing.T) {
	h, backups := writeGovernedHistory(t)
	for index, backup := range backups {
		restored, err := h.restoreBackup(backup, h.readBridgeRecord())
		require.NoError(t, err, "backup %d", index)
		require.Equal(t, h.readComparableRecord(), restored.readComparableRecord(), "backup %d", index)
		rules := restored.GetRules()
		require.Greater(t, rules.ConfigVersion, h.GetRules().ConfigVersion)
		require.Equal(t, h.GetRules().Parameters, rules.Parameters)
		require.Equal(t, toAddresses("sequencer"), rules.RevokedKeys)
		require.Len(t, rules.PendingChanges, 1)
		require.Equal(t, h.Summary().SubmissionCount, restored.Summary().SubmissionCount)

		restored.requireRejected(protocol.ReasonUnauthorized, h.makeSeal(4))
		restored.requireRejected(protocol.ReasonAlreadyReleased, h.makeRelease("bridge", "w1", 1, false))
		restored.requireRejected(
			protocol.ReasonStaleVersion,
			h.makeControl(h.Machine, "guardian", protocol.BridgeResume, 0),
		)
	}
}

func TestRestoreRefusesARecordWithAlteredRules(t *testing.T) {
	h, backups := writeGovernedHistory(t)
	for name, alter := range map[string]func(*protocol.BridgeRecord){
		"forged action":  func(r *protocol.BridgeRecord) { r.Governance[1].Change.Executors[0] = toAddress("other") },
		"future version": func(r *protocol.BridgeRecord) { r.RuleVersion = protocol.LatestRuleVersion + 1 },
		"double release": func(r *protocol.BridgeRecord) {
			r.Releases = append(r.Releases, protocol.ReleaseRecord{Number: 2, Release: r.Releases[0].Release})
		},
	} {
		for _, backup := range []*recordingStore{backups[0], backups[len(backups)-1]} {
			record := h.readBridgeRecord()
			alter(record)
			_, err := h.restoreBackup(backup, record)
			require.Error(t, err, name)
		}
	}
}

func TestRestoreRepeatsARevocationAsCompromised(t *testing.T) {
	h := newVersion2Harness(t, func(genesis *protocol.Genesis) {
		genesis.Governors = []protocol.Address{testGovernor.Address()}
		genesis.GovernorThreshold = 1
	})
	wrong := h.makeWrong(h.genesis, 0, "x")
	h.requireAccepted(h.makeProposal("a0", wrong), h.makeForgedValidityProof(wrong))
	backup := copyStore(h.store)
	revocation := &protocol.Revocation{Keys: toAddresses("executor"), Compromised: true}
	h.requireSignedAction(h.makeAction(h.Machine, protocol.Governance{Revoke: revocation}))

	restored, err := h.restoreBackup(backup, h.readBridgeRecord())
	require.NoError(t, err)
	require.Equal(t, protocol.StatusOrphaned, restored.getStatus(wrong))
	restored.requireAccepted(h.makeProposal("a0", wrong))
	restored.requireRejected(protocol.ReasonInvalidReceipt, h.makeForgedValidityProof(wrong))
}

func TestRestoreExtendsTheChainsOfAVault(t *testing.T) {
	h := newHarness(t, newVersion2Domain(t, withVault))
	h.requireAccepted(h.makeVaultDeposit(1, "alice"))
	backup := copyStore(h.store)
	h.requireAccepted(h.makeVaultDeposit(2, "bob"), h.makeWithdrawal("bob", 1))
	restored, err := h.restoreBackup(backup, h.readBridgeRecord())
	require.NoError(t, err)
	require.Equal(t, h.GetDepositHash(2), restored.GetDepositHash(2))
	require.Equal(t, h.GetPayoutHash(1), restored.GetPayoutHash(1))
	restored.requireAccepted(h.makeVaultDeposit(3, "carol"))
}
