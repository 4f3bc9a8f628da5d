package l1_test

import (
	"bytes"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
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
	chain.RequireRevert(d.NewRootsCall(d.NewRoot(1)), "InvalidCertificate")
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
