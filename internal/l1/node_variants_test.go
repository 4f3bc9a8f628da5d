package l1_test

import (
	"bytes"
	"fmt"
	"math"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"
	"github.com/tidwall/gjson"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// connectOwner replaces chain.Owner with a wallet that reaches the node through a proxy.
func connectOwner(t *testing.T, chain *l1test.Chain, intercept func([]byte, l1test.Handler) []byte) {
	key := protocol.GenerateSigner()
	chain.SendCall(l1.Call{To: key.Address(), Value: protocol.NewAmount(5e18)})
	client, err := l1.NewClient(l1test.StartProxy(t, chain.URL, intercept))
	require.NoError(t, err)
	chain.Owner = client.NewWallet(key)
	chain.Owner.PollInterval = l1test.QuickBlocks.Interval
}

func TestDeployThroughANodeWithAnotherRevertCodeAndATrailingHead(t *testing.T) {
	chain := l1test.StartChain(t)
	connectOwner(t, chain, func(request []byte, forward l1test.Handler) []byte {
		head, _ := chain.Client.BlockNumber(chain.Context)
		request = bytes.ReplaceAll(request, []byte("latest"), []byte(hexutil.EncodeUint64(head-2)))
		return bytes.ReplaceAll(forward(request), []byte(`"code":3,`), []byte(`"code":-32000,`))
	})
	chain.IncludePending()
	chain.IncludePending()
	d := chain.Deploy(chain.NewDeployment(l1test.NewSigners(1)...))
	chain.RequireRevert(d.NewTransitionsCall(d.NewTransition(1)), "InvalidCertificate")
}

func TestPaymentIsMadeOnceIfTheNodeAcceptsItAndReportsAFailure(t *testing.T) {
	chain := l1test.StartChain(t)
	connectOwner(t, chain, func(request []byte, forward l1test.Handler) []byte {
		response := forward(request)
		if geth.IsBroadcast(request) {
			return nil
		}
		return response
	})
	chain.SendCall(l1.Call{To: protocol.Address{0xaa}, Value: l1test.Ether})
	chain.SendCall(l1.Call{To: protocol.Address{0xbb}})
	require.Equal(t, l1test.Ether, chain.GetBalance(protocol.Address{0xaa}))
}

func TestDeployExplainsABlockGasLimitThatIsTooLow(t *testing.T) {
	chain := l1test.StartChain(t)
	connectOwner(t, chain, func(request []byte, forward l1test.Handler) []byte {
		return l1test.ReplaceQuantity(forward(request), "gasLimit", 30_000_000)
	})
	_, _, err := l1.Deploy(chain.Context, chain.Owner, chain.NewDeployment(l1test.NewSigners(1)...).Options)
	require.ErrorContains(t, err, "needs a block gas limit of 34000000")
}

func TestOldPaymentIsFoundThroughANodeThatLimitsLogRanges(t *testing.T) {
	chain, d := startDeployment(t)
	withdrawal := opstack.NewWithdrawal(protocol.Address{0xaa}, protocol.NewAmount(1), opstack.SafeGasLimit)
	proveWithdrawal(t, chain, d, &withdrawal, 1)
	paymentBlock := chain.SendCall(waitForFinalizeCall(t, chain, d, &withdrawal)).BlockNumber.Uint64()

	// The proxy adds 200,000 blocks without logs.
	for maxRange, maxQueryCount := range map[uint64]int64{math.MaxUint64: 5, 2000: 170} {
		var queryCount atomic.Int64
		url := l1test.StartProxy(t, chain.URL, func(request []byte, forward l1test.Handler) []byte {
			const response = `{"jsonrpc": "2.0", "id": 1, "result": %s}`
			switch {
			case bytes.Contains(request, []byte("eth_blockNumber")):
				return fmt.Appendf(nil, response, strconv.Quote(hexutil.EncodeUint64(paymentBlock+200_000)))
			case bytes.Contains(request, []byte("fromBlock")):
				queryCount.Add(1)
				firstBlock := hexutil.MustDecodeUint64(gjson.GetBytes(request, "params.0.fromBlock").String())
				toBlock := gjson.GetBytes(request, "params.0.toBlock")
				if hexutil.MustDecodeUint64(toBlock.String())-firstBlock >= maxRange {
					return geth.NewErrorResponse(-32602, "the range is too large")
				}
				if firstBlock > paymentBlock {
					return fmt.Appendf(nil, response, "[]")
				}
				request = bytes.ReplaceAll(request, []byte(toBlock.Raw), []byte(`"latest"`))
			}
			return forward(request)
		})
		var err error
		d.Client, err = l1.NewClient(url)
		require.NoError(t, err)
		state, err := d.GetWithdrawalState(chain.Context, withdrawal.Hash())
		require.NoError(t, err)
		require.Equal(t, l1.WithdrawalState{IsFinalized: true, IsPaid: new(true)}, state)
		require.LessOrEqual(t, queryCount.Load(), maxQueryCount)
	}
}
