package quorum

import (
	"context"
	"errors"
	"reflect"
	"slices"
	"sync/atomic"
)

// NodeID is the identity that a node has reported with its answer. It is empty if the node reports none.
type NodeID string

type nodeIDKey struct{}

// TrackNodeID returns a context for calls of one node, and a function that returns the ID in their last response.
func TrackNodeID(ctx context.Context) (tracked context.Context, getNodeID func() NodeID) {
	last := new(atomic.Pointer[NodeID])
	last.Store(new(NodeID))
	return context.WithValue(ctx, nodeIDKey{}, last), func() NodeID { return *last.Load() }
}

// StopTracking returns a context whose calls neither record nor lack an ID.
func StopTracking(ctx context.Context) context.Context {
	return context.WithValue(ctx, nodeIDKey{}, nil)
}

// RecordNodeID is called by a transport with the ID in a response.
func RecordNodeID(ctx context.Context, id NodeID) {
	if last, isTracked := ctx.Value(nodeIDKey{}).(*atomic.Pointer[NodeID]); isTracked && id != "" {
		last.Store(&id)
	}
}

// IsNodeIDMissing reports whether ctx tracks an ID, and has none yet.
func IsNodeIDMissing(ctx context.Context) bool {
	last, isTracked := ctx.Value(nodeIDKey{}).(*atomic.Pointer[NodeID])
	return isTracked && *last.Load() == ""
}

// CountDistinctNodes counts each ID once, and each empty ID as a node of its own. Callers count only the nodes that
// agree, so a faulty node that reports another's ID cannot take that node's vote away.
func CountDistinctNodes(ids []NodeID) (count int) {
	for index, id := range ids {
		if id == "" || !slices.Contains(ids[:index], id) {
			count++
		}
	}
	return count
}

// IsMajority reports whether count nodes are a majority of the nodeCount configured ones.
func IsMajority(count, nodeCount int) bool { return 2*count > nodeCount }

// IsEqual is the isEqual argument for comparable answers.
func IsEqual[T comparable](a, b T) bool { return a == b }

// IsDeepEqual is the isEqual argument for answers with pointers or slices.
func IsDeepEqual[T any](a, b T) bool { return reflect.DeepEqual(a, b) }

// Vote is the answer from one configured endpoint.
type Vote[T any] struct {
	NodeID NodeID
	Answer T
}

// CountVotes returns the number of distinct nodes whose answer satisfies predicate.
func CountVotes[T any](votes []Vote[T], predicate func(T) bool) int {
	var ids []NodeID
	for _, vote := range votes {
		if predicate(vote.Answer) {
			ids = append(ids, vote.NodeID)
		}
	}
	return CountDistinctNodes(ids)
}

func countVoters[T any](votes []Vote[T]) int { return CountVotes(votes, func(T) bool { return true }) }

// CheckDistinctNodes explains a missing majority if two of the votes are from one node.
func CheckDistinctNodes[T any](votes []Vote[T]) error {
	if countVoters(votes) < len(votes) {
		return errors.New("several URLs reach the same node, which counts once: list each node once")
	}
	return nil
}

// findPlurality returns the answer of the most distinct nodes, and their number.
func findPlurality[T any](votes []Vote[T], isEqual func(a, b T) bool) (answer T, maxCount int) {
	for _, candidate := range votes {
		count := CountVotes(votes, func(other T) bool { return isEqual(candidate.Answer, other) })
		if count > maxCount {
			answer, maxCount = candidate.Answer, count
		}
	}
	return answer, maxCount
}

// FindMajority returns the answer that more than half of the nodeCount configured nodes gave. A node that gave none
// counts against every answer, so a minority decides nothing, however the other nodes fail.
func FindMajority[T any](votes []Vote[T], nodeCount int, isEqual func(a, b T) bool) (zero T, exists bool) {
	if answer, count := findPlurality(votes, isEqual); IsMajority(count, nodeCount) {
		return answer, true
	}
	return zero, false
}

// CompareHeads returns the isEqual argument for lists whose lengths may differ between nodes. Two lists are equal if
// their first elements are, or if both are empty.
func CompareHeads[T any](isEqual func(a, b T) bool) func(a, b []T) bool {
	return func(a, b []T) bool { return slices.EqualFunc(a[:min(len(a), 1)], b[:min(len(b), 1)], isEqual) }
}

// FindMajorityPrefix returns the longest list whose elements each have a majority at their index.
func FindMajorityPrefix[T any](votes []Vote[[]T], nodeCount int, isEqual func(a, b T) bool) (prefix []T) {
	for {
		var elements []Vote[T]
		for _, vote := range votes {
			if len(prefix) < len(vote.Answer) {
				elements = append(elements, Vote[T]{vote.NodeID, vote.Answer[len(prefix)]})
			}
		}
		element, exists := FindMajority(elements, nodeCount, isEqual)
		if !exists {
			return prefix
		}
		prefix = append(prefix, element)
	}
}
