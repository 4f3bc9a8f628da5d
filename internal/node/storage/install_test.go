package storage

import (
	"os"
	"path/filepath"
	"testing"
	"time"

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
		require.NoError(t, f.directory.Update(func(m *Manifest) { m.DivergedAt = m.RecoveredAt.Add(time.Second) }))
		markRecovered := func(m *Manifest) { m.RecoveredAt = m.DivergedAt }
		require.NoError(t, f.directory.Install(snapshot, raftlog.HardState{Term: 1}, markRecovered))
	}
	for _, name := range names {
		require.FileExists(t, filepath.Join(f.path, name, name))
		require.DirExists(t, filepath.Join(f.path, name, logDirectoryName))
	}
}
