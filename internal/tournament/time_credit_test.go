package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func (h *harness) addTimeCredit(durationMs uint64) {
	h.RecordTimeCredit(h.timeMs + durationMs)
	Open(h.Machine.domain, h.restartedStore).RecordTimeCredit(h.timeMs + durationMs)
	h.advanceTo(h.timeMs + durationMs)
}

func TestTimeCreditsTakeAtMostOneSecondFromEachClaim(t *testing.T) {
	h := newVersion2Harness(t, withVersion5, func(genesis *protocol.Genesis) {
		genesis.WindowMs, genesis.FallbackWindowMs, genesis.NoticePeriodMs = 10_000, 10_000, 10_000
	})
	require.Zero(t, h.GetAvailableTimeCreditMs(), "no claim is pending")
	first := h.makeCorrect(h.genesis)
	second := h.makeCorrect(first)
	h.requireAccepted(h.makeProposal("v1", first))
	h.addTimeCredit(700)
	h.requireAccepted(h.makeProposal("v1", second))
	h.addTimeCredit(200)
	require.EqualValues(t, 100, h.GetAvailableTimeCreditMs())
	require.EqualValues(t, 100, Open(h.Machine.domain, h.Machine.store).GetAvailableTimeCreditMs())

	h.requireAccepted(h.makeHonestValidityProof(first))
	require.EqualValues(t, 1, h.Summary().ResolvedEpoch)
	require.EqualValues(t, 800, h.GetAvailableTimeCreditMs())
	h.addTimeCredit(900)
	require.Zero(t, h.GetAvailableTimeCreditMs())
}

func TestVersion4HasNoTimeCredit(t *testing.T) {
	h := newVersion2Harness(t, withVersion4)
	h.requireAccepted(h.makeProposal("v1", h.makeCorrect(h.genesis)))
	require.Zero(t, h.GetAvailableTimeCreditMs())
}
