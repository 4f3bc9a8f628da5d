package l1_test

import (
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/protocol"
)

// Certificates are public, so anyone can credit the first payout of a relayer's pending batch.
func TestFrontRunPayoutBatchRevertsCheaply(t *testing.T) {
	f := startVault(t)
	ctx := f.chain.Context
	relayer := f.chain.NewWallet(f.chain.NewFundedSigner())
	f.chain.SendCall(f.recordDeposit(1000))
	f.recordPayout(protocol.GenerateSigner().Address(), 1)
	firstPayout := f.NewPayoutsCall(f.payouts, f.certifyPayouts())
	for range 99 {
		f.recordPayout(protocol.GenerateSigner().Address(), 1)
	}
	batch := f.NewPayoutsCall(f.payouts, f.certifyPayouts())
	gasLimit, err := relayer.EstimateGas(ctx, batch)
	require.NoError(t, err)
	head, err := f.Client.HeaderByNumber(ctx, nil)
	require.NoError(t, err)
	fees, err := f.Client.SuggestFees(ctx, head)
	require.NoError(t, err)

	f.chain.SendCall(firstPayout)
	receipt := f.chain.WaitForReceipt(f.chain.Broadcast(relayer, batch, 0, gasLimit, fees))
	t.Logf("the reverted batch used %d gas", receipt.GasUsed)
	require.Equal(t, types.ReceiptStatusFailed, receipt.Status)
	const gasPerByte = 64
	calldataGas := params.TxGas + gasPerByte*uint64(len(batch.Data))
	require.LessOrEqual(t, receipt.GasUsed, calldataGas, "expected no more than the price of the calldata")
}

func TestFrontRunningEveryCreationGainsNoRight(t *testing.T) {
	chain := l1test.StartChain(t)
	attacker := chain.NewWallet(chain.NewFundedSigner())
	d := chain.NewDeployment(l1test.NewSigners(3)...)
	d.Options.ReportCall = func(call l1.Call) {
		if !call.Value.IsZero() {
			return
		}
		_, err := attacker.Send(chain.Context, call)
		if call.To == params.DeterministicFactoryAddress {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, "execution reverted", call.Description)
		}
	}
	// Each copied creation ends one run.
	for runCount := 0; d.Contracts == nil; runCount++ {
		var err error
		d.Contracts, _, err = l1.Deploy(chain.Context, chain.Owner, d.Options)
		require.Less(t, runCount, 20, "the last run ended with: %v", err)
	}
	require.Equal(t, chain.Owner.Address(), readValue[protocol.Address](t, d.Factory, "owner"))
	require.Equal(t, chain.Owner.Address(), readValue[protocol.Address](t, bindGuardian(t, d), "owner"))
	for _, call := range []l1.Call{
		d.Factory.NewNamedCall("initialize", attacker.Address()),
		d.Portal.NewNamedCall("initialize", attacker.Address(), attacker.Address(), attacker.Address(), uint32(0)),
	} {
		_, err := attacker.Send(chain.Context, call)
		require.ErrorContains(t, err, "already initialized")
	}
	relayFirstRoot(chain, d)
}
