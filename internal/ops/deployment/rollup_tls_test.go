package deployment

import (
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/config"
	"arbiter/internal/platform/pki"
	"arbiter/internal/rollup"
)

// listRollupSchemes returns the URL schemes with which the generated files name a rollup node.
func listRollupSchemes(t *testing.T, d *Deployment, node *Instance) map[string]bool {
	pattern, schemes := regexp.MustCompile(`(\w+)://`+regexp.QuoteMeta(node.RPCAddress)), map[string]bool{}
	paths := []string{d.GetNetworkPath(), d.GetWorker().GetConfigPath()}
	for _, instance := range d.Instances {
		paths = append(paths, instance.GetConfigPath())
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range pattern.FindAllSubmatch(text, -1) {
			schemes[string(match[1])] = true
		}
	}
	return schemes
}

func TestServicesUseTLSOnceARollupNodeServesIt(t *testing.T) {
	d := createOnThreeHosts(t)
	nodes := d.GetInstances(Rollup)
	require.Equal(t, map[string]bool{"https": true}, listRollupSchemes(t, d, nodes[0]))

	previous := d.clone()
	for _, node := range nodes {
		node.ServesTLS = false
		require.NoError(t, os.Remove(filepath.Join(node.Directory, publicCertName)))
		require.NoError(t, EditConfig(node, func(c *rollup.Config) { c.RPCTLS = pki.PublicFiles{} }))
	}
	_, err := d.applyChange(previous, &Change{})
	require.NoError(t, err)

	isFirst := func(node *Instance) bool { return node == nodes[0] }
	for _, expectedScheme := range []string{"http", "https"} {
		change, err := d.upgrade(isFirst)
		require.NoError(t, err)
		require.Empty(t, change.Conflicts)
		require.Equal(t, map[string]bool{expectedScheme: true}, listRollupSchemes(t, d, nodes[0]))
		require.Equal(t, map[string]bool{"http": true}, listRollupSchemes(t, d, nodes[1]))
		var settings rollup.Config
		require.NoError(t, config.Load(nodes[1].GetConfigPath(), &settings))
		certificate, err := settings.RPCTLS.Load()
		require.NoError(t, err)
		require.NoError(t, certificate.Leaf.VerifyHostname(nodes[1].Host))
	}
}
