package deployment

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover"
	"arbiter/internal/bridge"
	"arbiter/internal/executor"
	"arbiter/internal/platform/config"
	"arbiter/internal/rollup"
)

func createOnThreeHosts(t *testing.T) *Deployment {
	t.Helper()
	t.Parallel()
	options := DefaultOptions()
	options.SetHosts([]string{"a.example", "b.example", "c.example"})
	options.Executor.Slots = 7
	options.Rollup.Chain.Seed = 77
	d, err := Create(t.TempDir(), options)
	require.NoError(t, err)
	return d
}

func TestNoHostIsASinglePointOfFailure(t *testing.T) {
	d := createOnThreeHosts(t)
	expectedCounts := map[Service]int{Node: 3, Rollup: 3, Executor: 3, Prover: 2, Monitor: 2, Bridge: 2}
	for service, expectedCount := range expectedCounts {
		hosts := map[string]bool{}
		for _, instance := range d.GetInstances(service) {
			hosts[instance.Host] = true
		}
		assert.Len(t, hosts, expectedCount, service)
	}
	assert.Len(t, d.Domain.Vanguards, 3)
	assert.EqualValues(t, 2, d.Domain.GovernorThreshold)
}

func TestMajorityOnOneOfSeveralHostsIsRefused(t *testing.T) {
	for name, edit := range map[string]func(*Options){
		"two hosts":       func(o *Options) { o.Hosts = o.Hosts[:2] },
		"four replicas":   func(o *Options) { o.Counts[Node] = 4 },
		"one rollup node": func(o *Options) { o.Counts[Rollup] = 1 },
	} {
		options := DefaultOptions()
		options.SetHosts([]string{"a", "b", "c"})
		edit(&options)
		_, err := Create(t.TempDir(), options)
		assert.ErrorContains(t, err, "no majority", name)
	}
	options := DefaultOptions()
	options.SetHosts([]string{"a", "b", "A"})
	_, err := Create(t.TempDir(), options)
	assert.ErrorContains(t, err, "listed twice")
}

func TestReplaceHostKeepsSettingsAndForgetsTheHost(t *testing.T) {
	d := createOnThreeHosts(t)
	expectedHold := config.Duration(17 * time.Minute)
	for _, instance := range d.GetInstances(Bridge) {
		require.NoError(t, EditConfig(instance, func(c *bridge.Config) { c.Hold = expectedHold }))
	}
	instanceCount := len(d.Instances)
	var stolenTokens []string
	for _, name := range []string{"a", "b", "c"} {
		stolenTokens = append(stolenTokens, d.derivePriorityToken())
		change, err := d.ReplaceHost(name+".example", name+".test")
		require.NoError(t, err)
		assert.Empty(t, change.Conflicts)
		d, err = Load(d.Directory)
		require.NoError(t, err)
	}
	require.Len(t, d.Instances, instanceCount)
	paths := []string{d.GetNetworkPath()}
	for _, instance := range d.Instances {
		paths = append(paths, instance.GetConfigPath())
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		assert.NotRegexp(t, `[abc]\.example`, string(text), path)
		assert.NotRegexp(t, strings.Join(stolenTokens, "|"), string(text), path)
	}
	require.NoError(t, EditConfig(d.GetInstances(Bridge)[0], func(c *bridge.Config) {
		assert.Equal(t, expectedHold, c.Hold)
		assert.Equal(t, d.GetNetwork().Signers, c.Signers)
	}))
	inventory, err := LoadInventory(d.Directory)
	require.NoError(t, err)
	require.Len(t, inventory.Pins, 6, "network.toml, three voters and two bridges")
	for path, pins := range inventory.Pins {
		assert.Equal(t, d.GetNetwork().Signers, pins, path)
	}
	successor := d.GetInstances(Rollup)[0]
	assert.NotEqual(t, d.Domain.Sequencer, successor.Signer)
	require.NoError(t, EditConfig(successor, func(c *rollup.Config) {
		root, err := c.Chain.ComputeGenesisRoot()
		require.NoError(t, err)
		assert.Equal(t, d.Domain.GenesisRoot, root)
	}))
}

func TestAddedExecutorDoesNotOverwriteAnOperatorsList(t *testing.T) {
	d := createOnThreeHosts(t)
	provers := d.GetInstances(Prover)
	ownList := []string{"own.example:1"}
	require.NoError(t, EditConfig(provers[0], func(c *prover.Config) { c.Executors = ownList }))
	change, err := d.AddInstance(Executor, "d.example")
	require.NoError(t, err)
	added := change.Added[0]
	require.Len(t, change.Conflicts, 1)
	assert.Contains(t, change.Conflicts[0], added.PeerAddress)
	require.NoError(t, EditConfig(added, func(c *executor.Config) { assert.Equal(t, 7, c.Slots) }))
	require.NoError(t, EditConfig(provers[0], func(c *prover.Config) { assert.Equal(t, ownList, c.Executors) }))
	require.NoError(t,
		EditConfig(provers[1], func(c *prover.Config) { assert.Contains(t, c.Executors, added.PeerAddress) }))
}

func TestRemovingAReplicaListsItsSuccessor(t *testing.T) {
	d := createOnThreeHosts(t)
	added, err := d.AddNode("d.example")
	require.NoError(t, err)
	change, err := d.RemoveInstance("node-1")
	require.NoError(t, err)
	assert.Empty(t, change.Conflicts)
	network, err := config.LoadNetwork(d.Directory)
	require.NoError(t, err)
	assert.Len(t, network.Signers, 3)
	assert.Contains(t, network.Signers, added.Signer)
}

func TestNonVotingReplicaIsNoSigner(t *testing.T) {
	d := createOnThreeHosts(t)
	added, err := d.AddNonVotingNode("d.example")
	require.NoError(t, err)
	assert.NotContains(t, d.GetNetwork().Signers, added.Signer)
}

func TestNonVotingReplicaLinksToNoVoter(t *testing.T) {
	d := createOnThreeHosts(t)
	added, err := d.AddNonVotingNode("d.example")
	require.NoError(t, err)
	assert.Equal(t, []string{added.GetRPCURL()}, loadNode(t, d, added).Dashboard.ReplicaURLs)
}

func TestReplicaHostNamedLikeAnInstanceIsRefused(t *testing.T) {
	const expected = "could impersonate"
	d := createOnThreeHosts(t)
	for _, host := range []string{"node-1", "Executor-12", "operator"} {
		options := DefaultOptions()
		options.SetHosts([]string{"a", "b", host})
		_, err := Create(t.TempDir(), options)
		require.ErrorContains(t, err, expected)
		_, err = d.AddNode(host)
		require.ErrorContains(t, err, expected)
		_, err = d.AddInstance(Node, host)
		require.ErrorContains(t, err, expected)
		_, err = d.ReplaceHost("a.example", host)
		require.ErrorContains(t, err, expected)
	}
	_, err := d.AddInstance(Executor, "executor-1")
	require.NoError(t, err)
	_, err = d.AddNode("node-1.example")
	require.NoError(t, err)
}

func TestHostWithoutAReplicaMayBeNamedLikeAnInstance(t *testing.T) {
	options := DefaultOptions()
	options.SetHosts([]string{"a", "b", "c", "prover-1"})
	options.Counts[Node] = 3
	d, err := Create(t.TempDir(), options)
	require.NoError(t, err)
	_, err = d.AddInstance(Node, "prover-1")
	require.ErrorContains(t, err, "could impersonate")
}
