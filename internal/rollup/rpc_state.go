package rollup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/opstack"
	"arbiter/internal/platform/gateway"
	"arbiter/internal/rollup/chain"
	"arbiter/protocol"
)

const (
	maxProofSlots = 256
	// maxStorageNodeSlots keeps the result of rollup_getStorageNodes at a few MiB.
	maxStorageNodeSlots = 4096
)

// ethAPI is the part of the eth namespace that a wallet needs in order to start and prove a withdrawal.
type ethAPI struct {
	store  *store
	access *chainAccess
}

type jsonObject = map[string]any

// extendObject returns the JSON object of value with the fields added.
func extendObject(value any, fields jsonObject) (jsonObject, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	object := jsonObject{}
	err = json.Unmarshal(encoded, &object)
	maps.Copy(object, fields)
	return object, err
}

// ChainId returns the chain ID that transactions sign.
//
//nolint:revive,staticcheck // The name is that of the RPC method.
func (a *ethAPI) ChainId() protocol.Uint64 { return a.store.genesis.ChainID }

// BlockNumber returns the number of the head.
func (a *ethAPI) BlockNumber() protocol.Uint64 { return a.store.head.Load().Number }

// GetBlockByNumber returns a block with its signed transactions, or nil if it is not produced or not retained.
func (a *ethAPI) GetBlockByNumber(
	ctx context.Context, number rpc.BlockNumber, hasFullTransactions bool,
) (jsonObject, error) {
	if number > 0 && protocol.Uint64(number) > a.store.head.Load().Number {
		if err := a.access.waitUntilCurrent(ctx); err != nil {
			return nil, err
		}
	}
	block, err := a.resolveBlock(number)
	if errors.Is(err, errNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	inclusions, err := a.store.getInclusions(block.Number)
	if err != nil {
		return nil, err
	}
	transactions := make([]any, len(inclusions))
	for index, included := range inclusions {
		if !hasFullTransactions {
			transactions[index] = included.Hash
			continue
		}
		transactions[index], err = included.formatTransaction()
		if err != nil {
			return nil, err
		}
	}
	bodyFields := jsonObject{"transactions": transactions, "uncles": []any{}, "withdrawals": []any{}}
	return extendObject(block.NewHeader(), bodyFields)
}

// GetProof returns an account and some of its storage slots with their Merkle proofs. At a tag such as "latest", it
// reflects every transaction that any node has acknowledged.
func (a *ethAPI) GetProof(
	ctx context.Context, address protocol.Address, slots []protocol.Hash, number rpc.BlockNumber,
) (*opstack.AccountProof, error) {
	if len(slots) > maxProofSlots {
		return nil, fmt.Errorf("storageKeys has %d entries, limit %d", len(slots), maxProofSlots)
	}
	if address == chain.LedgerAddress && len(slots) > 0 {
		return nil, fmt.Errorf("the ledger account %s has no storage trie", address)
	}
	if number < 0 {
		if err := a.access.waitUntilCurrent(ctx); err != nil {
			return nil, err
		}
		if len(slots) > 0 {
			release, err := gateway.AcquireSlot(ctx, "eth_getProof")
			if err != nil {
				return nil, err
			}
			defer release()
		}
	}
	block, err := a.resolveBlock(number)
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, err
	}
	return chain.ProveAccount(a.store.getNode, block, address, slots)
}

// GetStorageNodes returns the trie nodes of all storage proofs of eth_getProof, each once and after its parent.
func (a *rollupAPI) GetStorageNodes(
	address protocol.Address, slots []protocol.Hash, number protocol.Uint64,
) ([]hexutil.Bytes, error) {
	if len(slots) > maxStorageNodeSlots {
		return nil, fmt.Errorf("storageKeys has %d entries, limit %d", len(slots), maxStorageNodeSlots)
	}
	block, err := a.store.getBlock(number)
	if err != nil {
		return nil, err
	}
	nodes, err := chain.ListStorageNodes(a.store.getNode, block, address, slots)
	result := make([]hexutil.Bytes, len(nodes))
	for index, node := range nodes {
		result[index] = node
	}
	return result, err
}

// GetBalance returns an account's balance.
func (a *ethAPI) GetBalance(
	ctx context.Context, address protocol.Address, number rpc.BlockNumber,
) (protocol.Amount, error) {
	account, err := a.GetProof(ctx, address, nil, number)
	if err != nil {
		return protocol.Amount{}, err
	}
	return account.Balance, nil
}

// GetTransactionCount returns an account's nonce.
func (a *ethAPI) GetTransactionCount(
	ctx context.Context, address protocol.Address, number rpc.BlockNumber,
) (protocol.Uint64, error) {
	account, err := a.GetProof(ctx, address, nil, number)
	if err != nil {
		return 0, err
	}
	return account.Nonce, nil
}

// resolveBlock treats every tag but "earliest" as the head.
func (a *ethAPI) resolveBlock(number rpc.BlockNumber) (*chain.Block, error) {
	head := a.store.head.Load()
	if resolved := resolveBlockNumber(&number, head.Number); resolved != head.Number {
		return a.store.getBlock(resolved)
	}
	return head, nil
}
