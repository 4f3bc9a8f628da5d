package relayer_test

import (
	"errors"
	"fmt"
	"math/big"
	"regexp"
	"testing"

	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/relayer"
	"arbiter/protocol"
)

// raiseBaseFee fills blocks until the base fee has reached gwei.
func (f *fixture) raiseBaseFee(gwei int64) {
	for {
		head, err := f.Client.GetHead(f.ctx)
		require.NoError(f.t, err)
		if head.BaseFee.Int64() >= gwei*params.GWei {
			return
		}
		f.chain.FillBlocks(1, params.GWei/1000)
	}
}

func (f *fixture) fundKey(key *protocol.Signer, wei uint64) *protocol.Signer {
	_, err := f.chain.Owner.Submit(f.ctx, l1.Call{To: key.Address(), Value: protocol.NewAmount(wei)})
	require.NoError(f.t, err)
	f.chain.IncludePending()
	return key
}

// addPayoutsToNewRecipients appends payouts that cost the most gas.
func (f *fixture) addPayoutsToNewRecipients(count int) {
	f.addPayouts(count)
	for index := range f.payouts {
		f.payouts[index].Recipient = protocol.Address{0xbb, byte(index)}
	}
}

func TestBatchShrinksToTheFundsAndToTheFeeLimitOfTheNode(t *testing.T) {
	f := startFixture(t)
	poor := f.newRelayer(f.fundKey(protocol.GenerateSigner(), params.Ether/4))
	rich := f.newRelayer(f.fundKey(protocol.GenerateSigner(), 10*params.Ether))
	f.raiseBaseFee(40)
	f.summary.ResolvedEpoch = 44
	require.NoError(t, poor.RunRound(f.ctx))
	f.chain.IncludePending()
	require.Greater(t, f.getProgress().NextEpoch, uint64(4), "a root costs about 0.04 ETH")

	// geth refuses a transaction that can cost more than 1 ETH.
	require.LessOrEqual(t, f.relayUntilCurrent(rich), 2)
}

func TestRootTakesTheNonceAndTheFundsOfStuckPayouts(t *testing.T) {
	for name, isRootFirst := range map[string]bool{"payouts first": false, "root first": true} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			r := f.newRelayer(f.fundKey(protocol.GenerateSigner(), 3*params.Ether/10))
			f.raiseBaseFee(12)
			f.addPayoutsToNewRecipients(100)
			if isRootFirst {
				f.summary.ResolvedEpoch = 1
			}
			require.NoError(t, r.RunRound(f.ctx))

			// Now the root costs more than root_reserve, and the pending payouts hold the rest of the balance.
			f.raiseBaseFee(180)
			f.summary.ResolvedEpoch = 1
			_ = r.RunRound(f.ctx)
			f.chain.IncludePending()
			require.EqualValues(t, 2, f.getProgress().NextEpoch)
		})
	}
}

func TestRootOutbidsTheTransactionsThatFillABlock(t *testing.T) {
	f := startFixture(t)
	r := f.newRelayer(f.keys[0])
	f.raiseBaseFee(2)
	f.summary.ResolvedEpoch = 1
	require.NoError(t, r.RunRound(f.ctx))
	f.chain.FillBlocks(1, params.GWei)
	for range 5 {
		require.NoError(t, r.RunRound(f.ctx))
	}
	f.chain.IncludePending()
	require.EqualValues(t, params.GWei*9/8+1, f.getLatestTransactions()[0].GasTipCap().Int64())

	f.chain.FillBlocks(1, 2*params.GWei)
	f.summary.ResolvedEpoch++
	require.Equal(t, 1, f.relayUntilCurrent(r))
	require.EqualValues(t, 2*params.GWei, f.getLatestTransactions()[0].GasTipCap().Int64(), "its first offer")
}

func TestBacklogTakesAsFewBlocksAsTheGasLimitAllows(t *testing.T) {
	f := startFixture(t)
	f.summary.ResolvedEpoch = 200
	// A game creates state for 716,000 gas, so a block of 60,000,000 has room for 83.
	r := f.newRelayer(f.keys[0])
	slower := f.newRelayer(f.keys[1])
	require.NoError(t, errors.Join(r.RunRound(f.ctx), slower.RunRound(f.ctx)))
	f.chain.IncludePending()
	if f.getNonce(f.keys[0]) == 0 {
		r, slower = slower, r
	}
	require.Equal(t, 2, f.relayUntilCurrent(slower), "the other relayer's batch is no reason to shrink its own")

	// However many blocks have no room for a batch, the next ones still have a quarter of a block, which is 18 roots.
	f.summary.ResolvedEpoch += 34
	for range 6 {
		require.NoError(t, r.RunRound(f.ctx))
		f.chain.FillBlocks(1, 1)
	}
	require.Equal(t, 2, f.relayUntilCurrent(r))
}

func TestIdleRelayerIsNotReadyIfTheFactoryWouldRefuseARoot(t *testing.T) {
	f := startFixture(t)
	r := f.newRelayer(f.keys[0])
	require.NoError(t, r.RunRound(f.ctx))
	setBond := bindings.Factory.PackSetInitBond(l1.GetGameType(f.Domain), big.NewInt(1))
	_, err := f.chain.Owner.Submit(f.ctx, f.Factory.NewCall(setBond))
	require.NoError(t, err)
	f.chain.IncludePending()
	require.ErrorContains(t, r.RunRound(f.ctx), "the factory demands a bond")

	f.summary.ResolvedEpoch = 1
	f.addPayouts(1)
	require.ErrorContains(t, r.RunRound(f.ctx), "the factory demands a bond")
	f.chain.IncludePending()
	f.requirePayoutsCreditedOnce()
}

func TestRootWaitsWhileThePortalTrustsAnotherGameType(t *testing.T) {
	f := startFixture(t)
	r := f.newRelayer(f.keys[0])
	setType := func(gameType uint32) {
		call := f.Portal.NewCall(bindings.Portal.PackSetRespectedGameType(gameType))
		guardian, err := l1.Read(f.ctx, f.Portal, bindings.Portal.PackGuardian(), bindings.Portal.UnpackGuardian)
		require.NoError(t, err)
		call = l1.Call{To: guardian, Data: bindings.Guardian.PackExecute(call.To, call.Data)}
		_, err = f.chain.Owner.Submit(f.ctx, call)
		require.NoError(t, err)
		f.chain.IncludePending()
	}
	setType(0)
	f.summary.ResolvedEpoch = 1
	require.ErrorContains(t, r.RunRound(f.ctx), "another game type")
	f.chain.IncludePending()
	require.EqualValues(t, 1, f.getProgress().NextEpoch)

	setType(l1.GetGameType(f.Domain))
	require.Equal(t, 1, f.relayUntilCurrent(r))
}

func TestBatchThatArrivesTooLateForOneBlockKeepsItsSize(t *testing.T) {
	f := startFixture(t)
	r := f.newRelayer(f.keys[0])
	f.summary.ResolvedEpoch = 40
	require.NoError(t, r.RunRound(f.ctx))
	f.chain.FillBlocks(1, 1)
	require.Equal(t, 1, f.relayUntilCurrent(r), "a quarter of a block has room for only 18 roots")
}

func TestRestartedRelayerReplacesItsHighTipTransactionInOneBlock(t *testing.T) {
	f := startFixture(t)
	key := f.fundKey(f.keys[0], 10*params.Ether)
	fees := l1.Fees{Tip: big.NewInt(8 * params.GWei), Cap: big.NewInt(12 * params.GWei)}
	f.chain.Broadcast(f.chain.NewWallet(key), l1.Call{To: recipient}, 0, params.TxGas, fees)
	f.raiseBaseFee(16)
	// At twice the usual cap, these roots exceed the node's fee limit of 1 ETH.
	f.summary.ResolvedEpoch = 18
	require.Equal(t, 1, f.relayUntilCurrent(f.newRelayer(key)))
	require.Less(t, f.getLatestTransactions()[0].GasTipCap().Int64(), 2*fees.Tip.Int64())
}

func TestHighSuggestedTipIsPaidOnlyAsFarAsABusyBlockConfirmsIt(t *testing.T) {
	f := startFixture(t)
	r := f.newRelayer(f.keys[0])
	f.suggestedTipWei.Store(400 * params.GWei)
	f.summary.ResolvedEpoch++
	require.Equal(t, 1, f.relayUntilCurrent(r))
	require.EqualValues(t, 2*params.GWei, f.getLatestTransactions()[0].GasTipCap().Int64())

	f.chain.FillBlocks(1, 30*params.GWei)
	f.summary.ResolvedEpoch++
	require.Equal(t, 1, f.relayUntilCurrent(r))
	require.EqualValues(t, 30*params.GWei, f.getLatestTransactions()[0].GasTipCap().Int64())
}

func TestRootIsSentWithALowerTipIfTheWalletCannotPayTheSuggestedOne(t *testing.T) {
	f := startFixture(t)
	// The base fee is below 1 gwei, and the first root needs about 1,000,000 gas.
	r := f.newRelayer(f.fundKey(protocol.GenerateSigner(), 1_500_000*params.GWei))
	f.suggestedTipWei.Store(2 * params.GWei)
	f.summary.ResolvedEpoch++
	require.ErrorIs(t, r.RunRound(f.ctx), l1.ErrInsufficientFunds, "the relayer is not ready")
	f.chain.IncludePending()
	require.True(t, f.isCurrent())
}

// With a base fee near zero, the fee cap of a transaction is hardly more than its tip.
func (f *fixture) lowerBaseFee() {
	for range 60 {
		f.buildEmptyBlock()
	}
}

func TestRootOutbidsABacklogOfTransactionsWithItsOwnTip(t *testing.T) {
	for name, tips := range map[string]struct{ suggested, competing int64 }{
		"2 gwei": {2 * params.GWei, 2 * params.GWei}, "30 gwei": {30 * params.GWei, 30 * params.GWei},
		"lagging suggestion": {params.GWei / 1000, 2 * params.GWei},
	} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t)
			r := f.newRelayer(f.keys[0])
			f.lowerBaseFee()
			f.suggestedTipWei.Store(uint64(tips.suggested))
			f.chain.FillBlocks(1, tips.competing)
			f.summary.ResolvedEpoch = 1
			require.NoError(t, r.RunRound(f.ctx))
			// A builder takes the earlier of two transactions with equal tips.
			f.chain.FillBlocks(1, tips.competing)
			require.Equal(t, 1, f.relayUntilCurrent(r))
			require.Equal(t, tips.competing*9/8+1, f.getLatestTransactions()[0].GasTipCap().Int64())
		})
	}
}

func TestOneBlockOfHighTipsRaisesTheTipOnlyToTwiceTheUsualLimit(t *testing.T) {
	f := startFixture(t)
	r := f.newRelayer(f.keys[0])
	f.lowerBaseFee()
	f.summary.ResolvedEpoch = 1
	require.NoError(t, r.RunRound(f.ctx))
	f.chain.FillBlocks(1, 400*params.GWei)
	require.Equal(t, 1, f.relayUntilCurrent(r))
	require.EqualValues(t, 4*params.GWei, f.getLatestTransactions()[0].GasTipCap().Int64())
}

func TestFalseTipsOfBlocksWithFreeSpaceCauseNoReplacement(t *testing.T) {
	f := startFixture(t)
	r := f.newRelayer(f.keys[0], func(c *relayer.Config) {
		c.L1URL = l1test.StartProxy(t, c.L1URL, func(request []byte, forward l1test.Handler) []byte {
			reward := fmt.Appendf(nil, `"reward":[["%#x"]]`, int64(400*params.GWei))
			return regexp.MustCompile(`"reward":\[\[.*?\]\]`).ReplaceAll(forward(request), reward)
		})
	})
	f.lowerBaseFee()
	f.suggestedTipWei.Store(400 * params.GWei)
	f.summary.ResolvedEpoch = 1
	for range 5 {
		require.NoError(t, r.RunRound(f.ctx))
		f.buildEmptyBlock()
	}
	require.Equal(t, 1, f.relayUntilCurrent(r))
	require.EqualValues(t, 2*params.GWei, f.getLatestTransactions()[0].GasTipCap().Int64())
}
