package opstack

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"

	"arbiter/internal/wire/priority"
	"arbiter/internal/wire/quorum"
	"arbiter/internal/wire/retry"
)

// The delay before QueryMajorityList repeats the query of a node that failed doubles within these bounds.
const (
	minRequeryDelay = 5 * time.Millisecond
	maxRequeryDelay = 200 * time.Millisecond
)

// maxAnswerAge is the time after which an undecided query asks a node again, which may have been repaired meanwhile.
const maxAnswerAge = 5 * time.Second

// ErrNoMajority is the ErrUnknown of rollup nodes of which no majority gave the same answer.
var ErrNoMajority = fmt.Errorf("%w: no majority of the rollup nodes agrees", ErrUnknown)

// FindMajority is quorum.FindMajority. Everything that stakes a bond, seals, pauses or reports a violation uses it.
func FindMajority[T any](votes []Vote[T], nodeCount int, isEqual func(a, b T) bool) (majority T, exists bool) {
	return quorum.FindMajority(votes, nodeCount, isEqual)
}

// CheckDistinctNodes explains a missing majority if two of the votes are from one node.
func CheckDistinctNodes[T any](votes []Vote[T]) error { return quorum.CheckDistinctNodes(votes) }

// IsMajority reports whether count nodes are a majority of the nodeCount configured ones.
func IsMajority(count, nodeCount int) bool { return quorum.IsMajority(count, nodeCount) }

// IsEqual is the isEqual argument for comparable answers.
func IsEqual[T comparable](a, b T) bool { return a == b }

// QueryMajority is QueryMajorityList for a query with one comparable result.
func QueryMajority[T comparable](
	ctx context.Context, c *Client, query func(context.Context, *Node) (T, error),
) (T, error) {
	return QueryMajorityOf(ctx, c.nodes, query)
}

// QueryMajorityOf is QueryMajority for a caller that holds the distinct configured nodes itself.
func QueryMajorityOf[N fmt.Stringer, T comparable](
	ctx context.Context, nodes []N, query func(context.Context, N) (T, error),
) (result T, err error) {
	results, err := queryMajorityList(ctx, nodes, IsEqual, func(ctx context.Context, node N) ([]T, error) {
		result, err := query(ctx, node)
		return []T{result}, err
	})
	if err != nil {
		return result, err
	}
	return results[0], nil
}

// QueryMajorityList calls query on all nodes of c concurrently. query returns a non-empty list, whose length may differ
// between nodes. As soon as the first element has a majority, it returns the longest prefix whose elements each have
// one, and cancels the other calls without waiting for them.
//
// While a slow node could still complete a majority, the nodes that failed are queried again, so the slow one delays
// nothing. The error wraps ErrUnknown, and ErrPruned only if the nodes that have not pruned the data are no majority.
func QueryMajorityList[T any](
	ctx context.Context, c *Client, isEqual func(a, b T) bool, query func(context.Context, *Node) ([]T, error),
) ([]T, error) {
	return queryMajorityList(ctx, c.nodes, isEqual, query)
}

func queryMajorityList[N fmt.Stringer, T any](
	ctx context.Context, nodes []N, isEqual func(a, b T) bool, query func(context.Context, N) ([]T, error),
) ([]T, error) {
	hasSameHead := quorum.CompareHeads(isEqual)
	results := quorum.Reader[N, []T]{
		Nodes: nodes, Query: query,
		RetryDelay: retry.Backoff{Min: minRequeryDelay, Max: maxRequeryDelay}, MaxAnswerAge: maxAnswerAge,
		IsPending: func(err error) bool { return errors.Is(err, errTimeout) },
	}.Collect(ctx, func(results quorum.Results[[]T]) bool {
		_, hasMajority := results.FindMajority(hasSameHead)
		isPruned, mayBePruned := checkPruned(results)
		return hasMajority || isPruned || (!mayBePruned && !results.CanReachMajority(hasSameHead))
	})
	if prefix := quorum.FindMajorityPrefix(results.ListVotes(), len(nodes), isEqual); len(prefix) > 0 {
		return prefix, nil
	}
	if len(nodes) == 1 && results[0].Err != nil {
		if ctx.Err() != nil {
			return nil, fmt.Errorf("%w: %w: %w", ErrUnknown, results[0].Err, ctx.Err())
		}
		return nil, results[0].Err
	}
	isPruned, _ := checkPruned(results)
	faults := slices.DeleteFunc(results.ListFaults(hasSameHead), func(err error) bool {
		return errors.Is(err, ErrPruned) != isPruned
	})
	return nil, errors.Join(ErrNoMajority, CheckDistinctNodes(results.ListVotes()), errors.Join(faults...), ctx.Err())
}

// checkPruned reports whether no majority retains the data, and whether the pending nodes could still establish that.
func checkPruned[T any](results quorum.Results[T]) (isPruned, mayBePruned bool) {
	retainingCount := len(results)
	for _, result := range results {
		if errors.Is(result.Err, ErrPruned) {
			retainingCount--
		}
	}
	return !IsMajority(retainingCount, len(results)),
		retainingCount < len(results) && !IsMajority(retainingCount-results.CountPending(), len(results))
}

// RemoveDuplicateURLs keeps the first URL of each endpoint, so that no node votes twice. Two host names or ports of
// one node remain, and only its NodeID reveals them.
func RemoveDuplicateURLs(urls []string) []string {
	seen := map[string]bool{}
	return slices.DeleteFunc(slices.Clone(urls), func(rawURL string) bool {
		endpoint := normalizeURL(rawURL)
		isDuplicate := seen[endpoint]
		seen[endpoint] = true
		return isDuplicate
	})
}

// normalizeURL returns the host, port, path and query of rawURL, each in one spelling.
func normalizeURL(rawURL string) string {
	parsed, err := url.Parse(rawURL)
	if err != nil {
		return rawURL
	}
	host := strings.TrimSuffix(strings.ToLower(parsed.Hostname()), ".")
	if host == "localhost" || host == "::1" {
		host = "127.0.0.1"
	}
	port := parsed.Port()
	if port == "" {
		port = map[string]string{"http": "80", "ws": "80", "https": "443", "wss": "443"}[parsed.Scheme]
	}
	_, path := priority.SplitPath(parsed.Path)
	return fmt.Sprintf("%s:%s%s?%s", host, port, strings.TrimRight(path, "/"), parsed.RawQuery)
}
