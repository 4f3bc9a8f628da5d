package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/client"
	"arbiter/internal/bridge"
	"arbiter/internal/ops/deployment"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// consumeOutbox is the payer of docs/runbooks/payer.md, after the loss of its cursor. payments stands for a payment
// system that takes an idempotency key.
func (h *harness) consumeOutbox(payments map[protocol.Hash]protocol.Amount) {
	accepted := []protocol.Root{{ClaimID: h.Domain.GenesisHash}}
	for release, err := range client.IterateItems(h.ctx, h.Client.GetReleases, 1) {
		require.NoError(h.t, err)
		for epoch := protocol.Uint64(len(accepted)); epoch <= release.Epoch; epoch++ {
			root, err := h.Client.GetRoot(h.ctx, epoch)
			require.NoError(h.t, err)
			_, err = h.Client.VerifyLink(h.ctx, accepted[epoch-1].ClaimID, *root)
			require.NoError(h.t, err)
			accepted = append(accepted, *root)
		}
		if client.VerifyRelease(accepted[release.Epoch], release.Release) == nil {
			payments[release.WithdrawalHash] = release.Value
		}
	}
}

func TestNoSingleKeyPaysOrBlocksAWithdrawalAndACrashLosesNone(t *testing.T) {
	options := newQuickOptions()
	options.Bridge.WaitForClaims = true
	options.Bridge.Hold = 0
	h := startBridgeHarness(t, options, settlementServices...)
	target := protocol.Address{1}
	claims := h.prepareClaims(target, 2)
	bridgeKey, err := h.process.GetKey().Load()
	require.NoError(t, err)
	guardian, err := h.GetAdminKey(deployment.GuardianKey).Load()
	require.NoError(t, err)
	requireOutcome := func(expected protocol.Reason, key *protocol.Signer, release protocol.Release) {
		t.Helper()
		_, err := h.Client.SignAndSubmit(h.ctx, key, &protocol.Submission{Release: &release})
		require.Equal(t, expected, protocol.GetReason(err), "%v", err)
	}
	proven := opstack.NewRelease(claims[0].Epoch, claims[0].Withdrawal, claims[0].Proof)
	unproven := proven
	unproven.Proof = nil
	requireOutcome(protocol.ReasonInvalidProof, bridgeKey, unproven)
	unproven.Imported = true
	requireOutcome(protocol.ReasonUnauthorized, bridgeKey, unproven)
	requireOutcome(protocol.ReasonUnauthorized, guardian, unproven)

	// The bridge crashes between the commit of its release and the payment.
	h.process.Kill()
	requireOutcome("", bridgeKey, proven)
	d := drill{h.harness}
	d.submitFile(d.draftAndSign("draft", "--spent", claims[1].Withdrawal.Hash().Hex()))
	h.restartBridge()
	h.requireBridgeBalance(target, proven.Value)
	h.requireClaimOutcome(claims[1], bridge.ReasonAlreadyReleased)

	payments := map[protocol.Hash]protocol.Amount{}
	h.consumeOutbox(payments)
	require.Equal(t, map[protocol.Hash]protocol.Amount{proven.WithdrawalHash: proven.Value}, payments)
}

func TestClaimWithoutAQuorumSaysThatItMayStillBePaid(t *testing.T) {
	options := newQuickOptions()
	options.Bridge.WaitForClaims = true
	options.Bridge.Hold = 0
	h := startBridgeHarness(t, options, settlementServices...)
	hash := h.prepareClaims(protocol.Address{1}, 1)[0].Withdrawal.Hash().Hex()
	for _, replica := range h.GetProcesses(deployment.Node)[1:] {
		replica.Kill()
	}
	for _, flag := range []string{"--wait=false", "--wait"} {
		output := runFailingArbiter(t, "withdrawal", "claim", "--network", h.Directory, "--timeout", "8s", flag, hash)
		require.Contains(t, output, "may still be paid")
		require.Contains(t, output, "withdrawal status "+hash)
	}
}
