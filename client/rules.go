package client

import (
	"context"

	"arbiter/protocol"
)

// These queries are linearizable.

// GetGovernance returns the accepted governance actions. The cursor is an action number.
func (c *Client) GetGovernance(
	ctx context.Context, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.GovernanceRecord], error) {
	return query[protocol.Page[protocol.GovernanceRecord]](ctx, c, "arbiter_getGovernance", cursor, encodeLimit(limit))
}

// GetReleases returns the outbox of withdrawals: see VerifyRelease. The cursor is a release number.
func (c *Client) GetReleases(
	ctx context.Context, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.ReleaseRecord], error) {
	return query[protocol.Page[protocol.ReleaseRecord]](ctx, c, "arbiter_getReleases", cursor, encodeLimit(limit))
}

// GetRelease returns the release of a withdrawal, or nil if there is none.
func (c *Client) GetRelease(ctx context.Context, withdrawalHash protocol.Hash) (*protocol.ReleaseRecord, error) {
	return query[*protocol.ReleaseRecord](ctx, c, "arbiter_getRelease", withdrawalHash)
}
