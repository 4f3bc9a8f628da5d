package opstack

import (
	"context"
	"crypto/rand"
	"errors"
	"slices"

	"arbiter/protocol"
)

// nonceSearchDepth is the number of blocks that FindTransaction reads. Ethereum finalizes 32 at once.
const nonceSearchDepth = 128

// ErrNonceTaken means that a transaction was not included and cannot be.
var ErrNonceTaken = errors.New("another transaction of the key has used the nonce")

// CallFunc makes one JSON-RPC call to an L1 or L2 node.
type CallFunc func(ctx context.Context, result any, method string, arguments ...any) error

// AppendRandomSuffix adds bytes to calldata that ABI decoding ignores. Without them, two processes that make the same
// call with one key and nonce sign the same transaction, and each takes it for its own.
func AppendRandomSuffix(calldata []byte) []byte {
	var suffix [8]byte
	rand.Read(suffix[:])
	return slices.Concat(calldata, suffix[:])
}

// FindTransaction returns the hash of sender's transaction with nonce in the last blocks up to blockTag, or zero.
// Only another hash proves that a transaction has lost its nonce: a node that lags has no receipt either.
func FindTransaction(
	ctx context.Context, call CallFunc, blockTag string, sender protocol.Address, nonce uint64,
) (protocol.Hash, error) {
	var count protocol.Uint64
	if err := call(ctx, &count, "eth_getTransactionCount", sender, blockTag); err != nil || uint64(count) <= nonce {
		return protocol.Hash{}, err
	}
	var number any = blockTag
	for range nonceSearchDepth {
		var block struct {
			Number       protocol.Uint64
			Transactions []struct {
				Hash  protocol.Hash
				From  protocol.Address
				Nonce protocol.Uint64
			}
		}
		if err := call(ctx, &block, "eth_getBlockByNumber", number, true); err != nil {
			return protocol.Hash{}, err
		}
		for _, transaction := range block.Transactions {
			if transaction.From == sender && uint64(transaction.Nonce) == nonce {
				return transaction.Hash, nil
			}
		}
		if block.Number == 0 {
			break
		}
		number = block.Number - 1
	}
	return protocol.Hash{}, nil
}
