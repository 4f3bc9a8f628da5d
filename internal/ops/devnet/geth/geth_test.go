package geth_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/l1"
	"arbiter/internal/l1/l1test"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

func TestKilledNodeKeepsItsBlocks(t *testing.T) {
	chain := l1test.StartChain(t)
	for range 3 {
		receipt := chain.SendCall(l1.Call{To: protocol.Address{0xaa}, Value: l1test.Ether})
		_, err := chain.BuildBlock(chain.Context)
		require.NoError(t, err)
		chain.Process.Kill()
		require.NoError(t, chain.Process.Start())
		require.NoError(t, service.WaitUntil(chain.Context, 10*time.Millisecond, func() error {
			_, err := chain.BuildBlock(chain.Context)
			if err == nil {
				_, err = chain.Client.ChainID(chain.Context)
			}
			return err
		}))
		header, err := chain.Client.HeaderByNumber(chain.Context, receipt.BlockNumber)
		require.NoError(t, err)
		require.Equal(t, receipt.BlockHash, header.Hash())
	}
}
