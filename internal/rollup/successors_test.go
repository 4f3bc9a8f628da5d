package rollup_test

import (
	"maps"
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

// An intact node leaves its log by itself. A copied one asks the snapshot guard, with blocks that the new log lacks.
func TestMemberThatMissedAPromotionWithASuccessorJoinsTheNewLog(t *testing.T) {
	t.Parallel()
	for name, isCopied := range map[string]bool{"intact": false, "copied": true} {
		t.Run(name, func(t *testing.T) {
			g, lost, absent, survivor := startGroup(t)
			if isCopied {
				survivor.stop()
				included := startWithdrawal(t, absent.Node)
				absent.WaitForEpoch(t, absent.Domain.EpochOfBlock(included.BlockNumber)+1)
				absent.stop()
				restoreDirectory(t, absent, copyDirectory(t, absent))
			} else {
				absent.stop()
				g.withdrawAt(survivor)
				survivor.stop()
			}
			lost.stop()
			peers := maps.Clone(survivor.Config.Replication.Peers)
			delete(peers, lost.name)
			survivor.Config.Replication.Peers, absent.Config.Replication.Peers = peers, peers
			successor := g.addNode(lost.Clone(t), peers)
			g.startNodes(survivor, successor)
			survivor.WaitForEpoch(t, 0)
			successor.WaitForEpoch(t, 0)
			g.promoteNode(survivor, group.Promotion{AcceptsDataLoss: true})

			g.startReady(absent)
			if !isCopied {
				successor.stop()
				g.withdrawAt(absent)
				g.requireHistory(absent, survivor)
			}
		})
	}
}
