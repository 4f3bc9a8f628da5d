package backup_test

import (
	"bytes"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/ops/backup"
	"arbiter/protocol"
)

// replaceInTable returns an edit for editSnapshot that overwrites old in the values of one table.
func replaceInTable(table byte, old []byte) func([]byte) []byte {
	return func(payload []byte) []byte {
		if _, size := binary.Uvarint(payload); len(payload) == 0 || payload[size] != table {
			return payload
		}
		return bytes.ReplaceAll(payload, old, bytes.Repeat([]byte{1}, len(old)))
	}
}

// restoreEditedArchive restores a copy of the archive in directory, after editSnapshot.
func restoreEditedArchive(
	t *testing.T, domain *protocol.Domain, directory string, edit func([]byte) []byte,
) (backup.RestoreReport, error) {
	edited := t.TempDir()
	require.NoError(t, os.CopyFS(edited, os.DirFS(directory)))
	editSnapshot(t, edited, edit)
	// The segments have state hashes and certificates, which a forger would replace too.
	for _, pattern := range []string{"log", "head"} {
		paths, _ := filepath.Glob(filepath.Join(edited, "*", "*", pattern))
		for _, path := range paths {
			require.NoError(t, os.RemoveAll(path))
		}
	}
	return runRestore(t, backup.RestoreOptions{Domain: domain, SourcePath: "file://" + edited})
}

func TestRestoreRefusesRulesThatNoActionYields(t *testing.T) {
	d, options := newGenesisOptions(t)
	h := startHost(t, d.Domain, options.SourcePath)
	revokedKey, newExecutor := protocol.GenerateSigner().Address(), protocol.GenerateSigner().Address()
	serial := protocol.Hash(bytes.Repeat([]byte{7}, 32))
	parameters := d.Domain.GetInitialParameters()
	parameters.Executors = []protocol.Address{newExecutor}
	revocation := &protocol.Revocation{Keys: []protocol.Address{revokedKey}}
	h.submitAll(t,
		d.SignGovernance(protocol.Governance{Number: 1, Revoke: revocation}),
		d.SignGovernance(protocol.Governance{Number: 2, RevokeCertificates: []protocol.Hash{serial}}),
		d.SignGovernance(protocol.Governance{Number: 3, Change: &parameters}))
	directory := t.TempDir()
	h.startArchive(t, "file://"+directory)()
	h.stop()

	report, err := restoreEditedArchive(t, d.Domain, directory, bytes.Clone)
	require.NoError(t, err)
	require.Equal(t, protocol.GovernancePending, report.Actions[2].Status)
	for name, old := range map[string][]byte{
		"pending change": newExecutor[:], "revoked key": revokedKey[:], "revoked certificate": serial[:],
	} {
		_, err := restoreEditedArchive(t, d.Domain, directory, replaceInTable('R', old))
		assert.ErrorIs(t, err, backup.ErrForgedGovernance, name)
	}
}

// Known issue archive-1.
func TestRestoreRefusesAForgedAccount(t *testing.T) {
	d, options := newGenesisOptions(t)
	h := startHost(t, d.Domain, options.SourcePath)
	owner := protocol.GenerateSigner().Address()
	h.submitAll(t, d.SignBond(owner))
	directory := t.TempDir()
	h.startArchive(t, "file://"+directory)()
	h.stop()

	editCount := 0
	_, err := restoreEditedArchive(t, d.Domain, directory, func(payload []byte) []byte {
		editCount += bytes.Count(payload, owner[:])
		return bytes.ReplaceAll(payload, owner[:], bytes.Repeat([]byte{1}, len(owner)))
	})
	require.Positive(t, editCount)
	knownissue.ExpectFailure(t, err == nil, "a restore accepts a snapshot that gives a bond to another address")
}
