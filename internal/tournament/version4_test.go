package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/protocol"
)

func withVersion4(genesis *protocol.Genesis) { genesis.RuleVersion = protocol.RuleVersion4 }

func TestSecondRevocationKeepsAConvictionVoided(t *testing.T) {
	h := newVersion2Harness(t, withVersion4)
	correct := h.makeCorrect(h.genesis)
	voided, convicted := h.makeWrong(h.genesis, 0, "x"), h.makeWrong(h.genesis, 0, "y")
	proof := h.makeConviction(0, voided)
	h.requireAccepted(h.makeProposal("a0", voided), proof)
	h.replaceStolenExecutor()
	h.requireAccepted(h.makeProposal("v1", correct), h.makeProposal("a1", convicted), h.makeConviction(0, convicted))
	h.advanceTo(testFallbackMs)
	require.Equal(t, protocol.StatusResolved, h.getStatus(correct))

	for range 2 {
		h.replaceStolenExecutor()
		require.Equal(t, protocol.StatusOrphaned, h.getStatus(voided))
		require.Equal(t, protocol.StatusFaulty, h.getStatus(convicted))
		h.requireRejected(protocol.ReasonInvalidReceipt, proof)
	}
}

func TestVaultDepositKeepsAWithdrawalValid(t *testing.T) {
	h := newHarness(t, newVersion2Domain(t, withVersion3, withVault))
	depositWei := func() {
		h.requireAccepted(h.makeInternal(protocol.Internal{VaultDeposit: &protocol.VaultDeposit{
			Number: h.Summary().DepositCount + 1, Account: toAddress("alice"), Amount: protocol.NewAmount(1),
		}}))
	}
	signWithdrawal := func() Command { return h.makeWithdrawal("alice", h.GetAccount(toAddress("alice")).Version) }
	depositWei()
	withdrawal := signWithdrawal()
	depositWei()
	h.requireRejected(protocol.ReasonStaleVersion, withdrawal)

	h.requireAccepted(h.makeInternal(protocol.Internal{RuleVersion: protocol.RuleVersion4}))
	withdrawal = signWithdrawal()
	depositWei()
	require.Equal(t, protocol.NewAmount(3), h.submitCommand(withdrawal).Result.Amount)

	withdrawal = signWithdrawal()
	h.requireRejected(protocol.ReasonNoBalance, withdrawal)
	depositWei()
	h.requireRejected(protocol.ReasonStaleVersion, withdrawal)
}

// Once a release has this digest, a change that needs other writes is a new rule version.
func TestVersion4WritesArePinned(t *testing.T) {
	t.Parallel()
	digest := hashRandomHistories(t, newVersion2Domain(t, withVersion4))
	require.Equal(t, "0x4dd8415920f890e3560ab4842464245e3df88d6267903cbe91e3c13915f49581", digest.Hex())
}
