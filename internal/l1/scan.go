package l1

import (
	"context"
	"errors"
	"iter"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum"
	"github.com/ethereum/go-ethereum/rpc"

	"arbiter/internal/wire/retry"
)

const (
	// pageSizeHoldCount is the number of pages after a rejection for which the page size does not grow.
	pageSizeHoldCount = 32
	// maxRejectionRetries covers a load balancer that has passed a request to a node that lags.
	maxRejectionRetries = 3
	// maxOutageDuration is the time for which a scan repeats a read that the node does not answer.
	maxOutageDuration = 2 * time.Minute
)

// errIncompletePage means that the node's answer lacks an item which it must have.
var errIncompletePage = errors.New("the L1 node's answer is incomplete")

// page holds the items in a range of indexes, the newest first.
type page[T any] struct {
	indexRange
	items []T
}

// pageReader returns all items in a non-empty range of indexes, the newest first.
type pageReader[T any] func(ctx context.Context, indexes indexRange) ([]T, error)

// scanner reads a list on L1 from its newest item to its oldest, in the largest pages that the node accepts. Every
// scan of L1 uses it. It is not safe for concurrent use. journal/l1-scans.md has the alternatives.
type scanner[T any] struct {
	pageSize, maxPageSize uint64
	// holdCount is the number of pages after which pageSize doubles again.
	holdCount int
}

// readPage returns the newest page of a non-empty range. Each failure halves the page size, because nodes have no
// common error for a request that is too large. It repeats a rejected read while that size can shrink.
func (s *scanner[T]) readPage(ctx context.Context, unread indexRange, read pageReader[T]) (page[T], error) {
	for {
		size := min(s.pageSize, unread.End-unread.Start)
		indexes := indexRange{unread.End - size, unread.End}
		items, err := read(WithQuotaWait(ctx), indexes)
		if err == nil {
			if s.holdCount > 0 {
				s.holdCount--
			} else {
				s.pageSize = min(2*s.pageSize, s.maxPageSize)
			}
			return page[T]{indexes, items}, nil
		}
		s.pageSize = max(size/2, 1)
		if !isRejection(err) || size == 1 {
			return page[T]{}, err
		}
		s.holdCount = pageSizeHoldCount
	}
}

// readPages yields the pages of a range, each of which it reads with retryRead. An error ends the sequence.
func (s *scanner[T]) readPages(
	ctx context.Context, client *Client, unread indexRange, read pageReader[T],
) iter.Seq2[page[T], error] {
	return func(yield func(page[T], error) bool) {
		for !unread.isEmpty() {
			next, err := retryRead(ctx, client, func(ctx context.Context) (page[T], error) {
				return s.readPage(ctx, unread, read)
			})
			if !yield(next, err) || err != nil {
				return
			}
			unread.End = next.Start
		}
	}
}

// retryRead repeats one read of a scan through a request quota, an outage and a few rejections, so that none of them
// costs the scan its progress.
func retryRead[T any](ctx context.Context, client *Client, read func(context.Context) (T, error)) (T, error) {
	backoff := retry.Backoff{Min: client.transport.retryDelay, Max: client.transport.getMaxRetryDelay()}
	deadline := time.Now().Add(maxOutageDuration)
	for rejectionCount := 0; ; {
		result, err := read(WithQuotaWait(ctx))
		if isRejection(err) {
			rejectionCount++
		}
		if err == nil || rejectionCount > maxRejectionRetries || time.Now().After(deadline) || !backoff.Wait(ctx) {
			return result, err
		}
	}
}

// isRejection reports whether the node works, but has not served this request.
func isRejection(err error) bool {
	if failure, isHTTPError := errors.AsType[rpc.HTTPError](err); isHTTPError {
		return failure.StatusCode < http.StatusInternalServerError && failure.StatusCode != http.StatusTooManyRequests
	}
	if failure, isRPCError := errors.AsType[rpc.Error](err); isRPCError {
		return !rateLimitPattern.MatchString(failure.Error())
	}
	return errors.Is(err, ErrNotDeployed) || errors.Is(err, ethereum.NotFound) || errors.Is(err, errIncompletePage)
}
