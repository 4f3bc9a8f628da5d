package deployment_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/finalizer"
	"arbiter/internal/node"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestFinalizerKeepsItsTokensAndFollowsTheRollupNodes(t *testing.T) {
	options := deployment.DefaultOptions()
	options.Rollup.Chain.Accounts = 16
	options.SetL1(1, "http://127.0.0.1:8545")
	d, err := deployment.Create(t.TempDir(), options)
	require.NoError(t, err)
	require.Empty(t, d.GetInstances(deployment.Finalizer), "the operator decides to pay the users' gas")
	addInstance := func(service deployment.Service) *deployment.Instance {
		change, err := d.AddInstance(service, deployment.Loopback)
		require.NoError(t, err)
		require.Empty(t, change.Conflicts)
		return change.Added[0]
	}
	tokens := []finalizer.Token{{L2Address: protocol.Address{1}, MinAmount: config.Amount(protocol.NewAmount(1e7))}}
	require.NoError(t, deployment.EditConfig(addInstance(deployment.Finalizer), func(c *finalizer.Config) {
		c.Tokens = tokens
	}))
	addInstance(deployment.Finalizer)
	rollupURL := addInstance(deployment.Rollup).GetRPCURL()

	var statusURLs []string
	for _, instance := range d.GetInstances(deployment.Finalizer) {
		c := finalizer.DefaultConfig()
		require.NoError(t, config.Load(instance.GetConfigPath(), &c))
		require.Equal(t, tokens, c.Tokens)
		require.Contains(t, c.L2URLs, rollupURL)
		require.Equal(t, "http://127.0.0.1:8545", c.L1URL)
		statusURLs = append(statusURLs, "http://"+c.StatusListen)
	}
	for _, instance := range d.GetInstances(deployment.Node) {
		c := node.DefaultConfig()
		require.NoError(t, config.Load(instance.GetConfigPath(), &c))
		require.Equal(t, statusURLs, c.Timeline.FinalizerURLs)
	}
}
