package rollup_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMemberRepairsDamagedTablesRepeatedly(t *testing.T) {
	g, a, b, c := startGroup(t)
	dataDir := string(b.Config.DataDir)
	for range 3 {
		g.withdrawAt(b)
		b.stop()
		g.startReady(b) // It moves the write-ahead log into a table.
		b.stop()
		paths, err := filepath.Glob(filepath.Join(dataDir, "chain", "*.sst"))
		require.NoError(t, err)
		for _, path := range paths {
			content, err := os.ReadFile(path)
			require.NoError(t, err)
			content[10] ^= 1
			require.NoError(t, os.WriteFile(path, content, 0o600))
		}
		g.startReady(b)
		g.requireHistory(a, b, c)
	}
	kept, err := filepath.Glob(filepath.Join(dataDir, "chain.damaged*"))
	require.NoError(t, err)
	require.Len(t, kept, 2)
}
