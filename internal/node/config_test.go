package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
)

func TestFencePathDoesNotHideAnExistingFence(t *testing.T) {
	directory := t.TempDir()
	c := Config{Key: keys.NewFile(filepath.Join(directory, "key.json"))}
	defaultPath := c.getFencePath()
	c.FencePath = config.Path(filepath.Join(directory, "other.fence"))
	require.NoError(t, c.checkDefaultFence())
	require.NoError(t, os.WriteFile(defaultPath, []byte("{}"), 0o600))
	require.ErrorContains(t, c.checkDefaultFence(), "move "+defaultPath)
	require.NoError(t, os.Rename(defaultPath, c.getFencePath()))
	require.NoError(t, c.checkDefaultFence())
}

func TestFenceOfAnExternalKeyIsOutsideTheDataDirectory(t *testing.T) {
	c := Config{DataDir: "/node-1/data", Key: keys.NewFile("/node-1/key.json")}
	c.TLS.Key = "/node-1/tls.key"
	keystoreFence := c.getFencePath()
	c.Key = keys.File{URL: "awskms:///alias/node-1"}
	require.Equal(t, keystoreFence, c.getFencePath())
	require.NoError(t, c.validateFencePath())

	c.DataDir = "/node-1"
	require.ErrorContains(t, c.validateFencePath(), "expected a path outside data_dir")
	c.FencePath = "/node-1.fence"
	require.NoError(t, c.validateFencePath())
	require.Equal(t, "/node-1.fence", c.getFencePath())
}
