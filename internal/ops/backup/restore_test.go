package backup_test

import (
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/node/replica"
	"arbiter/internal/node/storage"
	"arbiter/internal/ops/backup"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

const firstFixture = "testdata/v1"

func (f *fixture) newStaleOptions(t *testing.T) backup.RestoreOptions {
	options := f.newOptions(staleBackup)
	writeJSON(t, f.getPath("record.json"), readJSON[answers](t, f.getPath(answersFile)).Record)
	record, err := backup.LoadRecord(f.getPath("record.json"), f.domain.GenesisHash)
	require.NoError(t, err)
	options.Records = []protocol.BridgeRecord{record}
	return options
}

func TestStaleBackupCatchesUpWithRecord(t *testing.T) {
	t.Parallel()
	f := copyFixture(t, firstFixture)
	options := f.newStaleOptions(t)
	h := f.restoreAndStart(t, options)
	require.Equal(t, options.Records[0], h.readAnswers(t).Record)
	require.Len(t, f.runAudit(t, h).Unverified, 4, "expected 3 eliminations and the root of epoch 2")
}

func TestRecordOfRuleVersion3MustLinkItsRoots(t *testing.T) {
	f := copyFixture(t, firstFixture)
	options := f.newStaleOptions(t)
	record := &options.Records[0]
	record.RuleVersion = protocol.RuleVersion3
	_, err := backup.Restore(t.Context(), options)
	require.ErrorIs(t, err, backup.ErrUnlinkedRoot)

	options.TrustsUnlinkedRoots = true
	record.Checkpoints = map[protocol.Hash][]protocol.Hash{record.Roots[1].ClaimID: {record.Roots[1].Root}}
	_, err = backup.Restore(t.Context(), options)
	require.ErrorIs(t, err, backup.ErrConflict)

	record.Checkpoints = nil
	report, err := backup.Restore(t.Context(), options)
	require.NoError(t, err)
	member := report.Members[0]
	trusted, err := config.LoadTrustedHistory(filepath.Join(options.OutputPath, member.Name), f.domain.GenesisHash)
	require.NoError(t, err)
	require.Equal(t, record.Roots, trusted.SelectRoots(f.domain, []protocol.Address{member.Signer}))
	require.Empty(t, trusted.SelectRoots(f.domain, []protocol.Address{{1}}), "only the source names that signer")
}

func TestEachRestoreIsANewClusterWithTheGivenMembers(t *testing.T) {
	f := copyFixture(t, firstFixture)
	options := f.newStaleOptions(t)
	first, err := backup.Restore(t.Context(), options)
	require.NoError(t, err)

	laterSigner := protocol.GenerateSigner()
	options.Records[0].Roots[1].Signatures[0] = laterSigner.SignDigest(f.domain.HashRoot(options.Records[0].Roots[1]))
	options.OutputPath, options.Signers = f.getPath("second"), []protocol.Address{laterSigner.Address()}
	options.Members = []replica.Member{
		{Name: "a", Address: "a:1", Signer: protocol.Address{1}},
		{Name: "b", Address: "b:1", Signer: protocol.Address{2}},
	}
	second, err := backup.Restore(t.Context(), options)
	require.NoError(t, err)
	require.NotEqual(t, first.ClusterID, second.ClusterID)
	require.DirExists(t, f.getPath("second/a"))
	require.DirExists(t, f.getPath("second/b"))
}

func TestLastCertificateOfARecordCoversTheRootsOfEveryEarlierSignerSet(t *testing.T) {
	f := copyFixture(t, firstFixture)
	options := f.newOptions(staleBackup)
	record := protocol.BridgeRecord{GenesisHash: f.domain.GenesisHash, Checkpoints: map[protocol.Hash][]protocol.Hash{}}
	parentID := f.domain.GenesisHash
	for epoch := protocol.Uint64(1); epoch <= 3; epoch++ {
		root := protocol.Root{Epoch: epoch, Root: nodetest.GenerateHash(), L2BlockNumber: f.domain.EpochEndBlock(epoch)}
		checkpoints := slices.Repeat([]protocol.Hash{root.Root}, f.domain.SegmentCount())
		root.ClaimID = protocol.ComputeClaimID(parentID, checkpoints)
		signer := protocol.GenerateSigner()
		root.Signatures = []protocol.Signature{signer.SignDigest(f.domain.HashRoot(root))}
		record.Roots = append(record.Roots, root)
		record.Checkpoints[root.ClaimID] = checkpoints
		parentID, options.Signers = root.ClaimID, []protocol.Address{signer.Address()}
	}
	options.Records = []protocol.BridgeRecord{record}
	require.EqualValues(t, 3, requireRestore(t, options).Restored.ResolvedEpoch)

	for name, edit := range map[string]func(*protocol.BridgeRecord){
		"changed root":         func(r *protocol.BridgeRecord) { r.Roots[1].Root[0]++ },
		"changed claim ID":     func(r *protocol.BridgeRecord) { r.Roots[0].ClaimID[0]++ },
		"no own checkpoints":   func(r *protocol.BridgeRecord) { delete(r.Checkpoints, r.Roots[0].ClaimID) },
		"no child checkpoints": func(r *protocol.BridgeRecord) { delete(r.Checkpoints, r.Roots[2].ClaimID) },
		"no last certificate":  func(r *protocol.BridgeRecord) { r.Roots = r.Roots[:2] },
	} {
		edited := &options.Records[0]
		edited.Roots, edited.Checkpoints = slices.Clone(record.Roots), maps.Clone(record.Checkpoints)
		edit(edited)
		_, err := runRestore(t, options)
		require.ErrorIs(t, err, protocol.ErrInvalidCertificate, name)
	}
}

func TestCommittedOnlySkipsTheLastSecondOfTheLog(t *testing.T) {
	f := copyFixture(t, firstFixture)
	options := f.newStaleOptions(t)
	options.SourcePath, options.CommittedOnly = f.getPath(dataDirectory), true
	report, err := backup.Restore(t.Context(), options)
	require.NoError(t, err)
	require.Less(t, report.Source.PayoutCount, report.Restored.PayoutCount)
	require.EqualValues(t, len(options.Records[0].Payouts), report.Restored.PayoutCount)
}

func editFile(t *testing.T, path string, edit func([]byte) []byte) {
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, edit(data), 0o600))
}

func flipMiddleBit(data []byte) []byte {
	data[len(data)/2] ^= 1
	return data
}

func openDirectory(t *testing.T, f *fixture, options *backup.RestoreOptions) *storage.Directory {
	options.SourcePath = f.getPath(dataDirectory)
	directory, err := storage.OpenDirectory(vfs.Default, options.SourcePath)
	require.NoError(t, err)
	return directory
}

func TestRestoreRefusesBadInputAndWritesNothing(t *testing.T) {
	type options = backup.RestoreOptions
	for _, test := range []struct {
		name string
		// expected is nil for an error without a sentinel.
		expected error
		change   func(*fixture, *options)
	}{
		{"existing output", fs.ErrExist, func(f *fixture, o *options) { o.OutputPath = f.getPath(dataDirectory) }},
		{"missing source", fs.ErrNotExist, func(f *fixture, o *options) { o.SourcePath = f.getPath("missing") }},
		{"other file", storage.ErrDamaged, func(f *fixture, o *options) { o.SourcePath = f.getPath(genesisFile) }},
		{"empty directory", storage.ErrEmpty, func(_ *fixture, o *options) { o.SourcePath = t.TempDir() }},
		{"flipped bit", storage.ErrDamaged, func(_ *fixture, o *options) { editFile(t, o.SourcePath, flipMiddleBit) }},
		{"truncated", storage.ErrDamaged, func(_ *fixture, o *options) {
			editFile(t, o.SourcePath, func(data []byte) []byte { return data[:len(data)-1] })
		}},
		{"diverged replica", nil, func(f *fixture, o *options) {
			directory := openDirectory(t, f, o)
			markUntrusted := func(manifest *storage.Manifest) { manifest.UntrustedReason = "diverged" }
			require.NoError(t, directory.Update(markUntrusted))
			require.NoError(t, directory.Close())
		}},
		{"running replica", nil, func(f *fixture, o *options) {
			directory := openDirectory(t, f, o)
			t.Cleanup(func() { require.NoError(t, directory.Close()) })
		}},
		{"other genesis", nil, func(_ *fixture, o *options) {
			o.Domain = nodetest.NewDeployment(t).Domain
			o.Records = nil
		}},
		{"forged root", protocol.ErrInvalidCertificate, func(_ *fixture, o *options) {
			o.Records[0].Roots[1].Root[0]++
		}},
		{"other history", backup.ErrConflict, func(_ *fixture, o *options) {
			o.Records[0].Payouts[0].Amount = protocol.NewAmount(1)
		}},
		{"path as member name", nil, func(_ *fixture, o *options) {
			o.Members = []replica.Member{{Name: "../escaped", Address: "a:1", Signer: protocol.Address{1}}}
		}},
	} {
		f := copyFixture(t, firstFixture)
		changed := f.newStaleOptions(t)
		test.change(f, &changed)
		before, _ := filepath.Glob(f.getPath("*"))
		_, err := backup.Restore(t.Context(), changed)
		require.Error(t, err, test.name)
		if test.expected != nil {
			require.ErrorIs(t, err, test.expected, test.name)
		}
		after, _ := filepath.Glob(f.getPath("*"))
		require.Equal(t, before, after, test.name)
	}
}

func TestLoadRecordRefusesPartlyUnderstoodInput(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record.json")
	for _, text := range []string{``, `{"payout": []}`, `{} {"payouts": []}`, `{"roots": [`} {
		require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
		_, err := backup.LoadRecord(path, protocol.Hash{})
		require.Error(t, err, text)
	}
	_, err := backup.LoadRecord(t.TempDir(), protocol.Hash{})
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestFailedBackupKeepsThePreviousFile(t *testing.T) {
	t.Parallel()
	f := copyFixture(t, firstFixture)
	h := f.restoreAndStart(t, f.newOptions(currentBackup))
	h.stop()
	_, err := backup.Save(t.Context(), h.admin, f.getPath(currentBackup))
	require.Error(t, err)
	expected, _ := os.ReadFile(filepath.Join(firstFixture, currentBackup))
	actual, err := os.ReadFile(f.getPath(currentBackup))
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}
