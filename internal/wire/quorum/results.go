package quorum

import (
	"fmt"
	"slices"
)

// Result is the latest outcome for one node. Its Answer is zero unless HasAnswer is true.
type Result[T any] struct {
	Vote[T]
	// Err is nil for a node that was still working on its first query when the others decided the outcome.
	Err error
	// IsPending is set while the node is expected to answer.
	IsPending bool

	index int
	node  fmt.Stringer
	// sequence increases in the order of arrival.
	sequence int
}

// HasAnswer reports whether the node's latest query has succeeded.
func (r Result[T]) HasAnswer() bool { return r.Err == nil && !r.IsPending }

func (r Result[T]) getName() string {
	if r.node != nil {
		return r.node.String()
	}
	return fmt.Sprintf("endpoint %d", r.index+1)
}

// Results has one element for each of Reader.Nodes, in that order.
type Results[T any] []Result[T]

// ListVotes returns the answers, the latest first. So of equal answers, the one that completes a majority represents
// it, and no node's position in the configuration does.
func (results Results[T]) ListVotes() (votes []Vote[T]) {
	latestFirst := func(a, b Result[T]) int { return b.sequence - a.sequence }
	for _, result := range slices.SortedFunc(slices.Values(results), latestFirst) {
		if result.HasAnswer() {
			votes = append(votes, result.Vote)
		}
	}
	return votes
}

// CountPending returns the number of nodes that are expected to answer.
func (results Results[T]) CountPending() (count int) {
	for _, result := range results {
		if result.IsPending {
			count++
		}
	}
	return count
}

// IsMajority reports whether the answers of a majority of the nodes satisfy predicate.
func (results Results[T]) IsMajority(predicate func(T) bool) bool {
	return IsMajority(CountVotes(results.ListVotes(), predicate), len(results))
}

// FindMajority returns the answer of a majority of the nodes.
func (results Results[T]) FindMajority(isEqual func(a, b T) bool) (answer T, exists bool) {
	return FindMajority(results.ListVotes(), len(results), isEqual)
}

// CanReachMajority reports whether the pending nodes could complete a majority.
func (results Results[T]) CanReachMajority(isEqual func(a, b T) bool) bool {
	_, count := findPlurality(results.ListVotes(), isEqual)
	return IsMajority(count+results.CountPending(), len(results))
}

// ListFaults returns an error for each node that has failed, has timed out or contradicts another. If one answer has
// more votes than all others together, its nodes are not listed.
func (results Results[T]) ListFaults(isEqual func(a, b T) bool) (faults []error) {
	votes := results.ListVotes()
	prevailing, hasPrevailing := FindMajority(votes, countVoters(votes), isEqual)
	for _, result := range results {
		if result.Err != nil {
			faults = append(faults, result.Err)
		} else if result.HasAnswer() && (!hasPrevailing || !isEqual(prevailing, result.Answer)) {
			faults = append(faults, fmt.Errorf("the answer of %s differs from another node's", result.getName()))
		}
	}
	return faults
}
