package opstack

import (
	"context"

	"arbiter/internal/wire/quorum"
)

// NodeIDHeader is the HTTP header in which a node identifies itself in each response, under whatever URL it is called.
const NodeIDHeader = "Arbiter-Node-Id"

// NodeID identifies the node that gave an answer, by NodeIDHeader or its P2P ID. It is empty if the node has neither.
type NodeID = quorum.NodeID

// Vote is the answer from one configured URL.
type Vote[T any] = quorum.Vote[T]

// CountDistinctNodes is quorum.CountDistinctNodes.
func CountDistinctNodes(ids []NodeID) int { return quorum.CountDistinctNodes(ids) }

// TrackNodeID returns a context for calls of one Node, and a function that returns the ID in their last response.
func TrackNodeID(ctx context.Context) (tracked context.Context, getNodeID func() NodeID) {
	return quorum.TrackNodeID(ctx)
}
