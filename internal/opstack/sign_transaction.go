package opstack

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/crypto"

	"arbiter/protocol"
)

// SignTransaction returns the signed transaction for the chain content.ChainID.
func SignTransaction(
	ctx context.Context, signer protocol.DigestSigner, content *types.DynamicFeeTx,
) (*types.Transaction, error) {
	scheme := types.LatestSignerForChainID(content.ChainID)
	transaction := types.NewTx(content)
	signature, err := signer.SignDigestContext(ctx, scheme.Hash(transaction))
	if err != nil {
		return nil, fmt.Errorf("sign the transaction with nonce %d: %w", content.Nonce, err)
	}
	signature[crypto.RecoveryIDOffset] %= 27 // A typed transaction holds the recovery ID, 0 or 1.
	return transaction.WithSignature(scheme, signature[:])
}
