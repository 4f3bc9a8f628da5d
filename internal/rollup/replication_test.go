package rollup_test

import (
	"context"
	"net/url"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/tcpproxy"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/pki"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/group"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

func TestEveryNodeTakesTransactionsAndBuildsTheSameChain(t *testing.T) {
	g, a, b, c := startGroup(t)
	follower := g.addFollower()
	g.withdrawAt(a, b, c)
	g.startReady(follower)
	g.withdrawAt(follower, a)
	g.requireHistory(a, b, c, follower)
	_, err := g.runCommand(a, pki.RoleRollup, group.Command{})
	require.ErrorContains(t, err, "unauthorized")
	_, err = g.runCommand(a, pki.RoleProver, group.Command{})
	require.Error(t, err)
}

func TestSealingContinuesAfterTheSequencerIsLost(t *testing.T) {
	t.Parallel()
	first := newPacedNode(t)
	first.Config.RetainedEpochs = first.Config.EpochLimit
	server := attachArbiter(t, first)
	g := newGroup(t, first, 3)
	a, b, c := g.members[0], g.members[1], g.members[2]
	g.startReady(a, b, c)
	g.promoteNode(a, group.Promotion{})
	g.withdrawAt(a)
	a.stop()
	g.withdrawAt(b, c)
	lastEpoch := a.Domain.EpochOfBlock(g.acknowledged[2].BlockNumber)
	require.Eventually(t, func() bool {
		summary, _ := server.Replica.Watch()
		return summary.SealedEpoch >= lastEpoch
	}, rolluptest.Timeout, rolluptest.PollInterval)
	restoreDirectory(t, a, t.TempDir())
	g.startReady(a)
	g.requireHistory(a, b, c)
}

// With one round trip for each epoch, the follower would need 200 s to check the backlog.
func TestDistantFollowerChecksABacklogAndTakesOverSealing(t *testing.T) {
	t.Parallel()
	first := rolluptest.NewNode(t, setEpochShape(1, 1))
	first.Config.EpochLimit = 1000
	first.Config.RetainedEpochs = 2000
	server := attachArbiter(t, first)
	g := newGroup(t, first, 1)
	g.startReady(g.members...)
	waitForSeal(t, server, 1000)
	address, err := url.Parse(server.URL)
	require.NoError(t, err)
	proxy, err := tcpproxy.Listen("127.0.0.1:0", address.Host)
	require.NoError(t, err)
	t.Cleanup(func() { _ = proxy.Close() })
	proxy.SetDelay(100 * time.Millisecond)
	address.Host = proxy.Address()
	follower := g.addFollower()
	follower.Config.EpochLimit = 1001
	follower.Config.Sequencer = &rollup.SequencerConfig{
		Endpoints: []string{address.String()},
		Key:       first.Config.Sequencer.Key,
	}
	g.members[0].stop()
	first.Config.Sequencer = nil
	g.startReady(g.members...)
	g.changeMembers(follower, group.MemberChange{Name: follower.name, Address: follower.Config.Replication.Listen})
	g.promoteNode(follower, group.Promotion{})
	waitForSeal(t, server, 1001)
}

func TestSequencerWithoutMajorityAcknowledgesAndFinalizesNothing(t *testing.T) {
	g, a, b, c := startGroup(t)
	g.promoteNode(a, group.Promotion{})
	b.stop()
	c.stop()
	g.requireNoService(a)
	connection := dialNode(t, a.Node)
	head := callMethod[protocol.Uint64](t, connection, "eth_blockNumber")
	encoded, err := opstack.SignWithdrawal(a.User, a.Domain.ChainID, 0, target, protocol.NewAmount(1)).MarshalBinary()
	require.NoError(t, err)
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	require.Error(t, connection.CallContext(ctx, nil, "eth_sendRawTransaction", hexutil.Bytes(encoded)))
	require.Equal(t, head, callMethod[protocol.Uint64](t, connection, "eth_blockNumber"))
}

// Only a and b have the last withdrawal. If b counted after the loss of its directory, b and c would drop it.
func TestEmptyOrOldDirectoryCountsTowardNoMajority(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"empty", "old"} {
		t.Run(name, func(t *testing.T) {
			g, a, b, c := startGroup(t)
			g.withdrawAt(a)
			c.stop()
			backup := t.TempDir()
			if name == "old" {
				b.stop()
				backup = copyDirectory(t, b)
				g.startReady(b)
			}
			g.withdrawAt(b)
			a.stop()
			b.stop()
			restoreDirectory(t, b, backup)
			g.startNodes(b, c)
			g.requireNoService(c)
			require.ErrorContains(t, b.runtime.CheckReadiness(), "has not caught up")

			g.startReady(a)
			g.waitUntilReady(b, c)
			a.stop()
			g.withdrawAt(c)
			g.requireHistory(b, c)
		})
	}
}

func TestOperatorContinuesFromTheLastCopy(t *testing.T) {
	g, a, b, c := startGroup(t)
	g.withdrawAt(c)
	for _, lost := range []*member{a, b} {
		lost.stop()
		restoreDirectory(t, lost, t.TempDir())
	}
	g.startNodes(b)
	g.promoteNode(c, group.Promotion{AcceptsDataLoss: true})
	g.withdrawAt(b)
	g.startReady(a)
	g.requireHistory(a, b, c)
}

func TestEachLostNodeIsReplacedAtANewAddress(t *testing.T) {
	g, _, _, _ := startGroup(t)
	for index := range 3 {
		lost, survivor := g.members[index], g.members[index+1]
		g.withdrawAt(lost)
		lost.stop()
		successor := g.addNode(survivor.Clone(t), map[string]string{survivor.name: survivor.Config.Replication.Listen})
		g.startReady(successor)
		changes := []group.MemberChange{
			{Name: lost.name},
			{Name: successor.name, Address: successor.Config.Replication.Listen},
		}
		g.changeMembers(survivor, changes[index%2])
		g.changeMembers(successor, changes[1-index%2])
		g.waitUntilReady(successor)
	}
	g.withdrawAt(g.members[3:]...)
	g.requireHistory(g.members[3:]...)
}

func TestGroupMemberRefusesToRunAlone(t *testing.T) {
	_, a, _, _ := startGroup(t)
	a.stop()
	a.Config.Replication = nil
	require.ErrorIs(t, rollup.Run(t.Context(), a.Config, rolluptest.NewRuntime()), rollup.ErrChainMismatch)
}

func TestNodeWithAnotherHistoryAlertsAndSealsNothingAsTheSequencer(t *testing.T) {
	g, a, _, _ := startGroup(t)
	forked := g.addFollower()
	replication := forked.Config.Replication
	forked.Config.Replication = nil
	stop := forked.Start(t)
	included := startWithdrawal(t, forked.Node)
	stop()
	a.WaitForEpoch(t, a.Domain.EpochOfBlock(included.BlockNumber)+3)
	forked.Config.Replication = replication
	server := attachArbiter(t, forked.Node)
	g.startNodes(forked)
	waitForDisagreement(t, forked.runtime, true)
	requireProvable(t, forked.Node, 1)

	g.changeMembers(a, group.MemberChange{Name: forked.name, Address: replication.Listen})
	g.promoteNode(forked, group.Promotion{})
	require.Never(t, func() bool {
		summary, _ := server.Replica.Watch()
		return summary.SealedEpoch >= a.Domain.EpochOfBlock(included.BlockNumber)
	}, 2*time.Second, rolluptest.PollInterval)

	a.stop()
	a.Config.Sequencer = forked.Config.Sequencer
	g.startReady(a)
	expected, _ := a.GetEpoch(t, a.Domain.EpochOfBlock(included.BlockNumber))
	require.Eventually(t, func() bool {
		sealed, err := server.Client.GetEpoch(t.Context(), expected.Epoch)
		return err == nil && sealed.InputsRoot != nil && *sealed.InputsRoot == expected.InputsRoot
	}, rolluptest.Timeout, rolluptest.PollInterval)
}

func TestChainContinuesUnderAnAnchoredDeployment(t *testing.T) {
	g, a, b, c := startGroup(t)
	g.withdrawAt(a)
	anchorEpoch := a.Domain.EpochOfBlock(g.acknowledged[0].BlockNumber)
	expectedSeal, expectedRoots := a.GetEpoch(t, anchorEpoch+1)
	g.withdrawAt(b)
	g.requireHistory(a, b, c)
	genesis := a.Domain.Genesis
	genesis.RuleVersion = protocol.RuleVersion2
	genesis.AnchorBlock = genesis.EpochEndBlock(anchorEpoch)
	for _, m := range g.members {
		m.stop()
	}
	a.SetGenesis(t, genesis)
	require.ErrorIs(t, rollup.Run(t.Context(), a.Config, rolluptest.NewRuntime()), rollup.ErrChainMismatch)

	genesis.GenesisRoot = expectedRoots[0]
	for _, m := range g.members {
		m.SetGenesis(t, genesis)
	}
	restoreDirectory(t, b, copyDirectory(t, b))
	restoreDirectory(t, c, t.TempDir())
	g.startReady(a, b, c)
	g.withdrawAt(c)
	g.requireHistory(a, b, c)
	seal, roots := c.GetEpoch(t, 1)
	require.Equal(t, expectedSeal.InputsRoot, seal.InputsRoot)
	require.Equal(t, expectedRoots, roots)
	requireProvable(t, a.Node, 1)
	require.NoError(t, verifyAtEpoch(t, a.Node, g.acknowledged[0].Withdrawal, 1))
}
