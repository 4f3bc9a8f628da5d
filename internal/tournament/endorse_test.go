package tournament

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func withoutVanguards(genesis *protocol.Genesis) { genesis.Vanguards = nil }

func TestEndorsementAndProofSelectTheResolutionTime(t *testing.T) {
	for _, test := range []struct {
		backer                 string
		isProven, hasVanguards bool
		expectedMs             uint64
	}{
		{"v1", false, true, testWindowMs},
		{"v1", true, true, 0},
		{"alice", false, true, testFallbackMs},
		{"alice", true, true, testWindowMs},
		{"alice", false, false, testWindowMs},
		{"alice", true, false, 0},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			h := newVersion2Harness(t)
			if !test.hasVanguards {
				h = newVersion2Harness(t, withoutVanguards)
			}
			c := h.makeCorrect(h.genesis)
			h.requireAccepted(h.makeProposal(test.backer, c))
			if test.isProven {
				h.requireAccepted(h.makeHonestValidityProof(c))
			}
			require.Equal(t, test.expectedMs == testFallbackMs, h.GetEpoch(1).AwaitsEndorsement)
			require.Equal(t, test.expectedMs == testFallbackMs, h.GetClaim(c.id).NeedsEndorsement())
			if test.expectedMs > 0 {
				h.requireResolutionAt(test.expectedMs, c)
			}
			require.Equal(t, protocol.StatusResolved, h.getStatus(c))
		})
	}
}

func TestLateEndorsementResolvesAndIsAnnouncedToRootReaders(t *testing.T) {
	h := newVersion2Harness(t)
	first := h.makeCorrect(h.genesis)
	second := h.makeCorrect(first)
	h.requireAccepted(h.makeProposal("alice", first), h.makeProposal("v1", second))
	h.advanceTo(10 * testWindowMs)
	require.True(t, h.GetEpoch(2).AwaitsEndorsement)
	require.LessOrEqual(t, h.EarliestResolutionMs(), h.timeMs)
	h.requireAccepted(h.makeProposal("v1", first))
	require.EqualValues(t, 2, h.Summary().ResolvedEpoch)
}

func TestLoneWrongClaimOutlastsTenWindowsAndIsThenEliminated(t *testing.T) {
	h := newVersion2Harness(t)
	correct, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 1, "x")
	h.requireAccepted(h.makeProposal("a0", wrong))
	h.advanceTo(10 * testWindowMs)
	h.requireAccepted(h.makeProposal("v1", correct), h.makeConviction(1, wrong))
	h.requireResolutionAt(11*testWindowMs, correct)
}

func TestEntryClosesAtTheDeadlineOfAnEndorsedClaim(t *testing.T) {
	h := newVersion2Harness(t)
	correct, late := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "late")
	first, last := h.makeWrong(h.genesis, 0, "x"), h.makeWrong(h.genesis, 0, "y")
	h.requireAccepted(h.makeProposal("alice", correct))
	h.advanceTo(testWindowMs - 1)
	// The claim that is endorsed second has the earlier deadline.
	h.requireAccepted(h.makeProposal("v2", first), h.makeProposal("v1", correct), h.makeProposal("a0", last))
	h.advanceTo(testWindowMs)
	h.requireRejected(protocol.ReasonEntryClosed, h.makeProposal("a1", late))
	h.requireAccepted(
		h.makeProposal("a1", last),
		h.makeProposal("a1", h.makeCorrect(correct)),
		h.makeProposal("v2", late),
	)
	h.requireAccepted(h.makeConviction(0, first))
	h.requireRejected(protocol.ReasonClaimFaulty, h.makeProposal("a2", first))
	h.requireRejected(protocol.ReasonEntryClosed, h.makeProposal("a2", late))
	h.requireAccepted(h.makeConviction(0, last))
	require.Equal(t, protocol.StatusResolved, h.getStatus(correct))
}

func TestEntryReopensWhenTheEndorsementIsGone(t *testing.T) {
	for _, isConvicted := range []bool{false, true} {
		h := newVersion2Harness(t)
		correct, endorsed := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
		h.requireAccepted(h.makeProposal("v1", endorsed), h.makeProposal("a0", h.makeWrong(h.genesis, 1, "y")))
		h.advanceTo(testWindowMs)
		h.requireRejected(protocol.ReasonEntryClosed, h.makeProposal("alice", correct))
		if isConvicted {
			h.requireAccepted(h.makeConviction(0, endorsed))
		} else {
			h.requireAccepted(h.makeRevocation("v1"))
		}
		h.requireAccepted(h.makeProposal("alice", correct))
	}
}

func TestEndorsementSurvivesEliminationAndRotationButNotRevocation(t *testing.T) {
	h := newVersion2Harness(t, func(genesis *protocol.Genesis) { genesis.NoticePeriodMs = 1 })
	first, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
	second := h.makeCorrect(first)
	h.requireAccepted(h.makeProposal("alice", first), h.makeProposal("v1", first), h.makeProposal("v1", second),
		h.makeProposal("v2", second), h.makeProposal("v1", wrong), h.makeConviction(0, wrong))
	require.True(t, h.GetClaim(first.id).Endorsed)

	eventCount := h.Summary().EventCount
	h.requireAccepted(h.makeRevocation("v1"))
	require.False(t, h.GetClaim(first.id).Endorsed)
	event := h.readEventsAfter(eventCount)[0]
	require.Equal(t, protocol.Event{
		Number: eventCount + 1, Kind: protocol.EventEndorsementChanged, ClaimIDs: []protocol.Hash{first.id},
	}, event)

	// alice can't back the first claim again, so her appointment endorses it.
	h.requireAccepted(h.makeChange(func(p *protocol.Parameters) { p.Vanguards = toAddresses("alice") }))
	h.advanceTo(1)
	h.requireResolutionAt(testWindowMs, second)
}

func TestProposalsThatRiskNoBondAreBounded(t *testing.T) {
	t.Parallel()
	h := newHistory(t, newVersion2Domain(t, func(genesis *protocol.Genesis) { genesis.MaxExtraProposals = 1 << 20 }), 0)
	submit := func(command Command) protocol.Reason {
		return protocol.GetReason(h.Apply(0, []Command{command})[0].Err)
	}
	wrong, correct := h.makeWrong(h.genesis, 0, "x"), h.makeCorrect(h.genesis)
	h.Apply(0, []Command{
		h.makeSeal(1), h.makeSeal(2), h.makeSeal(3), h.makeDeposit("a0", testBond), h.makeDeposit("a1", testBond),
		h.makeDeposit("alice", testBond), h.makeProposal("a0", wrong),
	})
	var child *testClaim
	for index := range h.builder.domain.GetCongestionThreshold() - 1 {
		child = h.makeWrong(wrong, 0, fmt.Sprint(index))
		require.Empty(t, submit(h.makeProposal("a1", child)))
	}
	require.Equal(t, protocol.ReasonProposalLimit, submit(h.makeProposal("a1", h.makeCorrect(wrong))))
	require.Equal(t, protocol.ReasonProposalLimit, submit(h.makeProposal("a1", h.makeCorrect(child))))
	require.Empty(t, submit(h.makeProposal("alice", correct)))
	require.Empty(t, submit(h.makeProposal("alice", h.makeCorrect(correct))))

	require.Empty(t, submit(h.makeProposal("a1", wrong)))
	require.Empty(t, submit(h.makeProposal("a1", h.makeCorrect(child))))
	require.Empty(t, submit(h.makeConviction(0, wrong)))
	require.EqualValues(t, 2, h.Summary().Ledger.EliminatedCount)
	require.Equal(t, 2, h.proposalCount)
}
