package rollup_test

import (
	"context"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/config"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/group"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

func getSealedEpoch(server *nodetest.Server) protocol.Uint64 {
	summary, _ := server.Replica.Watch()
	return summary.SealedEpoch
}

// sealFalsely seals every epoch up to lastEpoch that the nodes do not seal first.
func sealFalsely(t *testing.T, server *nodetest.Server, node *rolluptest.Node, lastEpoch protocol.Uint64) {
	ctx, cancel := context.WithTimeout(t.Context(), rolluptest.Timeout)
	defer cancel()
	for epoch := getSealedEpoch(server) + 1; epoch <= lastEpoch; epoch = getSealedEpoch(server) + 1 {
		seal := &protocol.Seal{Epoch: epoch, InputsRoot: protocol.Hash{1}}
		_, err := server.Client.SignAndSubmit(ctx, node.Sequencer, &protocol.Submission{Seal: seal})
		require.NoError(t, ctx.Err(), "last result: %v", err)
	}
}

// waitForSealAfter returns once the epoch after that of block is sealed.
func waitForSealAfter(t *testing.T, server *nodetest.Server, node *rolluptest.Node, block protocol.Uint64) {
	isSealed := func() bool { return getSealedEpoch(server) > node.Domain.EpochOfBlock(block) }
	require.Eventually(t, isSealed, rolluptest.Timeout, rolluptest.PollInterval)
}

func waitForReadinessError(t *testing.T, m *member, expected string) {
	t.Helper()
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.ErrorContains(collect, m.runtime.CheckReadiness(), expected)
	}, rolluptest.Timeout, rolluptest.PollInterval)
}

func requireWithdrawalError(t *testing.T, node *rolluptest.Node, nonce protocol.Uint64, expected string) {
	t.Helper()
	encoded, err := opstack.SignWithdrawal(node.User, node.Domain.ChainID, nonce, target, protocol.NewAmount(7)).
		MarshalBinary()
	require.NoError(t, err)
	err = dialNode(t, node).CallContext(t.Context(), nil, "eth_sendRawTransaction", hexutil.Bytes(encoded))
	require.ErrorContains(t, err, expected)
}

// To b and c, seals beyond their logs look exactly like blocks that a and b committed before b was rolled back.
func TestRestartedNodeVotesForNoCandidateThatLacksASealedBlock(t *testing.T) {
	g, server, _ := startSealingGroup(t)
	a, b, c := g.members[0], g.members[1], g.members[2]
	g.withdrawAt(a, b, c)
	a.stop()
	b.stop()
	g.requireNoService(c)
	head := callMethod[protocol.Uint64](t, dialNode(t, c.Node), "eth_blockNumber")
	sealFalsely(t, server, c.Node, c.Domain.EpochOfBlock(head)+100)
	g.startNodes(b)
	waitForReadinessError(t, b, "is sealed")
	g.requireNoService(c)

	g.startReady(a)
	g.withdrawAt(b)
	g.requireHistory(a, b, c)
}

func TestMajorityResumesAfterItHasSeenFalseSeals(t *testing.T) {
	t.Parallel()
	first := rolluptest.NewNode(t)
	first.Config.EpochInterval = config.Duration(2 * time.Second)
	first.Config.EpochLimit = 200
	server := attachArbiter(t, first)
	g := newGroup(t, first, 3)
	a, b, c := g.members[0], g.members[1], g.members[2]
	g.startReady(a, b, c)
	b.stop()
	sealFalsely(t, server, first, 201)
	g.startReady(b)
	waitForDisagreement(t, b.runtime, true)
	a.stop()
	b.stop()
	g.requireNoService(c)
	g.startReady(b)
	g.withdrawAt(b, c)
}

func TestRestartedNodeVotesDuringAnOutageOfTheArbiter(t *testing.T) {
	g, _, proxies := startSealingGroup(t)
	a, b, c := g.members[0], g.members[1], g.members[2]
	g.withdrawAt(a, b, c)
	for _, proxy := range proxies {
		proxy.SetBlocked(true)
	}
	b.stop()
	g.withdrawAt(c)
	a.stop()
	g.requireNoService(c)
	g.startNodes(b)
	waitForGauge(t, c, "arbiter_rollup_sequencer")
	g.withdrawAt(b)
	g.requireHistory(b, c)
}

func TestEmptyNodesStartNoChainWhileSealsExist(t *testing.T) {
	g, server, _ := startSealingGroup(t)
	a := g.members[0]
	waitForSealAfter(t, server, a.Node, 0)
	for _, m := range g.members {
		m.stop()
		restoreDirectory(t, m, t.TempDir())
	}
	g.startNodes(g.members...)
	g.requireNoService(a)
	waitForReadinessError(t, a, "is sealed")
	g.members[2].stop()
	g.promoteNode(g.members[1], group.Promotion{AcceptsDataLoss: true})
	g.waitUntilReady(g.members[:2]...)
}

func TestEmptiedMemberThatListsOnlyItselfRejoinsItsGroup(t *testing.T) {
	t.Parallel()
	for name, isGroupStopped := range map[string]bool{"running group": false, "stopped group": true} {
		t.Run(name, func(t *testing.T) {
			g, a, b, c := startGroup(t)
			a.WaitForEpoch(t, 1)
			g.withdrawAt(a, b, c)
			a.stop()
			restoreDirectory(t, a, t.TempDir())
			a.Config.Replication.Peers = map[string]string{a.name: a.Config.Replication.Listen}
			if isGroupStopped {
				b.stop()
				c.stop()
				a.Config.EpochLimit = 1
				g.startReady(a)
				g.startReady(b, c)
				a.WaitForEpoch(t, 2)
			} else {
				g.startReady(a)
			}
			g.withdrawAt(a)
			g.requireHistory(a, b, c)
		})
	}
}

func TestSoleNodeKeepsRefusingTransactionsOnAChainThatContradictsTheSeals(t *testing.T) {
	t.Parallel()
	first := newPacedNode(t)
	first.Config.RetainedEpochs = first.Config.EpochLimit
	server := attachArbiter(t, first)
	stop := first.Start(t)
	waitForSealAfter(t, server, first, startWithdrawal(t, first).BlockNumber)
	stop()

	second := first.Clone(t)
	runtime, stop := rolluptest.StartService(t, rollup.Run, second.Config)
	waitForDisagreement(t, runtime, true)
	sealedEpoch := getSealedEpoch(server)
	second.WaitForEpoch(t, sealedEpoch+1)
	stop()

	runtime, _ = rolluptest.StartService(t, rollup.Run, second.Config)
	waitUntil(t, runtime.CheckReadiness)
	assert.Positive(t, sumGauges(t, runtime, "arbiter_rollup_disagreement"))
	requireWithdrawalError(t, second, 0, "takes no transactions")
	require.Equal(t, sealedEpoch, getSealedEpoch(server))
}

func TestNodeWithAnotherHistoryConfirmsNothingAfterARestartOrAsTheSequencer(t *testing.T) {
	g, a, _, _ := startGroup(t)
	forked := g.addFollower()
	replication := forked.Config.Replication
	forked.Config.Replication = nil
	stop := forked.Start(t)
	startWithdrawal(t, forked.Node)
	stop()
	forked.Config.Replication = replication
	g.startReady(forked)
	requireWithdrawalError(t, forked.Node, 0, "chain mismatch")
	forked.stop()
	g.startReady(forked)
	g.changeMembers(a, group.MemberChange{Name: forked.name, Address: replication.Listen})
	g.promoteNode(forked, group.Promotion{})
	requireWithdrawalError(t, forked.Node, 0, "chain mismatch")
}

func TestPromotionPrefersExecutedBlocksWithoutALogToOlderBackups(t *testing.T) {
	g, a, b, c := startGroup(t)
	backups := map[*member]string{}
	for _, m := range []*member{a, b} {
		m.stop()
		backups[m] = copyDirectory(t, m)
		g.startReady(m)
	}
	g.withdrawAt(c, c)
	c.stop()
	for m, backup := range backups {
		m.stop()
		restoreDirectory(t, m, backup)
	}
	require.NoError(t, os.RemoveAll(filepath.Join(string(c.Config.DataDir), "log")))
	g.startNodes(a, b, c)
	for _, m := range g.members {
		m.WaitForEpoch(t, 0)
	}
	g.promoteNode(a, group.Promotion{AcceptsDataLoss: true})
	g.requireHistory(a, b, c)
}

func TestEpochOfAWrongRootIsNotPruned(t *testing.T) {
	t.Parallel()
	node := rolluptest.NewNode(t)
	node.Config.RetainedEpochs = 2
	server := attachArbiter(t, node)
	node.Start(t)
	waitForSeal(t, server, 2)
	resolveWrongRoots(t, server, node, 1)
	waitForSeal(t, server, 3)
	requireProvable(t, node, 1)
}

func TestNodeThatCatchesUpPrunesNoEpochOfAWrongRoot(t *testing.T) {
	t.Parallel()
	node := rolluptest.NewNode(t)
	server := attachArbiter(t, node)
	node.Start(t)
	waitForSeal(t, server, 3)
	resolveWrongRoots(t, server, node, 3)
	late := node.Clone(t)
	late.Config.RetainedEpochs = 1
	late.Start(t)
	late.WaitForEpoch(t, 3)
	requireProvable(t, late, 1)
}

// resolveWrongRoots returns once the first count epochs have resolved to wrong roots.
func resolveWrongRoots(t *testing.T, server *nodetest.Server, node *rolluptest.Node, count protocol.Uint64) {
	deposit := &protocol.Deposit{Account: node.User.Address(), Amount: node.Domain.Bond}
	submitSigned(t, server, node.User, protocol.Submission{Deposit: deposit})
	parent, checkpoints := node.Domain.GenesisHash, []protocol.Hash{{1}, {2}, {3}}
	for range count {
		proposal := &protocol.Propose{Parent: parent, Checkpoints: checkpoints}
		submitSigned(t, server, node.User, protocol.Submission{Propose: proposal})
		parent = protocol.ComputeClaimID(parent, checkpoints)
	}
	require.Eventually(t, func() bool {
		summary, _ := server.Replica.Watch()
		return summary.ResolvedEpoch == count
	}, rolluptest.Timeout, rolluptest.PollInterval)
}
