package rollup_test

import (
	"maps"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/rollup/group"
)

func TestChainContinuesWhileFollowersCannotCallTheSequencer(t *testing.T) {
	t.Parallel()
	g := newGroup(t, newPacedNode(t), 3)
	a, b, c := g.members[0], g.members[1], g.members[2]
	g.startReady(a, b, c)
	proxies := map[*member]*tcpproxy.Proxy{}
	for _, m := range []*member{b, c} {
		proxy, err := tcpproxy.Listen("127.0.0.1:0", a.Config.Replication.Listen)
		require.NoError(t, err)
		t.Cleanup(func() { _ = proxy.Close() })
		proxies[m] = proxy
		m.stop()
		m.Config.Replication.Peers = maps.Clone(m.Config.Replication.Peers)
		m.Config.Replication.Peers[a.name] = proxy.Address()
		g.startReady(m)
	}
	g.promoteNode(a, group.Promotion{})
	proxies[b].SetBlocked(true)
	waitForReadinessError(t, b, "majority")
	g.withdrawAt(a, c)
	proxies[c].SetBlocked(true)
	g.withdrawAt(b, c)
	for _, proxy := range proxies {
		proxy.SetBlocked(false)
	}
	g.waitUntilReady(a, b, c)
	g.withdrawAt(a)
	g.requireHistory(a, b, c)
}
