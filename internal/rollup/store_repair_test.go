package rollup_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/rollup"
	"arbiter/internal/rollup/rolluptest"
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

func TestNodeRepairsADamagedPin(t *testing.T) {
	t.Parallel()
	node := newPacedNode(t)
	stop := node.Start(t)
	expected := startWithdrawal(t, node)
	path := filepath.Join(string(node.Config.DataDir), "arbiter.json")
	pin, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, damaged := range [][]byte{pin[:10], bytes.Replace(pin, []byte("rollup"), []byte("rolluq"), 1)} {
		stop()
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		otherChain := node.Config
		otherChain.Chain.Seed++
		require.ErrorContains(t, rollup.Run(t.Context(), otherChain, rolluptest.NewRuntime()), "data directory")
		stop = node.Start(t)
		actual, err := node.Client.GetWithdrawal(t.Context(), expected.TransactionHash)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
}
