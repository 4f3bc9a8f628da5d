package rollup

import (
	"context"
	"encoding/json"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/params"

	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

// MaxSentTransactions limits one call of rollup_sendTransactions.
const MaxSentTransactions = 1024

// SendResult is an element of the result of rollup_sendTransactions.
type SendResult struct {
	// Hash is zero for a transaction that is invalid in any state.
	Hash protocol.Hash `json:"hash,omitzero"`
	// Error is empty if a committed block holds the transaction.
	Error string `json:"error,omitempty"`
}

// GasPrice returns 0: the rollup charges no fees.
func (*ethAPI) GasPrice() protocol.Uint64 { return 0 }

// MaxPriorityFeePerGas returns 0: the rollup charges no fees.
func (*ethAPI) MaxPriorityFeePerGas() protocol.Uint64 { return 0 }

// EstimateGas returns Ethereum's minimum gas limit: the rollup does not meter gas, so any limit suffices.
func (*ethAPI) EstimateGas(json.RawMessage, *json.RawMessage) protocol.Uint64 {
	return protocol.Uint64(params.TxGas)
}

// SendRawTransaction returns the transaction's hash once a committed block holds it. Repeating the call is safe.
func (a *ethAPI) SendRawTransaction(ctx context.Context, encoded hexutil.Bytes) (protocol.Hash, error) {
	message, err := chain.DecodeMessage(encoded, a.store.genesis.ChainID)
	if err != nil {
		return protocol.Hash{}, err
	}
	return message.Transaction.Hash(), a.access.includeMessages(ctx, []*chain.Message{message})[0]
}

// SendTransactions is eth_sendRawTransaction for many transactions at once. Those of one sender take effect in the
// order of the list.
func (a *rollupAPI) SendTransactions(ctx context.Context, transactions []hexutil.Bytes) ([]SendResult, error) {
	if len(transactions) > MaxSentTransactions {
		return nil, fmt.Errorf("the list has %d transactions, limit %d", len(transactions), MaxSentTransactions)
	}
	results := make([]SendResult, len(transactions))
	var messages []*chain.Message
	var pending []*SendResult
	for index, encoded := range transactions {
		message, err := chain.DecodeMessage(encoded, a.store.genesis.ChainID)
		if err != nil {
			results[index].Error = err.Error()
			continue
		}
		results[index].Hash = message.Transaction.Hash()
		messages, pending = append(messages, message), append(pending, &results[index])
	}
	for index, err := range a.access.includeMessages(ctx, messages) {
		if err != nil {
			pending[index].Error = err.Error()
		}
	}
	return results, nil
}

// GetTransactionByHash returns a signed transaction, or nil if no block holds it.
func (a *ethAPI) GetTransactionByHash(ctx context.Context, hash protocol.Hash) (jsonObject, error) {
	return a.findTransaction(ctx, hash, (*inclusion).formatTransaction)
}

// GetTransactionReceipt returns a signed transaction's receipt, or nil if no block holds it.
func (a *ethAPI) GetTransactionReceipt(ctx context.Context, hash protocol.Hash) (jsonObject, error) {
	return a.findTransaction(ctx, hash, (*inclusion).formatReceipt)
}

func (a *ethAPI) findTransaction(
	ctx context.Context, hash protocol.Hash, format func(*inclusion) (jsonObject, error),
) (jsonObject, error) {
	found, err := a.access.findInclusion(ctx, hash)
	if found == nil || found.Hash != hash {
		return nil, err
	}
	return format(found)
}

func (i *inclusion) formatTransaction() (jsonObject, error) {
	message, err := i.decodeMessage()
	if err != nil {
		return nil, err
	}
	return extendObject(message.Transaction, jsonObject{
		"from": i.Sender, "blockNumber": i.BlockNumber, "blockHash": i.BlockHash,
		"transactionIndex": hexutil.Uint(i.Index),
	})
}

func (i *inclusion) formatReceipt() (jsonObject, error) {
	message, err := i.decodeMessage()
	if err != nil {
		return nil, err
	}
	receipt := &types.Receipt{
		Status: types.ReceiptStatusSuccessful, Logs: []*types.Log{}, TxHash: i.Hash,
		EffectiveGasPrice: new(big.Int),
		BlockHash:         i.BlockHash, BlockNumber: new(big.Int).SetUint64(uint64(i.BlockNumber)),
		TransactionIndex: i.Index,
	}
	if i.Withdrawal != nil {
		receipt.Logs = append(receipt.Logs, i.newLog())
	}
	receipt.Bloom = types.CreateBloom(receipt)
	return extendObject(receipt, jsonObject{
		"type": hexutil.Uint(message.Transaction.Type()), "from": i.Sender, "to": message.Transaction.To(),
		"contractAddress": nil,
	})
}
