package deployment

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNoTwoVotersDependOnOneOfSeveralRollupNodes(t *testing.T) {
	for expectedCount, hosts := range map[int][]string{1: {"a", "b", "c"}, 3: {Loopback}} {
		options := DefaultOptions()
		options.SetHosts(hosts)
		options.Counts[Rollup] = 3
		options.Rollup.Chain.Accounts = 1024
		d, err := Create(t.TempDir(), options)
		require.NoError(t, err)
		for _, voter := range d.GetInstances(Node) {
			require.Len(t, d.getTrustedRollupURLs(voter), expectedCount, "hosts %v", hosts)
		}
	}
}
