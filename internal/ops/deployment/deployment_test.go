package deployment

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover"
	"arbiter/internal/node"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/protocol"
)

func TestCreateWritesRelocatableInstances(t *testing.T) {
	t.Parallel()
	options := DefaultOptions()
	options.SetHosts([]string{"a.example", "2001:db8::1", Loopback})
	options.Genesis.Treasury = protocol.Address{9}
	original, moved := filepath.Join(t.TempDir(), "original"), filepath.Join(t.TempDir(), "moved")
	_, err := Create(original, options)
	require.NoError(t, err)
	require.NoError(t, os.Rename(original, moved))
	d, err := Load(moved)
	require.NoError(t, err)

	var network config.Network
	require.NoError(t, config.Load(filepath.Join(moved, config.NetworkFileName), &network))
	assert.Equal(t, []string{"https://a.example:7400", "https://[2001:db8::1]:7400", "http://127.0.0.1:7400"},
		network.ArbiterURLs)
	assert.FileExists(t, string(network.ArbiterCA))
	for index, expectedListen := range []string{":7400", "[2001:db8::1]:7400", "127.0.0.1:7400"} {
		loaded := loadNode(t, d, d.GetInstances(Node)[index])
		assert.Equal(t, expectedListen, loaded.RPCListen)
		assert.Equal(t, "127.0.0.1:7402", loaded.MetricsListen)
		assert.Len(t, loaded.Peers, 2)
		assert.DirExists(t, string(loaded.DataDir))
	}

	assert.Equal(t, options.Genesis.Treasury, d.Domain.Treasury)
	assert.NoFileExists(t, string(d.GetAdminKey(TreasuryKey).Keystore))
	reward, err := d.GetAdminKey(RewardKey).Load()
	require.NoError(t, err)
	require.NoError(
		t,
		EditConfig(
			d.GetInstances(Prover)[0],
			func(c *prover.Config) { assert.Equal(t, reward.Address(), c.RewardAddress) },
		),
	)

	added, err := d.AddNode("d.example")
	require.NoError(t, err)
	loaded := loadNode(t, d, added)
	assert.Equal(t, "node-4", loaded.Name)
	assert.Len(t, loaded.Peers, 3)
	assert.NoDirExists(t, string(loaded.DataDir), "an added replica must not found a cluster")
}

// loadNode checks that the instance's genesis, key and certificate belong to the deployment.
func loadNode(t *testing.T, d *Deployment, instance *Instance) (loaded node.Config) {
	require.NoError(t, config.Load(instance.GetConfigPath(), &loaded))
	domain, err := config.LoadGenesis(loaded.Genesis)
	require.NoError(t, err)
	assert.Equal(t, d.Domain.GenesisHash, domain.GenesisHash)
	signer, err := loaded.Key.Load()
	require.NoError(t, err)
	assert.Equal(t, instance.Signer, signer.Address())
	loaded.TLS.CA = d.GetOperatorTLS().CA
	identity, err := loaded.TLS.Load(pki.RoleReplica)
	require.NoError(t, err)
	assert.Equal(t, loaded.Name, identity.Name)
	return loaded
}

func TestFailedCreateChangesNothing(t *testing.T) {
	for name, edit := range map[string]func(*Options){
		"existing file":    func(*Options) {},
		"host with a path": func(o *Options) { o.Hosts = []string{"../outside"} },
		"host with a port": func(o *Options) { o.Hosts = []string{"a.example:80"} },
		"wildcard host":    func(o *Options) { o.Hosts = []string{"0.0.0.0"} },
		"no replica":       func(o *Options) { o.Counts[Node] = 0 },
		"uneven segments":  func(o *Options) { o.Genesis.BlocksPerSegment = 7 },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			directory, options := t.TempDir(), DefaultOptions()
			existing := filepath.Join(directory, genesisName)
			require.NoError(t, os.WriteFile(existing, []byte("unchanged"), 0o600))
			edit(&options)
			_, err := Create(directory, options)
			require.Error(t, err)
			assert.Equal(t, name == "existing file", errors.Is(err, fs.ErrExist), "%v", err)

			entries, err := os.ReadDir(directory)
			require.NoError(t, err)
			assert.Len(t, entries, 1)
			content, err := os.ReadFile(existing)
			require.NoError(t, err)
			assert.Equal(t, "unchanged", string(content))
		})
	}
}

func TestLoadDistinguishesAMissingManifestFromAnInvalidOne(t *testing.T) {
	directory := t.TempDir()
	_, err := Load(directory)
	assert.ErrorIs(t, err, ErrNotFound)
	manifests := []string{
		`{"formatVersion": 3}`,
		`{"formatVersion": 1, "instances": [null]}`,
		`{"formatVersion": 1}`,
		`{`,
	}
	for _, manifest := range manifests {
		require.NoError(t, os.WriteFile(filepath.Join(directory, manifestName), []byte(manifest), 0o600))
		_, err = Load(directory)
		assert.Error(t, err, manifest)
		assert.NotErrorIs(t, err, ErrNotFound, manifest)
	}
}
