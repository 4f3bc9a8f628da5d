package backup_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage/record"
	"arbiter/internal/ops/backup"
	"arbiter/internal/ops/backup/backuptest"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func (f *fixture) restoreTrustedHistory(
	t *testing.T, source string, signers ...protocol.Address,
) config.TrustedHistory {
	options := f.newOptions(source)
	options.OutputPath, options.Signers = filepath.Join(t.TempDir(), "restored"), signers
	report, err := backup.Restore(t.Context(), options)
	require.NoError(t, err)
	directory := filepath.Join(options.OutputPath, report.Members[0].Name)
	trusted, err := config.LoadTrustedHistory(directory, f.domain.GenesisHash)
	require.NoError(t, err)
	return trusted
}

func TestRestoredVotersStartFromTheCertificateInTheBackup(t *testing.T) {
	t.Parallel()
	f := copyFixture(t, firstFixture)
	h := f.restoreAndStart(t, f.newStaleOptions(t))
	roots := collectItems(t, h.GetRoots)
	last := roots[len(roots)-1]
	_, err := backup.Save(t.Context(), h.admin, f.getPath("certified.backup"))
	require.NoError(t, err)

	oldSigners, newSigners := []protocol.Address{backuptest.ReplicaSigner.Address()}, []protocol.Address{{1}}
	trusted := f.restoreTrustedHistory(t, "certified.backup")
	require.Equal(t, []protocol.Root{last}, trusted.SelectRoots(f.domain, oldSigners))
	require.Empty(t, trusted.SelectRoots(f.domain, newSigners))

	last.Signatures = nil
	trusted = f.restoreTrustedHistory(t, "certified.backup", oldSigners...)
	require.Equal(t, []protocol.Root{last}, trusted.SelectRoots(f.domain, newSigners))
}

func TestUnsignedRootInABackupIsNotTrusted(t *testing.T) {
	f := copyFixture(t, firstFixture)
	content, err := os.ReadFile(f.getPath(staleBackup))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.getPath("forged"), record.Append(content, []byte(`{"epoch":"0x1"}`)), 0o600))
	require.Empty(t, f.restoreTrustedHistory(t, "forged").Roots)
}
