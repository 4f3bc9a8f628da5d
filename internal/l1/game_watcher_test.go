package l1_test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
	"arbiter/internal/platform/statefile"
	"arbiter/protocol"
)

// restartWatcher returns a new watcher with the progress of previous, after a round trip through a state file.
func (f *gamesFixture) restartWatcher(previous *l1.GameWatcher) *l1.GameWatcher {
	file := statefile.File[l1.GameProgress]{Path: filepath.Join(f.t.TempDir(), "progress.json")}
	require.NoError(f.t, file.SaveValue(previous.GetProgress()))
	return f.loadWatcher(file)
}

func (f *gamesFixture) resumeWatcher(fileContent []byte) *l1.GameWatcher {
	file := statefile.File[l1.GameProgress]{Path: filepath.Join(f.t.TempDir(), "progress.json")}
	require.NoError(f.t, os.WriteFile(file.Path, fileContent, 0o600))
	return f.loadWatcher(file)
}

func (f *gamesFixture) loadWatcher(file statefile.File[l1.GameProgress]) *l1.GameWatcher {
	progress, err := file.LoadValue()
	require.NoError(f.t, err)
	watcher := f.newWatcher()
	watcher.Resume(progress)
	return watcher
}

// finalizeAllBlocks also stops the chain.
func (f *gamesFixture) finalizeAllBlocks() {
	f.chain.SetSchedule(geth.Schedule{})
	head, err := f.chain.BuildBlock(f.chain.Context)
	require.NoError(f.t, err)
	require.NoError(f.t, f.chain.FinalizeBlock(f.chain.Context, head))
}

func TestRestartedWatcherContinuesItsScanAndFindsAWrongGameAgain(t *testing.T) {
	f := startGames(t)
	f.relayRoots(1, 270, 2)
	f.finalizeAllBlocks()
	watcher := f.newWatcher()
	require.Empty(t, f.findProblem(watcher), "a round reads 256 games")
	for range 2 {
		watcher = f.restartWatcher(watcher)
		require.Contains(t, f.findProblem(watcher), "epoch 2 has")
	}
	require.Empty(t, watcher.GetProgress().Roots, "a final game needs no entry")
}

func TestRestartedWatcherComparesVerifiedGamesWithARepairedRollup(t *testing.T) {
	f := startGames(t)
	f.relayRoots(1, 1, 1)
	f.finalizeAllBlocks()
	locator, err := l1.Location{L1URL: f.chain.URL}.NewLocator(f.Domain)
	require.NoError(t, err)
	watcher := l1.NewGameWatcher(locator, l1.RootSources{Rollup: constantRollup(forgedRoot)})
	require.Empty(t, f.findProblem(watcher))

	watcher = f.restartWatcher(watcher)
	f.rollupError, f.arbiterError = opstack.ErrUnknown, assert.AnError
	require.Empty(t, f.findProblem(watcher))
	f.rollupError = nil
	require.Contains(t, f.findProblem(watcher), "epoch 1 has")

	f.rollupError = opstack.ErrUnknown
	_, err = f.restartWatcher(watcher).FindProblem(f.chain.Context)
	require.ErrorIs(t, err, opstack.ErrUnknown, "the game no longer counts as verified")
}

func TestSavedProgressHidesNoGameOfAShorterOrAnotherList(t *testing.T) {
	f := startGames(t)
	const format = `{"factory": "%s", "finalizedCount": %d}`
	afterLongerList := f.resumeWatcher(fmt.Appendf(nil, format, f.Factory.Address, 1000))
	require.Empty(t, f.findProblem(afterLongerList))
	f.relayRoots(1, 1, 1)
	watchers := []*l1.GameWatcher{afterLongerList, f.resumeWatcher(fmt.Appendf(nil, format, protocol.Address{0xfa}, 1))}
	f.rollupError, f.arbiterError = opstack.ErrUnknown, assert.AnError
	for _, watcher := range watchers {
		_, err := watcher.FindProblem(f.chain.Context)
		require.ErrorContains(t, err, "verify the root of epoch 1")
	}
}

// replaceFinalizedBlocks makes the node follow another chain from block on, as after a repair of the node.
func (f *gamesFixture) replaceFinalizedBlocks(block uint64, sender *protocol.Signer) {
	require.NoError(f.t, f.chain.FinalizeBlock(f.chain.Context, block-1))
	require.NoError(f.t, f.chain.RewindToBlock(f.chain.Context, block-1))
	l1test.ConsumeNonces(f.t, f.chain.L1Chain, sender, 1)
	f.chain.SetSchedule(l1test.QuickBlocks)
}

// relayFinalizedRoots posts the correct roots of the epochs first to last with sender, and returns their L1 block.
func (f *gamesFixture) relayFinalizedRoots(first, last protocol.Uint64, sender *protocol.Signer) uint64 {
	var transitions []protocol.Transition
	for epoch := first; epoch <= last; epoch++ {
		transitions = append(transitions, f.NewTransition(epoch, f.Replicas...))
	}
	receipt, err := f.chain.NewWallet(sender).Send(f.chain.Context, f.NewTransitionsCall(transitions...))
	require.NoError(f.t, err)
	f.finalizeAllBlocks()
	return receipt.BlockNumber.Uint64()
}

func TestProgressOfAnotherL1ChainHidesNoRootOfAFutureEpoch(t *testing.T) {
	f := startGames(t)
	sender := f.chain.NewFundedSigner()
	f.relayRoots(1, 1, 0)
	block := f.relayFinalizedRoots(2, 2, sender)
	watcher := f.newWatcher()
	require.Empty(t, f.findProblem(watcher))

	f.replaceFinalizedBlocks(block, sender)
	future := protocol.Root{Epoch: 2, L2BlockNumber: f.Domain.EpochEndBlock(1000), Root: forgedRoot}
	f.chain.SendCall(f.NewTransitionsCall(f.SignTransition(f.NewRoot(1).Root, future, f.Replicas...)))
	f.arbiterError = assert.AnError
	locator, err := l1.Location{L1URL: f.chain.URL}.NewLocator(f.Domain)
	require.NoError(t, err)
	restarted := l1.NewGameWatcher(locator, l1.RootSources{Rollup: silentReplicas{f}, Arbiter: f})
	restarted.Resume(watcher.GetProgress())
	_, _ = restarted.FindProblem(f.chain.Context)
	restarted.AdvanceTime(time.Hour)
	problem, _ := restarted.FindProblem(f.chain.Context)
	require.Contains(t, problem, "cannot be verified")
}

func TestWatcherFollowsAShorterWithdrawalDelay(t *testing.T) {
	chain := l1test.StartChain(t)
	d := chain.NewDeployment(l1test.NewSigners(1)...)
	d.Options.WithdrawalDelay = 7 * 24 * time.Hour
	f := &gamesFixture{Deployment: chain.Deploy(d), t: t, chain: chain}
	watcher := f.newWatcher()
	require.Empty(t, f.findProblem(watcher))

	chain.UpgradeStack(d) // The delay becomes 1 s.
	f.rollupError, f.arbiterError = opstack.ErrLagging, assert.AnError
	f.relayForgedRoot(1)
	for range 2 {
		problem, _ := watcher.FindProblem(chain.Context)
		require.Empty(t, problem)
	}
	watcher.AdvanceTime(time.Minute)
	problem, _ := watcher.FindProblem(chain.Context)
	require.Contains(t, problem, "cannot be verified")
}

func TestRecordOfArbiter4DecidesAGameAndShrinks(t *testing.T) {
	f := startGames(t)
	f.relayRoots(1, 1, 0)
	f.finalizeAllBlocks()
	f.rollupError, f.arbiterError = opstack.ErrUnknown, assert.AnError
	record, err := json.Marshal(map[protocol.Uint64]protocol.Hash{f.Domain.EpochEndBlock(1): f.NewRoot(1).Root})
	require.NoError(t, err)
	watcher := f.resumeWatcher(record)
	require.Empty(t, f.findProblem(watcher))
	require.Empty(t, watcher.GetProgress().Roots)
	require.Empty(t, f.findProblem(f.restartWatcher(watcher)))
}

// silentReplicas never answer, and their rollup has only epoch 1.
type silentReplicas struct{ *gamesFixture }

func (s silentReplicas) GetEpochRoot(_ context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	if epoch > 1 {
		return protocol.Hash{}, opstack.ErrLagging
	}
	return s.NewRoot(epoch).Root, nil
}

func (silentReplicas) GetEpoch(ctx context.Context, _ protocol.Uint64) (protocol.Epoch, error) {
	<-ctx.Done()
	return protocol.Epoch{}, ctx.Err()
}

func TestRootsOfFutureEpochsAndSilentReplicasHideNoWrongGame(t *testing.T) {
	f := startGames(t)
	f.relayRoots(1, 128, 1)
	locator, err := l1.Location{L1URL: f.chain.URL}.NewLocator(f.Domain)
	require.NoError(t, err)
	watcher := l1.NewGameWatcher(locator, l1.RootSources{Rollup: silentReplicas{f}, Arbiter: silentReplicas{f}})
	require.Contains(t, f.findProblem(watcher), "epoch 1 has")
}

func TestGameIsDecidedWithoutAMajorityIfItIsRecordedOrPartlyPruned(t *testing.T) {
	f := startGames(t)
	f.chain.SetSchedule(geth.Schedule{Interval: l1test.QuickBlocks.Interval, FinalityDepth: 1 << 30})
	f.chain.SendCall(f.NewTransitionsCall(f.NewTransition(1, f.Replicas...)))
	f.resolvedEpoch = 1
	watcher := f.newWatcher()
	for _, f.rollupError = range []error{nil, opstack.ErrNoMajority} {
		watcher = f.restartWatcher(watcher)
		require.Empty(t, f.findProblem(watcher))
	}

	f.relayForgedRoot(2)
	f.resolvedEpoch = 2
	findings, err := f.VerifyGames(f.chain.Context, l1.RootSources{
		Rollup: f, Arbiter: f,
		IsPrunedOrEqual: func(context.Context, protocol.Uint64, protocol.Hash) bool { return true },
	})
	require.NoError(t, err)
	require.Len(t, findings, 1)
	require.ErrorIs(t, findings[0], l1.ErrWrongGame)
}
