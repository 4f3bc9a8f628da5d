package rollup_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/rollup/group"
	"arbiter/protocol"
)

// runAlone builds epochCount epochs without [replication]. Each of its startCount starts raises the node's term.
func runAlone(t *testing.T, m *member, startCount int, epochCount protocol.Uint64) {
	configured := m.Config
	m.Config.Replication = nil
	m.Config.EpochInterval = 0
	m.Config.EpochLimit = uint64(epochCount)
	for range startCount {
		stop := m.Start(t)
		m.WaitForEpoch(t, epochCount)
		stop()
	}
	m.Config = configured
}

func TestNodeThatRanAloneDoesNotReplaceTheChainOfARunningGroup(t *testing.T) {
	g, a, b, c := startGroup(t)
	a.WaitForEpoch(t, 1)
	g.withdrawAt(a)
	shorter, longer := g.addFollower(), g.addFollower()
	runAlone(t, shorter, 8, 1)
	runAlone(t, longer, 8, 2000)
	g.startReady(shorter)
	g.startNodes(longer)
	waitForDisagreement(t, longer.runtime, true)
	g.withdrawAt(shorter)
	g.requireHistory(a, b, c, shorter)
}

func TestFirstStartContinuesTheLongestChain(t *testing.T) {
	t.Parallel()
	first := newPacedNode(t)
	stop := first.Start(t)
	first.WaitForEpoch(t, 1)
	included := startWithdrawal(t, first)
	stop()
	g := newGroup(t, first, 3)
	g.acknowledged = append(g.acknowledged, included)
	runAlone(t, g.members[1], 3, 1)
	g.startReady(g.members...)
	g.requireHistory(g.members...)
}

func TestNodeThatReturnsAfterAnAcceptedDataLossUndoesNothing(t *testing.T) {
	g, a, b, c := startGroup(t)
	for range 5 {
		g.promoteNode(c, group.Promotion{})
	}
	c.WaitForEpoch(t, 1)
	_, err := c.Client.StartWithdrawal(t.Context(), c.User, target, protocol.NewAmount(1))
	require.NoError(t, err)
	c.stop()
	for _, lost := range []*member{a, b} {
		lost.stop()
		restoreDirectory(t, lost, t.TempDir())
	}
	g.startNodes(a, b)
	a.WaitForEpoch(t, 0)
	g.promoteNode(a, group.Promotion{AcceptsDataLoss: true})
	g.withdrawAt(b)
	g.startNodes(c)
	waitForDisagreement(t, c.runtime, true)
	g.withdrawAt(a)
	g.requireHistory(a, b)
}

func TestOldCopyOfASoleMemberDoesNotReplaceTheChainOfItsFollower(t *testing.T) {
	t.Parallel()
	g := newGroup(t, newPacedNode(t), 1)
	sole, follower := g.members[0], g.addFollower()
	g.startReady(sole, follower)
	g.withdrawAt(follower)
	sole.stop()
	backup := copyDirectory(t, sole)
	g.startReady(sole)
	g.withdrawAt(follower)
	sole.stop()
	restoreDirectory(t, sole, backup)
	sole.Config.Replication.Peers = follower.Config.Replication.Peers
	g.startNodes(sole)
	g.requireNoService(sole)
	g.promoteNode(sole, group.Promotion{AcceptsDataLoss: true})
	g.withdrawAt(sole)
	g.requireHistory(sole, follower)
}
