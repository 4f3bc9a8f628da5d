package tournament

import (
	"bytes"
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

// Each test covers a kind of failure that an audit or a post-mortem reported for a similar system.

func TestFailureCaseWrongClaimsInTwoEpochsForfeitOnce(t *testing.T) {
	for provedIndex := range 2 {
		h := newBondedHarness(t, "alice", "mallory")
		first := h.makeCorrect(h.genesis)
		second, wrong := h.makeCorrect(first), []*testClaim{h.makeWrong(first, 0, "x"), h.makeWrong(h.genesis, 0, "x")}
		h.requireAccepted(
			h.makeProposal("alice", first),
			h.makeProposal("alice", second),
			h.makeProposal(
				"mallory",
				wrong[0],
			),
			h.makeProposal("mallory", wrong[1]),
			h.makeConviction(0, wrong[provedIndex]),
		)

		require.Equal(t, protocol.StatusCancelled, h.getStatus(wrong[1-provedIndex]))
		h.requireRejected(protocol.ReasonNoFault, h.makeConviction(0, wrong[1-provedIndex]))
		h.advanceTo(testWindowMs)
		require.Equal(t, second.id, h.Summary().ResolvedClaimID)
		require.Equal(t, protocol.NewAmount(testBond), h.Summary().Ledger.Paid)
	}
}

func TestFailureCaseBoundaryReceiptsSpareCorrectClaim(t *testing.T) {
	h := newBondedHarness(t, "alice")
	correct := h.genesis.makeChild("g.", "g.", "g..")
	h.requireAccepted(h.makeProposal("alice", correct))

	emptySegment := makeReceipt(1, 1, "g.", "mallory")
	emptySegment.PostRoot = emptySegment.PreRoot
	h.requireRejected(protocol.ReasonNoFault, h.makeFaultProof(emptySegment, correct))
	// Admission refuses segment index S. The machine is safe without that check too.
	h.requireRejected(protocol.ReasonNoFault, h.makeFaultProof(makeReceipt(1, 3, "g..", "mallory"), correct))
}

func TestFailureCaseEveryByteOfARootCounts(t *testing.T) {
	for index := range hashSize {
		h := newBondedHarness(t, "mallory")
		c := h.makeCorrect(h.genesis)
		h.requireAccepted(h.makeProposal("mallory", c))
		receipt := makeReceipt(1, 1, "g.", "prover")
		receipt.PostRoot[index] ^= 0x80
		otherPreRoot := receipt
		otherPreRoot.PreRoot[index] ^= 0x80

		h.requireRejected(protocol.ReasonNoFault, h.makeFaultProof(otherPreRoot, c))
		h.requireAccepted(h.makeFaultProof(receipt, c))
	}
}

func TestFailureCaseRetriedOrCopiedProofPaysFirstBeneficiaryOnce(t *testing.T) {
	h := newBondedHarness(t, "mallory")
	wrong := h.makeWrong(h.genesis, 1, "x")
	original := h.makeConviction(1, wrong)
	copied := h.makeCommand("attacker", protocol.Submission{ProveFault: original.ProveFault})
	first := h.requireAccepted(h.makeProposal("mallory", wrong), copied)

	h.requireRetry(first, copied)
	h.requireRejected(protocol.ReasonNoFault, original)
	require.Equal(t, protocol.NewAmount(testBond/2), h.sumPayouts("prover"))
	require.Zero(t, h.sumPayouts("attacker"))
}

func TestFailureCaseSiblingAndValidityProofAfterResolution(t *testing.T) {
	h := newBondedHarness(t, "alice", "bob")
	resolved, late := h.makeWrong(h.genesis, 1, "x"), h.makeCorrect(h.genesis)
	h.requireAccepted(h.makeProposal("alice", resolved))
	h.advanceTo(testWindowMs)

	h.requireRejected(protocol.ReasonEpochResolved, h.makeProposal("bob", late))
	h.requireRejected(protocol.ReasonClaimNotPending, h.makeValidityProof(late, makeReceipts(late, "bob")))
	h.requireRejected(protocol.ReasonNoFault, h.makeConviction(1, resolved))
	require.Equal(t, resolved.id, h.GetRoot(1).ClaimID)
	require.Zero(t, h.Summary().Ledger.Paid)
}

func TestFailureCaseDuplicateAndLateBackersCanWithdraw(t *testing.T) {
	h := newBondedHarness(t, "alice", "bob", "carol")
	correct := h.makeCorrect(h.genesis)
	h.requireAccepted(h.makeProposal("alice", correct), h.makeProposal("bob", correct))
	h.advanceTo(testWindowMs)
	h.requireRejected(protocol.ReasonEpochResolved, h.makeProposal("carol", correct))

	h.requireAccepted(
		h.makeCurrentWithdrawal("alice"),
		h.makeCurrentWithdrawal("bob"),
		h.makeCurrentWithdrawal("carol"),
	)
	require.EqualValues(t, 1, h.Summary().ResolvedEpoch)
	require.Zero(t, h.Summary().Ledger.Held)
}

func TestFailureCaseReceiptFromOtherTransactionData(t *testing.T) {
	h := newBondedHarness(t, "alice")
	correct := h.makeCorrect(h.genesis)
	h.requireAccepted(h.makeProposal("alice", correct))
	for _, inputsRoot := range []protocol.Hash{{}, toHash("other data"), toInputsRoot(2)} {
		receipt := makeReceipt(1, 0, "g", "mallory")
		receipt.InputsRoot, receipt.PostRoot = inputsRoot, toHash("x")
		h.requireRejected(protocol.ReasonInvalidReceipt, h.makeFaultProof(receipt, correct))
	}
}

func TestFailureCaseFaultUnderDeepTreeStrandsNoBond(t *testing.T) {
	const depth = 100
	h := newBondedHarness(t, "mallory")
	base := h.makeWrong(h.genesis, 0, "x")
	commands, tip := []Command{h.makeProposal("mallory", base)}, base
	var names []string
	for level := range depth {
		commands = append(commands, h.makeSeal(protocol.Uint64(level+4)))
		for index, c := range []*testClaim{h.makeWrong(tip, 1, "y"), h.makeCorrect(tip), h.makeCorrect(tip)} {
			name := fmt.Sprintf("backer%d-%d", level, index)
			names, tip = append(names, name), c
			commands = append(commands, h.makeDeposit(name, testBond), h.makeProposal(name, c))
		}
	}
	h.requireAccepted(commands...)
	h.requireAccepted(h.makeConviction(0, base))

	var withdrawals []Command
	for _, name := range names {
		withdrawals = append(withdrawals, h.makeCurrentWithdrawal(name))
	}
	h.requireAccepted(withdrawals...)
	require.Zero(t, h.Summary().Ledger.Held)
}

func TestFailureCaseLargestEpochAndAmount(t *testing.T) {
	h := newBondedHarness(t, "alice")
	correct, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
	maxAmount := protocol.AmountFromBytes([32]byte(bytes.Repeat([]byte{0xff}, 32)))
	h.requireRejected(protocol.ReasonSealOutOfOrder, h.makeSeal(math.MaxUint64))
	h.requireRejected(
		protocol.ReasonInvalidReceipt,
		h.makeFaultProof(makeReceipt(math.MaxUint64, 0, "g", "prover"), correct),
	)
	h.requireRejected(protocol.ReasonMalformed, h.makeDepositWithID("overflow", "mallory", maxAmount))
	require.Equal(t, protocol.EpochUnsealed, h.GetEpoch(math.MaxUint64).State)
	require.Empty(t, h.GetRoots(math.MaxUint64, 0).Items)

	largest := maxAmount.Sub(protocol.NewAmount(testBond))
	h.requireAccepted(h.makeDepositWithID("largest", "mallory", largest), h.makeProposal("mallory", wrong),
		h.makeProposal("alice", correct), h.makeConviction(0, wrong))
	require.Equal(t, h.sumPayouts("treasury"), h.sumPayouts("prover"))
	h.advanceTo(testWindowMs)
	require.Equal(t, correct.id, h.Summary().ResolvedClaimID)
}

func TestFailureCaseWithdrawalUnderAnothersChild(t *testing.T) {
	h := newBondedHarness(t, "alice", "bob")
	parent := h.makeCorrect(h.genesis)
	h.requireAccepted(h.makeProposal("alice", parent), h.makeProposal("bob", h.makeCorrect(parent)))
	h.requireRejected(protocol.ReasonProposalsPending, h.makeCurrentWithdrawal("alice"))
}

func TestFailureCaseSubmissionAtDeadline(t *testing.T) {
	for timeMs, expected := range map[uint64]protocol.Reason{
		testWindowMs - 1: "",
		testWindowMs:     protocol.ReasonEpochResolved, testWindowMs + 1: protocol.ReasonEpochResolved,
	} {
		h := newBondedHarness(t, "alice", "bob")
		h.requireAccepted(h.makeProposal("alice", h.makeCorrect(h.genesis)))
		h.timeMs = timeMs
		outcomes := h.applyEntry(h.makeProposal("bob", h.makeWrong(h.genesis, 0, "x")))
		require.Equal(t, expected, protocol.GetReason(outcomes[0].Err), "at %d ms", timeMs)
	}
}
