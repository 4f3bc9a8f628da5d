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

// GasPrice returns 0: the rollup charges no fees.
func (*ethAPI) GasPrice() protocol.Uint64 { return 0 }

// MaxPriorityFeePerGas returns 0: the rollup charges no fees.
func (*ethAPI) MaxPriorityFeePerGas() protocol.Uint64 { return 0 }

// EstimateGas returns Ethereum's minimum gas limit: the rollup does not meter gas, so any limit suffices.
func (*ethAPI) EstimateGas(json.RawMessage, *json.RawMessage) protocol.Uint64 {
	return protocol.Uint64(params.TxGas)
}

// SendRawTransaction returns the transaction's hash once a durable block holds it. Repeating the call is safe.
func (a *ethAPI) SendRawTransaction(ctx context.Context, encoded hexutil.Bytes) (protocol.Hash, error) {
	transaction := new(types.Transaction)
	if err := transaction.UnmarshalBinary(encoded); err != nil {
		return protocol.Hash{}, fmt.Errorf("%w: %w", chain.ErrInvalidTransaction, err)
	}
	message, err := chain.NewMessage(transaction, a.store.genesis.ChainID)
	if err != nil {
		return protocol.Hash{}, err
	}
	rejection := a.producer.includeMessage(ctx, message)
	if found, err := a.store.findInclusion(transaction.Hash()); found != nil || err != nil {
		return transaction.Hash(), err
	}
	return transaction.Hash(), rejection
}

// GetTransactionByHash returns a signed transaction, or nil if no block holds it.
func (a *ethAPI) GetTransactionByHash(hash protocol.Hash) (jsonObject, error) {
	return a.findTransaction(hash, (*inclusion).formatTransaction)
}

// GetTransactionReceipt returns a signed transaction's receipt, or nil if no block holds it.
func (a *ethAPI) GetTransactionReceipt(hash protocol.Hash) (jsonObject, error) {
	return a.findTransaction(hash, (*inclusion).formatReceipt)
}

func (a *ethAPI) findTransaction(hash protocol.Hash, format func(*inclusion) (jsonObject, error)) (jsonObject, error) {
	found, err := a.store.findInclusion(hash)
	if found == nil || found.Transaction.Hash() != hash {
		return nil, err
	}
	return format(found)
}

func (i *inclusion) formatTransaction() (jsonObject, error) {
	return extendObject(i.Transaction, jsonObject{
		"from": i.Sender, "blockNumber": i.BlockNumber, "blockHash": i.BlockHash, "transactionIndex": hexutil.Uint(i.Index),
	})
}

func (i *inclusion) formatReceipt() (jsonObject, error) {
	receipt := &types.Receipt{
		Status: types.ReceiptStatusSuccessful, Logs: []*types.Log{}, TxHash: i.Transaction.Hash(), EffectiveGasPrice: new(big.Int),
		BlockHash: i.BlockHash, BlockNumber: new(big.Int).SetUint64(uint64(i.BlockNumber)), TransactionIndex: i.Index,
	}
	if i.Withdrawal != nil {
		log := i.Withdrawal.NewLog()
		log.BlockNumber, log.BlockTimestamp, log.BlockHash = uint64(i.BlockNumber), uint64(i.BlockNumber), i.BlockHash
		log.TxHash, log.TxIndex, log.Index = receipt.TxHash, i.Index, i.LogIndex
		receipt.Logs = append(receipt.Logs, log)
	}
	receipt.Bloom = types.CreateBloom(receipt)
	return extendObject(receipt, jsonObject{
		"type": hexutil.Uint(i.Transaction.Type()), "from": i.Sender, "to": i.Transaction.To(), "contractAddress": nil,
	})
}
