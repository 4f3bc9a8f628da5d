package replica

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/tournament"
	"arbiter/protocol"
)

// startDistantCluster returns, for each node, the proxy through which all others reach it.
func startDistantCluster(t *testing.T, size int) (*testCluster, map[*testNode]*tcpproxy.Proxy) {
	cluster := newStoppedCluster(t, size, protocol.LatestRuleVersion)
	proxies, addresses := map[*testNode]*tcpproxy.Proxy{}, map[string]string{}
	for _, n := range cluster.nodes {
		proxy, err := tcpproxy.Listen("127.0.0.1:0", n.member.Address)
		require.NoError(t, err)
		t.Cleanup(func() { require.NoError(t, proxy.Close()) })
		proxy.SetDelay(earlyCommitRoundTrip)
		proxies[n] = proxy
		addresses[n.member.Name] = proxy.Address()
		n.settings.Peers = addresses
		n.settings.ElectionTimeout = 3 * time.Second
	}
	cluster.startNodes()
	return cluster, proxies
}

func TestFollowerCommitsWithoutTheLeadersConfirmation(t *testing.T) {
	t.Parallel()
	for _, size := range []int{3, 5} {
		t.Run(fmt.Sprint(size, " voters"), func(t *testing.T) {
			cluster, proxies := startDistantCluster(t, size)
			leader, others := cluster.findLeader()
			leader.waitForAnnouncements()
			expected := leader.readSummary().DepositCount + 1
			proxies[leader].SetBlocked(true)
			command, err := leader.newCommand(cluster.newDeposit())
			require.NoError(t, err)
			leader.Submit(command, func(tournament.Outcome) {})
			others[0].waitForDepositCount(expected)
			require.Equal(t, leader.GetStatus().Term, others[0].GetStatus().Term)
			summary, _ := leader.Watch()
			require.Less(t, summary.DepositCount, expected)
			proxies[leader].SetBlocked(false)
		})
	}
}

// The followers confirm the leadership, but acknowledge no entry. The leader cannot tell that from acknowledgements
// that were lost after a follower had committed the entry and answered its client.
func TestReadWaitsForWhatAFollowerMayHaveCommitted(t *testing.T) {
	cluster, _ := startDistantCluster(t, 3)
	leader, others := cluster.findLeader()
	leader.waitForAnnouncements()
	for _, follower := range others {
		follower.disk.SetConditions(faultfs.Conditions{Stalled: true})
	}
	command, err := leader.newCommand(cluster.newDeposit())
	require.NoError(t, err)
	leader.Submit(command, func(tournament.Outcome) {})
	leader.waitForLoop(func(l *loop) bool { return l.earlyCommit.durableIndexes[l.node.id] > l.node.status.GetCommit() })
	for _, n := range []*testNode{leader, others[0]} {
		ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
		require.Error(t, n.WaitForReadIndex(ctx))
		cancel()
	}
	others[0].disk.SetConditions(faultfs.Conditions{})
	require.EqualValues(t, 1, leader.readSummary().DepositCount)
}

func (n *testNode) waitForAnnouncements() {
	n.waitForLoop(func(l *loop) bool { return l.earlyCommit.isDistant })
}

// waitForLoop evaluates condition on the goroutine of the Raft loop.
func (n *testNode) waitForLoop(condition func(*loop) bool) {
	require.Eventually(n.cluster, func() bool {
		result := make(chan bool)
		n.getIncarnation().router.inbox.push(func(l *loop) { result <- condition(l) })
		return <-result
	}, testTimeout, pollInterval)
}

func (n *testNode) waitForDepositCount(expected protocol.Uint64) {
	require.Eventually(n.cluster, func() bool {
		summary, _ := n.Watch()
		return summary.DepositCount == expected
	}, testTimeout, pollInterval)
}
