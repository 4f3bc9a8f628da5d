package consensus

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"arbiter/internal/harness/faultfs"
	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/node/consensus/membership"
	"arbiter/internal/node/storage"
	"arbiter/internal/node/storage/raftlog"
	"arbiter/internal/platform/clocktest"
	"arbiter/protocol"
)

// startDistantCluster returns, for each node, the proxy through which all others reach it.
func startDistantCluster(t *testing.T, size int) (*testCluster, map[*testNode]*tcpproxy.Proxy) {
	cluster := newStoppedCluster(t, size)
	proxies, addresses := map[*testNode]*tcpproxy.Proxy{}, map[string]string{}
	for _, n := range cluster.nodes {
		proxy := n.newProxy()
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
	for _, size := range []int{3, 5} {
		clocktest.RunSubtest(t, fmt.Sprint(size, " voters"), func(t *testing.T) {
			cluster, proxies := startDistantCluster(t, size)
			leader, others := cluster.findLeader()
			leader.waitForAnnouncements()
			expected := leader.readCount() + 1
			proxies[leader].SetBlocked(true)
			leader.submit(ignoreResult)
			others[0].waitForCount(expected)
			require.Equal(t, leader.getIncarnation().GetTerm(), others[0].getIncarnation().GetTerm())
			require.Less(t, leader.getCount(), expected)
			proxies[leader].SetBlocked(false)
		})
	}
}

// The followers confirm the leadership, but acknowledge no entry. The leader cannot tell that from acknowledgements
// that were lost after a follower had committed the entry and answered its client.
func TestReadWaitsForWhatAFollowerMayHaveCommitted(t *testing.T) {
	clocktest.RunTest(t, func(t *testing.T) {
		cluster, _ := startDistantCluster(t, 3)
		leader, others := cluster.findLeader()
		leader.waitForAnnouncements()
		for _, follower := range others {
			follower.disk.SetConditions(faultfs.Conditions{Stalled: true})
		}
		leader.submit(ignoreResult)
		leader.waitForLoop(func(l *loop) bool {
			return l.earlyCommit.durableIndexes[l.node.id] > l.node.status.GetCommit()
		})
		for _, n := range []*testNode{leader, others[0]} {
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			require.Error(t, n.getIncarnation().WaitForBarrier(ctx, ScopeState))
			cancel()
		}
		others[0].disk.SetConditions(faultfs.Conditions{})
		require.EqualValues(t, 1, leader.readCount())
	})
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

// Entries 2 and 3 take the group from three voters to five. The leader and one follower are a majority only of the
// three, so entry 4 is not committed, although the follower has applied neither change.
func TestFollowerDoesNotCommitWithAnOutdatedMajority(t *testing.T) {
	for kind, expectedCommit := range map[raftpb.EntryType]uint64{raftpb.EntryNormal: 4, raftpb.EntryConfChange: 3} {
		members, err := membership.NewUnsigned(protocol.Hash{1}, []membership.Member{
			{Name: "a", Address: ":1"}, {Name: "b", Address: ":2"}, {Name: "c", Address: ":3"},
		})
		require.NoError(t, err)
		applied := &AppliedState{Position: storage.Position{Index: 1, Term: 1}, Members: members}
		node := &raftNode{id: members.IDs[0], getApplied: func() *AppliedState { return applied }}
		path := t.TempDir()
		state := raftlog.HardState{Term: 2, Commit: 1}
		require.NoError(t, raftlog.Create(vfs.Default, path, 1, 1, state))
		node.log, err = raftlog.Open(vfs.Default, path)
		require.NoError(t, err)
		require.NoError(t, node.log.Resume(1))
		commit := newEarlyCommit(node, 1)
		var entries []*raftpb.Entry
		for offset, entryType := range []raftpb.EntryType{kind, kind, raftpb.EntryNormal} {
			entries = append(entries, &raftpb.Entry{
				Index: new(uint64(2 + offset)), Term: &state.Term, Type: &entryType,
			})
		}
		commit.observeEntries(entries)
		node.log.Stage(state, entries)
		require.NoError(t, node.log.Sync())
		node.raw, err = raft.NewRawNode(&raft.Config{
			ID: node.id, ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks, MaxInflightMsgs: 1,
			Storage: raftStorage{node.log, node.getApplied}, Applied: 1,
		})
		require.NoError(t, err)

		leaderID := members.IDs[1]
		require.NoError(t, node.raw.Step(&raftpb.Message{
			Type: raftpb.MsgHeartbeat.Enum(), From: &leaderID, To: &node.id, Term: &state.Term, Commit: new(uint64(3)),
		}))
		node.status = node.raw.BasicStatus()
		commit.observeMessage(&raftpb.Message{
			Type: raftpb.MsgAppResp.Enum(), From: &leaderID, Term: &state.Term, Index: new(uint64(4)),
		})
		commit.advanceCommit()
		require.Equal(t, expectedCommit, node.raw.BasicStatus().GetCommit(), kind)
		require.NoError(t, node.log.Close())
	}
}

// A non-voting replica can send the request ID of another one.
func TestReadRequestWithACopiedIDLowersNoReadIndex(t *testing.T) {
	node := &raftNode{id: 1}
	node.status.RaftState = raft.StateLeader
	commit := newEarlyCommit(node, 0)
	commit.durableIndexes[node.id] = 5
	for _, senderID := range []uint64{2, 3, raft.None} {
		commit.observeMessage(newReadRequest(senderID, 0))
	}
	for _, senderID := range []uint64{2, 3, node.id} {
		require.EqualValues(t, 5, commit.raiseReadIndex(senderID, nil, 4), senderID)
	}
}
