package bridge

import (
	"context"
	"errors"

	"arbiter/protocol"
)

// maxPaymentLookups limits one call of bridge_getPayments.
const maxPaymentLookups = 128

// GetPayments implements bridge_getPayments. It returns the release number of each withdrawal that the bridge has paid,
// and nil for any other.
func (r *rpcService) GetPayments(ctx context.Context, withdrawalHashes []protocol.Hash) ([]*protocol.Uint64, error) {
	if count := len(withdrawalHashes); count > maxPaymentLookups {
		return nil, newRPCError(
			protocol.Errorf(protocol.ReasonMalformed, "the list has %d hashes, limit %d", count, maxPaymentLookups))
	}
	if err := r.waitUntilCaughtUp(ctx, r.follower.releasePoller); err != nil {
		return nil, err
	}
	numbers := make([]*protocol.Uint64, len(withdrawalHashes))
	for index, hash := range withdrawalHashes {
		release, err := r.follower.store.findRelease(hash)
		if err != nil && !errors.Is(err, ErrCreditHeld) {
			return nil, newRPCError(err)
		}
		if release != nil {
			numbers[index] = &release.Number
		}
	}
	return numbers, nil
}
