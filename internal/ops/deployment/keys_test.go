package deployment

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/keys"
	"arbiter/protocol"
)

// A restore on L1 gives every replica a new key, and does not change the manifest.
func TestHostReplacementAfterARestorePinsTheKeysInUse(t *testing.T) {
	d := createOnThreeHosts(t)
	survivor := d.GetInstances(Node)[1]
	restored := protocol.GenerateSigner()
	file := keys.NewFile(filepath.Join(survivor.Directory, "new.json"))
	require.NoError(t, file.Create(restored))
	require.NoError(t, EditConfig(survivor, func(c *node.Config) { c.Key = file }))
	network := d.GetNetwork()
	network.Signers[1] = restored.Address()
	require.NoError(t, d.saveNetwork(network))

	d, err := Load(d.Directory)
	require.NoError(t, err)
	change, err := d.ReplaceHost("a.example", "d.example")
	require.NoError(t, err)

	replaced, err := config.LoadNetwork(d.Directory)
	require.NoError(t, err)
	assert.Equal(t, append(network.Signers[1:], change.Added[0].Signer), replaced.Signers)
}

func TestUnreadableKeystoreFailsARemovalBeforeAnyWrite(t *testing.T) {
	d := createOnThreeHosts(t)
	instance := d.GetInstances(Executor)[0]
	require.NoError(t, os.WriteFile(filepath.Join(instance.Directory, "key-2.json"), []byte("{"), 0o600))

	_, err := d.RemoveInstance(instance.Name)

	require.ErrorContains(t, err, "key-2.json")
	assert.FileExists(t, instance.GetConfigPath())
}
