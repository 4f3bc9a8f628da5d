package reconcile

import (
	"testing"

	"arbiter/internal/harness/knownissue"
	"arbiter/protocol"
)

// Known issue KJ17.
func TestFirstTrustedHistoryLinksNoPrunedRootsOfTwoForks(t *testing.T) {
	first, second := forkNode(1), forkNode(2)
	spliced := []protocol.Root{second.newRoot(1), first.newRoot(2)}
	err := CheckRetainedLinks(t.Context(), spliced, []RootSource{prunedNode{first}})
	knownissue.ExpectFailure(t, err == nil, "a first trusted history links two pruned roots of different forks")
}
