// Package quorum sends one query to all configured nodes, of which a minority may be faulty, and counts the answers.
package quorum

import (
	"context"
	"errors"
	"fmt"
	"time"

	"arbiter/internal/wire/retry"
)

// ErrNoMajority means that no majority of the configured nodes gave the same answer.
var ErrNoMajority = errors.New("no majority agrees")

// Policy is the behavior of Reader.ReadMajority without a majority.
type Policy int

const (
	// FailEarly fails as soon as the pending nodes cannot complete a majority.
	FailEarly Policy = iota
	// WaitForAll fails only once no node is pending, or at the timeout. It is for a caller that then falls back on the
	// answers of a minority, and must miss none.
	WaitForAll
)

// Reader describes one query. Nodes and Query are required.
type Reader[N, T any] struct {
	// Nodes are named in errors by their String method, or else by their position.
	Nodes []N
	// Query runs concurrently for all nodes. Its context ends when the read returns, which does not wait for it.
	Query func(context.Context, N) (T, error)
	// Timeout, if set, ends the wait for pending nodes.
	Timeout time.Duration
	// RetryDelay, if set, precedes the repetition of a failed query.
	RetryDelay retry.Backoff
	// IsPending selects the errors after which the read waits for that repetition. It defaults to all errors.
	IsPending func(error) bool
	// MaxAnswerAge, if set, is the time after which an undecided read asks again, because a node may be repaired.
	MaxAnswerAge time.Duration
}

// ReadMajority returns as soon as a majority of the nodes agrees. Otherwise its error wraps ErrNoMajority and the
// result of Results.ListFaults.
func (r Reader[N, T]) ReadMajority(
	ctx context.Context, isEqual func(a, b T) bool, onNoMajority Policy,
) (T, Results[T], error) {
	results := r.Collect(ctx, func(results Results[T]) bool {
		_, exists := results.FindMajority(isEqual)
		return exists || (onNoMajority == FailEarly && !results.CanReachMajority(isEqual))
	})
	answer, exists := results.FindMajority(isEqual)
	if !exists {
		return answer, results, errors.Join(fmt.Errorf("%w among %d endpoints", ErrNoMajority, len(results)),
			CheckDistinctNodes(results.ListVotes()), errors.Join(results.ListFaults(isEqual)...), ctx.Err())
	}
	return answer, results, nil
}

// Collect returns once isDecided is true, no node is pending, or Timeout or ctx has ended. isDecided may be nil.
func (r Reader[N, T]) Collect(ctx context.Context, isDecided func(Results[T]) bool) Results[T] {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if r.Timeout > 0 {
		ctx, cancel = context.WithTimeout(ctx, r.Timeout)
		defer cancel()
	}
	updates := make(chan Result[T])
	results := make(Results[T], len(r.Nodes))
	for index, node := range r.Nodes {
		results[index] = Result[T]{IsPending: true, index: index}
		results[index].node, _ = any(node).(fmt.Stringer)
		go r.repeatQuery(ctx, results[index], updates)
	}
	for sequence := 1; results.CountPending() > 0 && (isDecided == nil || !isDecided(results)); sequence++ {
		select {
		case update := <-updates:
			update.sequence = sequence
			results[update.index] = update
		case <-ctx.Done():
			for index, result := range results {
				if result.IsPending && result.Err == nil {
					results[index].Err = fmt.Errorf("no response from %s", result.getName())
				}
			}
			return results
		}
	}
	return results
}

// repeatQuery sends each outcome of one node's query to updates.
func (r Reader[N, T]) repeatQuery(ctx context.Context, result Result[T], updates chan<- Result[T]) {
	ctx, getNodeID := TrackNodeID(ctx)
	answerAge := retry.NewConstant(r.MaxAnswerAge)
	for {
		answer, err := r.Query(ctx, r.Nodes[result.index])
		delay := &answerAge
		if err != nil {
			answer, delay = *new(T), &r.RetryDelay
		}
		result.Vote, result.Err = Vote[T]{getNodeID(), answer}, err
		result.IsPending = err != nil && delay.Max > 0 && (r.IsPending == nil || r.IsPending(err))
		if err != nil && result.node == nil { // A node with a name puts that into its own errors.
			result.Err = fmt.Errorf("%s: %w", result.getName(), err)
		}
		select {
		case updates <- result:
		case <-ctx.Done():
			return
		}
		if delay.Max == 0 || !delay.Wait(ctx) {
			return
		}
	}
}
