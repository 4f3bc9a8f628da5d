package agent

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/protocol"
)

// Known issue provers-1.
func TestProverWithoutExecutorsDoesNotExtendAWrongPrunedRoot(t *testing.T) {
	extendsWrongRoot := func(hasNoExecutors bool) (isExtended bool) {
		synctest.Test(t, func(t *testing.T) {
			f := &fixture{
				nodes: []nodeState{{finalizedEpoch: 99, firstRetainedEpoch: 51}}, wrongEpoch: 50,
				pendingClaims: []protocol.Claim{{Epoch: 51}}, hasNoExecutors: hasNoExecutors,
			}
			summary := newSummary(1, 50, 52)
			summary.ResolvedRoot = computeRoot(50, 2)
			f.startTracker(t, summary)
			isExtended = len(f.waitForView().Chain.Claims) > 0
		})
		return isExtended
	}
	require.False(t, extendsWrongRoot(false))
	knownissue.ExpectFailure(t, extendsWrongRoot(true), "a prover backs a child of a wrong root that it can't check")
}
