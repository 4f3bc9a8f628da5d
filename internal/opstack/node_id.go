package opstack

import (
	"context"
	"sync/atomic"
)

// NodeIDHeader is the HTTP header in which a node identifies itself in each response, under whatever URL it is called.
const NodeIDHeader = "Arbiter-Node-Id"

// NodeID identifies the node that gave an answer, by NodeIDHeader or its P2P ID. It is empty if the node has neither.
type NodeID string

// Vote is the answer from one configured URL.
type Vote[T any] struct {
	NodeID NodeID
	Answer T
}

// CountDistinctNodes counts each ID once, and each empty ID as a node of its own. Callers count only the nodes that
// agree, so a faulty node that reports another's ID cannot take that node's vote away.
func CountDistinctNodes(ids []NodeID) (count int) {
	isCounted := map[NodeID]bool{}
	for _, id := range ids {
		if id == "" || !isCounted[id] {
			count++
		}
		isCounted[id] = true
	}
	return count
}

type nodeIDKey struct{}

// TrackNodeID returns a context for calls of one Node, and a function that returns the ID in their last response.
func TrackNodeID(ctx context.Context) (tracked context.Context, getNodeID func() NodeID) {
	last := new(atomic.Pointer[NodeID])
	last.Store(new(NodeID))
	return context.WithValue(ctx, nodeIDKey{}, last), func() NodeID { return *last.Load() }
}

func recordNodeID(ctx context.Context, id NodeID) {
	if last, isTracked := ctx.Value(nodeIDKey{}).(*atomic.Pointer[NodeID]); isTracked && id != "" {
		last.Store(&id)
	}
}

// isNodeIDMissing reports whether ctx tracks an ID, and has none yet.
func isNodeIDMissing(ctx context.Context) bool {
	last, isTracked := ctx.Value(nodeIDKey{}).(*atomic.Pointer[NodeID])
	return isTracked && *last.Load() == ""
}
