package rollup_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/pki"
	"arbiter/internal/rollup/group"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

func TestPromotionWithoutSomeMembersStillCommitsOnAMajorityOfAll(t *testing.T) {
	t.Parallel()
	g := newGroup(t, newLightNode(t), 5)
	first, second, emptied := g.members[0], g.members[1], g.members[2]
	g.startReady(g.members...)
	g.withdrawAt(first)
	for _, m := range g.members[2:] {
		m.stop()
	}
	restoreDirectory(t, emptied, t.TempDir())
	g.startNodes(emptied)
	emptied.WaitForEpoch(t, 0)
	g.promoteNode(first, group.Promotion{AcceptsDataLoss: true})
	g.withdrawAt(first, second, emptied)

	emptied.stop()
	g.requireNoService(first)
	g.startReady(g.members[2:]...)
	g.requireHistory(g.members...)
}

func TestRemovalAfterAPromotionWithoutSomeMembersKeepsAReadyMajorityOfAll(t *testing.T) {
	g, sequencer, emptied, absent := startGroup(t)
	absent.stop()
	g.withdrawAt(sequencer)
	emptied.stop()
	restoreDirectory(t, emptied, t.TempDir())
	g.startNodes(emptied)
	emptied.WaitForEpoch(t, 0)
	g.promoteNode(sequencer, group.Promotion{AcceptsDataLoss: true})

	removal := group.MemberChange{Name: emptied.name}
	_, err := group.RunCommand(t.Context(), sequencer.Config.Replication.Listen, g.issueIdentity(pki.RoleOperator),
		group.Command{MemberChange: &removal})
	require.ErrorContains(t, err, "would leave 1 ready voters of 2")
	g.withdrawAt(sequencer)

	g.startReady(absent)
	g.changeMembers(sequencer, removal)
	g.withdrawAt(absent)
	g.requireHistory(sequencer, absent)
}

// Only one node has an arbiter. Its key seals nothing, and its chain contradicts the first resolved epoch.
func TestSequencerThatRefusesTransactionsTransfersItsRole(t *testing.T) {
	t.Parallel()
	g := newGroup(t, newLightNode(t), 3)
	refusing := g.members[0]
	refusing.Config.RetainedEpochs = refusing.Config.EpochLimit
	server := attachArbiter(t, refusing.Node)
	refusing.Config.Sequencer.Key = rolluptest.SaveKey(t, protocol.GenerateSigner())
	g.startNodes(g.members...)
	waitForGauge(t, refusing, "arbiter_rollup_voting")
	g.promoteNode(refusing, group.Promotion{})
	g.withdrawAt(g.members[1:]...)

	falseSeal := protocol.Seal{Epoch: 1, InputsRoot: protocol.Hash{1}}
	submitSigned(t, server, refusing.Sequencer, protocol.Submission{Seal: &falseSeal})
	resolveWrongRoots(t, server, refusing.Node, 1)
	waitForReadError(t, refusing, "takes no transactions")
	transaction := opstack.SignWithdrawal(refusing.User, refusing.Domain.ChainID, 2, target, protocol.NewAmount(7))
	require.NoError(t, sendTransaction(t, dialNode(t, g.members[1].Node), transaction))
}

func waitForReadError(t *testing.T, m *member, expected string) {
	connection := dialNode(t, m.Node)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		err := connection.CallContext(t.Context(), nil, "eth_getTransactionCount", m.User.Address(), "latest")
		assert.ErrorContains(collect, err, expected)
	}, rolluptest.Timeout, rolluptest.PollInterval)
}
