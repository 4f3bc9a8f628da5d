package bridge

import (
	"context"
	"fmt"

	"arbiter/client"
	"arbiter/internal/wire/quorum"
	"arbiter/internal/wire/retry"
	"arbiter/protocol"
)

// readFromMajority returns a function that reads a page from all configured replicas, for items that no certificate
// proves. It returns the items on which a majority agrees. If no majority answers within majorityTimeout, the replicas
// that have answered must all agree, so that lost replicas in arbiter_urls block no payment.
func readFromMajority[T any](
	f *follower, getOwnPage client.PageFunc[T],
	getPage func(replicaClient, context.Context, protocol.Uint64, int) (protocol.Page[T], error),
) client.PageFunc[T] {
	if len(f.replicas) <= 1 {
		return getOwnPage
	}
	return func(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[T], error) {
		hasSameHead := quorum.CompareHeads(quorum.IsDeepEqual[T])
		_, results, err := quorum.Reader[replicaClient, []T]{
			Nodes: f.replicas, Timeout: majorityTimeout, RetryDelay: retry.NewConstant(pollInterval),
			Query: func(ctx context.Context, replica replicaClient) ([]T, error) {
				page, err := getPage(replica, ctx, from, limit)
				return page.Items, err
			},
		}.ReadMajority(ctx, hasSameHead, quorum.WaitForAll)
		votes, nodeCount := results.ListVotes(), len(f.replicas)
		if err != nil {
			if ctx.Err() != nil { // The other replicas have not had majorityTimeout to answer.
				return protocol.Page[T]{}, err
			} else if len(votes) == 0 {
				return getOwnPage(ctx, from, limit)
			}
			nodeCount = 2*len(votes) - 1 // A majority of that many nodes needs every vote.
			if _, isUnanimous := quorum.FindMajority(votes, nodeCount, hasSameHead); !isUnanimous {
				return protocol.Page[T]{}, fmt.Errorf("replicas disagree, and no majority decides: %w", err)
			}
		}
		return protocol.Page[T]{Items: quorum.FindMajorityPrefix(votes, nodeCount, quorum.IsDeepEqual)}, nil
	}
}
