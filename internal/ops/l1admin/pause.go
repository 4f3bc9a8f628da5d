package l1admin

import (
	"context"
	"errors"
	"math/big"

	"arbiter/internal/l1"
	"arbiter/protocol"
)

// ControlResult is the outcome of a pause or of its end. Exactly one of Block, RemainingCall and Call is set.
type ControlResult struct {
	// Block is the L1 block in which the portal already had the requested state.
	Block *big.Int
	// StaleHeadError, beside Block, means that the portal's current state can differ.
	StaleHeadError error
	// RemainingCall needs another key than that of Wallet.
	RemainingCall *l1.AuthorizedCall
	// Call has been included with TransactionHash.
	Call            l1.Call
	TransactionHash protocol.Hash
}

// PausePortal succeeds only if the portal reports that it is paused.
func (s *Session) PausePortal(ctx context.Context, note string) (result ControlResult, _ error) {
	// A node that lags can still broadcast a pause.
	contracts, err := s.Client.FindContracts(ctx, s.Domain, s.Portal)
	if err != nil {
		return result, err
	}
	route, routeError := contracts.FindPauseRoute(ctx, s.Wallet)
	head, headError := s.Client.GetHead(ctx)
	isPaused, pausedError := contracts.IsPaused(ctx)
	if err := errors.Join(routeError, headError, pausedError); err != nil {
		return result, err
	}
	if isPaused && route.IsExhausted(head) {
		return ControlResult{Block: head.Number, StaleHeadError: l1.CheckHeadAge(head)}, nil
	}
	if _, err := route.Simulate(ctx); errors.Is(err, l1.ErrPauseIneffective) {
		return result, err
	}
	call, err := route.NewCall(ctx, note)
	if err != nil {
		return result, err
	}
	receipt, err := s.Wallet.Send(ctx, call)
	if err != nil {
		return result, err
	}
	return ControlResult{Call: call, TransactionHash: receipt.TxHash}, contracts.CheckPaused(ctx, receipt, true)
}
