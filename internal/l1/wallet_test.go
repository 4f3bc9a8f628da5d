package l1_test

import (
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/ops/devnet/geth"
	"arbiter/protocol"
)

func TestPaymentIsMadeOnceIfOneNodeAcceptsItAndAnotherFindsItUnderpriced(t *testing.T) {
	chain := l1test.StartChain(t)
	recipient := protocol.Address{0xaa}
	connectOwner(t, chain, func(request []byte, forward l1test.Handler) []byte {
		response := forward(request)
		if geth.IsBroadcast(request) {
			return geth.NewErrorResponse(-32000, "transaction gas price below minimum")
		}
		return response
	})
	chain.SendCall(l1.Call{To: recipient, Value: l1test.Ether})
	require.Equal(t, l1test.Ether, chain.GetBalance(recipient))
}

func TestEachOfTwoConcurrentEqualDepositsIsMade(t *testing.T) {
	chain, d := startDeployment(t)
	key := chain.NewFundedSigner()
	chain.SetSchedule(geth.Schedule{})
	var deposits errgroup.Group
	var signatures sync.WaitGroup
	signatures.Add(2)
	for range 2 {
		reportSignature := sync.OnceFunc(signatures.Done)
		url := l1test.StartProxy(t, chain.URL, func(request []byte, forward l1test.Handler) []byte {
			if geth.IsBroadcast(request) {
				reportSignature()
				signatures.Wait()
			}
			return forward(request)
		})
		client, err := l1.NewClient(url)
		require.NoError(t, err)
		deposits.Go(func() error {
			defer reportSignature()
			_, err := client.NewWallet(key).Send(chain.Context, d.NewDepositCall(key.Address(), protocol.NewAmount(1)))
			return err
		})
	}
	signatures.Wait()
	chain.SetSchedule(l1test.QuickBlocks)
	require.NoError(t, deposits.Wait())
	require.Equal(t, protocol.NewAmount(2), chain.GetBalance(d.Vault.Address))
}
