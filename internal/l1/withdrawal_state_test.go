package l1_test

import (
	"bytes"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"arbiter/internal/l1"
	"arbiter/internal/l1/bindings"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
	"arbiter/protocol"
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

const latePaymentBlockCount = 4_321_000

var paidState = l1.WithdrawalState{IsFinalized: true, IsPaid: new(true)}

func TestPaymentOfYearsAgoIsFoundFromTheTimeOfItsProof(t *testing.T) {
	require.Equal(t, paidState, readOldPayment(t, 0, false))
}

func TestPaymentLongAfterItsProofIsFoundInOldState(t *testing.T) {
	require.Equal(t, paidState, readOldPayment(t, latePaymentBlockCount, true))
}

// readOldPayment uses a node that limits log queries, and shows the payment delayBlockCount blocks later.
func readOldPayment(t *testing.T, delayBlockCount uint64, hasOldState bool) l1.WithdrawalState {
	const laterBlockCount, blockSeconds, maxRange, maxQueryCount = 10_000_000, 12, 10_000, 30
	chain, d := startDeployment(t)
	withdrawal := opstack.NewWithdrawal(protocol.Address{0xaa}, protocol.NewAmount(1), opstack.SafeGasLimit)
	proveWithdrawal(t, chain, d, &withdrawal, 1)
	realBlock := chain.SendCall(waitForFinalizeCall(t, chain, d, &withdrawal)).BlockNumber.Uint64()
	paymentBlock := realBlock + delayBlockCount
	chain.SetSchedule(geth.Schedule{})
	head, err := d.Client.GetHead(chain.Context)
	require.NoError(t, err)
	lastBlock := head.Number.Uint64()

	// The proxy adds blocks without logs.
	var queryCount atomic.Int64
	contracts := connectThroughProxy(t, chain.URL, d, func(request []byte, forward l1test.Handler) []byte {
		const response = `{"jsonrpc": "2.0", "id": 1, "result": %s}`
		parameter := gjson.GetBytes(request, "params.0")
		switch method := gjson.GetBytes(request, "method").Str; {
		case method == "eth_blockNumber":
			return fmt.Appendf(nil, response, fmt.Sprintf(`"%#x"`, lastBlock+laterBlockCount))
		case method == "eth_getBlockByNumber":
			number, err := hexutil.DecodeUint64(parameter.Str)
			if err != nil {
				number = lastBlock + laterBlockCount
			} else if number <= lastBlock {
				break
			}
			block := forward(bytes.Replace(request, []byte(parameter.Raw), []byte(`"latest"`), 1))
			block = l1test.ReplaceQuantity(block, "number", number)
			return l1test.ReplaceQuantity(block, "timestamp", head.Time+(number-lastBlock)*blockSeconds)
		case method == "eth_call" && hasOldState:
			block := gjson.GetBytes(request, "params.1")
			if number, err := hexutil.DecodeUint64(block.Str); err == nil && number >= paymentBlock {
				request = bytes.Replace(request, []byte(block.Raw), []byte(`"latest"`), 1)
			} else if err == nil {
				request = bytes.Replace(request, []byte(block.Raw), fmt.Appendf(nil, `"%#x"`, realBlock-1), 1)
			}
		case parameter.Get("fromBlock").Exists():
			fromBlock, toBlock := parameter.Get("fromBlock"), parameter.Get("toBlock")
			first, last := hexutil.MustDecodeUint64(fromBlock.Str), hexutil.MustDecodeUint64(toBlock.Str)
			if queryCount.Add(1) > maxQueryCount || last-first >= maxRange {
				return geth.NewErrorResponse(-32602, "the range is too large")
			} else if first > paymentBlock || last < paymentBlock {
				return fmt.Appendf(nil, response, "[]")
			}
			request = bytes.Replace(request, []byte(`"fromBlock":`+fromBlock.Raw), []byte(`"fromBlock":"0x0"`), 1)
			request = bytes.Replace(request, []byte(`"toBlock":`+toBlock.Raw), []byte(`"toBlock":"latest"`), 1)
		}
		return forward(request)
	})
	state, err := contracts.GetWithdrawalState(chain.Context, withdrawal.Hash())
	require.NoError(t, err)
	return state
}
