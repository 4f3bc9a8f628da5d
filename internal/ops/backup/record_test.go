package backup_test

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/backup"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const secondFixture = "testdata/v2"

func TestRestoreTakesTheLongestListsOfSeveralRecords(t *testing.T) {
	t.Parallel()
	f := copyFixture(t, secondFixture)
	options := f.newStaleOptions(t)
	complete := options.Records[0]
	first, second := complete, complete
	first.Releases = []protocol.ReleaseRecord{}
	first.Governance = complete.Governance[:1]
	second.Roots = complete.Roots[:1]
	second.RevokedCertificates = nil
	second.Bridge = protocol.BridgeState{}
	options.Records = []protocol.BridgeRecord{first, second}
	restored := f.restoreAndStart(t, options).readAnswers(t).Record
	restored.Bridge.Version = complete.Bridge.Version
	require.Equal(t, complete, restored)

	options.OutputPath = f.getPath("conflict")
	options.Records[0].Releases = []protocol.ReleaseRecord{{Number: 1}}
	_, err := backup.Restore(t.Context(), options)
	require.ErrorIs(t, err, backup.ErrConflict)
}

func TestRestoreWithoutABridgePausesAndTakesSignedActions(t *testing.T) {
	f := copyFixture(t, secondFixture)
	history := f.newStaleOptions(t).Records[0].Governance
	options := f.newOptions(staleBackup)
	options.Actions = []protocol.Governance{history[1].Governance}
	_, err := backup.Restore(t.Context(), options)
	require.ErrorContains(t, err, "has number 2, expected 1")

	options.Actions = append(options.Actions, history[0].Governance)
	report, err := backup.Restore(t.Context(), options)
	require.NoError(t, err)
	require.EqualValues(t, 2, report.Restored.GovernanceCount)
	require.False(t, report.Source.Bridge.Paused)
	require.True(t, report.Restored.Bridge.Paused)
}

func TestSourceOfRuleVersion3RequiresLinkedRoots(t *testing.T) {
	f := copyFixture(t, firstFixture)
	upgrade := f.newOptions(staleBackup)
	upgrade.Records = []protocol.BridgeRecord{{GenesisHash: f.domain.GenesisHash, RuleVersion: protocol.RuleVersion3}}
	_, err := backup.Restore(t.Context(), upgrade)
	require.NoError(t, err)

	options := f.newStaleOptions(t)
	options.SourcePath = f.getPath("restored/" + replicaName)
	_, err = runRestore(t, options)
	require.ErrorIs(t, err, backup.ErrUnlinkedRoot)
}

func TestRestoreAcceptsAnUnlinkedPairOfTheTrustedHistory(t *testing.T) {
	f := copyFixture(t, firstFixture)
	options := f.newStaleOptions(t)
	options.Records[0].RuleVersion = protocol.RuleVersion3
	options.Members = requireRestore(t, f.newStaleOptions(t)).Members
	options.Deployment = &deployment.Deployment{Directory: t.TempDir(), Domain: f.domain}
	roots := slices.Clone(options.Records[0].Roots)
	for index := range roots {
		roots[index].Signatures = nil
	}
	restoreWithHistory := func(trusted []protocol.Root) error {
		history := config.TrustedHistory{Roots: trusted}
		require.NoError(t, config.SaveTrustedHistory(options.Deployment.Directory, f.domain.GenesisHash, history))
		_, err := runRestore(t, options)
		return err
	}
	require.NoError(t, restoreWithHistory(roots))
	require.ErrorIs(t, restoreWithHistory(roots[1:]), backup.ErrUnlinkedRoot)
	roots[0].Root[0]++
	require.ErrorIs(t, restoreWithHistory(roots), backup.ErrUnlinkedRoot)
}

func TestRestoreAcceptsARecordWithTheSequenceOfALostDeposit(t *testing.T) {
	f := copyFixture(t, secondFixture)
	options := f.newStaleOptions(t)
	options.SourcePath = f.getPath(currentBackup)
	options.Records[0].Deposits[0].Sequence += 1000
	options.Records[0].Payouts[0].Sequence += 1000
	options.Records = append(options.Records, f.newStaleOptions(t).Records...)
	report := requireRestore(t, options)
	require.Equal(t, report.Source.Ledger, report.Restored.Ledger)
}

func TestJSONRecordCountsOnlyForItsSigner(t *testing.T) {
	d, options := newGenesisOptions(t)
	path := t.TempDir() + "/record.json"
	for _, signer := range []protocol.Address{{}, {9}, d.Bridge.Address()} {
		writeJSON(t, path, map[string]any{
			"genesisHash": d.Domain.GenesisHash, "signer": signer,
			"releases": []any{}, "bridge": protocol.BridgeState{Open: true},
		})
		var err error
		options.Records, err = backup.LoadRecords([]string{path}, d.Domain.GenesisHash)
		require.NoError(t, err)
		require.Equal(t, signer != d.Bridge.Address(), requireRestore(t, options).Restored.Bridge.Paused, signer)
	}
}

func TestRestoreReplaysItemsWhoseSequencesPrecedeTheSource(t *testing.T) {
	f := copyFixture(t, secondFixture)
	options := f.newStaleOptions(t)
	expected := requireRestore(t, options)
	record := &options.Records[0]
	for index := int(expected.Source.DepositCount); index < len(record.Deposits); index++ {
		record.Deposits[index].Sequence -= expected.Source.SubmissionCount
	}
	for index := range record.Payouts {
		record.Payouts[index].Sequence -= expected.Source.SubmissionCount
	}
	h := f.restoreAndStart(t, options)
	require.Equal(t, expected.Restored.Ledger, f.runAudit(t, h).Summary.Ledger)
}

// An import gives a release a new nonce, and the bridge that paid it keeps the old one.
func TestRestoreAcceptsAReleaseWithAnotherNonce(t *testing.T) {
	t.Parallel()
	f := copyFixture(t, secondFixture)
	options := f.newStaleOptions(t)
	imported := options.Records[0]
	imported.Releases = slices.Clone(imported.Releases)
	for index := range imported.Releases {
		imported.Releases[index].Nonce++
	}
	options.Records = append(options.Records, imported)
	report, err := backup.Restore(t.Context(), options)
	require.NoError(t, err)

	options.SourcePath = filepath.Join(options.OutputPath, report.Members[0].Name)
	options.OutputPath = f.getPath("second")
	options.Records = []protocol.BridgeRecord{imported}
	report, err = backup.Restore(t.Context(), options)
	require.NoError(t, err)
	require.EqualValues(t, len(imported.Releases), report.Source.ReleaseCount)
}
