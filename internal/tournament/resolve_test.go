package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"arbiter/protocol"
)

// A replica relies on this bound to serve the latest root before it has applied every committed entry.
func TestOnlyAProofResolvesAnEpochBeforeEarliestResolution(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		g := newCommandGenerator(t)
		h := g.h
		// boundMs is the largest EarliestResolutionMs of any state since the last proof or resolution.
		var boundMs uint64
		for range 40 {
			boundMs = max(boundMs, h.EarliestResolutionMs())
			previousEpoch, command := h.Summary().ResolvedEpoch, g.drawCommand(t)
			h.timeMs += rapid.Uint64Range(0, testWindowMs).Draw(t, "elapsedMs")
			h.applyEntry(command)
			if protocol.IsEncodedProof(command.Encoded) {
				boundMs = 0
			} else if h.Summary().ResolvedEpoch != previousEpoch {
				require.GreaterOrEqual(t, h.timeMs, boundMs)
				boundMs = 0
			}
		}
	})
}
