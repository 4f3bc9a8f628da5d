package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func TestRevokingTheLastVanguardsKeepsTheWindowOfAProvenClaim(t *testing.T) {
	h := newVersion3Harness(t)
	correct, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 2, "x")
	h.requireAccepted(h.makeProposal("v1", correct), h.makeProposal("v2", correct), h.makeProposal("alice", wrong))
	h.requireAccepted(h.makeForgedValidityProof(wrong))
	h.requireAccepted(h.makeRevocation("v1", "v2"))
	require.Equal(t, protocol.StatusPending, h.getStatus(wrong))
	require.True(t, Open(h.Machine.domain, h.Machine.store).GetRules().AwaitsVanguards)
}

func TestOnlyAnExplicitChangeEndsTheFallbackWindow(t *testing.T) {
	for _, isExplicit := range []bool{false, true} {
		h := newVersion3Harness(t)
		parameters := h.rules.Parameters.Clone()
		parameters.Vanguards = nil
		action := protocol.Governance{Change: &parameters, WithoutVanguards: isExplicit}
		h.requireAccepted(h.makeAction(h.Machine, action))
		h.advanceTo(h.timeMs + testNoticeMs)
		// A later change that is silent about the vanguards keeps the rule in force.
		h.requireAccepted(h.makeChange(func(p *protocol.Parameters) { p.MaxExtraProposals++ }))
		h.advanceTo(h.timeMs + testNoticeMs)

		claim := h.makeCorrect(h.genesis)
		h.requireAccepted(h.makeProposal("alice", claim))
		windowMs := parameters.FallbackWindowMs
		if isExplicit {
			windowMs = parameters.WindowMs
		}
		h.requireResolutionAt(h.timeMs+uint64(windowMs), claim)
	}
}

func (h *harness) makeBridgeReplacement() Command {
	parameters := h.rules.Parameters.Clone()
	parameters.Bridges = toAddresses("successor")
	none := toAddresses() // A decoded command has no nil list.
	return h.makeAction(h.Machine, protocol.Governance{
		Revoke: &protocol.Revocation{Keys: toAddresses("bridge"), Executors: none, Vanguards: none},
		Change: &parameters, RevokeCertificates: []protocol.Hash{{7}}, SignerSets: []protocol.SignerSet{},
		SpentWithdrawals: []protocol.Hash{},
	})
}

func TestCombinedActionRevokesAtOnceAndAppointsAfterTheNoticePeriod(t *testing.T) {
	h := newVersion3Harness(t)
	h.requireAccepted(h.makeBridgeReplacement())
	require.Empty(t, h.rules.Parameters.Bridges)
	require.Equal(t, []protocol.Hash{{7}}, h.rules.RevokedCertificates)
	h.requireAccepted(h.makeProposal("alice", h.makeCorrect(h.genesis)))
	sequence := h.Summary().SubmissionCount
	h.advanceTo(h.timeMs + testNoticeMs)
	require.Equal(t, toAddresses("successor"), h.rules.Parameters.Bridges)

	history := h.Machine.archive.GetGovernance(1, 0).Items
	domain := h.Machine.domain
	require.Empty(t, domain.FindParametersAt(history, sequence).Bridges)
	require.Equal(t, toAddresses("successor"), domain.FindParametersAt(history, sequence+1).Bridges)
}

func TestCancellingACombinedActionKeepsItsRevocations(t *testing.T) {
	h := newVersion3Harness(t)
	h.requireAccepted(h.makeBridgeReplacement())
	h.requireAccepted(h.makeAction(h.Machine, protocol.Governance{Cancel: 1}))
	h.advanceTo(h.timeMs + testNoticeMs)
	require.Empty(t, h.rules.Parameters.Bridges)
	require.Equal(t, toAddresses("bridge"), h.rules.RevokedKeys)
}

func TestRuleVersion2RefusesACombinedAction(t *testing.T) {
	h := newVersion2Harness(t)
	require.Equal(t, protocol.ReasonRuleVersion, protocol.GetReason(h.Check(h.makeBridgeReplacement()).Err))
}
