package relayer_test

import (
	"math/big"
	"slices"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/platform/config"
	"arbiter/internal/relayer"
	"arbiter/protocol"
)

func TestRootReachesL1WithinTwoBlocks(t *testing.T) {
	f := startFixture(t)
	r := f.newRelayer(f.keys[0])
	f.summary.ResolvedEpoch++
	require.Equal(t, 1, f.relayUntilCurrent(r))
	expected := f.NewTransitionsCall(f.NewTransition(1, f.Replicas[:2]...))
	require.EqualValues(t, expected.Data, f.getLatestTransactions()[0].Data(), "only a majority's signatures")

	f.addPayouts(1)
	require.NoError(t, r.RunRound(f.ctx))
	f.summary.ResolvedEpoch++
	require.Equal(t, 1, f.relayUntilCurrent(r), "behind a pending payout")

	f.summary.ResolvedEpoch++
	require.NoError(t, r.RunRound(f.ctx))
	f.summary.ResolvedEpoch++
	require.Equal(t, 2, f.relayUntilCurrent(r), "behind a pending root")

	require.NoError(t, r.RunRound(f.ctx))
	f.chain.IncludePending()
	require.EqualValues(t, 5, f.getNonce(f.keys[0]), "the relayer sent an unnecessary transaction")
}

func TestPauseDelaysPayoutsButNoRoot(t *testing.T) {
	f := startFixture(t)
	r := f.newRelayer(f.keys[0])
	f.summary.ResolvedEpoch++
	f.summary.Bridge.Paused = true
	f.addPayouts(1)
	for range 2 {
		require.NoError(t, r.RunRound(f.ctx))
		f.chain.IncludePending()
	}
	require.EqualValues(t, 2, f.getProgress().NextEpoch)
	require.Zero(t, f.getProgress().PayoutCount)
	f.summary.Bridge.Paused = false
	f.relayUntilCurrent(r)
	f.requirePayoutsCreditedOnce()
}

func TestTwoRelayersDeliverABacklogOnce(t *testing.T) {
	f := startFixture(t)
	relayers := []*relayer.Relayer{f.newRelayer(f.keys[0]), f.newRelayer(f.keys[1])}
	f.summary.ResolvedEpoch = 40
	f.addPayouts(250)
	require.Equal(t, 3, f.relayUntilCurrent(relayers...))
	f.requirePayoutsCreditedOnce()
	gameCount, err := l1.Read(f.ctx, f.Factory, bindings.Factory.PackGameCount(), bindings.Factory.UnpackGameCount)
	require.NoError(t, err)
	require.EqualValues(t, 40, gameCount.Int64())

	// Two copies of one relayer share a key, and so compete for nonces.
	f.summary.ResolvedEpoch += 20
	f.addPayouts(1)
	f.relayUntilCurrent(relayers[0], f.newRelayer(f.keys[0]))
	f.requirePayoutsCreditedOnce()
	require.NoError(t, relayers[0].RunRound(f.ctx))
}

func TestRelayerWithNoMemoryContinues(t *testing.T) {
	f := startFixture(t)
	f.summary.ResolvedEpoch = 20
	f.addPayouts(101)
	require.NoError(t, f.newRelayer(f.keys[0]).RunRound(f.ctx))
	require.Equal(t, 2, f.relayUntilCurrent(f.newRelayer(f.keys[0])))
	f.requirePayoutsCreditedOnce()
}

func (f *fixture) getLatestTransactions() types.Transactions {
	block, err := f.Client.BlockByNumber(f.ctx, nil)
	require.NoError(f.t, err)
	return block.Transactions()
}

func TestEmptyBlocksRaiseNoFee(t *testing.T) {
	f := startFixture(t)
	suggestedTip, err := f.Client.SuggestGasTipCap(f.ctx)
	require.NoError(t, err)
	r := f.newRelayer(f.keys[0])
	f.summary.ResolvedEpoch++
	for range 20 {
		require.NoError(t, r.RunRound(f.ctx))
		f.buildEmptyBlock()
	}
	r.ExpireProgressTime()
	require.ErrorContains(t, r.RunRound(f.ctx), "L1 has included none of the waiting calls")
	require.Equal(t, 1, f.relayUntilCurrent(r))
	require.Equal(t, suggestedTip, f.getLatestTransactions()[0].GasTipCap())
	require.NoError(t, r.RunRound(f.ctx))
}

func TestUnderpricedTransactionOfAnEarlierRunIsReplaced(t *testing.T) {
	f := startFixture(t)
	// No block includes this tip, and the node demands more than this cap for a replacement.
	fees := l1.Fees{Tip: big.NewInt(1), Cap: big.NewInt(50 * params.GWei)}
	f.chain.Broadcast(f.chain.NewWallet(f.keys[0]), l1.Call{To: recipient}, 0, params.TxGas, fees)
	f.chain.IncludePending()
	require.Zero(t, f.getNonce(f.keys[0]))

	f.summary.ResolvedEpoch++
	f.relayUntilCurrent(f.newRelayer(f.keys[0]))
	require.EqualValues(t, 1, f.getNonce(f.keys[0]))
}

func TestRelayerWaitsWhileTheBaseFeeExceedsItsMaximum(t *testing.T) {
	f := startFixture(t)
	r := f.newRelayer(f.keys[0], func(c *relayer.Config) { c.MaxFeePerGas = config.Amount(protocol.NewAmount(1)) })
	f.summary.ResolvedEpoch++
	require.ErrorContains(t, r.RunRound(f.ctx), "exceeds the maximum fee of 1 wei")

	// After another relayer has delivered the root, nothing is left to send or to cancel.
	f.relayUntilCurrent(f.newRelayer(f.keys[1]))
	require.ErrorContains(t, r.RunRound(f.ctx), "exceeds the maximum fee", "it could not send the next root either")
	f.chain.IncludePending()
	require.Zero(t, f.getNonce(f.keys[0]))
}

func TestFeeCapStaysWithinTheMaximum(t *testing.T) {
	f := startFixture(t)
	head, err := f.Client.HeaderByNumber(f.ctx, nil)
	require.NoError(t, err)
	suggested, err := f.Client.SuggestFees(f.ctx, head)
	require.NoError(t, err)
	maxFee := suggested.Cap.Uint64() - 1
	r := f.newRelayer(f.keys[0], func(c *relayer.Config) { c.MaxFeePerGas = config.Amount(protocol.NewAmount(maxFee)) })
	f.summary.ResolvedEpoch++
	require.Equal(t, 1, f.relayUntilCurrent(r))
	require.Equal(t, maxFee, f.getLatestTransactions()[0].GasFeeCap().Uint64())
}

func TestRootReplacesAnObsoleteTransaction(t *testing.T) {
	f := startFixture(t)
	r := f.newRelayer(f.keys[0])
	f.addPayouts(1)
	require.NoError(t, r.RunRound(f.ctx))
	f.payouts = nil
	f.summary = protocol.Summary{ResolvedEpoch: 1}
	f.buildEmptyBlock()
	f.buildEmptyBlock()
	require.Equal(t, 1, f.relayUntilCurrent(r))
	require.Len(t, f.getLatestTransactions(), 1)
}

func TestReorganizedCallsAreSentAgain(t *testing.T) {
	f := startFixture(t)
	r := f.newRelayer(f.keys[0])
	forkBlock := f.buildEmptyBlock()
	for range 3 {
		f.summary.ResolvedEpoch++
		f.addPayouts(1)
		f.relayUntilCurrent(r)
	}
	require.NoError(t, r.RunRound(f.ctx))

	// On the new branch, other transactions have the same nonces, so the node cannot include the old ones again.
	require.NoError(t, f.chain.RewindToBlock(f.ctx, forkBlock))
	l1test.ConsumeNonces(t, f.chain.L1Chain, f.keys[0], 6)
	require.Equal(t, l1.Progress{NextEpoch: 1, Signers: f.Options.Signers.Signers}, f.getProgress())
	f.relayUntilCurrent(r)
	f.requirePayoutsCreditedOnce()
}

func TestLaggingOrUnavailableNodeCostsOnlyTime(t *testing.T) {
	f := startFixture(t)
	r := f.newRelayer(f.keys[0])
	f.isDown.Store(true)
	require.ErrorContains(t, r.RunRound(f.ctx), "502")
	f.isDown.Store(false)

	oldBlock := f.buildEmptyBlock()
	f.summary.ResolvedEpoch++
	f.relayUntilCurrent(r)
	require.NoError(t, r.RunRound(f.ctx))
	f.laggingBlock.Store(oldBlock)
	f.summary.ResolvedEpoch++
	for range 5 {
		require.ErrorContains(t, r.RunRound(f.ctx), "the L1 node lags")
		f.chain.IncludePending()
	}

	f.laggingBlock.Store(0)
	require.Equal(t, 1, f.relayUntilCurrent(r))
	require.EqualValues(t, 2, f.getNonce(f.keys[0]))
}

func TestEmptyWalletIsReportedAndRootsComeFirst(t *testing.T) {
	f := startFixture(t)
	key := protocol.GenerateSigner()
	r := f.newRelayer(key)
	f.summary.ResolvedEpoch++
	f.addPayouts(1)
	require.ErrorContains(t, r.RunRound(f.ctx), key.String()+" has 0 ETH")

	f.fundKey(key, params.Ether/100)
	require.ErrorContains(t, r.RunRound(f.ctx), "below root_reserve")
	f.chain.IncludePending()
	require.Equal(t, l1.Progress{NextEpoch: 2, Signers: f.Options.Signers.Signers}, f.getProgress())

	f.fundKey(key, params.Ether)
	require.Equal(t, 1, f.relayUntilCurrent(r))
	require.NoError(t, r.RunRound(f.ctx))
}

func TestRelayerCatchesUpWithTheReplacementOfEveryReplica(t *testing.T) {
	f := startFixture(t)
	for range 3 {
		f.changeReplicas(slices.Concat(f.Replicas, l1test.NewSigners(1)), f.Replicas...)
		f.changeReplicas(f.Replicas[1:], f.Replicas[1:]...)
	}
	f.summary.ResolvedEpoch++
	f.addPayouts(1)
	r := f.newRelayer(f.keys[0])
	f.relayUntilCurrent(r)
	require.Equal(t, l1test.ListAddresses(f.Replicas...), f.getProgress().Signers)

	// A restore adds an unsigned entry, which matters only if it has other signers.
	f.changeReplicas(f.Replicas)
	require.NoError(t, r.RunRound(f.ctx))
	f.changeReplicas(l1test.NewSigners(3))
	require.ErrorContains(t, r.RunRound(f.ctx), "arbiter l1 signers")
	f.summary.PayoutCount = 0
	require.ErrorContains(t, r.RunRound(f.ctx), "the arbiter was rolled back")
}

func TestRootWithoutACertificateBlocksNoPayout(t *testing.T) {
	f := startFixture(t)
	f.summary.ResolvedEpoch = 1
	f.lacksTransitions = true
	f.addPayouts(1)
	r := f.newRelayer(f.keys[0])
	require.ErrorContains(t, r.RunRound(f.ctx), "the certificate of the resolved epoch 1")
	f.chain.IncludePending()
	f.requirePayoutsCreditedOnce()

	f.lacksTransitions = false
	require.Equal(t, 1, f.relayUntilCurrent(r))
}
