// Package backuptest holds what a test needs to run a replica on a fixture from internal/ops/backup/testdata.
package backuptest

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/storage"
	"arbiter/protocol"
)

// ReplicaSigner is the key of the one member of every fixture.
var ReplicaSigner = protocol.NewSigner(crypto.ToECDSAUnsafe(crypto.Keccak256([]byte("fixture replica"))))

// AdoptDirectory makes a copied data directory count as the one that its replica last wrote.
func AdoptDirectory(t testing.TB, dataDir string) {
	t.Helper()
	markers, err := filepath.Glob(filepath.Join(dataDir, "*", storage.SyncMarkerPrefix+"*"))
	require.NoError(t, err)
	for _, marker := range markers {
		require.NoError(t, os.Remove(marker))
	}
	directory, err := storage.OpenDirectory(vfs.Default, dataDir)
	require.NoError(t, err)
	require.NoError(t, directory.Update(func(*storage.Manifest) {}))
	require.NoError(t, directory.Close())
}
