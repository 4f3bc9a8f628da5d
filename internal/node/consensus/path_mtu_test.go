package consensus

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/tcpproxy"
)

func TestLeaderBehindAPathMTUBlackHoleIsReplaced(t *testing.T) {
	t.Parallel()
	type link struct{ source, target *testNode }
	for name, isInbound := range map[string]bool{"to the leader": true, "from the leader": false} {
		t.Run(name, func(t *testing.T) {
			cluster, proxies := newStoppedCluster(t, 3), map[link]*tcpproxy.Proxy{}
			for _, source := range cluster.nodes {
				source.settings.Peers = map[string]string{}
				for _, target := range cluster.nodes {
					proxy := target.newProxy()
					proxies[link{source, target}], source.settings.Peers[target.member.Name] = proxy, proxy.Address()
				}
			}
			cluster.startNodes()
			leader, followers := cluster.findLeader()
			for ends, proxy := range proxies {
				if (isInbound && ends.target == leader) || (!isInbound && ends.source == leader) {
					proxy.SetMaxPacketSize(1400)
				}
			}
			require.Eventually(t, func() bool {
				return slices.ContainsFunc(followers, (*testNode).IsLeader) && !leader.service.getStatus().IsReady
			}, testTimeout, pollInterval)
			for _, follower := range followers {
				follower.commit()
			}
		})
	}
}
