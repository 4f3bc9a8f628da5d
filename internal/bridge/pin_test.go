package bridge

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestBridgeRepairsADamagedPin(t *testing.T) {
	dataDir := t.TempDir()
	openDirectory := func(genesisHash protocol.Hash) error {
		return withStore(dataDir, genesisHash, new(pebble.Options), func(*store) error { return nil })
	}
	require.NoError(t, openDirectory(protocol.Hash{1}))
	path := filepath.Join(dataDir, "arbiter.json")
	pin, err := os.ReadFile(path)
	require.NoError(t, err)
	for _, damaged := range [][]byte{pin[:10], bytes.Replace(pin, []byte("0x01"), []byte("0x03"), 1)} {
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		require.Error(t, openDirectory(protocol.Hash{2}), "another genesis")
		require.NoError(t, openDirectory(protocol.Hash{1}))
		actual, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Equal(t, pin, actual)
	}
}
