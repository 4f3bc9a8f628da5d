package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func (h *harness) requireRetry(expected protocol.Result, command Command) {
	h.t.Helper()
	require.Equal(h.t, Outcome{Result: expected, IsRetry: true}, h.submitCommand(command))
}

func TestRetryReturnsFirstResultForEveryKind(t *testing.T) {
	h := newBondedHarness(t, "alice", "bob", "mallory")
	correct, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 1, "x")
	commands := []Command{
		h.makeSeal(4),
		h.makeDeposit("carol", 5),
		h.makeProposal("alice", correct),
		h.makeProposal("mallory", wrong),
		h.makeConviction(
			1,
			wrong,
		),
		h.makeValidityProof(correct, makeReceipts(correct, "prover")),
		h.makeCurrentWithdrawal("bob"),
	}
	var results []protocol.Result
	for _, command := range commands {
		outcomes := h.applyEntry(command, command)
		require.NoError(t, outcomes[0].Err)
		require.Equal(t, Outcome{Result: outcomes[0].Result, IsRetry: true}, outcomes[1])
		results = append(results, outcomes[0].Result)
	}
	h.advanceTo(1000)
	h.requireAccepted(h.makeDeposit("bob", testBond))
	for index, command := range commands {
		h.requireRetry(results[index], command)
	}
}

func TestReplayedProposalDoesNotReviveOrphan(t *testing.T) {
	h := newBondedHarness(t, "alice", "bob", "mallory")
	parent, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
	child := h.makeCorrect(parent)
	proposal := h.makeProposal("alice", child)
	first := h.requireAccepted(h.makeProposal("mallory", parent), h.makeProposal("mallory", wrong), proposal)
	h.requireAccepted(h.makeConviction(0, wrong), h.makeProposal("bob", parent))

	h.requireRetry(first, proposal)
	require.Equal(t, protocol.StatusOrphaned, h.getStatus(child))
	require.Equal(t, parent.getCheckpoints(), h.GetCheckpoints(parent.id),
		"collecting the first instance deleted the second's body")
}

func TestResultsOutliveTheirEpochByADayAndDepositsNeverExpire(t *testing.T) {
	const dayMs = uint64(resultRetentionMs)
	h := newBondedHarness(t, "alice", "mallory")
	wrong := h.makeWrong(h.genesis, 0, "x")
	deposit, proposal := h.makeDeposit("bob", 5), h.makeProposal("alice", h.makeCorrect(h.genesis))
	depositResult := h.requireAccepted(deposit)
	withdrawal := h.makeCurrentWithdrawal("bob")
	proposalResult := h.requireAccepted(withdrawal, h.makeDeposit("bob", 5), h.makeProposal("mallory", wrong), proposal)
	advanceDays := func(dayCount uint64) {
		for range 24 * dayCount {
			h.advanceTo(h.timeMs + dayMs/24)
		}
	}

	advanceDays(3)
	h.requireAccepted(h.makeConviction(0, wrong), h.makeProposal("alice", h.makeCorrect(h.makeCorrect(h.genesis))),
		h.makeProposal("alice", h.makeCorrect(h.makeCorrect(h.makeCorrect(h.genesis)))))
	advanceDays(1)
	h.requireRetry(proposalResult, proposal)

	advanceDays(2)
	require.Zero(t, h.store.countKeys(tableResult)+h.store.countKeys(tableResultID))
	h.requireRejected(protocol.ReasonEpochResolved, proposal)
	h.requireRejected(protocol.ReasonStaleVersion, withdrawal)
	h.requireRetry(depositResult, deposit)
}

func TestValidityProofRejectsEachWrongReceiptField(t *testing.T) {
	for name, corrupt := range map[string]func([]protocol.Receipt){
		"other sealed epoch": func(r []protocol.Receipt) { r[2].Epoch, r[2].InputsRoot = 2, toInputsRoot(2) },
		"unsealed epoch":     func(r []protocol.Receipt) { r[2].Epoch = 9 },
		"other seal":         func(r []protocol.Receipt) { r[2].InputsRoot = toHash("other") },
		"segment index":      func(r []protocol.Receipt) { r[1].Segment = 2 },
		"order":              func(r []protocol.Receipt) { r[1], r[2] = r[2], r[1] },
		"first pre-root":     func(r []protocol.Receipt) { r[0].PreRoot = toHash("x") },
		"later pre-root":     func(r []protocol.Receipt) { r[2].PreRoot = toHash("x") },
		"inner checkpoint":   func(r []protocol.Receipt) { r[0].PostRoot, r[1].PreRoot = toHash("x"), toHash("x") },
		"last post-root":     func(r []protocol.Receipt) { r[2].PostRoot = toHash("x") },
		"beneficiary":        func(r []protocol.Receipt) { r[0].Beneficiary = toAddress("mallory") },
	} {
		t.Run(name, func(t *testing.T) {
			h := newBondedHarness(t, "alice")
			correct := h.makeCorrect(h.genesis)
			h.requireAccepted(h.makeProposal("alice", correct))
			receipts := makeReceipts(correct, "prover")
			corrupt(receipts)
			h.requireRejected(protocol.ReasonInvalidReceipt, h.makeValidityProof(correct, receipts))
		})
	}
}

func TestEvidenceHasEachBackersOwnProposalAndTheProof(t *testing.T) {
	h := newBondedHarness(t, "alice", "a0", "a1", "a2")
	correct, shared := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 1, "x")
	proposals := []Command{
		h.makeProposal("a0", shared),
		h.makeProposal("a1", shared),
		h.makeProposal("a2", h.makeWrong(h.genesis, 2, "y")),
	}
	fault, validity := h.makeConviction(1, shared), h.makeValidityProof(correct, makeReceipts(correct, "prover"))
	h.requireAccepted(append(proposals, h.makeProposal("alice", correct), fault, validity)...)
	for _, proposal := range proposals {
		normalizeSignature(&proposal.Signature)
	}
	normalizeSignature(&fault.ProveFault.Receipt.Signature)
	for index := range validity.ProveValidity.Receipts {
		normalizeSignature(&validity.ProveValidity.Receipts[index].Signature)
	}

	for range 2 { // before and after garbage collection
		for index, proposal := range proposals {
			require.Equal(t, *proposal.Submission, h.GetEvidence(protocol.Uint64(index+1)).Proposal)
		}
		require.Equal(t, &fault.ProveFault.Receipt, h.GetEvidence(2).Receipt)
		require.Equal(t, validity.ProveValidity, h.GetEvidence(3).Validity)
		require.Equal(t, protocol.StatusFaulty, h.getStatus(shared))
		h.drainGarbage()
	}
	require.Nil(t, h.GetEvidence(0))
	require.Nil(t, h.GetEvidence(4))
}

// A restart rebuilds an account's proposals in the order of their claims, which need not be the order of proposing.
func TestCancellationOrderDoesNotDependOnRestart(t *testing.T) {
	h := newBondedHarness(t, "a0", "a1")
	older, newer, proved := h.makeWrong(
		h.genesis,
		0,
		"x",
	), h.makeWrong(
		h.genesis,
		0,
		"y",
	), h.makeWrong(
		h.genesis,
		0,
		"z",
	)
	h.requireAccepted(h.makeProposal("a0", older), h.makeProposal("a1", newer), h.makeProposal("a1", older),
		h.makeProposal("a0", proved), h.makeProposal("a1", proved))
	h.requireAccepted(h.makeConviction(0, proved))
	require.Equal(t, []protocol.Hash{older.id, newer.id}, h.readEventsAfter(h.Summary().EventCount - 1)[0].ClaimIDs)
}
