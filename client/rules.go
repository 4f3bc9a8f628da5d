package client

import (
	"context"
	"fmt"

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

// GetPackedReleases is GetReleases at about a tenth of the cost. It needs rule version 5. A proof can omit the nodes
// that their parents embed, as that of eth_getProof does.
func (c *Client) GetPackedReleases(
	ctx context.Context, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.ReleaseRecord], error) {
	return callMethod(ctx, c, decodePackedReleases, "arbiter_getPackedReleases", cursor, protocol.Uint64(max(limit, 0)))
}

func decodePackedReleases(data []byte) (page protocol.Page[protocol.ReleaseRecord], err error) {
	packed, err := decodeValue[protocol.PackedReleases](data)
	if err != nil {
		return page, err
	}
	releases, err := protocol.UnpackReleases(packed.Packed, protocol.MaxBatchReleaseCount)
	if err != nil {
		return page, fmt.Errorf("%w: packed releases: %w", ErrInvalidResponse, err)
	}
	page.Items, page.Next = protocol.NumberReleases(packed.First, releases), packed.Next
	return page, nil
}

// GetRelease returns the release of a withdrawal, or nil if there is none.
func (c *Client) GetRelease(ctx context.Context, withdrawalHash protocol.Hash) (*protocol.ReleaseRecord, error) {
	return query[*protocol.ReleaseRecord](ctx, c, "arbiter_getRelease", withdrawalHash)
}
