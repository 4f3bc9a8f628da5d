package rollup_test

import (
	"bytes"
	"context"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/ethereum/go-ethereum/rlp"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/metricstest"
	"arbiter/internal/platform/service"
	"arbiter/internal/rollup"
	"arbiter/internal/rollup/chain"
	"arbiter/internal/rollup/group"
	"arbiter/internal/rollup/rolluptest"
	"arbiter/protocol"
)

// resolveEpochs resolves the epochs up to lastEpoch, after editLast has changed the checkpoints of that one.
func resolveEpochs(
	t *testing.T, server *nodetest.Server, node *rolluptest.Node, lastEpoch protocol.Uint64,
	editLast func([]protocol.Hash),
) {
	deposit := &protocol.Deposit{Account: node.User.Address(), Amount: node.Domain.Bond}
	submitSigned(t, server, node.User, protocol.Submission{Deposit: deposit})
	waitForSummary := func(condition func(protocol.Summary) bool) {
		require.Eventually(t, func() bool {
			summary, err := server.Client.GetSummary(t.Context())
			return err == nil && condition(summary)
		}, rolluptest.Timeout, rolluptest.PollInterval)
	}
	parent := node.Domain.GenesisHash
	for epoch := protocol.Uint64(1); epoch <= lastEpoch; epoch++ {
		_, roots := node.GetEpoch(t, epoch)
		if epoch == lastEpoch {
			editLast(roots[1:])
		}
		waitForSummary(func(summary protocol.Summary) bool { return summary.SealedEpoch >= epoch })
		proposal := &protocol.Propose{Parent: parent, Checkpoints: roots[1:]}
		submitSigned(t, server, node.User, protocol.Submission{Propose: proposal})
		parent = protocol.ComputeClaimID(parent, roots[1:])
	}
	waitForSummary(func(summary protocol.Summary) bool { return summary.ResolvedEpoch == lastEpoch })
}

// startOldChain returns one running node with two withdrawals, and the last resolved epoch, which is long after them.
func startOldChain(t *testing.T, editLast func([]protocol.Hash)) (*testGroup, protocol.Uint64) {
	t.Parallel()
	first := newPacedNode(t)
	first.Config.RetainedEpochs = first.Config.EpochLimit
	server := attachArbiter(t, first)
	g := newGroup(t, first, 1)
	g.startReady(g.members...)
	g.withdrawAt(g.members[0], g.members[0])
	resolvedEpoch := first.Domain.EpochOfBlock(g.acknowledged[1].BlockNumber) + 12
	resolveEpochs(t, server, first, resolvedEpoch, editLast)
	return g, resolvedEpoch
}

func addPruningFollower(g *testGroup) *member {
	follower := g.addFollower()
	follower.Config.RetainedEpochs = 5
	return follower
}

func sumGauges(t *testing.T, runtime *service.Runtime, name string) float64 {
	return metricstest.SumValues(t, runtime.Registry, name)
}

func countSkippedBlocks(t *testing.T, m *member) float64 {
	return sumGauges(t, m.runtime, "arbiter_rollup_skipped_blocks")
}

func isEpochCopied(t *testing.T, m *member, epoch protocol.Uint64) bool {
	block := m.Domain.EpochEndBlock(epoch)
	return callMethod[opstack.Output](t, dialNode(t, m.Node), "optimism_outputAtBlock", block).Copied
}

func TestEmptyNodeStartsAtTheResolvedEpochAndReplacesItsSource(t *testing.T) {
	g, resolvedEpoch := startOldChain(t, func([]protocol.Hash) {})
	source, successor := g.members[0], addPruningFollower(g)
	g.startReady(successor)
	require.Positive(t, countSkippedBlocks(t, successor))
	_, err := successor.Client.GetCheckpoints(t.Context(), resolvedEpoch, 1)
	require.ErrorIs(t, err, opstack.ErrUnknown)

	successor.stop()
	successor.Config.RetainedEpochs = successor.Config.EpochLimit
	g.startReady(successor)
	requireProvable(t, successor.Node, resolvedEpoch+1)
	require.True(t, isEpochCopied(t, successor, 1))
	require.True(t, isEpochCopied(t, successor, resolvedEpoch))
	require.False(t, isEpochCopied(t, successor, resolvedEpoch+1))
	require.False(t, isEpochCopied(t, source, resolvedEpoch))
	output := callMethod[opstack.Output](
		t, dialNode(t, successor.Node), "optimism_outputAtBlock", source.Domain.EpochEndBlock(resolvedEpoch))
	expected := opstack.SnapshotRoot{
		GenesisHash: source.Domain.GenesisHash, Epoch: resolvedEpoch, Root: output.OutputRoot,
		ClaimID: source.Domain.GenesisHash,
	}
	for epoch := range resolvedEpoch {
		_, roots := source.GetEpoch(t, epoch+1)
		expected.ClaimID = protocol.ComputeClaimID(expected.ClaimID, roots[1:])
	}
	require.Equal(t, expected, output.Snapshot)
	g.changeMembers(successor, group.MemberChange{Name: successor.name, Address: successor.Config.Replication.Listen})
	g.promoteNode(successor, group.Promotion{})
	g.changeMembers(successor, group.MemberChange{Name: source.name})
	early := g.acknowledged[0]
	getReceipt := func(m *member) any {
		return callMethod[any](t, dialNode(t, m.Node), "eth_getTransactionReceipt", early.TransactionHash)
	}
	require.Equal(t, getReceipt(source), getReceipt(successor))
	source.stop()
	require.NoError(
		t,
		verifyAtEpoch(t, successor.Node, early.Withdrawal, source.Domain.EpochOfBlock(early.BlockNumber)),
	)

	executing := g.addNode(successor.Clone(t), map[string]string{successor.name: successor.Config.Replication.Listen})
	g.startReady(executing)
	require.Zero(t, countSkippedBlocks(t, executing))
	g.withdrawAt(successor)
	g.requireHistory(successor, executing)
}

func TestSnapshotThatContradictsTheResolvedRootIsNotInstalled(t *testing.T) {
	g, _ := startOldChain(t, func(checkpoints []protocol.Hash) { checkpoints[len(checkpoints)-1][0]++ })
	follower := addPruningFollower(g)
	g.startReady(follower)
	require.Zero(t, countSkippedBlocks(t, follower))
	g.withdrawAt(follower)
	g.requireHistory(g.members...)
}

// forgeLastBlock returns a reader that changes the state root of epoch, except in the request for one block.
func forgeLastBlock(t *testing.T, read group.ValueReader, epoch protocol.Uint64) group.ValueReader {
	return func(ctx context.Context, keys [][]byte) ([][]byte, error) {
		values, err := read(ctx, keys)
		for index := range values {
			if len(keys) > 1 && bytes.Equal(keys[index], rollup.MakeLastBlockKey(epoch)) {
				var block chain.Block
				assert.NoError(t, rlp.DecodeBytes(values[index], &block))
				block.StateRoot[0]++
				values[index], err = rlp.EncodeToBytes(block)
			}
		}
		return values, err
	}
}

// A copied root counts in the monitors' majority, and is the parent root that the host's voter signs.
func TestSnapshotWithAForgedEpochRootIsNotInstalled(t *testing.T) {
	g, resolvedEpoch := startOldChain(t, func([]protocol.Hash) {})
	follower := g.addFollower()
	checkInstaller := func(honest group.ValueReader, install rollup.SnapshotInstaller) {
		otherFork := forgeLastBlock(t, honest, resolvedEpoch)
		require.ErrorContains(t, install(otherFork, otherFork), "differs from the certified one")
		require.ErrorIs(t, install(forgeLastBlock(t, honest, 2), honest), opstack.ErrNoMajority)
		require.NoError(t, install(honest, otherFork, honest))
	}
	require.NoError(t, rollup.UseSnapshotInstaller(
		t.Context(), &follower.Config, follower.Domain, rolluptest.NewRuntime(), g.members[0].name, checkInstaller))
}

// Without pinned signers one host could certify a ledger of its own, and this node's voter would sign what follows it.
func TestNodeWithoutPinnedSignersInstallsNoSnapshot(t *testing.T) {
	g, _ := startOldChain(t, func([]protocol.Hash) {})
	follower := addPruningFollower(g)
	follower.Config.Sequencer = new(*follower.Config.Sequencer)
	follower.Config.Sequencer.Signers = nil
	g.startReady(follower)
	require.Zero(t, countSkippedBlocks(t, follower))
}

func TestAnchorBeforePrunedEpochsIsRefused(t *testing.T) {
	t.Parallel()
	node := rolluptest.NewNode(t)
	node.Config.EpochLimit = 6
	node.Config.RetainedEpochs = 2
	server := attachArbiter(t, node)
	stop := node.Start(t)
	_, roots := node.GetEpoch(t, 2)
	resolveEpochs(t, server, node, 5, func([]protocol.Hash) {})
	stop()
	genesis := node.Domain.Genesis
	genesis.RuleVersion = protocol.RuleVersion2
	genesis.AnchorBlock = genesis.BlocksPerEpoch
	genesis.GenesisRoot = roots[0]
	node.SetGenesis(t, genesis)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	require.ErrorContains(t, rollup.Run(ctx, node.Config, rolluptest.NewRuntime()), "pruned")
}

// With batches of a fixed size, each of these blocks needs two syncs. A batch grows only by what is executed during a
// sync, so the test does not share the cores with parallel tests.
func TestBatchesGrowWithTheDurationOfASync(t *testing.T) {
	node := rolluptest.NewNode(t)
	node.Config.Chain.TransfersPerBlock = 60_000
	node.Config.EpochLimit = 8
	syncDuration := 200 * time.Millisecond
	build, _ := debug.ReadBuildInfo()
	if slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		syncDuration *= 3 // The race detector slows the execution of a block too.
	}
	var syncCount atomic.Uint64
	fs := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileSyncData {
			syncCount.Add(1)
			time.Sleep(syncDuration)
		}
		return nil
	}))
	node.Run = func(ctx context.Context, settings rollup.Config, runtime *service.Runtime) error {
		return rollup.RunNode(ctx, &settings, runtime, fs, fs)
	}
	node.Start(t)
	node.WaitForEpoch(t, 8)
	require.Positive(t, syncCount.Load())
	require.Less(t, syncCount.Load(), uint64(node.Domain.EpochEndBlock(8)))
}
