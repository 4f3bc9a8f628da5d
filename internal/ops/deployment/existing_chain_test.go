package deployment_test

import (
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/ops/deployment"
	"arbiter/protocol"
)

func formatRollupURL(host string) string { return "http://" + host + ":9545/secret" }

// requireRollupURLs checks that each replica names only its own host's node, and every other reader all of hosts'.
func requireRollupURLs(t *testing.T, d *deployment.Deployment, hosts ...string) {
	t.Helper()
	for _, instance := range d.Instances {
		text, err := os.ReadFile(instance.GetConfigPath())
		require.NoError(t, err)
		expectedHosts := hosts
		switch instance.Service {
		case deployment.Node:
			expectedHosts = []string{instance.Host}
		case deployment.Bridge:
			expectedHosts = nil
		}
		assert.Equal(t, len(expectedHosts), strings.Count(string(text), ":9545/secret"), instance.Name)
		for _, host := range expectedHosts {
			assert.Contains(t, string(text), formatRollupURL(host), instance.Name)
		}
	}
	network, err := os.ReadFile(d.GetNetworkPath())
	require.NoError(t, err)
	assert.NotContains(t, string(network), "secret")
}

func TestExistingChainHasANodeOnEachHost(t *testing.T) {
	options := deployment.DefaultOptions()
	options.SetHosts([]string{"a.example", "b.example", "c.example"})
	options.Genesis.GenesisRoot = protocol.Hash{1}
	urls := []string{formatRollupURL("a.example"), formatRollupURL("b.example"), formatRollupURL("c.example")}
	require.ErrorContains(t, options.SetExistingChain(urls[:2]), "one for each of 3 hosts")
	require.ErrorContains(t, options.SetExistingChain([]string{urls[0], urls[1], urls[1] + "/"}), "listed twice")
	require.NoError(t, options.SetExistingChain(urls))
	d, err := deployment.Create(t.TempDir(), options)
	require.NoError(t, err)
	assert.Empty(t, d.GetInstances(deployment.Rollup))
	require.Len(t, d.GetInstances(deployment.Sealer), 2)
	for _, instance := range d.GetInstances(deployment.Sealer) {
		assert.Equal(t, d.Domain.Sequencer, instance.Signer)
	}
	requireRollupURLs(t, d, "a.example", "b.example", "c.example")

	reload := func() *deployment.Deployment {
		loaded, err := deployment.Load(d.Directory)
		require.NoError(t, err)
		return loaded
	}
	_, err = reload().AddInstance(deployment.Rollup, "a.example")
	require.ErrorContains(t, err, "takes no rollup")
	_, err = reload().ReplaceHost("a.example", "d.example")
	require.ErrorContains(t, err, "needs a rollup node")
	require.ErrorContains(t, reload().RegisterRollupNode("d.example", urls[1]), "listed twice")

	d = reload()
	require.NoError(t, d.RegisterRollupNode("d.example", formatRollupURL("d.example")))
	change, err := d.ReplaceHost("a.example", "d.example")
	require.NoError(t, err)
	assert.Empty(t, change.Conflicts)
	assert.NotEmpty(t, d.ListSteps(change))
	_, err = reload().Upgrade()
	require.NoError(t, err)
	requireRollupURLs(t, reload(), "b.example", "c.example", "d.example")
}
