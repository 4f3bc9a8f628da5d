package l1_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// gamesFixture is the rollup and the arbiter of a deployment whose correct roots are those of NewRoot.
type gamesFixture struct {
	*l1test.Deployment
	t                         *testing.T
	chain                     *l1test.Chain
	resolvedEpoch             protocol.Uint64
	rollupError, arbiterError error
}

func startGames(t *testing.T) *gamesFixture {
	chain, d := startDeployment(t)
	return &gamesFixture{Deployment: d, t: t, chain: chain}
}

func (f *gamesFixture) GetEpochRoot(_ context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	return f.NewRoot(epoch).Root, f.rollupError
}

func (f *gamesFixture) GetEpoch(_ context.Context, epoch protocol.Uint64) (state protocol.Epoch, _ error) {
	if epoch <= f.resolvedEpoch {
		state.Root = new(f.NewRoot(epoch).Root)
	}
	return state, f.arbiterError
}

func (f *gamesFixture) newWatcher() *l1.GameWatcher {
	locator, err := l1.Location{L1URL: f.chain.URL}.NewLocator(f.Domain)
	require.NoError(f.t, err)
	return l1.NewGameWatcher(locator, l1.RootSources{Rollup: f, Arbiter: f})
}

func (f *gamesFixture) findProblem(watcher *l1.GameWatcher) string {
	f.t.Helper()
	problem, err := watcher.FindProblem(f.chain.Context)
	require.NoError(f.t, err)
	return problem
}

var forgedRoot = protocol.Hash{0xf0}

func (f *gamesFixture) relayForgedRoot(epoch protocol.Uint64) {
	f.chain.SendCall(f.NewRelayCall(epoch, forgedRoot))
}

func TestWatcherFindsAWrongGameThatAReorganizationSubstitutes(t *testing.T) {
	f := startGames(t)
	key := f.chain.NewFundedSigner()
	unfinalized := geth.Schedule{Interval: l1test.QuickBlocks.Interval, FinalityDepth: 1 << 30}
	f.chain.SetSchedule(geth.Schedule{})
	hash, err := f.chain.NewWallet(key).Submit(f.chain.Context, f.NewTransitionsCall(f.NewTransition(1, f.Replicas...)))
	require.NoError(t, err)
	var block uint64
	for receiptError := errors.New("pending"); receiptError != nil; {
		block, err = f.chain.BuildBlock(f.chain.Context)
		require.NoError(t, err)
		_, receiptError = f.Client.TransactionReceipt(f.chain.Context, hash)
	}
	watcher := f.newWatcher()
	require.Empty(t, f.findProblem(watcher))

	require.NoError(t, f.chain.RewindToBlock(f.chain.Context, block-1))
	l1test.ConsumeNonces(t, f.chain.L1Chain, key, 1)
	f.chain.SetSchedule(unfinalized)
	f.relayForgedRoot(1)
	require.Contains(t, f.findProblem(watcher), "but the rollup has")
}

func TestNewWatcherFindsAWrongGameBehindManyCorrectOnes(t *testing.T) {
	f := startGames(t)
	f.relayRoots(1, 140, 1)
	f.chain.SetSchedule(geth.Schedule{})
	require.Contains(t, f.findProblem(f.newWatcher()), "epoch 1 has")

	findings, err := f.VerifyGames(f.chain.Context, l1.RootSources{Rollup: f, Arbiter: f})
	require.NoError(t, err)
	require.Len(t, findings, 1)
	require.ErrorIs(t, findings[0], l1.ErrWrongGame)
}

func TestGamesAreVerifiedAfterTheNodeHasPrunedThePinnedBlock(t *testing.T) {
	f := startGames(t)
	block := f.chain.SendCall(f.NewRelayCall(1, forgedRoot)).BlockNumber
	var isPruned atomic.Bool
	contracts := findContractsThroughProxy(t, f.chain, f.Deployment, func(request []byte, next l1test.Handler) []byte {
		if bytes.Contains(request, fmt.Appendf(nil, `"%#x"]`, block)) && isPruned.Swap(true) {
			return geth.NewErrorResponse(-32000, "historical state is not available")
		}
		return next(request)
	})
	findings, err := contracts.AtBlock(block).VerifyGames(f.chain.Context, l1.RootSources{Rollup: f, Arbiter: f})
	require.NoError(t, err)
	require.True(t, isPruned.Load(), "the game count is that of the pinned block")
	require.ErrorIs(t, errors.Join(findings...), l1.ErrWrongGame)
}

func TestWatcherJudgesAGameThatTheRollupCannot(t *testing.T) {
	f := startGames(t)
	f.chain.SendCall(f.NewTransitionsCall(f.NewTransition(1, f.Replicas...)))
	f.rollupError = opstack.ErrLagging
	restoredWatcher := f.newWatcher()
	require.Contains(t, f.findProblem(restoredWatcher), "which the arbiter has not resolved")

	// Compromised replicas can confirm a root for a block that does not exist yet.
	f.resolvedEpoch = 1
	watcher := f.newWatcher()
	problem, err := watcher.FindProblem(f.chain.Context)
	require.ErrorIs(t, err, opstack.ErrLagging)
	require.Empty(t, problem)
	require.NotEmpty(t, f.findProblem(restoredWatcher))
	watcher.AdvanceTime(time.Minute)
	problem, _ = watcher.FindProblem(f.chain.Context)
	require.Contains(t, problem, "cannot be verified")

	f.rollupError = opstack.ErrPruned
	require.Empty(t, f.findProblem(watcher))
	f.rollupError = nil
	f.arbiterError = errors.New("no quorum")
	require.Empty(t, f.findProblem(f.newWatcher()))
	require.Empty(t, f.findProblem(restoredWatcher), "the rollup has confirmed the root that the arbiter had lost")
}

func TestRestartDoesNotPostponeThePauseBeyondTheWithdrawalDelay(t *testing.T) {
	chain := l1test.StartChainWith(t, geth.Node{},
		geth.Schedule{Interval: l1test.QuickBlocks.Interval, IsBackdated: true})
	d := chain.NewDeployment(l1test.NewSigners(1)...)
	d.Options.WithdrawalDelay = time.Hour
	f := &gamesFixture{Deployment: chain.Deploy(d), t: t, chain: chain, resolvedEpoch: 1,
		rollupError: opstack.ErrLagging}
	relayFirstRoot(chain, d)
	findProblemAfterRestart := func(uptime time.Duration) string {
		watcher := f.newWatcher()
		problem, err := watcher.FindProblem(chain.Context)
		require.ErrorIs(t, err, opstack.ErrLagging)
		require.Empty(t, problem, "the rollup nodes may still be starting")
		watcher.AdvanceTime(uptime)
		problem, _ = watcher.FindProblem(chain.Context)
		return problem
	}
	require.Empty(t, findProblemAfterRestart(6*time.Minute), "the only game is much older than the delay")

	_, err := chain.BuildBlockAt(chain.Context, uint64(time.Now().Add(-50*time.Minute).Unix()))
	require.NoError(t, err)
	f.resolvedEpoch = 2
	receipt := chain.SendCall(d.NewTransitionsCall(d.NewTransition(2, d.Replicas...)))
	block, err := chain.Client.HeaderByNumber(chain.Context, receipt.BlockNumber)
	require.NoError(t, err)
	timeToFirstPayment := time.Until(time.Unix(int64(block.Time), 0).Add(time.Hour))
	require.Contains(t, findProblemAfterRestart(timeToFirstPayment*6/10), "cannot be verified")
}
