package deployment

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func removePrivateListeners(t *testing.T, d *Deployment) {
	previous := d.clone()
	for _, instance := range d.Instances {
		instance.PrivateAddress = ""
	}
	_, err := d.applyChange(previous, &Change{})
	require.NoError(t, err)
	require.Empty(t, loadNode(t, d, d.GetInstances(Node)[0]).PrivateListen)
}

func TestServicesUseThePrivateListenerOfTheirOwnHost(t *testing.T) {
	t.Parallel()
	for _, isUpgraded := range []bool{false, true} {
		options := DefaultOptions()
		options.SetHosts([]string{"a.example", "b.example", "c.example"})
		d, err := Create(t.TempDir(), options)
		require.NoError(t, err)
		if isUpgraded {
			removePrivateListeners(t, d)
			change, err := d.Upgrade()
			require.NoError(t, err)
			assert.Empty(t, change.Conflicts)
		}
		privateAddress := loadNode(t, d, d.GetInstances(Node)[0]).PrivateListen
		assert.Contains(t, privateAddress, Loopback)
		expected := []string{"http://" + privateAddress, "https://b.example:7400", "https://c.example:7400"}
		executor, err := loadTemplates(d.GetInstances(Executor)[0])
		require.NoError(t, err)
		assert.Equal(t, expected, executor.Executor.ArbiterURLs)
		proposer, err := loadTemplates(d.GetInstances(Proposer)[0])
		require.NoError(t, err)
		assert.Equal(t, expected, proposer.Proposer.ArbiterURLs)
		assert.NotContains(t, d.GetNetwork().ArbiterURLs, expected[0])
	}
}
