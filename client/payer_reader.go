package client

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/wire/quorum"
	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

// certificateHedgeDelay separates the requests of one read for a certificate, each of which makes every voter sign.
const certificateHedgeDelay = 50 * time.Millisecond

// CertifyStatement returns the signatures of a majority of signers for a statement that is true now. They are not
// verified. PayerReader verifies them.
func (c *Client) CertifyStatement(
	ctx context.Context, statement protocol.Statement, signers []protocol.Address,
) ([]protocol.BatchSignature, error) {
	return query[[]protocol.BatchSignature](ctx, c, "arbiter_certifyStatement", statement, signers)
}

// PayerReplica is the part of Client with which a payer reads one replica.
type PayerReplica interface {
	SummaryReader
	ReleaseLister
	GetDeposits(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.DepositRecord], error)
	GetPayouts(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[protocol.Payout], error)
	CertifyStatement(
		ctx context.Context, statement protocol.Statement, signers []protocol.Address,
	) ([]protocol.BatchSignature, error)
}

// PayerReader reads what no root proves. Each result has a certificate that was signed during the call, and any one
// replica can supply that. A cluster below rule version 5 signs none, so there a majority of Replicas must agree.
// Otherwise the error wraps quorum.ErrNoMajority. A page has no Next, and is empty only if a majority has no item.
type PayerReader[R PayerReplica] struct {
	Domain *protocol.Domain
	// Signers are the pinned ones.
	Signers []protocol.Address
	// Replicas has a result of Client.SingleAttempt for each endpoint.
	Replicas []R
}

// GetDeposits is Client.GetDeposits.
func (r PayerReader[R]) GetDeposits(
	ctx context.Context, from protocol.Uint64, limit int,
) (protocol.Page[protocol.DepositRecord], error) {
	return readConfirmedPage(ctx, r, from, limit, protocol.DescribeDeposits,
		func(replica R, _ protocol.Summary) PageFunc[protocol.DepositRecord] { return replica.GetDeposits })
}

// GetPayouts is Client.GetPayouts.
func (r PayerReader[R]) GetPayouts(
	ctx context.Context, from protocol.Uint64, limit int,
) (protocol.Page[protocol.Payout], error) {
	return readConfirmedPage(ctx, r, from, limit, protocol.DescribePayouts,
		func(replica R, _ protocol.Summary) PageFunc[protocol.Payout] { return replica.GetPayouts })
}

// GetReleases returns listed releases, whose proofs it does not verify.
func (r PayerReader[R]) GetReleases(
	ctx context.Context, from protocol.Uint64, limit int,
) (protocol.Page[protocol.ReleaseRecord], error) {
	page, err := readConfirmedPage(ctx, r, from, limit, protocol.DescribeReleases,
		func(replica R, summary protocol.Summary) PageFunc[protocol.ReleaseRecord] {
			return SelectReleasePages(replica, summary.RuleVersion)
		})
	for index := range page.Items { // The statement has only the first number.
		page.Items[index].Number = from + protocol.Uint64(index)
	}
	return page, err
}

// ReadPaymentControl returns the bridge state under which a payer may pay or end a hold now. That is the state of a
// majority, if isMajority is set, and otherwise has every pause and denial that a replica reports. An unpaused state
// also needs a certificate if wasPaused is set, or if there is no majority. With an error, the state is paused.
func (r PayerReader[R]) ReadPaymentControl(
	ctx context.Context, wasPaused bool,
) (control protocol.BridgeState, isMajority bool, err error) {
	summary, isMajority := ReadMajorityControl(ctx, r.Replicas)
	if summary.Bridge.Paused || (isMajority && !wasPaused) {
		return summary.Bridge, isMajority, nil
	}
	certified, err := r.GetControl(ctx)
	certified.Paused = certified.Paused || err != nil
	return summary.Bridge.Merge(certified), isMajority, err
}

// GetControl returns the current bridge state. Only the end of a pause may wait for it: a payer takes a pause or a
// denial from ReadMajorityControl.
func (r PayerReader[R]) GetControl(ctx context.Context) (protocol.BridgeState, error) {
	type page = protocol.Page[protocol.BridgeState]
	result, err := readConfirmedPage(ctx, r, 0, 1,
		func(_ protocol.Uint64, states []protocol.BridgeState) protocol.Statement {
			return protocol.DescribeBridge(states[0])
		},
		func(_ R, summary protocol.Summary) PageFunc[protocol.BridgeState] {
			return func(context.Context, protocol.Uint64, int) (page, error) {
				return page{Items: []protocol.BridgeState{summary.Bridge}}, nil
			}
		})
	if err != nil {
		return protocol.BridgeState{}, err
	}
	return result.Items[0], nil
}

// replicaPage is one replica's answer. Without a certificate it is a vote, which from rule version 5 is empty.
type replicaPage[T any] struct {
	items       []T
	isCertified bool
}

// readConfirmedPage returns the first certified page, or the items on which a majority votes alike.
func readConfirmedPage[R PayerReplica, T any](
	ctx context.Context, r PayerReader[R], from protocol.Uint64, limit int,
	describe func(protocol.Uint64, []T) protocol.Statement, selectPages func(R, protocol.Summary) PageFunc[T],
) (protocol.Page[T], error) {
	readPage := func(ctx context.Context, index int) (replicaPage[T], error) {
		replica := r.Replicas[index]
		summary, err := replica.GetSummary(ctx)
		if err != nil {
			return replicaPage[T]{}, err
		}
		// A certified page of releases must be a packed one, because the statement covers only that encoding.
		summary.RuleVersion = max(summary.RuleVersion, r.Domain.RuleVersion)
		isVote := summary.RuleVersion < protocol.RuleVersion5
		if !isVote {
			err = sleepFor(ctx, time.Duration(index)*certificateHedgeDelay)
		}
		if err != nil {
			return replicaPage[T]{}, err
		}
		page, err := selectPages(replica, summary)(ctx, from, limit)
		if err == nil && len(page.Items) > limit {
			err = fmt.Errorf("%w: the page at number %d has %d items, limit %d",
				ErrInvalidResponse, from, len(page.Items), limit)
		}
		if err != nil || isVote || len(page.Items) == 0 {
			return replicaPage[T]{items: page.Items}, err
		}
		return replicaPage[T]{page.Items, true}, r.certifyStatement(ctx, replica, describe(from, page.Items))
	}
	indices := make([]int, len(r.Replicas))
	for index := range indices {
		indices[index] = index
	}
	results := quorum.Reader[int, replicaPage[T]]{
		Nodes: indices, Query: readPage, Timeout: majorityTimeout, RetryDelay: retry.NewConstant(paymentPollInterval),
	}.Collect(ctx, func(results quorum.Results[replicaPage[T]]) bool {
		_, isConfirmed := selectConfirmed(results)
		return isConfirmed
	})
	items, isConfirmed := selectConfirmed(results)
	if !isConfirmed {
		faults := results.ListFaults(quorum.IsDeepEqual)
		return protocol.Page[T]{}, errors.Join(
			fmt.Errorf("no replica has sent a certificate of the pinned signers, and %w", quorum.ErrNoMajority),
			errors.Join(faults...), ctx.Err())
	}
	return protocol.Page[T]{Items: items}, nil
}

func selectConfirmed[T any](results quorum.Results[replicaPage[T]]) (items []T, exists bool) {
	var votes []quorum.Vote[[]T]
	for _, vote := range results.ListVotes() {
		if vote.Answer.isCertified {
			return vote.Answer.items, true
		}
		votes = append(votes, quorum.Vote[[]T]{NodeID: vote.NodeID, Answer: vote.Answer.items})
	}
	_, exists = quorum.FindMajority(votes, len(results), quorum.CompareHeads(quorum.IsDeepEqual[T]))
	return quorum.FindMajorityPrefix(votes, len(results), quorum.IsDeepEqual), exists
}

// certifyStatement returns nil if a majority of the pinned signers signs statement with a new nonce.
func (r PayerReader[R]) certifyStatement(ctx context.Context, replica R, statement protocol.Statement) error {
	_, _ = rand.Read(statement.Nonce[:]) // It never fails.
	signatures, err := replica.CertifyStatement(ctx, statement, r.Signers)
	if err != nil {
		return err
	} else if err := r.Domain.VerifyStatement(statement, signatures, r.Signers); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalidResponse, err)
	}
	return nil
}
