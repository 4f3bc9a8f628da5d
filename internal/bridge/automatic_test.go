package bridge

import (
	"context"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/internal/opstack/opstacktest"
	"arbiter/protocol"
)

// testBlockCount blocks of an epoch hold more withdrawals than one batch.
const testBlockCount = 5

// paymentFixture is an arbiter with rule version 5, and the chain that it settles.
type paymentFixture struct {
	t       *testing.T
	arbiter *fakeArbiter
	chain   *opstacktest.Chain
	// sealedRoots maps each epoch to the root that the rollup nodes report before its resolution.
	sealedRoots sync.Map
	epochCount  protocol.Uint64
}

func newPaymentFixture(t *testing.T) *paymentFixture {
	t.Parallel()
	p := &paymentFixture{t: t, arbiter: newArbiter(), chain: opstacktest.NewChain()}
	p.arbiter.ruleVersion = protocol.RuleVersion5
	return p
}

// sealEpoch adds an epoch with testBlockCount blocks of blockSize withdrawals, and returns its root.
func (p *paymentFixture) sealEpoch(blockSize int) (root protocol.Hash) {
	for range testBlockCount {
		root = p.chain.AppendBlock(blockSize, recipient, protocol.NewAmount(withdrawalWei))
	}
	p.epochCount++
	p.sealedRoots.Store(p.epochCount, root)
	p.arbiter.applyChange(func(a *fakeArbiter) { a.unresolvedCount++ })
	return root
}

func (p *paymentFixture) resolveEpoch(root protocol.Hash) {
	p.arbiter.applyChange(func(a *fakeArbiter) {
		a.unresolvedCount--
		a.appendRoot(root)
	})
}

// sealedSource serves the roots of sealed epochs, which an opstacktest.Node lacks.
type sealedSource struct {
	*opstack.Client
	roots *sync.Map
}

func (s sealedSource) GetEpochRoot(_ context.Context, epoch protocol.Uint64) (protocol.Hash, error) {
	if root, isSealed := s.roots.Load(epoch); isSealed {
		return root.(protocol.Hash), nil
	}
	return protocol.Hash{}, opstack.ErrLagging
}

// newBridge returns a follower that reads nodes, or one correct node if there are none.
func (p *paymentFixture) newBridge(s *store, nodes ...opstacktest.Node) *follower {
	if len(nodes) == 0 {
		nodes = []opstacktest.Node{{Chain: p.chain}}
	}
	var urls []string
	for _, node := range nodes {
		server := httptest.NewServer(node.NewHandler())
		p.t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	f := newTestFollower(p.arbiter, s)
	f.domain.BlocksPerEpoch, f.domain.BlocksPerSegment = testBlockCount, 1
	rollup, err := opstack.NewFailoverClient(urls, &f.domain.Genesis)
	require.NoError(p.t, err)
	p.t.Cleanup(rollup.Close)
	f.withdrawals, f.spoolDirectory = sealedSource{rollup, &p.sealedRoots}, p.t.TempDir()
	return f
}

func (p *paymentFixture) startBridge(nodes ...opstacktest.Node) *follower {
	f := p.newBridge(openTestStore(p.t, vfs.NewMem()), nodes...)
	runFollower(p.t, f)
	return f
}

func (p *paymentFixture) waitUntil(condition func() bool) {
	p.t.Helper()
	require.Eventually(p.t, condition, 2*time.Minute, time.Millisecond)
}

// requirePaid waits until f has paid epoch, and requires that it has credited exactly count withdrawals.
func (p *paymentFixture) requirePaid(f *follower, epoch, count uint64) {
	p.t.Helper()
	p.waitUntil(func() bool { return f.paidEpoch.Load() >= epoch && f.store.getHeader().HeldCount == 0 })
	requireBalance(p.t, f.store, count*withdrawalWei)
}

func (p *paymentFixture) listBatchTimes() (times []time.Time) {
	p.arbiter.applyChange(func(a *fakeArbiter) { times = a.batchTimes })
	return times
}

// observeLogs returns a correct node, and a channel that closes when it has first served logs.
func (p *paymentFixture) observeLogs() (opstacktest.Node, <-chan struct{}) {
	served := make(chan struct{})
	notify := sync.OnceFunc(func() { close(served) })
	return opstacktest.Node{Chain: p.chain, ChangeLogs: func(logs []*types.Log) []*types.Log {
		notify()
		return logs
	}}, served
}

func TestTwoBridgesPayEveryWithdrawalOnceWithoutAClaim(t *testing.T) {
	p := newPaymentFixture(t)
	first, second := p.startBridge(), p.startBridge()
	for _, blockSize := range []int{0, 220, 0, 3} {
		p.resolveEpoch(p.sealEpoch(blockSize))
	}
	const count = testBlockCount * 223
	p.requirePaid(first, 4, count)
	p.requirePaid(second, 4, count)
	require.True(t, (&rpcService{follower: first}).GetStatus().PaysAutomatically)
	require.Zero(t, first.countOverdueEpochs())

	batchCount := len(p.listBatchTimes())
	p.requirePaid(p.startBridge(), 4, count)
	require.Len(t, p.listBatchTimes(), batchCount, "an empty bridge submits nothing that is listed")
}

func TestBridgeReadsWithdrawalsInTheWindowAndSubmitsThemAfterTheHold(t *testing.T) {
	p := newPaymentFixture(t)
	node, served := p.observeLogs()
	f := p.newBridge(openTestStore(t, vfs.NewMem()), node)
	f.hold = time.Second
	runFollower(t, f)
	root := p.sealEpoch(2)
	<-served
	resolvedAt := time.Now()
	p.resolveEpoch(root)
	p.requirePaid(f, 1, 2*testBlockCount)
	require.GreaterOrEqual(t, p.listBatchTimes()[0].Sub(resolvedAt), f.hold)
}

func TestPauseAndDenialStopAutomaticPayment(t *testing.T) {
	p := newPaymentFixture(t)
	p.arbiter.control.Paused = true
	node, served := p.observeLogs()
	f := p.startBridge(node)
	p.resolveEpoch(p.sealEpoch(1))
	p.resolveEpoch(p.sealEpoch(1))
	<-served
	p.waitUntil(func() bool { return f.store.getHeader().Epoch == 2 })
	require.NoError(t, f.releasePoller.RequestRound(t.Context()))
	require.Empty(t, p.listBatchTimes())

	p.arbiter.applyChange(func(a *fakeArbiter) { a.control = protocol.BridgeState{Open: true, DeniedEpoch: 2} })
	p.requirePaid(f, 1, testBlockCount)
	require.NoError(t, f.releasePoller.RequestRound(t.Context()))
	require.Len(t, p.listBatchTimes(), 1)
	require.Zero(t, f.countOverdueEpochs())
}

func TestBridgeLeavesWithdrawalsToAnotherPayer(t *testing.T) {
	p := newPaymentFixture(t)
	p.resolveEpoch(p.sealEpoch(1))
	p.resolveEpoch(p.sealEpoch(1))
	startWith := func(settings Config) *follower {
		f := p.newBridge(openTestStore(t, vfs.NewMem()))
		require.NoError(t, f.store.saveOtherPayers(settings))
		runFollower(t, f)
		p.waitUntil(func() bool { return f.store.getHeader().ClearedEpoch == 2 })
		return f
	}
	withPortal := startWith(Config{Portal: protocol.Address{1}})
	require.False(t, withPortal.paysAutomatically())
	p.requirePaid(startWith(Config{SuccessorEpoch: 2}), 1, testBlockCount)
	require.Len(t, p.listBatchTimes(), 1)
	requireBalance(t, withPortal.store, 0)
}

func TestSuccessorPaysEarlierWithdrawalsUnlessTheyAreImported(t *testing.T) {
	p := newPaymentFixture(t)
	getWithdrawal := func(nonce uint64, target protocol.Address) opstack.Withdrawal {
		return opstack.Withdrawal{
			Nonce: opstack.EncodeNonce(nonce), Target: target, Value: protocol.NewAmount(withdrawalWei),
		}
	}
	// The predecessor has paid withdrawal 0, and against a wrong root another with nonce 1.
	forged := getWithdrawal(1, protocol.Address{2})
	for _, paid := range []opstack.Withdrawal{getWithdrawal(0, recipient), forged} {
		p.arbiter.listRelease(protocol.Release{WithdrawalHash: paid.Hash(), Imported: true})
	}
	p.resolveEpoch(p.sealEpoch(2))
	hiding := opstacktest.Node{Chain: p.chain, ChangeLogs: func(logs []*types.Log) []*types.Log {
		logs[1] = forged.NewLog()
		return logs
	}}
	p.requirePaid(p.startBridge(hiding, opstacktest.Node{Chain: p.chain}), 1, 2*testBlockCount-1)
}

func TestBridgeUsesALaterRootOfAPrunedNode(t *testing.T) {
	p := newPaymentFixture(t)
	p.resolveEpoch(p.sealEpoch(1))
	f := p.startBridge(opstacktest.Node{Chain: p.chain, FirstStateBlock: testBlockCount + 1})
	p.waitUntil(func() bool { return f.countOverdueEpochs() == 1 })
	p.resolveEpoch(p.sealEpoch(1))
	p.requirePaid(f, 2, 2*testBlockCount)
}

func TestWithdrawalsOfAnUncertifiedRootAreDiscarded(t *testing.T) {
	p := newPaymentFixture(t)
	certifiedRoot := p.sealEpoch(1)
	fork := &paymentFixture{t: t, arbiter: newArbiter(), chain: opstacktest.NewChain()}
	p.sealedRoots.Store(protocol.Uint64(1), fork.sealEpoch(3))
	forked, served := fork.observeLogs()
	f := p.startBridge(forked, opstacktest.Node{Chain: p.chain})
	<-served
	p.resolveEpoch(certifiedRoot)
	p.requirePaid(f, 1, testBlockCount)
	require.Len(t, p.listBatchTimes(), 1)
}

func TestBridgeRepeatsABatchThatWasAcknowledgedButNotListed(t *testing.T) {
	p := newPaymentFixture(t)
	p.arbiter.droppedBatchCount = 2
	p.resolveEpoch(p.sealEpoch(1))
	p.requirePaid(p.startBridge(), 1, testBlockCount)
}

func TestRestartedBridgeContinuesAndReturnsLostBatches(t *testing.T) {
	p := newPaymentFixture(t)
	fs := vfs.NewCrashableMem()
	f := p.newBridge(openTestStore(t, fs))
	stop := runFollower(t, f)
	p.resolveEpoch(p.sealEpoch(220))
	p.requirePaid(f, 1, 220*testBlockCount)
	stop()

	p.arbiter.releases = p.arbiter.releases[:7]
	p.resolveEpoch(p.sealEpoch(1))
	f = p.newBridge(reopenAfterPowerLoss(t, fs))
	runFollower(t, f)
	p.waitUntil(func() bool { return f.store.getHeader().getReplicatedCount() == 221*testBlockCount })
	p.requirePaid(f, 2, 221*testBlockCount)
}
