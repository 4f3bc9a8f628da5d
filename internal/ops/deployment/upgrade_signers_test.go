package deployment

import (
	"os"
	"testing"

	"github.com/pelletier/go-toml/v2"
	"github.com/stretchr/testify/require"

	"arbiter/internal/rollup"
)

func TestUpgradePinsTheSignersOnRollupNodes(t *testing.T) {
	d := createOnThreeHosts(t)
	instance := d.GetInstances(Rollup)[0]
	var file table
	require.NoError(t, decodeFile(instance.GetConfigPath(), &file))
	delete(file["sequencer"].(table), "signers")
	text, err := toml.Marshal(file)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(instance.GetConfigPath(), text, 0o600))

	change, err := d.Upgrade()
	require.NoError(t, err)
	require.Empty(t, change.Conflicts)
	var upgraded rollup.Config
	require.NoError(t, decodeFile(instance.GetConfigPath(), &upgraded))
	require.Equal(t, d.GetNetwork().Signers, upgraded.Sequencer.Signers)
}
