package l1_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
)

func TestTimeLeftFollowsTheProofThatMaturesFirstAndTheGameFinalityDelay(t *testing.T) {
	const daySeconds = 24 * 60 * 60
	chain := l1test.StartChain(t)
	d := chain.NewDeployment(l1test.NewSigners(1)...)
	d.Options.WithdrawalDelay = daySeconds * time.Second
	chain.Deploy(d)
	withdrawal := &opstack.Withdrawal{}
	proveWithdrawal(t, chain, d, withdrawal, 1)
	game, err := d.FindGame(chain.Context, 1)
	require.NoError(t, err)
	prove := d.NewProveCall(withdrawal, game, buildProof(t, withdrawal))
	_, err = chain.NewWallet(chain.NewFundedSigner()).Send(chain.Context, prove)
	require.NoError(t, err)

	chain.SetSchedule(geth.Schedule{})
	_, err = chain.BuildBlockAt(chain.Context, uint64(time.Now().Unix()+2*daySeconds))
	require.NoError(t, err)
	chain.SetSchedule(l1test.QuickBlocks)
	chain.SendCall(prove)
	state, err := d.GetWithdrawalState(chain.Context, withdrawal.Hash())
	require.NoError(t, err)
	require.Zero(t, *state.TimeLeftMs)

	client, err := l1.NewClient(l1test.StartProxy(t, chain.URL, func(request []byte, forward l1test.Handler) []byte {
		if bytes.Contains(request, []byte(hexutil.Encode(bindings.Portal.PackDisputeGameFinalityDelaySeconds()))) {
			return fmt.Appendf(nil, `{"jsonrpc": "2.0", "id": 1, "result": "0x%064x"}`, 10*daySeconds)
		}
		return forward(request)
	}))
	require.NoError(t, err)
	contracts, err := client.FindContracts(chain.Context, d.Domain, d.Portal.Address)
	require.NoError(t, err)
	state, err = contracts.GetWithdrawalState(chain.Context, withdrawal.Hash())
	require.NoError(t, err)
	require.InEpsilon(t, 8*daySeconds*1000, uint64(*state.TimeLeftMs), 0.05)
}

func TestWithdrawalStateIsNotReadFromANodeThatLags(t *testing.T) {
	chain := l1test.StartChainWith(t, geth.Node{},
		geth.Schedule{Interval: l1test.QuickBlocks.Interval, IsBackdated: true})
	d := chain.Deploy(chain.NewDeployment(l1test.NewSigners(1)...))
	_, err := d.GetWithdrawalState(chain.Context, new(opstack.Withdrawal).Hash())
	require.ErrorContains(t, err, "the L1 node lags")
}
