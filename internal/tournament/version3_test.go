package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func withVersion3(genesis *protocol.Genesis) { genesis.RuleVersion = protocol.RuleVersion3 }

// newVersion3Harness is newVersion2Harness with a genesis of rule version 3.
func newVersion3Harness(t testingT, changes ...func(*protocol.Genesis)) *harness {
	return newVersion2Harness(t, append([]func(*protocol.Genesis){withVersion3}, changes...)...)
}

func TestCutoffRefusesBackersOfUnendorsedClaimsFromVersion3(t *testing.T) {
	h := newVersion2Harness(t)
	correct, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
	h.requireAccepted(h.makeProposal("v1", correct), h.makeProposal("a0", wrong))
	h.advanceTo(testWindowMs)
	h.requireAccepted(h.makeProposal("a1", wrong))

	h.requireAccepted(h.makeInternal(protocol.Internal{RuleVersion: protocol.RuleVersion3}))
	h.requireRejected(protocol.ReasonEntryClosed, h.makeProposal("a2", wrong))
	h.requireAccepted(h.makeProposal("alice", correct), h.makeConviction(0, wrong))
	require.Equal(t, protocol.StatusResolved, h.getStatus(correct))
}

func TestVanguardMayEndorseAClaimAfterTheCutoff(t *testing.T) {
	h := newVersion3Harness(t)
	correct, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
	h.requireAccepted(h.makeProposal("v1", wrong), h.makeProposal("a0", correct))
	h.advanceTo(testWindowMs - 1)
	h.requireAccepted(h.makeProposal("a1", correct))
	h.advanceTo(testWindowMs)
	h.requireRejected(protocol.ReasonEntryClosed, h.makeProposal("alice", correct))
	h.requireAccepted(h.makeProposal("v2", correct), h.makeProposal("alice", correct))
}
