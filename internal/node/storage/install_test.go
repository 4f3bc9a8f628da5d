package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage/raftlog"
)

func TestInstallKeepsEveryDivergedGeneration(t *testing.T) {
	f := newFixture(t)
	f.closeStore()
	snapshot := Snapshot{Position: Position{Index: 1, Term: 1}, Pairs: func(func([]byte, []byte) bool) {}}
	names := []string{"diverged", "diverged-2", "diverged-3"}
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(f.path, f.directory.Manifest().Generation, name), nil, 0o600))
		require.NoError(t, f.directory.Update(func(m *Manifest) { m.DivergedGeneration = m.Generation }))
		require.NoError(t, f.directory.Install(snapshot, raftlog.HardState{Term: 1}, func(*Manifest) {}))
	}
	for _, name := range names {
		require.FileExists(t, filepath.Join(f.path, name, name))
		require.DirExists(t, filepath.Join(f.path, name, logDirectoryName))
	}
}

// failingRenameFS interrupts an Install after the update of the manifest.
type failingRenameFS struct{ vfs.FS }

func (f failingRenameFS) Rename(oldPath, newPath string) error {
	if filepath.Base(newPath) == divergedName {
		return os.ErrPermission
	}
	return f.FS.Rename(oldPath, newPath)
}

func TestDivergedGenerationSurvivesAnInterruptedInstall(t *testing.T) {
	f := newFixture(t)
	f.closeStore()
	f.directory.fs = failingRenameFS{f.directory.fs}
	snapshot := Snapshot{Position: Position{Index: 1, Term: 1}, Pairs: func(func([]byte, []byte) bool) {}}
	require.NoError(t, f.directory.Update(func(m *Manifest) { m.DivergedAt = time.Now() }))
	markRecovered := func(m *Manifest) { m.RecoveredAt = m.DivergedAt }
	require.ErrorIs(t, f.directory.Install(snapshot, raftlog.HardState{Term: 1}, markRecovered), os.ErrPermission)
	f.close()
	f.openDirectory()
	f.openStore()
	require.DirExists(t, filepath.Join(f.path, divergedName, logDirectoryName))
}
