package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func doubleBond(p *protocol.Parameters) { p.Bond = protocol.NewAmount(2 * testBond) }

func (h *harness) readActionStatuses() (statuses []protocol.GovernanceStatus) {
	for _, record := range readAll(h.GetGovernance) {
		statuses = append(statuses, record.Status)
	}
	return statuses
}

func TestActionNeedsEnoughGovernorsAndTheNextNumber(t *testing.T) {
	h := newVersion2Harness(t)
	change, sameNumber := h.makeChange(doubleBond), h.makeRevocation("v1")
	change.Cosigners = toAddresses("g1", "stranger")
	h.requireRejected(protocol.ReasonUnauthorized, change)
	change.Cosigners = nil
	h.requireRejected(protocol.ReasonUnauthorized, change)
	change.Cosigners = toAddresses("g3", "stranger", "g1")
	h.requireAccepted(change)
	require.True(t, h.submitCommand(change).IsRetry)
	h.requireRejected(protocol.ReasonOutOfOrder, sameNumber)

	h.requireRejected(protocol.ReasonTooFewGovernors, h.makeRevocation("g2", "g3"))
	h.requireAccepted(h.makeRevocation("g2"))
	h.requireRejected(protocol.ReasonUnauthorized, h.makeRevocation("v1"))
}

func TestChangeAppliesAtItsPositionInTheLog(t *testing.T) {
	h := newVersion2Harness(t)
	retained := h.GetRules()
	result := h.requireAccepted(h.makeChange(func(p *protocol.Parameters) {
		doubleBond(p)
		p.WindowMs = 2 * testWindowMs
		p.MaxExtraProposals = 0
		p.Sequencer = toAddress("sequencer2")
		p.Treasury = toAddress("treasury2")
		p.Executors = toAddresses("executor2")
	}))
	require.EqualValues(t, testNoticeMs, result.EffectiveMs)
	require.True(t, new(h.Summary()).IsWaitingForTime())

	h.advanceTo(testNoticeMs - 1)
	correct, wrong, seal := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x"), h.makeSeal(4)
	before := h.requireAccepted(seal, h.makeProposal("v1", correct), h.makeDeposit("a0", testBond),
		h.makeProposal("a0", wrong), h.makeProposal("a0", h.makeWrong(h.genesis, 0, "y")))
	admitted := []Command{h.makeSeal(5), h.makeConviction(0, wrong), h.makeProposal("v1", h.makeCorrect(correct)),
		h.makeProposal("a0", h.makeWrong(h.genesis, 0, "z"))}
	for _, command := range admitted {
		require.Zero(t, h.Check(command))
	}
	h.timeMs = testNoticeMs
	var reasons []protocol.Reason
	for _, outcome := range h.applyEntry(admitted...) {
		reasons = append(reasons, protocol.GetReason(outcome.Err))
	}
	require.Equal(
		t,
		[]protocol.Reason{"unauthorized", "invalid_receipt", "insufficient_bond", "proposal_limit"},
		reasons,
	)
	require.True(t, h.submitCommand(seal).IsRetry)

	h.executor = "executor2"
	after := h.requireAccepted(h.makeConviction(0, wrong))
	require.Equal(t, protocol.NewAmount(testBond), h.sumPayouts("treasury2"))
	h.requireResolutionAt(testNoticeMs-1+testWindowMs, correct)
	require.Equal(t, h.builder.domain.GetInitialRules(), retained)
	history := readAll(h.GetGovernance)
	require.Equal(t, retained.Parameters, h.builder.domain.FindParametersAt(history, before.Sequence))
	require.Equal(t, h.GetRules().Parameters, h.builder.domain.FindParametersAt(history, after.Sequence))
}

func TestPendingChangeIsCancelledByGovernorsOrByARevocation(t *testing.T) {
	h := newVersion2Harness(t)
	addExecutor := func(p *protocol.Parameters) { p.Executors = toAddresses("executor", "stolen") }
	h.requireAccepted(h.makeChange(doubleBond))
	h.requireAccepted(h.makeChange(addExecutor))
	h.requireAccepted(h.makeChange(func(p *protocol.Parameters) { p.MaxExtraProposals = 9 }))
	h.requireAccepted(h.makeAction(h.Machine, protocol.Governance{Cancel: 1}))
	h.requireRejected(protocol.ReasonChangeNotPending, h.makeAction(h.Machine, protocol.Governance{Cancel: 1}))
	h.requireAccepted(h.makeRevocation("stolen"))
	h.requireRejected(protocol.ReasonKeyRevoked, h.makeChange(addExecutor))
	h.advanceTo(testNoticeMs)

	expected := h.builder.domain.GetInitialParameters()
	expected.MaxExtraProposals = 9
	require.Equal(t, expected, h.GetRules().Parameters)
	require.Equal(t, []protocol.GovernanceStatus{"cancelled", "cancelled", "applied", "applied", "applied"},
		h.readActionStatuses())
}

func TestRevocationAppliesToTheNextCommandOfItsEntry(t *testing.T) {
	h := newVersion2Harness(t)
	outcomes := h.applyEntry(
		h.makeRevocation("sequencer", "custodian", "guardian", "bridge"),
		h.makeSeal(4),
		h.makeDeposit(
			"a0",
			1,
		),
		h.makeControl(h.Machine, "guardian", protocol.BridgeDeny, 1),
		h.makeRelease("bridge", "w", 0, true),
	)
	require.NoError(t, outcomes[0].Err)
	for _, outcome := range outcomes[1:] {
		require.Equal(t, protocol.ReasonUnauthorized, protocol.GetReason(outcome.Err))
	}
}

func TestRevocationAsCompromisedUndoesAForgedProof(t *testing.T) {
	for _, isCollected := range []bool{false, true} {
		h := newVersion2Harness(t)
		correct, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
		proposals := []Command{h.makeProposal("v1", correct), h.makeProposal("v2", correct)}
		forged := h.makeForgedValidityProof(wrong)
		revocation := h.makeAction(h.Machine, protocol.Governance{Revoke: &protocol.Revocation{
			Keys: toAddresses(
				"executor",
			),
			Compromised: true,
			Executors:   toAddresses("e2"),
			Vanguards:   toAddresses("alice"),
		}})
		commands := []Command{proposals[0], proposals[1], h.makeProposal("a0", wrong), forged}
		if isCollected {
			h.requireAccepted(commands...)
			h.drainGarbage()
			commands = nil
		}
		h.requireAccepted(append(commands, revocation, h.makeProposal("alice", correct))...)
		require.Equal(t, protocol.StatusOrphaned, h.getStatus(wrong))
		require.True(t, h.GetAccount(toAddress("v1")).Eliminated)
		h.requireAccepted(h.makeProposal("a0", wrong))
		h.requireRejected(protocol.ReasonInvalidReceipt, forged)

		// The evidence outlives a second instance of its claim, which is deleted.
		h.executor = "e2"
		h.replaceStolenExecutor()
		h.drainGarbage()
		for index, proposal := range proposals {
			normalizeSignature(&proposal.Signature)
			require.Equal(t, *proposal.Submission, h.GetEvidence(protocol.Uint64(index+1)).Proposal)
		}
		h.requireAccepted(h.makeProposal("alice", correct), h.makeHonestValidityProof(correct))
		h.requireResolutionAt(testNoticeMs, correct)
	}
}

func TestUndoneProofTakesEffectAgain(t *testing.T) {
	h := newVersion2Harness(
		t,
		func(genesis *protocol.Genesis) { genesis.Executors = toAddresses("executor", "stolen") },
	)
	wrong := h.makeWrong(h.genesis, 0, "x")
	conviction := h.makeConviction(0, wrong)
	h.requireAccepted(h.makeProposal("a0", wrong), conviction)
	h.executor = "stolen"
	h.replaceStolenExecutor()
	require.Equal(t, protocol.StatusOrphaned, h.getStatus(wrong))
	second := h.requireAccepted(h.makeProposal("a1", wrong), conviction)
	require.Equal(t, Outcome{Result: second, IsRetry: true}, h.submitCommand(conviction))
	h.requireRejected(protocol.ReasonClaimFaulty, h.makeProposal("a2", wrong))
}

func TestEntryStaysOpenWhileResolutionIsFrozen(t *testing.T) {
	h := newVersion2Harness(t)
	h.replaceStolenExecutor()
	h.requireAccepted(h.makeProposal("v1", h.makeWrong(h.genesis, 0, "x")))
	h.advanceTo(testNoticeMs - 1)
	h.requireAccepted(h.makeProposal("alice", h.makeCorrect(h.genesis)))
	h.advanceTo(testNoticeMs)
	h.requireRejected(protocol.ReasonEntryClosed, h.makeProposal("a0", h.makeWrong(h.genesis, 0, "y")))
}
