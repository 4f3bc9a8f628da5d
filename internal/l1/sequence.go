package l1

import (
	"context"
	"fmt"
	"math/big"

	"github.com/ethereum/go-ethereum/core/types"
)

// Sequence sends calls that the caller has derived from the L1 state, with consecutive nonces. A transaction of the key
// that this state lacks, such as one of an interrupted run, has one of those nonces. So only one of the two can act.
type Sequence struct {
	// Block includes every transaction of the key before the next one. Read the state after it.
	Block *big.Int

	wallet *Wallet
	nonce  uint64
}

// StartSequence waits until the key has no pending transaction, or a stuck one, which the first call then replaces.
func (w *Wallet) StartSequence(ctx context.Context) (*Sequence, error) {
	return w.waitForNonce(ctx, false)
}

// Send is Wallet.Send, but its error wraps ErrNonceTaken if the key has sent another transaction since Block.
func (s *Sequence) Send(ctx context.Context, call Call) (*types.Receipt, error) {
	receipt, err := s.wallet.sendWithNonce(ctx, call, s.nonce)
	if err == nil {
		s.nonce++
		s.Block = receipt.BlockNumber
	}
	return receipt, err
}

// Resend is Send with the nonce of an UnconfirmedError, so at most one of the two calls is made. The error wraps
// ErrNonceTaken if a block has another transaction with that nonce.
func (w *Wallet) Resend(ctx context.Context, call Call, nonce uint64) (*types.Receipt, error) {
	next, err := w.client.NonceAt(ctx, w.Address(), nil)
	if err != nil {
		return nil, err
	}
	if nonce > next {
		return nil, fmt.Errorf("the nonce is %d, expected at most %d for %s", nonce, next, w.Address())
	}
	return w.sendWithNonce(ctx, call, nonce)
}
