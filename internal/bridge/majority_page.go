package bridge

import (
	"context"
	"fmt"
	"sync"

	"arbiter/client"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

// readFromMajority returns a function that reads a page from all configured replicas, because deposits and payouts have
// no certificate. It returns the items on which a majority agrees. If no majority answers within majorityTimeout, the
// replicas that have answered must all agree, so that lost replicas in arbiter_urls block no payout.
func readFromMajority[T comparable](
	f *follower, getOwnPage client.PageFunc[T],
	getPage func(replicaClient, context.Context, protocol.Uint64, int) (protocol.Page[T], error),
) client.PageFunc[T] {
	if len(f.replicas) <= 1 {
		return getOwnPage
	}
	return func(ctx context.Context, from protocol.Uint64, limit int) (protocol.Page[T], error) {
		var requests sync.WaitGroup
		defer requests.Wait()
		requestContext, cancel := context.WithTimeout(ctx, majorityTimeout)
		defer cancel()
		answers := make(chan *protocol.Page[T], len(f.replicas))
		for _, replica := range f.replicas {
			requests.Go(func() {
				var answer *protocol.Page[T]
				_ = service.WaitUntil(requestContext, pollInterval, func() error { // A nil answer stands for the error.
					page, err := getPage(replica, requestContext, from, limit)
					if err == nil {
						answer = &page
					}
					return err
				})
				answers <- answer
			})
		}
		var pages [][]T
		for range f.replicas {
			if answer := <-answers; answer != nil {
				pages = append(pages, answer.Items)
			}
			if items, isShared := findSharedPrefix(pages, protocol.Majority(len(f.replicas))); isShared {
				return protocol.Page[T]{Items: items}, nil
			}
		}
		if len(pages) == 0 {
			return getOwnPage(ctx, from, limit)
		} else if items, isShared := findSharedPrefix(pages, len(pages)); isShared {
			return protocol.Page[T]{Items: items}, nil
		}
		return protocol.Page[T]{}, fmt.Errorf("%d replicas disagree, and no majority decides", len(pages))
	}
}

// findSharedPrefix returns a prefix of at least minimumCount pages. It is empty only if that many pages are.
func findSharedPrefix[T comparable](pages [][]T, minimumCount int) (_ []T, isShared bool) {
	for _, candidate := range pages {
		length, count := len(candidate), 0
		for _, page := range pages {
			equalCount := 0
			for equalCount < min(len(candidate), len(page)) && candidate[equalCount] == page[equalCount] {
				equalCount++
			}
			if equalCount > 0 || len(candidate)+len(page) == 0 {
				length = min(length, equalCount)
				count++
			}
		}
		if count >= minimumCount {
			return candidate[:length], true
		}
	}
	return nil, false
}
