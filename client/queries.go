package client

import (
	"context"
	"fmt"

	"arbiter/protocol"
)

// All queries in this file are linearizable, except GetStatus and GetConfig. A paged query starts at cursor 0 and
// continues at Page.Next; for a numbered list the cursor is the first number. A limit of 0 selects the largest page.

// GetConfig returns the genesis and the current certificate signers.
func (c *Client) GetConfig(ctx context.Context) (protocol.Config, error) {
	return query[protocol.Config](ctx, c, "arbiter_getConfig")
}

// GetStatus returns the local view of the replica in use. Use SingleAttempt to select one.
func (c *Client) GetStatus(ctx context.Context) (protocol.Status, error) {
	return query[protocol.Status](ctx, c, "arbiter_getStatus")
}

// GetSummary returns the replicated counters.
func (c *Client) GetSummary(ctx context.Context) (protocol.Summary, error) {
	return query[protocol.Summary](ctx, c, "arbiter_getSummary")
}

// GetLedger returns the totals of all funds.
func (c *Client) GetLedger(ctx context.Context) (protocol.Ledger, error) {
	return query[protocol.Ledger](ctx, c, "arbiter_getLedger")
}

// GetEpoch returns the state of an epoch.
func (c *Client) GetEpoch(ctx context.Context, epoch protocol.Uint64) (protocol.Epoch, error) {
	return callMethod(ctx, c, func(data []byte) (protocol.Epoch, error) {
		return c.decodeEpoch(data, epoch)
	}, "arbiter_getEpoch", epoch)
}

// decodeEpoch checks that a result describes the expected epoch, and has a root exactly if it is resolved.
func (c *Client) decodeEpoch(data []byte, expected protocol.Uint64) (protocol.Epoch, error) {
	epoch, err := decodeValue[protocol.Epoch](data)
	isResolved := epoch.State == protocol.EpochResolved
	switch {
	case err != nil:
	case epoch.Epoch != expected:
		err = fmt.Errorf("%w: result has epoch %d, expected %d", ErrInvalidResponse, epoch.Epoch, expected)
	case isResolved != (epoch.Root != nil),
		isResolved && epoch.L2BlockNumber != c.domain.Load().EpochEndBlock(expected):
		err = fmt.Errorf("%w: the root or l2BlockNumber of epoch %d contradicts its state %q",
			ErrInvalidResponse, expected, epoch.State)
	}
	return epoch, err
}

// GetEpochs returns consecutive epochs up to the last sealed one. The cursor is an epoch.
func (c *Client) GetEpochs(
	ctx context.Context, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Epoch], error) {
	return query[protocol.Page[protocol.Epoch]](ctx, c, "arbiter_getEpochs", cursor, encodeLimit(limit))
}

// GetRootForBlock returns the epoch that covers an L2 block. Its root has no certificate.
func (c *Client) GetRootForBlock(ctx context.Context, block protocol.Uint64) (protocol.Epoch, error) {
	return callMethod(ctx, c, func(data []byte) (protocol.Epoch, error) {
		return c.decodeEpoch(data, c.domain.Load().EpochOfBlock(block))
	}, "arbiter_getRootForBlock", block)
}

// GetClaim returns a claim, or nil if it is unknown.
func (c *Client) GetClaim(ctx context.Context, id protocol.Hash) (*protocol.Claim, error) {
	return query[*protocol.Claim](ctx, c, "arbiter_getClaim", id)
}

// GetClaims returns the pending claims.
func (c *Client) GetClaims(
	ctx context.Context, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Claim], error) {
	return query[protocol.Page[protocol.Claim]](ctx, c, "arbiter_getClaims", cursor, encodeLimit(limit))
}

// GetChildClaims returns the pending children of a claim.
func (c *Client) GetChildClaims(
	ctx context.Context, parent protocol.Hash, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Claim], error) {
	return query[protocol.Page[protocol.Claim]](ctx, c, "arbiter_getClaims", cursor, encodeLimit(limit), parent)
}

// GetBackers returns the backers of a pending claim.
func (c *Client) GetBackers(
	ctx context.Context, claimID protocol.Hash, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Address], error) {
	return query[protocol.Page[protocol.Address]](ctx, c, "arbiter_getBackers", claimID, cursor, encodeLimit(limit))
}

// GetCheckpoints returns the checkpoints of a claim, or nil if they are not stored.
func (c *Client) GetCheckpoints(ctx context.Context, claimID protocol.Hash) ([]protocol.Hash, error) {
	return query[[]protocol.Hash](ctx, c, "arbiter_getCheckpoints", claimID)
}

// GetDivergences compares at most protocol.MaxTargets claims with the reference claim.
func (c *Client) GetDivergences(
	ctx context.Context, reference protocol.Hash, claimIDs []protocol.Hash,
) ([]protocol.Divergence, error) {
	return query[[]protocol.Divergence](
		ctx,
		c,
		"arbiter_getDivergences",
		reference,
		append([]protocol.Hash{}, claimIDs...),
	)
}

// GetTournament summarizes the pending children of a claim, or returns nil if the claim cannot have any.
func (c *Client) GetTournament(ctx context.Context, parent protocol.Hash) (*protocol.Tournament, error) {
	return query[*protocol.Tournament](ctx, c, "arbiter_getTournament", parent)
}

// GetTournaments returns the tournaments that have a pending claim.
func (c *Client) GetTournaments(
	ctx context.Context, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Tournament], error) {
	return query[protocol.Page[protocol.Tournament]](ctx, c, "arbiter_getTournaments", cursor, encodeLimit(limit))
}

// GetAccount returns the state of an identity.
func (c *Client) GetAccount(ctx context.Context, address protocol.Address) (protocol.Account, error) {
	return query[protocol.Account](ctx, c, "arbiter_getAccount", address)
}

// GetAccounts returns the known identities.
func (c *Client) GetAccounts(
	ctx context.Context, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Account], error) {
	return query[protocol.Page[protocol.Account]](ctx, c, "arbiter_getAccounts", cursor, encodeLimit(limit))
}

// GetDeposits returns the accepted deposits.
func (c *Client) GetDeposits(
	ctx context.Context, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.DepositRecord], error) {
	return query[protocol.Page[protocol.DepositRecord]](ctx, c, "arbiter_getDeposits", cursor, encodeLimit(limit))
}

// GetPayouts returns the payouts.
func (c *Client) GetPayouts(
	ctx context.Context, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Payout], error) {
	return query[protocol.Page[protocol.Payout]](ctx, c, "arbiter_getPayouts", cursor, encodeLimit(limit))
}

// GetEliminations returns the eliminations.
func (c *Client) GetEliminations(
	ctx context.Context, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Elimination], error) {
	return query[protocol.Page[protocol.Elimination]](ctx, c, "arbiter_getEliminations", cursor, encodeLimit(limit))
}

// GetEvidence returns the evidence of an elimination, or nil if no elimination has that number.
func (c *Client) GetEvidence(ctx context.Context, number protocol.Uint64) (*protocol.Evidence, error) {
	return query[*protocol.Evidence](ctx, c, "arbiter_getEvidence", number)
}

// GetSubmission returns the result of an accepted submission, or nil if there is none.
func (c *Client) GetSubmission(ctx context.Context, id protocol.Hash) (*protocol.Result, error) {
	return query[*protocol.Result](ctx, c, "arbiter_getSubmission", id)
}

// GetSubmissions returns the results of accepted submissions. The cursor is a Result.Sequence.
func (c *Client) GetSubmissions(
	ctx context.Context, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Result], error) {
	return query[protocol.Page[protocol.Result]](ctx, c, "arbiter_getSubmissions", cursor, encodeLimit(limit))
}

// GetEvents returns the retained events. The cursor is an event number.
func (c *Client) GetEvents(
	ctx context.Context, cursor protocol.Uint64, limit int,
) (protocol.Page[protocol.Event], error) {
	return query[protocol.Page[protocol.Event]](ctx, c, "arbiter_getEvents", cursor, encodeLimit(limit))
}
