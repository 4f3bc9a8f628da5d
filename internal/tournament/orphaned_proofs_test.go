package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// orphanProvenClaim proves the correct claim of epoch 2, whose proof eliminates the only backer of its parent. It then
// proposes the parent again.
func orphanProvenClaim(t *testing.T, withRules func(*protocol.Genesis)) (h *harness, child *testClaim, proof Command) {
	h = newVersion2Harness(t, withRules)
	parent := h.makeCorrect(h.genesis)
	child = h.makeCorrect(parent)
	proof = h.makeValidityProof(child, makeReceipts(child, "prover"))
	h.requireAccepted(h.makeProposal("a0", parent), h.makeProposal("a0", h.makeWrong(parent, 0, "x")),
		h.makeProposal("a1", child), proof)
	require.Equal(t, protocol.StatusOrphaned, h.getStatus(child))
	h.drainGarbage()
	h.requireAccepted(h.makeProposal("a1", parent))
	return h, child, proof
}

func TestValidityProofHoldsWhenItsClaimIsProposedAgain(t *testing.T) {
	h, child, proof := orphanProvenClaim(t, withVersion5)
	h.Machine = Open(h.builder.domain, h.store)
	h.requireRejected(protocol.ReasonClaimFaulty, h.makeProposal("a1", h.makeWrong(child.parent, 0, "y")))
	eventCount := h.Summary().EventCount
	h.requireAccepted(h.makeProposal("a1", child))
	require.True(t, h.GetClaim(child.id).Proven)
	require.Equal(t, protocol.EventProven, h.readEventsAfter(eventCount)[1].Kind)
	require.True(t, h.submitCommand(proof).IsRetry)
	require.Zero(t, h.store.countKeys(tableOrphanedProof))
}

func TestVersion4ForgetsTheProofOfAnOrphanedClaim(t *testing.T) {
	h, child, _ := orphanProvenClaim(t, withVersion4)
	h.requireAccepted(h.makeProposal("a1", child))
	require.False(t, h.GetClaim(child.id).Proven)
}

func TestRevocationAsCompromisedUndoesAnOrphanedProof(t *testing.T) {
	h, child, _ := orphanProvenClaim(t, withVersion5)
	h.replaceStolenExecutor()
	h.requireAccepted(h.makeProposal("a1", child.parent), h.makeProposal("v1", h.makeWrong(child.parent, 0, "y")),
		h.makeProposal("a1", child))
	require.False(t, h.GetClaim(child.id).Proven)
}

func TestOrphanedProofIsDeletedWhenItsEpochResolves(t *testing.T) {
	h := newVersion2Harness(t, withVersion5)
	correct, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
	child := h.makeCorrect(wrong)
	h.requireAccepted(h.makeProposal("a0", wrong), h.makeProposal("a1", child),
		h.makeValidityProof(child, makeReceipts(child, "prover")), h.makeConviction(0, wrong),
		h.makeProposal("v1", correct), h.makeProposal("v1", h.makeCorrect(correct)))
	require.Equal(t, 1, h.store.countKeys(tableOrphanedProof))
	h.advanceTo(testFallbackMs)
	require.Zero(t, h.store.countKeys(tableOrphanedProof))
}

// A replica serves the latest root ahead of its applier only before EarliestResolutionMs.
func TestEarliestResolutionAllowsForTheProposalOfAProvenClaim(t *testing.T) {
	h, child, _ := orphanProvenClaim(t, withVersion5)
	h.advanceTo(h.timeMs + testFallbackMs)
	earliestMs := h.EarliestResolutionMs()
	h.requireAccepted(h.makeProposal("v1", child))
	require.Equal(t, protocol.StatusResolved, h.getStatus(child))
	require.LessOrEqual(t, earliestMs, h.timeMs)
}
