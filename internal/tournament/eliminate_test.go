package tournament

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// Only a replica that has not restarted still holds the ended claim in its sets.
func TestEndedClaimsDoNotShiftTheEventsOfALargeRemoval(t *testing.T) {
	for name, isRevocation := range map[string]bool{"conviction": false, "revocation": true} {
		t.Run(name, func(t *testing.T) {
			h := newVersion2Harness(t, func(g *protocol.Genesis) { g.MaxExtraProposals = 2 * protocol.MaxTargets })
			for _, account := range []string{"creator", "attacker", "accomplice"} {
				h.requireAccepted(h.makeDeposit(account, testBond))
			}
			parent := h.genesis
			if !isRevocation {
				parent = h.makeWrong(h.genesis, 0, "parent")
				h.requireAccepted(h.makeProposal("creator", parent))
			}
			ended := h.makeWrong(parent, 0, "ended")
			var proposals []Command
			for index := range protocol.MaxTargets + 2 {
				proposals = append(proposals, h.makeProposal("attacker", h.makeWrong(parent, 0, fmt.Sprint("w", index))))
			}
			proposals[1] = h.makeProposal("accomplice", ended)
			h.applyEntry(proposals...)
			h.requireAccepted(h.makeConviction(0, ended))

			eventCount := h.Summary().EventCount
			if isRevocation {
				h.replaceStolenExecutor()
			} else {
				h.requireAccepted(h.makeConviction(0, parent))
			}
			var lengths []int
			for _, event := range h.readEventsAfter(eventCount) {
				if event.Status == protocol.StatusOrphaned {
					lengths = append(lengths, len(event.ClaimIDs))
				}
			}
			require.Equal(t, []int{protocol.MaxTargets, 1}, lengths)
		})
	}
}
