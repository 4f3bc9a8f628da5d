package opstack_test

import (
	"context"
	"errors"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"
	"github.com/stretchr/testify/require"

	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// sequencerServer is a chain with one user. It includes the first transaction, and answers any later one as geth does.
type sequencerServer struct {
	stateServer
	user     *protocol.Signer
	included atomic.Pointer[types.Transaction]
	// firstAnswer is the answer to the transaction that is included.
	firstAnswer error
	// refuse, unless it is nil, answers every transaction, and none is included.
	refuse func() error
}

func (s *sequencerServer) SendRawTransaction(encoded hexutil.Bytes) (protocol.Hash, error) {
	transaction := new(types.Transaction)
	switch err := transaction.UnmarshalBinary(encoded); {
	case err != nil:
		return protocol.Hash{}, err
	case s.refuse != nil:
		return protocol.Hash{}, s.refuse()
	case !s.included.CompareAndSwap(nil, transaction):
		return protocol.Hash{}, errors.New("nonce too low")
	}
	return transaction.Hash(), s.firstAnswer
}

func (s *sequencerServer) GetTransactionCount(protocol.Address, string) protocol.Uint64 {
	if s.included.Load() == nil {
		return 0
	}
	return 1
}

func (s *sequencerServer) GetTransactionReceipt(hash protocol.Hash) map[string]any {
	if included := s.included.Load(); included == nil || included.Hash() != hash {
		return nil
	}
	return s.stateServer.GetTransactionReceipt(hash)
}

func (s *sequencerServer) GetBlockByNumber(string, bool) map[string]any {
	transaction := map[string]any{"hash": s.included.Load().Hash(), "from": s.user.Address(), "nonce": "0x0"}
	return map[string]any{"number": "0x0", "transactions": []any{transaction}}
}

func (s *sequencerServer) prepareWithdrawal(
	t *testing.T, client *opstack.Client, nonce *uint64,
) (*types.Transaction, error) {
	withdrawal := opstack.NewWithdrawal(s.user.Address(), protocol.NewAmount(1), opstack.SafeGasLimit)
	return client.PrepareWithdrawal(t.Context(), s.user, withdrawal, nonce)
}

// connectServices returns a client with one node for each implementation of the eth namespace.
func connectServices(t *testing.T, services ...any) *opstack.Client {
	var urls []string
	for _, service := range services {
		handler := rpc.NewServer()
		require.NoError(t, handler.RegisterName("eth", service))
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		urls = append(urls, server.URL)
	}
	client, err := opstack.NewFailoverClient(urls, &protocol.Genesis{ChainID: 1})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func TestWithdrawalSucceedsIfItsNodeAnswersWithAnError(t *testing.T) {
	for _, answer := range []string{"already known", "nonce too low", "transaction underpriced"} {
		s := &sequencerServer{user: protocol.GenerateSigner(), firstAnswer: errors.New(answer)}
		client := connectServices(t, s, s, s)
		included, err := client.StartWithdrawal(t.Context(), s.user, s.user.Address(), protocol.NewAmount(1))
		require.NoError(t, err, answer)
		require.Equal(t, s.included.Load().Hash(), included.TransactionHash)
	}
}

func TestOnlyOneOfTwoEqualWithdrawalsWithOneNonceSucceeds(t *testing.T) {
	s := &sequencerServer{user: protocol.GenerateSigner()}
	client := connectServices(t, s)
	first, firstError := s.prepareWithdrawal(t, client, nil)
	second, secondError := s.prepareWithdrawal(t, client, nil)
	require.NoError(t, errors.Join(firstError, secondError))
	_, err := client.SendWithdrawal(t.Context(), s.user.Address(), first)
	require.NoError(t, err)
	_, err = client.SendWithdrawal(t.Context(), s.user.Address(), second)
	require.ErrorIs(t, err, opstack.ErrNonceTaken)

	_, err = s.prepareWithdrawal(t, client, new(first.Nonce()))
	require.ErrorIs(t, err, opstack.ErrNonceTaken)
	_, err = s.prepareWithdrawal(t, client, new(uint64(2)))
	require.ErrorContains(t, err, "expected at most 1")
}

func TestWithdrawalIsRejectedOnlyIfEveryCopyWasRefused(t *testing.T) {
	for unansweredCount, expected := range map[int64]protocol.Reason{0: "", 1: protocol.ReasonOutcomeUnknown} {
		ctx, interrupt := context.WithCancel(t.Context())
		defer interrupt()
		var copyCount atomic.Int64
		s := &sequencerServer{user: protocol.GenerateSigner(), refuse: func() error {
			switch count := copyCount.Add(1); {
			case count <= unansweredCount:
				return errors.New("upstream timeout")
			case count > unansweredCount+1:
				interrupt()
			}
			return errors.New("insufficient funds")
		}}
		_, err := connectServices(t, s).StartWithdrawal(ctx, s.user, s.user.Address(), protocol.NewAmount(1))
		require.ErrorContains(t, err, "insufficient funds")
		require.Equal(t, expected, protocol.GetReason(err))
	}
}

func TestWithdrawalIsConfirmedOnlyByAMajority(t *testing.T) {
	hash := protocol.Hash{1}
	present := receiptServer{hash: {opstack.Withdrawal{}.NewLog()}}
	absent := receiptServer{}
	included, err := connectServices(t, present, absent, absent).ConfirmWithdrawal(t.Context(), hash, nil)
	require.NoError(t, err)
	require.Nil(t, included)
	included, err = connectServices(t, absent, present, present).ConfirmWithdrawal(t.Context(), hash, nil)
	require.NoError(t, err)
	require.NotNil(t, included)
}

type delayedReceiptServer struct{}

func (delayedReceiptServer) GetTransactionReceipt(protocol.Hash) map[string]any {
	time.Sleep(100 * time.Millisecond)
	return nil
}

func TestMajorityConfirmsTheAbsenceOfAWithdrawalWhileANodeFails(t *testing.T) {
	client := connectServices(t, failingReceiptServer{}, receiptServer{}, delayedReceiptServer{})
	included, err := client.ConfirmWithdrawal(t.Context(), protocol.Hash{1}, nil)
	require.NoError(t, err)
	require.Nil(t, included)

	client = connectServices(t, failingReceiptServer{}, failingReceiptServer{}, receiptServer{})
	_, err = client.ConfirmWithdrawal(t.Context(), protocol.Hash{1}, nil)
	require.ErrorIs(t, err, opstack.ErrNoMajority)
}

type failingReceiptServer struct{}

func (failingReceiptServer) GetTransactionReceipt(protocol.Hash) error {
	return errors.New("database closed")
}
