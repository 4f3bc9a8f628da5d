package client

import (
	"context"

	"arbiter/protocol"
)

// GetSignerChanges returns the history of the signer set as the replica in use knows it, oldest first. The result is
// not verified.
func (c *Client) GetSignerChanges(ctx context.Context) ([]protocol.SignerChange, error) {
	return query[[]protocol.SignerChange](ctx, c, "arbiter_getSignerChanges")
}

// GetPayoutCertificate returns the certificate with which the vault credits the payouts up to payoutCount, or nil if
// there are fewer payouts or the deployment has no vault. The result is not verified.
func (c *Client) GetPayoutCertificate(
	ctx context.Context, payoutCount protocol.Uint64,
) (*protocol.PayoutCertificate, error) {
	return query[*protocol.PayoutCertificate](ctx, c, "arbiter_getPayoutCertificate", payoutCount)
}

// GetTransitions returns the certificates with which the root relay accepts the roots from firstEpoch on. There are at
// most limit and protocol.MaxTransitionCount, and none only if firstEpoch is unresolved. The result is not verified.
func (c *Client) GetTransitions(
	ctx context.Context, firstEpoch protocol.Uint64, limit int,
) ([]protocol.Transition, error) {
	return query[[]protocol.Transition](ctx, c, "arbiter_getTransitions", firstEpoch, encodeLimit(limit))
}

// GetL1Status returns what the replica in use has last read from L1, or nil if it knows no portal.
func (c *Client) GetL1Status(ctx context.Context) (*protocol.L1Status, error) {
	return query[*protocol.L1Status](ctx, c, "arbiter_getL1Status")
}
