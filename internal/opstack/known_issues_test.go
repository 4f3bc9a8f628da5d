package opstack

import (
	"testing"

	"arbiter/internal/harness/knownissue"
)

// Known issue KD31.
func TestOpNodeWithoutP2PUnderTwoAddressesCountsOnce(t *testing.T) {
	node := newOpNodeHandler(t, "")
	rootErr, _ := readFirstEpoch(t, node, node)
	knownissue.ExpectFailure(t, rootErr == nil, "one node without an ID is a majority under two addresses")
}
