package opstack

import (
	"testing"

	"arbiter/protocol"
)

// ServeOpNode starts a fake op-node with two blocks per segment, and returns its URL.
func ServeOpNode(t *testing.T, finalizedBlock protocol.Uint64) string {
	_, server := serveNode(t, "optimism", &fakeOpNode{finalizedBlock: finalizedBlock}, 2)
	return server.URL
}

// ComputeFakeRoot returns the output root that ServeOpNode gives a block.
func ComputeFakeRoot(block protocol.Uint64) protocol.Hash { return computeFakeOutput(block).Hash() }
