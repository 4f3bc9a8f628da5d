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
	"arbiter/internal/wire/retry"
	"arbiter/protocol"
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

// FindMajority returns the answer that more than half of the nodeCount configured nodes gave. votes has at most one
// element per URL. A node that gave none counts against every answer, so a minority decides nothing, however the
// other nodes fail. Everything that stakes a bond, seals, pauses or reports a violation uses this rule.
func FindMajority[T any](votes []Vote[T], nodeCount int, isEqual func(a, b T) bool) (majority T, exists bool) {
	for _, candidate := range votes {
		var ids []NodeID
		for _, vote := range votes {
			if isEqual(candidate.Answer, vote.Answer) {
				ids = append(ids, vote.NodeID)
			}
		}
		if IsMajority(CountDistinctNodes(ids), nodeCount) {
			return candidate.Answer, true
		}
	}
	return majority, false
}

// CheckDistinctNodes explains a missing majority if two of the votes are from one node.
func CheckDistinctNodes[T any](votes []Vote[T]) error {
	var ids []NodeID
	for _, vote := range votes {
		ids = append(ids, vote.NodeID)
	}
	if CountDistinctNodes(ids) < len(ids) {
		return errors.New("several rollup URLs reach the same node, which counts once: list each node once")
	}
	return nil
}

// IsMajority reports whether count nodes are a majority of the nodeCount configured ones.
func IsMajority(count, nodeCount int) bool { return count >= protocol.Majority(nodeCount) }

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
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan nodeResult[T])
	latest := make([]nodeResult[T], len(nodes))
	for index, node := range nodes {
		latest[index].err = fmt.Errorf("%w: %w from %s", ErrUnknown, errTimeout, node)
		go repeatQuery(ctx, index, func(ctx context.Context) ([]T, error) { return query(ctx, node) }, results)
	}
	for canStillDecide(latest, isEqual) {
		select {
		case result := <-results:
			latest[result.nodeIndex] = result
		case <-ctx.Done():
			return nil, fmt.Errorf("%w: %w", explainNoMajority(latest), ctx.Err())
		}
		if prefix := findMajorityPrefix(latest, isEqual); len(prefix) > 0 {
			return prefix, nil
		}
	}
	return nil, explainNoMajority(latest)
}

// nodeResult is the outcome of one query of one node. list is nil if err is set. A node whose err wraps errTimeout is
// still expected to answer.
type nodeResult[T any] struct {
	nodeIndex int
	nodeID    NodeID
	list      []T
	err       error
}

// repeatQuery sends each outcome of query to results, until ctx ends.
func repeatQuery[T any](
	ctx context.Context, nodeIndex int, query func(context.Context) ([]T, error), results chan<- nodeResult[T],
) {
	ctx, getNodeID := TrackNodeID(ctx)
	backoff := retry.Backoff{Min: minRequeryDelay, Max: maxRequeryDelay}
	answerAge := retry.Backoff{Min: maxAnswerAge, Max: maxAnswerAge}
	for ctx.Err() == nil {
		list, err := query(ctx)
		if err != nil {
			list = nil
		}
		select {
		case results <- nodeResult[T]{nodeIndex: nodeIndex, nodeID: getNodeID(), list: list, err: err}:
		case <-ctx.Done():
			return
		}
		if err == nil {
			answerAge.Wait(ctx)
		} else {
			backoff.Wait(ctx)
		}
	}
}

// listAnswers returns the element at index of each list that has one.
func listAnswers[T any](results []nodeResult[T], index int) (answers []Vote[T]) {
	for _, result := range results {
		if index < len(result.list) {
			answers = append(answers, Vote[T]{result.nodeID, result.list[index]})
		}
	}
	return answers
}

func findMajorityPrefix[T any](results []nodeResult[T], isEqual func(a, b T) bool) (prefix []T) {
	for {
		element, exists := FindMajority(listAnswers(results, len(prefix)), len(results), isEqual)
		if !exists {
			return prefix
		}
		prefix = append(prefix, element)
	}
}

func countErrors[T any](results []nodeResult[T], target error) (count int) {
	for _, result := range results {
		if errors.Is(result.err, target) {
			count++
		}
	}
	return count
}

// canStillDecide reports whether the nodes that have not answered could complete a majority, or establish ErrPruned.
func canStillDecide[T any](results []nodeResult[T], isEqual func(a, b T) bool) bool {
	nodeCount := len(results)
	pendingCount := countErrors(results, errTimeout)
	prunedCount := countErrors(results, ErrPruned)
	if !IsMajority(nodeCount-prunedCount, nodeCount) {
		return false
	}
	if prunedCount > 0 && !IsMajority(nodeCount-prunedCount-pendingCount, nodeCount) {
		return true
	}
	answers := listAnswers(results, 0)
	return IsMajority(pendingCount, nodeCount) || slices.ContainsFunc(answers, func(candidate Vote[T]) bool {
		possibleAnswers := slices.Concat(answers, slices.Repeat([]Vote[T]{{Answer: candidate.Answer}}, pendingCount))
		_, exists := FindMajority(possibleAnswers, nodeCount, isEqual)
		return exists
	})
}

func explainNoMajority[T any](results []nodeResult[T]) error {
	nodeCount := len(results)
	if nodeCount == 1 && results[0].err != nil {
		return results[0].err
	}
	isPruned := !IsMajority(nodeCount-countErrors(results, ErrPruned), nodeCount)
	votes := listAnswers(results, 0)
	errs := []error{
		fmt.Errorf("%w: %d of %d answered", ErrNoMajority, len(votes), nodeCount), CheckDistinctNodes(votes),
	}
	for _, result := range results {
		if errors.Is(result.err, ErrPruned) == isPruned {
			errs = append(errs, result.err)
		}
	}
	return errors.Join(errs...)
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
