package opstack

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/protocol"
)

// Known issue KD31.
func TestOpNodeWithoutP2PUnderTwoAddressesCountsOnce(t *testing.T) {
	node := newOpNodeHandler(t, "")
	rootErr, _ := readFirstEpoch(t, node, node)
	knownissue.ExpectFailure(t, rootErr == nil, "one node without an ID is a majority under two addresses")
}

// After execution-layer sync, op-node reports the blocks of its peers as finalized, like those that it has derived.
// Known issue KD53.
func TestOpNodeThatHasCopiedWrongBlocksGivesThemNoMajority(t *testing.T) {
	honest := &fakeOpNode{finalizedBlock: 100}
	faulty := &fakeOpNode{finalizedBlock: 100, intercept: func(block protocol.Uint64) (json.RawMessage, error) {
		output, err := honest.OutputAtBlock(block + 1)
		const format = `"number":%d}`
		return bytes.Replace(output, fmt.Appendf(nil, format, block+1), fmt.Appendf(nil, format, block), 1), err
	}}
	copier := &fakeOpNode{finalizedBlock: 100, intercept: faulty.OutputAtBlock}
	var urls []string
	for _, node := range []*fakeOpNode{honest, faulty, copier} {
		_, server := serveNode(t, "optimism", node, 6)
		urls = append(urls, server.URL)
	}
	client, err := NewFailoverClient(urls, &protocol.Genesis{BlocksPerEpoch: 6, BlocksPerSegment: 2})
	require.NoError(t, err)
	defer client.Close()
	root, err := client.GetEpochRoot(t.Context(), 1)
	knownissue.ExpectFailure(t, err == nil && root != computeFakeOutput(6).Hash(),
		"a root that only one node has executed has a majority")
}
