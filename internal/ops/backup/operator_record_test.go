package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/node/replica"
	"arbiter/internal/ops/backup"
	"arbiter/internal/ops/backup/backuptest"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/ops/governance"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

// newGenesisOptions restores a replica that has applied nothing.
func newGenesisOptions(t *testing.T) (*protocoltest.Deployment, backup.RestoreOptions) {
	d := protocoltest.NewDeployment(t, protocoltest.WithLatestRules)
	node := &deployment.Instance{
		Service: deployment.Node, Name: replicaName, PeerAddress: "a:1", Signer: backuptest.ReplicaSigner.Address(),
	}
	options := backup.RestoreOptions{Domain: d.Domain, SourcePath: t.TempDir(), Deployment: &deployment.Deployment{
		Directory: t.TempDir(), Domain: d.Domain, Instances: []*deployment.Instance{node},
	}}
	require.NoError(t, replica.Bootstrap(options.SourcePath, replica.BootstrapOptions{
		Domain: d.Domain, ClusterID: protocol.Hash{1}, Name: replicaName, Members: []replica.Member{node.GetMember()},
	}))
	return d, options
}

func runRestore(t *testing.T, options backup.RestoreOptions) (backup.RestoreReport, error) {
	options.OutputPath = filepath.Join(t.TempDir(), "restored")
	return backup.Restore(t.Context(), options)
}

func requireRestore(t *testing.T, options backup.RestoreOptions) backup.RestoreReport {
	report, err := runRestore(t, options)
	require.NoError(t, err)
	return report
}

func newBridgeRecord(d *protocoltest.Deployment, signer protocol.Address) protocol.BridgeRecord {
	return protocol.BridgeRecord{
		GenesisHash: d.Domain.GenesisHash, Signer: signer,
		Releases: []protocol.ReleaseRecord{}, Bridge: protocol.BridgeState{Open: true},
	}
}

func TestRecordWithoutReleasesOrBridgeStateCountsForNoBridge(t *testing.T) {
	d, options := newGenesisOptions(t)
	for name, edit := range map[string]func(*protocol.BridgeRecord){
		"no releases":     func(record *protocol.BridgeRecord) { record.Releases = nil },
		"partial":         func(record *protocol.BridgeRecord) { record.IsPartial = true },
		"no bridge state": func(record *protocol.BridgeRecord) { record.Bridge = protocol.BridgeState{} },
	} {
		options.Records = []protocol.BridgeRecord{newBridgeRecord(d, protocol.Address{})}
		edit(&options.Records[0])
		require.True(t, requireRestore(t, options).Restored.Bridge.Paused, name)
	}
}

func TestPauseOfARestoreReplacesAnEarlierOne(t *testing.T) {
	f := copyFixture(t, secondFixture)
	options := f.newStaleOptions(t)
	options.SourcePath = f.getPath(currentBackup)
	options.Records[0].IsPartial = true
	report := requireRestore(t, options)
	require.NotZero(t, report.Source.Bridge.PausedBy)
	require.Zero(t, report.Restored.Bridge.PausedBy)
	require.Contains(t, report.Restored.Bridge.Note, "0 of 1 bridges; earlier: fixture")
}

func TestKeysCountAsNewForOneRestore(t *testing.T) {
	_, options := newGenesisOptions(t)
	require.True(t, requireRestore(t, options).RequiresOldHosts)
	options.Members = []replica.Member{{Name: replicaName, Address: "a:1", Signer: protocol.Address{9}}}
	var usedSigners []protocol.Address
	options.ExtendRecord = func(_ *protocol.BridgeRecord, plan backup.RestorePlan) error {
		usedSigners = plan.UsedSigners
		return nil
	}
	require.False(t, requireRestore(t, options).RequiresOldHosts)
	require.True(t, requireRestore(t, options).RequiresOldHosts)
	require.Contains(t, usedSigners, protocol.Address{9})
	options.HasNeverStarted = true
	require.False(t, requireRestore(t, options).RequiresOldHosts)
}

func TestRestorePausesUnlessEachBridgeHasItsOwnRecord(t *testing.T) {
	d, options := newGenesisOptions(t)
	first := newBridgeRecord(d, d.Bridge.Address())
	second := newBridgeRecord(d, protocol.Address{2})
	options.Records = []protocol.BridgeRecord{first}
	require.False(t, requireRestore(t, options).Restored.Bridge.Paused)

	parameters := d.Domain.GetInitialParameters()
	parameters.Bridges = []protocol.Address{first.Signer, second.Signer}
	action := d.SignGovernance(protocol.Governance{Number: 1, Change: &parameters}).Governance
	options.Actions = []protocol.Governance{*action}
	require.True(t, requireRestore(t, options).Restored.Bridge.Paused)
	options.Records = []protocol.BridgeRecord{first, first}
	require.True(t, requireRestore(t, options).Restored.Bridge.Paused)
	options.Records = []protocol.BridgeRecord{first, second}
	require.False(t, requireRestore(t, options).Restored.Bridge.Paused)
}

func TestRecordWithoutASignerCountsOnlyForASingleBridge(t *testing.T) {
	d, options := newGenesisOptions(t)
	anonymous := newBridgeRecord(d, protocol.Address{})
	options.Records = []protocol.BridgeRecord{anonymous}
	require.False(t, requireRestore(t, options).Restored.Bridge.Paused)

	parameters := d.Domain.GetInitialParameters()
	parameters.Bridges = []protocol.Address{d.Bridge.Address(), {2}}
	action := d.SignGovernance(protocol.Governance{Number: 1, Change: &parameters}).Governance
	options.Actions = []protocol.Governance{*action}
	for _, signer := range []protocol.Address{{}, d.Bridge.Address()} {
		options.Records = []protocol.BridgeRecord{anonymous, newBridgeRecord(d, signer)}
		require.True(t, requireRestore(t, options).Restored.Bridge.Paused, signer)
	}
}

func TestTwoPathsOfOneRecordCountOnce(t *testing.T) {
	directory := t.TempDir()
	writeJSON(t, directory+"/record.json", protocol.BridgeRecord{})
	paths := []string{directory + "/record.json", directory + "/./record.json"}
	records, err := backup.LoadRecords(paths, protocol.Hash{})
	require.NoError(t, err)
	require.Len(t, records, 1)
}

func TestFileOfARecordedActionKeepsItsRecordedEffect(t *testing.T) {
	d, options := newGenesisOptions(t)
	action := *d.SignGovernance(protocol.Governance{Number: 1, Change: new(d.Domain.GetInitialParameters())}).Governance
	recorded := protocol.GovernanceRecord{
		Governance: action, Status: protocol.GovernanceApplied, Sequence: 3,
		EffectiveMs: d.Domain.GetNoticePeriodMs(), Effect: &protocol.GovernanceEffect{FromSequence: 10},
	}
	options.Records = []protocol.BridgeRecord{
		{GenesisHash: d.Domain.GenesisHash, Governance: []protocol.GovernanceRecord{recorded}},
	}
	options.Actions = []protocol.Governance{action}
	require.EqualValues(t, 10, requireRestore(t, options).Actions[0].Effect.FromSequence)
}

func TestRestoreRefusesToOmitASignedFileOrToReviveARetiredVoter(t *testing.T) {
	d, options := newGenesisOptions(t)
	revocation := &protocol.Revocation{Keys: d.Domain.Executors}
	action := d.SignGovernance(protocol.Governance{Number: 1, Revoke: revocation}).Governance
	path := filepath.Join(options.Deployment.Directory, "revoke.toml")
	require.NoError(t, governance.CreateFile(path, d.Domain, action))
	require.Zero(t, requireRestore(t, options).Restored.GovernanceCount, "an unsigned draft can't have been accepted")
	require.NoError(t, governance.SignFile(t.Context(), path, d.Domain, new(*action), protocol.GenerateSigner()))
	_, err := runRestore(t, options)
	require.ErrorContains(t, err, "revoke.toml holds the signed action 1")
	options.Actions = []protocol.Governance{*action}
	require.EqualValues(t, 1, requireRestore(t, options).Restored.GovernanceCount)

	options.Deployment.Instances[0].Signer = protocol.Address{9}
	_, err = runRestore(t, options)
	require.ErrorContains(t, err, "--member node-1=0x09")
}

func TestRestoreKeepsWhatTheOperatorHasRecorded(t *testing.T) {
	d, options := newGenesisOptions(t)
	revocation := &protocol.Revocation{Keys: d.Domain.Executors}
	action := d.SignGovernance(protocol.Governance{Number: 1, Revoke: revocation}).Governance
	var commands errgroup.Group
	for _, change := range []protocol.BridgeRecord{
		{Governance: []protocol.GovernanceRecord{{Governance: *action, Sequence: 1}}},
		{RevokedCertificates: []protocol.Hash{{1}}},
		{RevokedCertificates: []protocol.Hash{{1}, {2}}},
		{Bridge: protocol.BridgeState{Version: 2, Paused: true, DeniedEpoch: 7}},
		{Bridge: protocol.BridgeState{Version: 3}},
	} {
		commands.Go(func() error { return backup.ExtendOperatorRecord(options.Deployment, change) })
	}
	require.NoError(t, commands.Wait())
	options.Records = []protocol.BridgeRecord{newBridgeRecord(d, protocol.Address{})}
	report := requireRestore(t, options)
	require.Empty(t, report.Actions[0].Effect.Parameters.Executors)
	require.Equal(t, []protocol.Hash{{1}, {2}}, report.RevokedCertificates)
	require.EqualValues(t, 7, report.Restored.Bridge.DeniedEpoch)
	require.False(t, report.Restored.Bridge.Paused)

	path := filepath.Join(options.Deployment.Directory, backup.OperatorRecordName)
	record, err := backup.LoadRecord(path, d.Domain.GenesisHash)
	require.NoError(t, err, "the file is also valid as a payer's record")
	require.EqualValues(t, 7, record.Bridge.DeniedEpoch)

	require.NoError(t, os.WriteFile(path, nil, 0o600))
	_, err = runRestore(t, options)
	require.ErrorContains(t, err, backup.OperatorRecordName)
}

func TestOperatorRecordKeepsAPauseAfterAnAbandonedRestore(t *testing.T) {
	d, options := newGenesisOptions(t)
	for _, state := range []protocol.BridgeState{{Version: 1 << 50}, {Version: 1, Paused: true}} {
		require.NoError(t, backup.ExtendOperatorRecord(options.Deployment, protocol.BridgeRecord{Bridge: state}))
	}
	options.Records = []protocol.BridgeRecord{newBridgeRecord(d, d.Bridge.Address())}
	require.True(t, requireRestore(t, options).Restored.Bridge.Paused)
}

func TestSignersThatWereApprovedAfterTheSourceCountAsOld(t *testing.T) {
	d, options := newGenesisOptions(t)
	options.Deployment = nil
	options.Members = []replica.Member{{Name: replicaName, Address: "a:1", Signer: protocol.Address{9}}}
	require.False(t, requireRestore(t, options).RequiresOldHosts)

	sets := []protocol.SignerSet{{Version: 1, Signers: []protocol.Address{{9}}}}
	approval := d.SignGovernance(protocol.Governance{Number: 1, SignerSets: sets})
	options.Actions = []protocol.Governance{*approval.Governance}
	require.True(t, requireRestore(t, options).RequiresOldHosts)
	options.HasNeverStarted = true
	require.False(t, requireRestore(t, options).RequiresOldHosts)
}

func TestRestoreKeepsAVoterWhoseSignerIsNotPinnedYet(t *testing.T) {
	_, options := newGenesisOptions(t)
	options.Deployment.Instances[0].IsUnpinned = true
	require.Len(t, requireRestore(t, options).Members, 1)
}
