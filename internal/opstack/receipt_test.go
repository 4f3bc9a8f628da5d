package opstack_test

import (
	"net/http/httptest"
	"testing"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// receiptServer maps the hash of a transaction in block 7 to its logs.
type receiptServer map[protocol.Hash][]*types.Log

func (s receiptServer) GetTransactionReceipt(hash protocol.Hash) map[string]any {
	if s[hash] == nil {
		return nil
	}
	return map[string]any{"blockNumber": "0x7", "logs": s[hash]}
}

func TestWithdrawalsComeFromStandardReceipts(t *testing.T) {
	first := opstack.NewWithdrawal(protocol.Address{1}, protocol.NewAmount(2), 3)
	second := opstack.Withdrawal{Nonce: opstack.EncodeNonce(4), Sender: protocol.Address{5}, Data: []byte{6}}
	imitation := second.NewLog()
	imitation.Address = protocol.Address{0xbb}
	single := protocol.Hash{1}
	double := protocol.Hash{2}
	handler := rpc.NewServer()
	require.NoError(t, handler.RegisterName("eth", receiptServer{
		single: {imitation, first.NewLog()}, double: {first.NewLog(), second.NewLog()},
	}))
	server := httptest.NewServer(handler)
	defer server.Close()
	client, err := opstack.NewClient(server.URL, nil)
	require.NoError(t, err)
	defer client.Close()

	included, err := client.GetWithdrawal(t.Context(), single)
	require.NoError(t, err)
	require.Equal(t, first.Hash(), included.Withdrawal.Hash())
	require.EqualValues(t, 7, included.BlockNumber)
	included, err = client.SelectWithdrawal(t.Context(), double, new(uint(1)))
	require.NoError(t, err)
	require.Equal(t, second.Hash(), included.Withdrawal.Hash())
	for _, index := range []*uint{nil, new(uint(2))} {
		_, err = client.SelectWithdrawal(t.Context(), double, index)
		require.ErrorContains(t, err, "has 2 withdrawals")
	}
	included, err = client.GetWithdrawal(t.Context(), first.Hash())
	require.NoError(t, err)
	require.Nil(t, included)
}
