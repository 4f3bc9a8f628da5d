package deployment

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover"
	"arbiter/internal/executor"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestReplacementKeepsOrReportsEachEditedSetting(t *testing.T) {
	d := createOnThreeHosts(t)
	require.NoError(t, EditConfig(d.GetInstances(Prover)[0], func(c *prover.Config) {
		c.RewardAddress = protocol.Address{7}
		c.MetricsListen = ":9100"
	}))
	require.NoError(t, EditConfig(d.GetInstances(Executor)[1], func(c *executor.Config) { c.Slots = 3 }))
	network := d.GetNetwork()
	network.RollupURLs = nil
	network.ArbiterCA = ""
	require.NoError(t, d.saveNetwork(network))

	change, err := d.ReplaceHost("b.example", "d.example")
	require.NoError(t, err)

	require.NoError(t, EditConfig(d.GetInstances(Prover)[1], func(c *prover.Config) {
		assert.Equal(t, protocol.Address{7}, c.RewardAddress)
	}))
	checkSlots := func(c *executor.Config) { assert.Equal(t, 3, c.Slots) }
	require.NoError(t, EditConfig(d.GetInstances(Executor)[2], checkSlots))
	network, err = config.LoadNetwork(d.Directory)
	require.NoError(t, err)
	assert.Empty(t, network.RollupURLs)
	for _, expected := range []string{"check metrics_listen", "network.toml: change rollup_urls", "rpc_tls"} {
		assert.Contains(t, strings.Join(change.Conflicts, "\n"), expected)
	}
}

func TestNewHostNeverTakesAnotherHostsL1Node(t *testing.T) {
	for name, test := range map[string]struct{ pattern, newHost, expected string }{
		"equal on all hosts": {"http://127.0.0.1:8545", "d", "http://127.0.0.1:8545"},
		"equal host name":    {"http://l1.HOST:8545", "b", "http://l1.b:8545"},
		"one for each host":  {"http://l1.HOST:8545", "d", unsetL1URL},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := DefaultOptions()
			options.SetHosts([]string{"a", "b", "c"})
			options.SetL1(1, test.pattern)
			d, err := Create(t.TempDir(), options)
			require.NoError(t, err)
			for _, instance := range d.Instances {
				options.SetL1(1, strings.ReplaceAll(test.pattern, "HOST", instance.Host))
				require.NoError(t, instance.saveConfig(d.buildConfig(instance, options.Templates)))
			}
			_, err = d.ReplaceHost("b", test.newHost)
			require.NoError(t, err)
			assert.Equal(t, test.expected, d.GetInstances(Node)[2].readL1URL())
			assert.Equal(t, test.expected == unsetL1URL, len(d.ListL1Problems()) > 0)
		})
	}
}
