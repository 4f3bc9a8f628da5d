package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func (b *builder) makeExpiringProposal(sender string, c *testClaim, expiryMs uint64) Command {
	proposal := *b.makeProposal(sender, c).Propose
	proposal.Nonce = protocol.NewExpiringNonce(protocol.Uint64(expiryMs))
	return b.makeCommand(sender, protocol.Submission{Propose: &proposal})
}

func TestWithdrawalIsRejectedOnlyOnceNoCopyCanTakeEffect(t *testing.T) {
	h := newVersion2Harness(t, withVersion5)
	version := h.GetAccount(toAddress("a0")).Version
	next, afterNext := h.makeWithdrawal("a0", version+1), h.makeWithdrawal("a0", version+2)
	for _, future := range []Command{next, afterNext, h.makeWithdrawal("stranger", 1)} {
		h.requireRejected(protocol.ReasonOutcomeUnknown, future)
	}
	h.requireRejected(protocol.ReasonNoBalance, h.makeWithdrawal("stranger", 0))
	h.requireRejected(protocol.ReasonStaleVersion, h.makeWithdrawal("a0", version-1))
	h.requireRejected(protocol.ReasonStaleVersion, h.makeWithdrawal("a0", unreachableVersion))

	wrong := h.makeWrong(h.genesis, 0, "x")
	h.requireAccepted(h.makeProposal("a0", wrong))
	h.requireRejected(protocol.ReasonProposalsPending, next)
	h.requireRejected(protocol.ReasonOutcomeUnknown, afterNext)
	h.requireAccepted(h.makeConviction(0, wrong))
	h.requireRejected(protocol.ReasonEliminated, h.makeWithdrawal("a0", version+100))
}

func TestExpiringProposalIsRejectedOnlyAfterItsExpiry(t *testing.T) {
	h := newVersion2Harness(t, withVersion5)
	correct, expiryMs := h.makeCorrect(h.genesis), h.timeMs+10
	timely := h.makeExpiringProposal("first", correct, expiryMs)
	late := h.makeExpiringProposal("second", correct, expiryMs)
	h.advanceTo(expiryMs)
	h.requireRejected(protocol.ReasonOutcomeUnknown, timely)
	h.requireRejected(protocol.ReasonOutcomeUnknown, late)
	first := h.requireAccepted(h.makeDeposit("first", testBond), timely)

	h.advanceTo(expiryMs + 1)
	require.Equal(t, Outcome{Result: first, IsRetry: true}, h.submitCommand(timely))
	h.requireRejected(protocol.ReasonInsufficientBond, late)
	h.requireAccepted(h.makeDeposit("second", testBond))
	h.requireRejected(protocol.ReasonExpired, late)
}

func TestVersion4HasNoFinalRejections(t *testing.T) {
	h := newVersion2Harness(t, withVersion4)
	h.advanceTo(10)
	h.requireRejected(protocol.ReasonStaleVersion, h.makeWithdrawal("a0", 100))
	h.requireRejected(protocol.ReasonInsufficientBond, h.makeExpiringProposal("first", h.makeCorrect(h.genesis), 100))
	h.requireAccepted(h.makeExpiringProposal("a0", h.makeCorrect(h.genesis), 1))
}
