package rollup_test

import (
	"testing"

	"arbiter/internal/rollup/group"
)

func TestOperatorContinuesWithTheSuccessorsOfALostMajority(t *testing.T) {
	g, a, b, survivor := startGroup(t)
	g.withdrawAt(survivor)
	for _, m := range g.members {
		m.stop()
	}
	peers := map[string]string{survivor.name: survivor.Config.Replication.Listen}
	survivor.Config.Replication.Peers = peers
	first, second := g.addNode(a.Clone(t), peers), g.addNode(b.Clone(t), peers)
	g.startNodes(survivor, first, second)
	for _, m := range g.members[2:] {
		m.WaitForEpoch(t, 0)
	}
	g.promoteNode(survivor, group.Promotion{AcceptsDataLoss: true})
	g.withdrawAt(first)
	g.waitUntilReady(second)
	g.requireHistory(survivor, first, second)
}
