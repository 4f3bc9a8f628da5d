package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/platform/config"
	"arbiter/protocol"
)

func TestUpgradeKeepsTheOperatorsTrustedEntries(t *testing.T) {
	d, err := Create(t.TempDir(), DefaultOptions())
	require.NoError(t, err)
	added, shared := protocol.Root{Epoch: 7, Root: protocol.Hash{7}}, protocol.Root{Epoch: 2}
	files := map[*Instance]config.TrustedHistory{
		d.GetInstances(Node)[0]:   {Roots: []protocol.Root{added}},
		d.GetInstances(Bridge)[0]: {Roots: []protocol.Root{added}, Releases: []protocol.Release{{Epoch: 3}}},
	}
	for instance, history := range files {
		require.NoError(t, config.SaveTrustedHistory(instance.Directory, d.Domain.GenesisHash, history))
	}
	var change Change
	for range 2 {
		change = Change{}
		require.NoError(t, d.SetTrustedHistory(config.TrustedHistory{Roots: []protocol.Root{shared}}, &change))
	}
	require.Empty(t, change.Updated)
	for instance, expected := range files {
		history, err := config.LoadTrustedHistory(instance.Directory, d.Domain.GenesisHash)
		require.NoError(t, err)
		require.Equal(t, []protocol.Root{shared, added}, history.Roots)
		require.Equal(t, expected.Releases, history.Releases)
	}

	conflicting := config.TrustedHistory{Roots: []protocol.Root{{Epoch: added.Epoch}}}
	require.ErrorContains(t, d.SetTrustedHistory(conflicting, &change), "remove the wrong entry")
}
