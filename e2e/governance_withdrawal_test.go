package e2e

import (
	"slices"

	"github.com/stretchr/testify/require"

	"arbiter/internal/bridge"
	"arbiter/internal/bridge/withdrawal"
	"arbiter/internal/opstack"
	"arbiter/protocol"
)

// falseWithdrawal is a withdrawal that only the root of a wrong claim commits to.
type falseWithdrawal struct {
	*bridgeHarness
	claim         bridge.WithdrawalClaim
	root, claimID protocol.Hash
}

// proposeFalseWithdrawal proposes a wrong root in the first unresolved epoch, after an agent has proposed there.
func (d drill) proposeFalseWithdrawal(attacker *protocol.Signer) falseWithdrawal {
	claim := forgeClaim(d.t, protocol.Address{2})
	root := claim.OutputRootProof.Hash()
	require.NoError(d.t, opstack.VerifyWithdrawal(root, claim.Withdrawal, claim.Proof))
	checkpoints := slices.Repeat([]protocol.Hash{root}, d.Domain.SegmentCount())
	for claim.Epoch = 1; ; claim.Epoch++ {
		parent := d.waitForEvent(protocol.EventProposed, claim.Epoch).Parent
		proposal := &protocol.Submission{Propose: &protocol.Propose{Parent: parent, Checkpoints: checkpoints}}
		result, err := d.Client.SignAndSubmit(d.ctx, attacker, proposal)
		if protocol.GetReason(err) != protocol.ReasonEpochResolved {
			require.NoError(d.t, err)
			return falseWithdrawal{bridgeHarness: d.selectBridge(0), claim: claim, root: root, claimID: result.ClaimID}
		}
	}
}

func (w falseWithdrawal) requireRefusal(expected protocol.Reason) {
	w.t.Helper()
	w.requireClaimOutcome(w.claim, expected)
	w.requireBridgeBalance(w.claim.Withdrawal.Target, protocol.Amount{})
}

// requireOnlyHonestWithdrawalPaid waits until the bridge has the root of the attacked epoch and of a new withdrawal.
func (w falseWithdrawal) requireOnlyHonestWithdrawalPaid() {
	user := protocol.Address{1}
	honest := w.prepareClaims(user, 1)[0]
	require.GreaterOrEqual(w.t, honest.Epoch, w.claim.Epoch)
	w.requireRefusal(bridge.ReasonInvalidProof)
	w.waitForWithdrawal(honest.Withdrawal.Hash().Hex(), withdrawal.StateReleased)
	w.requireBridgeBalance(user, honest.Withdrawal.Value)
	require.EqualValues(w.t, 1, w.getSummary().ReleaseCount)
}
