package rollup_test

import (
	"testing"

	"arbiter/internal/rollup/group"
)

// A copied directory makes the honest node fetch the log from any ready peer.
func TestNodeRefusesASnapshotThatContradictsItsCommittedBlocks(t *testing.T) {
	g, honest, attacker, other := startGroup(t)
	g.withdrawAt(honest, other)
	g.requireHistory(honest, other)
	for _, m := range g.members {
		m.stop()
	}
	restoreDirectory(t, attacker, t.TempDir())
	peers := attacker.Config.Replication.Peers
	attacker.Config.Replication.Peers = map[string]string{attacker.name: peers[attacker.name]}
	g.startReady(attacker)
	restoreDirectory(t, honest, copyDirectory(t, honest))
	g.startNodes(honest)
	waitForReadinessError(t, honest, "the snapshot contradicts")
	waitForDisagreement(t, honest.runtime, true)

	attacker.stop()
	g.startNodes(other)
	other.WaitForEpoch(t, 0)
	g.promoteNode(honest, group.Promotion{AcceptsDataLoss: true})
	waitForDisagreement(t, honest.runtime, false)
	g.withdrawAt(honest)
	g.requireHistory(honest, other)
}

func TestNodeThatMissedAPromotionAcceptsTheNewLog(t *testing.T) {
	g, absent, lost, lagging := startGroup(t)
	lagging.stop()
	included := startWithdrawal(t, absent.Node)
	absent.WaitForEpoch(t, absent.Domain.EpochOfBlock(included.BlockNumber)+1)
	absent.stop()
	lost.stop()
	restoreDirectory(t, lost, t.TempDir())
	g.startNodes(lost, lagging)
	lost.WaitForEpoch(t, 0)
	lagging.WaitForEpoch(t, 0)
	g.promoteNode(lagging, group.Promotion{AcceptsDataLoss: true})
	restoreDirectory(t, absent, copyDirectory(t, absent))
	g.startReady(absent)
}
