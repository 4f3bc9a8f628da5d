package rollup_test

import (
	"context"
	"maps"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/internal/ops/backup/backuptest"
	"arbiter/internal/platform/config"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup/group"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// Known issue KD46.
func TestSecondSoleNodeAcknowledgesNothingBeforeTheFirstSeal(t *testing.T) {
	t.Parallel()
	// A block takes 100 ms, and no epoch ends during the test.
	first := rolluptest.NewNode(t, func(genesis *protocol.Genesis) {
		genesis.BlocksPerEpoch, genesis.BlocksPerSegment = 36_000, 1000
	})
	first.Config.EpochInterval = config.Duration(time.Hour)
	server := attachArbiter(t, first)
	first.Start(t)
	acknowledged := startWithdrawal(t, first)

	second := first.Clone(t)
	second.Start(t)
	rival, err := second.Client.StartWithdrawal(t.Context(), first.User, target, protocol.NewAmount(8))
	require.Zero(t, getSealedEpoch(server))
	knownissue.ExpectFailure(t, err == nil && rival.Withdrawal.Nonce == acknowledged.Withdrawal.Nonce,
		"two nodes of one arbiter acknowledge different withdrawals with one nonce")
}

// The attacker forms a majority with each honest node in turn, and reverts its own directory in between.
// Known issue KJ7.
func TestStolenCertificateCannotForkTheChain(t *testing.T) {
	g, attacker, first, second := startGroup(t)
	g.withdrawAt(attacker, first, second)
	second.stop()
	attacker.stop()
	earlierDirectory := copyDirectory(t, attacker)
	g.startNodes(attacker)
	g.waitUntilReady(attacker, first)
	acknowledged := startWithdrawal(t, first.Node)
	first.stop()
	attacker.stop()

	restoreDirectory(t, attacker, earlierDirectory)
	backuptest.AdoptDirectory(t, filepath.Join(string(attacker.Config.DataDir), "log"))
	g.startReady(attacker, second)
	rival, err := second.Client.StartWithdrawal(t.Context(), second.User, target, protocol.NewAmount(8))
	knownissue.ExpectFailure(t, err == nil && rival.Withdrawal.Nonce == acknowledged.Withdrawal.Nonce,
		"two honest nodes acknowledge different withdrawals with one nonce")
}

// c was cut off, b is rolled back, and the only node and replica that know of the sealed block are unreachable.
// Known issue witness-1.
func TestSealedBlockSurvivesARollbackWithoutAReachablePeer(t *testing.T) {
	g, server, proxies := startSealingGroup(t)
	a, b, c := g.members[0], g.members[1], g.members[2]
	b.stop()
	earlierDirectory := copyDirectory(t, b)
	g.withdrawAt(c)
	a.stop()
	proxies[2].SetBlocked(true)
	peers := c.Config.Replication.Peers
	for _, m := range []*member{a, b} {
		m.Config.Replication.Peers = maps.Clone(peers)
		m.Config.Replication.Peers[c.name] = rolluptest.FindFreeAddress(t)
	}
	g.startReady(a, b)
	waitForSealAfter(t, server, a.Node, startWithdrawal(t, a.Node).BlockNumber)
	a.stop()
	b.stop()
	proxies[1].SetBlocked(true)
	restoreDirectory(t, b, earlierDirectory)
	backuptest.AdoptDirectory(t, filepath.Join(string(b.Config.DataDir), "log"))
	b.Config.Replication.Peers = peers
	g.startNodes(b)

	ctx, cancel := context.WithTimeout(t.Context(), rolluptest.Timeout)
	defer cancel()
	connection := dialNode(t, c.Node)
	var nonce protocol.Uint64
	err := service.WaitUntil(ctx, rolluptest.PollInterval, func() error {
		return connection.CallContext(ctx, &nonce, "eth_getTransactionCount", c.User.Address(), "latest")
	})
	knownissue.ExpectFailure(t, err == nil && nonce == 1, "a majority serves a chain without a sealed withdrawal")
}

// c has built a longer chain of its own and has lost its log. The directories of a and b have been copied.
// Known issue promotion-seals.
func TestPromotionPrefersTheSealedChainToALongerOne(t *testing.T) {
	g, server, _ := startSealingGroup(t)
	a, b, c := g.members[0], g.members[1], g.members[2]
	sealed := startWithdrawal(t, a.Node)
	waitForSealAfter(t, server, a.Node, sealed.BlockNumber)
	for _, m := range g.members {
		m.stop()
	}
	restoreDirectory(t, a, copyDirectory(t, a))
	restoreDirectory(t, b, copyDirectory(t, b))
	restoreDirectory(t, c, t.TempDir())
	sequencer := c.Config.Sequencer
	c.Config.Sequencer = nil
	runAlone(t, c, 1, getSealedEpoch(server)+300)
	c.Config.Sequencer = sequencer
	require.NoError(t, os.RemoveAll(filepath.Join(string(c.Config.DataDir), "log")))
	g.startNodes(a, b, c)
	for _, m := range g.members {
		m.WaitForEpoch(t, 0)
	}
	g.promoteNode(c, group.Promotion{AcceptsDataLoss: true})
	nonce := callMethod[protocol.Uint64](t, dialNode(t, c.Node), "eth_getTransactionCount", c.User.Address(), "latest")
	knownissue.ExpectFailure(t, nonce == 0, "a promotion drops a sealed withdrawal that two answering nodes have")
}
