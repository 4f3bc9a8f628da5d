package l1_test

import (
	"bytes"
	"context"
	"errors"
	"math"
	"math/big"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/protocol"
)

// relayRoots posts the roots of the epochs first to last. Only that of forgedEpoch is wrong.
func (f *gamesFixture) relayRoots(first, last, forgedEpoch protocol.Uint64) {
	const batchSize = 70
	var transitions []protocol.Transition
	for epoch := first; epoch <= last; epoch++ {
		parentRoot, root := f.NewRoot(epoch-1).Root, f.NewRoot(epoch)
		if epoch == forgedEpoch {
			root.Root = forgedRoot
		} else if forgedEpoch > 0 && epoch == forgedEpoch+1 {
			parentRoot = forgedRoot
		}
		transitions = append(transitions, f.SignTransition(parentRoot, root, f.Replicas...))
	}
	for batch := range slices.Chunk(transitions, batchSize) {
		f.chain.SendCall(f.NewTransitionsCall(batch...))
	}
}

// createOtherGames appends a game of each of gameTypes to the factory's list.
func (f *gamesFixture) createOtherGames(gameTypes ...uint32) {
	// The deployed code answers each call with the words 0x20 and 0, which decode as a hash and as empty bytes.
	creationCode := common.FromHex("6760205f5260405ff35f5260086018f3")
	salt := common.BytesToHash(protocol.GenerateSigner().Address().Bytes())
	factory := params.DeterministicFactoryAddress
	f.chain.SendCall(l1.Call{To: factory, Data: slices.Concat(salt[:], creationCode)})
	implementation := crypto.CreateAddress2(factory, salt, crypto.Keccak256(creationCode))
	for index, gameType := range gameTypes {
		if !slices.Contains(gameTypes[:index], gameType) {
			f.chain.SendCall(f.Factory.NewCall(bindings.Factory.PackSetImplementation(gameType, implementation)))
		}
		f.chain.SendCall(f.Factory.NewCall(bindings.Factory.PackCreate(gameType, salt, []byte{byte(index)})))
	}
}

// getGameIndex returns the highest index that a request reads from the factory's list, or -1.
func getGameIndex(request []byte) int64 {
	input := common.FromHex(gjson.GetBytes(request, "params.0.input").String())
	switch zero := new(big.Int); {
	case bytes.HasPrefix(input, bindings.Factory.PackGameAtIndex(zero)[:4]):
		return new(big.Int).SetBytes(input[4:36]).Int64()
	case bytes.HasPrefix(input, bindings.Factory.PackFindLatestGames(0, zero, zero)[:4]):
		return new(big.Int).SetBytes(input[36:68]).Int64()
	}
	return -1
}

// quota answers answerCount requests in each period. A period ends after more refusals than any request but one of a
// scan outlasts.
type quota struct {
	answerCount  int
	mutex        sync.Mutex
	requestCount int
}

func (q *quota) interceptRequest(request []byte, forward l1test.Handler) []byte {
	const refusalCount = 10
	q.mutex.Lock()
	isRefused := q.requestCount%(q.answerCount+refusalCount) >= q.answerCount
	q.requestCount++
	q.mutex.Unlock()
	if isRefused {
		return geth.NewErrorResponse(-32005, "too many requests")
	}
	return forward(request)
}

func (f *gamesFixture) newWatcherThroughProxy(intercept geth.Interceptor) *l1.GameWatcher {
	locator, err := l1.Location{L1URL: l1test.StartProxy(f.t, f.chain.URL, intercept)}.NewLocator(f.Domain)
	require.NoError(f.t, err)
	locator.Client.DisableRetryDelays()
	return l1.NewGameWatcher(locator, l1.RootSources{Rollup: f, Arbiter: f})
}

// connectThroughProxy returns the deployment's contracts behind intercept, with a client that retries at once.
func connectThroughProxy(t *testing.T, url string, d *l1test.Deployment, intercept geth.Interceptor) *l1.Contracts {
	var isConnected atomic.Bool
	client, err := l1.NewClient(l1test.StartProxy(t, url, func(request []byte, forward l1test.Handler) []byte {
		if !isConnected.Load() {
			return forward(request)
		}
		return intercept(request, forward)
	}))
	require.NoError(t, err)
	client.DisableRetryDelays()
	contracts, err := client.FindContracts(t.Context(), d.Domain, d.Portal.Address)
	require.NoError(t, err)
	isConnected.Store(true)
	return contracts
}

func refuseFinalizedState(intercept geth.Interceptor) geth.Interceptor {
	return func(request []byte, forward l1test.Handler) []byte {
		if bytes.Contains(request, []byte("finalized")) {
			return geth.NewErrorResponse(-32000, "missing trie node")
		}
		return intercept(request, forward)
	}
}

func TestFirstRoundOfAWatcherFindsTheNewestGameWrong(t *testing.T) {
	f := startGames(t)
	f.relayRoots(1, 140, 140)
	for name, intercept := range map[string]geth.Interceptor{
		"a quota": (&quota{answerCount: 3}).interceptRequest,
		"errors for old games": func(request []byte, forward l1test.Handler) []byte {
			if index := getGameIndex(request); index >= 0 && index < 139 {
				return nil
			}
			return forward(request)
		},
	} {
		problem, err := f.newWatcherThroughProxy(refuseFinalizedState(intercept)).FindProblem(f.chain.Context)
		require.Contains(t, problem, "epoch 140 has", "%s: %v", name, err)
	}
}

func TestWatcherKeepsItsProgressThroughUnfinalizedGamesAfterAnError(t *testing.T) {
	f := startGames(t)
	f.relayRoots(1, 140, 8)
	var requestCount atomic.Int64
	watcher := f.newWatcherThroughProxy(refuseFinalizedState(func(request []byte, forward l1test.Handler) []byte {
		if getGameIndex(request) >= 0 && requestCount.Add(1)%5 == 4 {
			return nil
		}
		return forward(request)
	}))
	var problem string
	for range 10 {
		problem, _ = watcher.FindProblem(f.chain.Context)
	}
	require.Contains(t, problem, "epoch 8 has")
}

func TestCommandsReadAllGamesThroughAFaultyProvider(t *testing.T) {
	const lastEpoch = 60
	f := startGames(t)
	f.createOtherGames(slices.Repeat([]uint32{1, 1, 1, 2}, 10)...)
	f.relayRoots(1, 2, 1)
	f.createOtherGames(1, 2, 1)
	f.relayRoots(3, lastEpoch, 1)
	f.createOtherGames(2)
	expected := map[protocol.Uint64]protocol.Hash{f.Domain.EpochEndBlock(1): forgedRoot}
	for epoch := protocol.Uint64(2); epoch <= lastEpoch; epoch++ {
		expected[f.Domain.EpochEndBlock(epoch)] = f.NewRoot(epoch).Root
	}

	var requestCount atomic.Int64
	failPeriodically := func(response []byte) geth.Interceptor {
		return func(request []byte, forward l1test.Handler) []byte {
			if requestCount.Add(1)%9 == 3 {
				return response
			}
			return forward(request)
		}
	}
	for name, intercept := range map[string]geth.Interceptor{
		"quota":      (&quota{answerCount: 3}).interceptRequest,
		"outages":    failPeriodically(nil),
		"rejections": failPeriodically(geth.NewErrorResponse(-32000, "header not found")),
		"low gas limit": func(request []byte, forward l1test.Handler) []byte {
			return forward(bytes.Replace(request, []byte(`"input"`), []byte(`"gas":"0x15000","input"`), 1))
		},
		// The factory answers with no games if its list ends before the index.
		"lagging node behind a load balancer": func(request []byte, forward l1test.Handler) []byte {
			isSearch := len(gjson.GetBytes(request, "params.0.input").String()) > 200
			if isSearch && requestCount.Add(1)%4 == 1 {
				request = bytes.Replace(request, []byte(gjson.GetBytes(request, "params.0.input").String()),
					[]byte(hexutil.Encode(bindings.Factory.PackFindLatestGames(0, big.NewInt(1e6), common.Big1))), 1)
			}
			return forward(request)
		},
	} {
		contracts := connectThroughProxy(t, f.chain.URL, f.Deployment, intercept)
		requestCount.Store(0)
		roots, err := contracts.ReadGameRoots(f.chain.Context)
		require.NoError(t, err, name)
		require.Equal(t, expected, roots, name)
		findings, err := contracts.VerifyGames(f.chain.Context, l1.RootSources{Rollup: f, Arbiter: f})
		require.NoError(t, err, name)
		require.Len(t, findings, 1, name)
		require.ErrorContains(t, findings[0], "epoch 1 has", name)
	}
}

// cancelingRollup cancels a command when that requests the root of an epoch.
type cancelingRollup struct {
	*gamesFixture
	epoch  protocol.Uint64
	cancel context.CancelFunc
}

func (r cancelingRollup) GetEpochRoot(ctx context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	if epoch == r.epoch {
		r.cancel()
	}
	return r.gamesFixture.GetEpochRoot(ctx, epoch)
}

func TestInterruptedVerificationHasFoundTheNewestGameWrong(t *testing.T) {
	f := startGames(t)
	f.relayRoots(1, 40, 40)
	ctx, cancel := context.WithCancel(f.chain.Context)
	defer cancel()
	findings, err := f.VerifyGames(ctx, l1.RootSources{Rollup: cancelingRollup{f, 10, cancel}, Arbiter: f})
	require.ErrorIs(t, err, context.Canceled)
	require.ErrorContains(t, errors.Join(findings...), "epoch 40 has")
}

func TestInterruptedCommandResumesItsScanOfTheSameNode(t *testing.T) {
	f := startGames(t)
	f.relayRoots(1, 40, 30)
	f.finalizeAllBlocks()
	ctx, cancel := context.WithCancel(f.chain.Context)
	defer cancel()
	var highestIndex atomic.Int64
	intercept := func(request []byte, forward l1test.Handler) []byte {
		index := getGameIndex(request)
		highestIndex.Store(max(highestIndex.Load(), index))
		if index >= 0 && index < 20 {
			cancel()
		}
		// A page has at most 10 games.
		return forward(bytes.Replace(request, []byte(`"input"`), []byte(`"gas":"0x28000","input"`), 1))
	}
	directory := filepath.Join(t.TempDir(), "absent")
	contracts := connectThroughProxy(t, f.chain.URL, f.Deployment, intercept)
	contracts.Client.CheckpointDirectory = directory
	_, err := contracts.ReadGameRoots(ctx)
	require.ErrorIs(t, err, context.Canceled)

	otherNode := connectThroughProxy(t, f.chain.URL, f.Deployment, intercept)
	otherNode.Client.CheckpointDirectory = directory
	for _, run := range []struct {
		contracts *l1.Contracts
		isResumed bool
	}{{otherNode, false}, {contracts, true}, {contracts, false}} {
		highestIndex.Store(0)
		findings, err := run.contracts.VerifyGames(f.chain.Context, l1.RootSources{Rollup: f, Arbiter: f})
		require.NoError(t, err)
		require.Len(t, findings, 1)
		require.ErrorContains(t, findings[0], "epoch 30 has")
		require.Equal(t, run.isResumed, highestIndex.Load() < 20)
	}
}

func TestCheckpointOfAnotherL1ChainAtTheSameURLHidesNoGame(t *testing.T) {
	f := startGames(t)
	sender := f.chain.NewFundedSigner()
	block := f.relayFinalizedRoots(1, 3, sender)
	f.Client.CheckpointDirectory = t.TempDir()
	ctx, cancel := context.WithCancel(f.chain.Context)
	defer cancel()
	_, err := f.VerifyGames(ctx, l1.RootSources{Rollup: cancelingRollup{f, 1, cancel}, Arbiter: f})
	require.ErrorIs(t, err, context.Canceled)

	f.replaceFinalizedBlocks(block, sender)
	f.relayRoots(1, 3, 2)
	findings, err := f.VerifyGames(f.chain.Context, l1.RootSources{Rollup: f, Arbiter: f})
	require.NoError(t, err)
	require.ErrorContains(t, errors.Join(findings...), "epoch 2 has")
}

func TestSearchForAnOmittedLogEndsAtTheCreationOfItsContract(t *testing.T) {
	chain := l1test.StartChain(t)
	chain.SetSchedule(geth.Schedule{})
	for range 16 {
		_, err := chain.BuildBlock(chain.Context)
		require.NoError(t, err)
	}
	chain.SetSchedule(l1test.QuickBlocks)
	d := chain.Deploy(chain.NewDeployment(l1test.NewSigners(1)...))
	chain.SetSchedule(geth.Schedule{})
	var hasReadBlockZero atomic.Bool
	contracts := connectThroughProxy(t, chain.URL, d, func(request []byte, forward l1test.Handler) []byte {
		query := gjson.GetBytes(request, "params.0")
		if query.Get("fromBlock").Str != query.Get("toBlock").Str {
			return geth.NewErrorResponse(-32602, "the range is too large")
		} else if query.Get("fromBlock").Str == "0x0" {
			hasReadBlockZero.Store(true)
		} else if block := gjson.GetBytes(request, "params.1").Str; bytes.Contains(request, []byte("eth_getCode")) &&
			hexutil.MustDecodeUint64(block) <= 16 { // An archive node has the state of these blocks.
			return []byte(`{"jsonrpc": "2.0", "id": 1, "result": "0x"}`)
		}
		return forward(request)
	})
	_, err := contracts.ListCreditedPayouts(chain.Context, 1, 1)
	require.ErrorContains(t, err, "no log of payout 1")
	require.False(t, hasReadBlockZero.Load())
}

func TestInterruptedLogSearchResumesAndReadsUnfinalizedBlocksAgain(t *testing.T) {
	f := startVault(t)
	f.chain.SendCall(f.recordDeposit(100))
	var payoutBlocks []uint64
	for index := range 3 {
		f.recordPayout(protocol.Address{0xaa}, 1)
		receipt := f.chain.SendCall(f.NewPayoutsCall(f.payouts[index:], f.certifyPayouts()))
		payoutBlocks = append(payoutBlocks, receipt.BlockNumber.Uint64())
		f.chain.SendCall(l1.Call{To: f.chain.Owner.Address()})
	}
	f.chain.SetSchedule(geth.Schedule{})
	unfinalizedBlock, err := f.chain.BuildBlock(f.chain.Context)
	require.NoError(t, err)
	var mutex sync.Mutex
	var readBlocks []uint64
	var isOldestRefused atomic.Bool
	contracts := connectThroughProxy(t, f.chain.URL, f.Deployment, func(request []byte, forward l1test.Handler) []byte {
		if query := gjson.GetBytes(request, "params.0"); query.Get("fromBlock").Exists() {
			block := hexutil.MustDecodeUint64(query.Get("fromBlock").Str)
			if query.Get("fromBlock").Str != query.Get("toBlock").Str ||
				(isOldestRefused.Load() && block == payoutBlocks[0]) {
				return geth.NewErrorResponse(-32602, "the range is refused")
			}
			mutex.Lock()
			readBlocks = append(readBlocks, block)
			mutex.Unlock()
		}
		return forward(request)
	})
	contracts.Client.CheckpointDirectory = t.TempDir()
	isOldestRefused.Store(true)
	_, err = contracts.ListCreditedPayouts(f.chain.Context, 1, 3)
	require.ErrorContains(t, err, "the range is refused")

	isOldestRefused.Store(false)
	for _, isResumed := range []bool{true, false} {
		readBlocks = nil
		payouts, err := contracts.ListCreditedPayouts(f.chain.Context, 1, 3)
		require.NoError(t, err)
		require.Equal(t, f.payouts, payouts)
		require.Contains(t, readBlocks, unfinalizedBlock)
		require.Equal(t, !isResumed, slices.Contains(readBlocks, payoutBlocks[1]), "blocks: %v", readBlocks)
	}
}

// expireLogs refuses each log query that starts before firstBlock, as a node with history expiry does.
func expireLogs(firstBlock uint64) geth.Interceptor {
	return func(request []byte, forward l1test.Handler) []byte {
		fromBlock := gjson.GetBytes(request, "params.0.fromBlock")
		if fromBlock.Exists() && hexutil.MustDecodeUint64(fromBlock.String()) < firstBlock {
			return geth.NewErrorResponse(4444, "pruned history unavailable")
		}
		return forward(request)
	}
}

func TestDepositSearchNeedsNoLogBeforeTheEqualDeposits(t *testing.T) {
	chain, d := startDeployment(t)
	owner, other := chain.Owner.Address(), protocol.Address{0xaa}
	amount := protocol.NewAmount(1000)
	chain.SendCall(d.NewDepositCall(owner, amount))
	chain.SendCall(d.NewDepositCall(other, l1test.Ether))
	lostCall := d.NewIdentifiedDepositCall(owner, amount, new(d.GenerateDepositID(chain.Context)))
	lostNonce := chain.Owner.LastNonce + 1
	chain.SendCall(l1.Call{To: other})
	firstRetainedBlock := chain.SendCall(d.NewDepositCall(owner, amount)).BlockNumber.Uint64()
	depositNonce := chain.Owner.LastNonce
	chain.SendCall(l1.Call{To: other})
	transferNonce := chain.Owner.LastNonce
	_, err := chain.NewWallet(chain.NewFundedSigner()).Send(chain.Context, d.NewDepositCall(owner, amount))
	require.NoError(t, err)
	chain.SetSchedule(geth.Schedule{})
	// Without its blocks, the node can decide the nonce only from the vault's state and logs.
	intercept := func(request []byte, forward l1test.Handler) []byte {
		if bytes.Contains(request, []byte("eth_getBlockByNumber")) && bytes.Contains(request, []byte("true]")) {
			return geth.NewErrorResponse(4444, "pruned history unavailable")
		}
		return expireLogs(firstRetainedBlock)(request, forward)
	}
	contracts := connectThroughProxy(t, chain.URL, d, intercept)
	findDeposit := func(account protocol.Address, nonce uint64) error {
		call := d.NewIdentifiedDepositCall(account, amount, nil)
		_, err := contracts.FindDeposit(chain.Context, call, account, owner, nonce)
		return err
	}
	require.ErrorIs(t, findDeposit(other, transferNonce), l1.ErrNonceTaken, "the vault has no equal deposit")
	require.ErrorIs(t, findDeposit(owner, transferNonce), l1.ErrNonceTaken, "an equal deposit has a lower nonce")
	require.NoError(t, findDeposit(owner, depositNonce))

	_, err = contracts.FindDeposit(chain.Context, lostCall, owner, owner, lostNonce)
	require.ErrorIs(t, err, l1.ErrNonceTaken, "the expired equal deposit precedes the ID")

	for _, id := range []*uint64{nil, new(uint64(math.MaxUint64))} {
		call := d.NewIdentifiedDepositCall(owner, amount, id)
		_, err = contracts.FindDeposit(chain.Context, call, owner, owner, lostNonce-2)
		require.ErrorContains(t, err, "pruned history", "the deposit with this nonce has expired")
		require.NotErrorIs(t, err, l1.ErrNonceTaken)
	}
}

func TestVaultHistoryIsReadThroughAQuotaAndOutages(t *testing.T) {
	f := startVault(t)
	f.chain.SendCall(f.recordDeposit(100))
	f.recordPayout(protocol.Address{0xaa}, 1)
	f.chain.SendCall(f.NewPayoutsCall(f.payouts, f.certifyPayouts()))
	for name, response := range map[string][]byte{"quota": geth.NewErrorResponse(429, "rate limit"), "outage": nil} {
		var requestCount atomic.Int64
		intercept := func(request []byte, forward l1test.Handler) []byte {
			if requestCount.Add(1)%12 != 0 {
				return response
			}
			return forward(request)
		}
		contracts := connectThroughProxy(t, f.chain.URL, f.Deployment, intercept)
		payouts, err := contracts.ListCreditedPayouts(f.chain.Context, 1, 1)
		require.NoError(t, err, name)
		require.Equal(t, f.payouts, payouts, name)
		deposits, err := contracts.ListLatestDeposits(f.chain.Context, 0)
		require.NoError(t, err, name)
		require.Len(t, deposits, 1, name)
	}
}
