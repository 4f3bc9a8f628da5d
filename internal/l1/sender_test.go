package l1_test

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

func TestTransactionIsSignedOnceIfTheResponsesToItsBroadcastsAreLost(t *testing.T) {
	chain := l1test.StartChain(t)
	signer := protocoltest.NewFaultySigner(chain.NewFundedSigner())
	var signatureCount int
	signer.SetHook(func(context.Context) error {
		signatureCount++
		return nil
	})
	chain.SetSchedule(geth.Schedule{})
	client, err := l1.NewClient(l1test.StartProxy(t, chain.URL, func(request []byte, forward l1test.Handler) []byte {
		if response := forward(request); !geth.IsBroadcast(request) {
			return response
		}
		return nil
	}))
	require.NoError(t, err)
	head, err := client.GetHead(chain.Context)
	require.NoError(t, err)
	sender := l1.NewSender(client.NewWallet(signer), l1test.Ether)
	for range 3 {
		err := sender.SendBatches(chain.Context, head, l1.NewSingleBatch(l1.Call{To: protocol.Address{0xaa}}))
		require.ErrorContains(t, err, "502")
	}
	require.Equal(t, 1, signatureCount)
}
