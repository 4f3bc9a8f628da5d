package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/archive"
	"arbiter/internal/node/replica"
	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/record"
	"arbiter/internal/ops/backup"
	"arbiter/internal/ops/backup/backuptest"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

// startArchive returns once the archive has a snapshot. stop archives every applied entry.
func (h *host) startArchive(t *testing.T, url string) (stop func()) {
	options := archive.ReadOptions{URL: url, GenesisHash: h.replica.Domain().GenesisHash}
	writer := archive.NewWriter(archive.Options{
		URL: url, GenesisHash: options.GenesisHash, GetView: h.replica.GetArchiveView,
		Logger: slog.New(slog.DiscardHandler),
	})
	ctx, cancel := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { writer.Run(ctx) })
	waitForIndex := func() {
		expected := uint64(h.replica.GetStatus().AppliedIndex)
		isArchived := func() bool { return writer.GetArchivedIndex() >= expected }
		require.Eventually(t, isArchived, time.Minute, time.Millisecond)
	}
	waitForIndex()
	return func() {
		waitForIndex()
		cancel()
		group.Wait()
	}
}

func TestArchiveRestoresEveryKindOfEntry(t *testing.T) {
	t.Parallel()
	f := copyFixture(t, secondFixture)
	backuptest.AdoptDirectory(t, f.getPath(dataDirectory))
	h := startHost(t, f.domain, f.getPath(dataDirectory))
	options := f.newOptions("")
	options.SourcePath = "file://" + t.TempDir()
	options.Records = []protocol.BridgeRecord{{
		GenesisHash: f.domain.GenesisHash, Releases: []protocol.ReleaseRecord{},
		Bridge: protocol.BridgeState{Version: 1},
	}}
	stopArchive := h.startArchive(t, options.SourcePath)
	f.checkContinuation(t, h)
	require.NoError(t, h.admin.RevokeCertificate(t.Context(), protocol.Hash{31: 7}))
	_, err := h.admin.Add(t.Context(),
		replica.Member{Name: "edge", Address: "127.0.0.1:1", Signer: protocol.Address{7}, IsNonVoting: true})
	require.NoError(t, err)
	expected := h.readAnswers(t)
	stopArchive()
	h.stop()

	report, err := backup.Restore(t.Context(), options)
	require.NoError(t, err)
	require.Less(t, report.Archive.SnapshotIndex, report.Archive.Last.Index)
	require.Contains(t, report.RevokedCertificates, protocol.Hash{31: 7})
	restored := startHost(t, f.domain, filepath.Join(options.OutputPath, replicaName))
	require.Equal(t, expected.clearRestoredFields(), restored.readAnswers(t).clearRestoredFields())
}

func TestArchiveKeepsARevocationMadeOutsideTheDeploymentDirectory(t *testing.T) {
	d, options := newGenesisOptions(t)
	h := startHost(t, d.Domain, options.SourcePath)
	options.SourcePath = "file://" + t.TempDir()
	stopArchive := h.startArchive(t, options.SourcePath)
	revocation := &protocol.Revocation{Keys: d.Domain.Executors}
	h.submitAll(t, d.SignGovernance(protocol.Governance{Number: 1, Revoke: revocation}))
	stopArchive()
	h.stop()

	report := requireRestore(t, options)
	require.Len(t, report.Actions, 1)
	require.Equal(t, revocation.Keys, report.Actions[0].Revoke.Keys)

	options.UntilIndex = report.Archive.SnapshotIndex
	require.Empty(t, requireRestore(t, options).Actions)
}

// editSnapshot replaces each record of the archive's only snapshot, and gives the result valid checksums.
func editSnapshot(t *testing.T, directory string, edit func(payload []byte) []byte) {
	paths, err := filepath.Glob(filepath.Join(directory, "*", "*", "snapshots", "*"))
	require.NoError(t, err)
	require.Len(t, paths, 1)
	editFile(t, paths[0], func(data []byte) []byte {
		input := bytes.NewReader(data)
		_, err := storage.ReadSnapshotHeader(input)
		require.NoError(t, err)
		edited := bytes.Clone(data[:len(data)-input.Len()])
		for input.Len() > 0 {
			payload, err := record.Read(input)
			require.NoError(t, err)
			edited = record.Append(edited, edit(payload))
		}
		return edited
	})
}

func TestRestoreRefusesAForgedArchive(t *testing.T) {
	t.Parallel()
	d, dataDir := protocoltest.NewDeployment(t, protocoltest.WithLatestRules, appointVanguard), t.TempDir()
	require.NoError(t, replica.Bootstrap(dataDir, replica.BootstrapOptions{
		Domain: d.Domain, ClusterID: protocol.Hash{1}, Name: replicaName,
		Members: []replica.Member{{Name: replicaName, Address: "a:1", Signer: backuptest.ReplicaSigner.Address()}},
	}))
	f := &fixture{path: t.TempDir(), domain: d.Domain}
	h := f.writeHistory(t, d, dataDir)
	recorded := h.readAnswers(t).Record
	h.startArchive(t, "file://"+f.getPath("archive"))()
	h.stop()

	lastRoot := recorded.Roots[len(recorded.Roots)-1]
	signAsThief := func(payload []byte) []byte {
		var certificate protocol.Root
		if json.Unmarshal(payload, &certificate) != nil {
			return payload
		}
		certificate.Signatures[0] = protocol.GenerateSigner().SignDigest(d.Domain.HashRoot(certificate))
		encoded, _ := json.Marshal(certificate)
		return encoded
	}
	for name, test := range map[string]struct {
		edit     func([]byte) []byte
		expected error
	}{
		"nothing":     {bytes.Clone, nil},
		"root":        {replaceInTable('r', lastRoot.Root[:]), protocol.ErrInvalidCertificate},
		"certificate": {signAsThief, protocol.ErrInvalidCertificate},
		"action":      {replaceInTable('G', recorded.Governance[0].Revoke.Keys[0][:]), backup.ErrForgedGovernance},
		"parameters":  {replaceInTable('R', d.Domain.Executors[0][:]), backup.ErrForgedGovernance},
	} {
		_, err := restoreEditedArchive(t, d.Domain, f.getPath("archive"), test.edit)
		require.ErrorIs(t, err, test.expected, name)
	}
}

func TestRestoreQuotesNoSecretOfItsSource(t *testing.T) {
	_, options := newGenesisOptions(t)
	for _, options.SourcePath = range []string{
		"s3://key:hunter2@bucket", "s3://bucket?secret_access_key=hunter2", "ftp://key:hunter2@host",
	} {
		_, err := runRestore(t, options)
		require.Error(t, err)
		require.NotContains(t, err.Error(), "hunter2")
	}
}

func TestRestoreNamesTheURLOfAnArchiveThatIsGivenAsAPath(t *testing.T) {
	d, options := newGenesisOptions(t)
	options.SourcePath = t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(options.SourcePath, d.Domain.GenesisHash.Hex()), 0o700))
	_, err := runRestore(t, options)
	require.ErrorContains(t, err, "file://"+options.SourcePath)
	require.NoFileExists(t, filepath.Join(options.SourcePath, "LOCK"))
}

func TestStreamedBackupRestores(t *testing.T) {
	d, options := newGenesisOptions(t)
	h := startHost(t, d.Domain, options.SourcePath)
	h.submitAll(t, d.SignBond(protocol.Address{1}))
	h.admin.Addresses = append(h.admin.Addresses, h.admin.Addresses...)
	var output bytes.Buffer
	_, err := backup.Stream(t.Context(), h.admin, &output)
	require.NoError(t, err)
	options.SourcePath = filepath.Join(t.TempDir(), "arbiter.backup")
	require.NoError(t, os.WriteFile(options.SourcePath, output.Bytes(), 0o600))
	require.EqualValues(t, 1, requireRestore(t, options).Source.DepositCount)

	failing := new(failingWriter)
	_, err = backup.Stream(t.Context(), h.admin, failing)
	require.ErrorIs(t, err, io.ErrShortWrite)
	require.Equal(t, 1, failing.writeCount, "a second replica's backup must not follow a part of the first")
}

type failingWriter struct{ writeCount int }

func (w *failingWriter) Write([]byte) (int, error) {
	w.writeCount++
	return 1, io.ErrShortWrite
}
