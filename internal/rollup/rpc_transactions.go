package rollup

import (
	"context"
	"encoding/json"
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

// SendRawTransaction returns the transaction's hash once a committed block holds it. Repeating the call is safe.
func (a *ethAPI) SendRawTransaction(ctx context.Context, encoded hexutil.Bytes) (protocol.Hash, error) {
	message, err := chain.DecodeMessage(encoded, a.store.genesis.ChainID)
	if err != nil {
		return protocol.Hash{}, err
	}
	return message.Transaction.Hash(), a.access.includeMessage(ctx, message, encoded)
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
	if found == nil || found.Transaction.Hash() != hash {
		return nil, err
	}
	return format(found)
}

func (i *inclusion) formatTransaction() (jsonObject, error) {
	return extendObject(i.Transaction, jsonObject{
		"from": i.Sender, "blockNumber": i.BlockNumber, "blockHash": i.BlockHash,
		"transactionIndex": hexutil.Uint(i.Index),
	})
}

func (i *inclusion) formatReceipt() (jsonObject, error) {
	receipt := &types.Receipt{
		Status: types.ReceiptStatusSuccessful, Logs: []*types.Log{}, TxHash: i.Transaction.Hash(),
		EffectiveGasPrice: new(big.Int),
		BlockHash:         i.BlockHash, BlockNumber: new(big.Int).SetUint64(uint64(i.BlockNumber)),
		TransactionIndex: i.Index,
	}
	if i.Withdrawal != nil {
		log := i.Withdrawal.NewLog()
		log.BlockNumber = uint64(i.BlockNumber)
		log.BlockTimestamp = uint64(i.BlockNumber)
		log.BlockHash = i.BlockHash
		log.TxHash = receipt.TxHash
		log.TxIndex = i.Index
		log.Index = i.LogIndex
		receipt.Logs = append(receipt.Logs, log)
	}
	receipt.Bloom = types.CreateBloom(receipt)
	return extendObject(receipt, jsonObject{
		"type": hexutil.Uint(i.Transaction.Type()), "from": i.Sender, "to": i.Transaction.To(), "contractAddress": nil,
	})
}
