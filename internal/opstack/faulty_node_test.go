package opstack_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// stateServer derives every answer from its number. Servers with equal numbers agree.
type stateServer byte

func (s stateServer) GasPrice() protocol.Uint64 { return 0 }

func (s stateServer) GetTransactionCount(protocol.Address, string) protocol.Uint64 {
	return protocol.Uint64(s)
}

func (s stateServer) SendRawTransaction(encoded hexutil.Bytes) (protocol.Hash, error) {
	var transaction types.Transaction
	if err := transaction.UnmarshalBinary(encoded); err != nil || transaction.Nonce() != uint64(s) {
		return protocol.Hash{}, assert.AnError
	}
	return transaction.Hash(), nil
}

func (s stateServer) GetTransactionReceipt(protocol.Hash) map[string]any {
	withdrawal := opstack.Withdrawal{Nonce: opstack.EncodeNonce(uint64(s))}
	return map[string]any{"blockNumber": protocol.Uint64(s), "logs": []*types.Log{withdrawal.NewLog()}}
}

func (s stateServer) GetProof(protocol.Address, []protocol.Hash, protocol.Uint64) opstack.AccountProof {
	return opstack.AccountProof{StorageHash: protocol.Hash{byte(s)}, StorageProof: make([]opstack.StorageProof, 1)}
}

func (s stateServer) GetBlockByNumber(protocol.Uint64, bool) map[string]any {
	return map[string]any{"stateRoot": protocol.Hash{byte(s)}}
}

func TestFirstNodeWithAWrongStateBlocksNoWithdrawal(t *testing.T) {
	const wrong, correct = 1, 2
	var urls []string
	var servers []*httptest.Server
	for _, state := range []stateServer{wrong, correct, correct} {
		handler := rpc.NewServer()
		require.NoError(t, handler.RegisterName("eth", state))
		server := httptest.NewServer(handler)
		defer server.Close()
		servers = append(servers, server)
		urls = append(urls, server.URL)
	}
	client, err := opstack.NewFailoverClient(urls, &protocol.Genesis{ChainID: 1})
	require.NoError(t, err)
	defer client.Close()
	signer := protocol.GenerateSigner()
	started, err := client.StartWithdrawal(t.Context(), signer, signer.Address(), protocol.NewAmount(1))
	require.NoError(t, err)
	checkWithdrawal := func() {
		included, err := client.GetWithdrawal(t.Context(), started.TransactionHash)
		require.NoError(t, err)
		assert.Equal(t, started, included)
		assert.EqualValues(t, correct, included.BlockNumber)
		proof, err := client.BuildProof(t.Context(), included.Withdrawal.Hash(), included.BlockNumber)
		require.NoError(t, err)
		assert.Equal(t, protocol.Hash{correct}, proof.OutputRootProof.StateRoot)
		assert.Equal(t, protocol.Hash{correct}, proof.OutputRootProof.MessagePasserStorageRoot)
	}
	checkWithdrawal()

	// A payer verifies the proof, so the last running node suffices.
	servers[0].Close()
	servers[1].Close()
	checkWithdrawal()

	// Nobody verifies a confirmation, so that node cannot give one.
	_, err = client.ConfirmWithdrawal(t.Context(), started.TransactionHash, nil)
	require.ErrorIs(t, err, opstack.ErrNoMajority)
}

func TestOversizedResponseIsNotRead(t *testing.T) {
	const chunkCount = 128
	chunk := bytes.Repeat([]byte("0"), 1<<20)
	for _, statusCode := range []int{http.StatusOK, http.StatusInternalServerError} {
		var isFullySent atomic.Bool
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			writer.WriteHeader(statusCode)
			_, err := io.WriteString(writer, `{"result": "`)
			for index := 0; index < chunkCount && err == nil; index++ {
				_, err = writer.Write(chunk)
			}
			isFullySent.Store(err == nil)
		}))
		node := opstack.Dialer{}.NewNode(server.URL, nil)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		_, err := node.GetSyncStatus(ctx)
		cancel()
		node.Close()
		server.Close()
		require.ErrorIs(t, err, opstack.ErrUnknown)
		assert.False(t, isFullySent.Load(), "status %d", statusCode)
	}
}
