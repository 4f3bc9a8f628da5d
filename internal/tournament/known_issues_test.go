package tournament

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/harness/knownissue"
	"arbiter/protocol"
	"arbiter/protocol/protocoltest"
)

// Known issue KD11.
func TestOneExecutorKeyCannotResolveAWrongRoot(t *testing.T) {
	h := newVersion2Harness(t, protocoltest.WithLatestRules, func(genesis *protocol.Genesis) {
		genesis.Executors = toAddresses("executor", "second", "third")
	})
	correct, wrong := h.makeCorrect(h.genesis), h.makeWrong(h.genesis, 0, "x")
	h.requireAccepted(h.makeProposal("v1", correct), h.makeProposal("v2", correct), h.makeProposal("a0", wrong))
	h.submitCommand(h.makeForgedValidityProof(wrong))
	h.advanceTo(testFallbackMs)
	isEliminated := h.GetAccount(toAddress("v1")).Eliminated && h.GetAccount(toAddress("v2")).Eliminated
	knownissue.ExpectFailure(t, isEliminated && h.getStatus(wrong) == protocol.StatusResolved,
		"one executor's false validity proof eliminates every vanguard, and the wrong root resolves")
}

// Known issue cluster-1.
func TestLargeRemovalIsIndependentOfARestartBelowVersion4(t *testing.T) {
	h := newVersion3Harness(t, withLargeQuota)
	parent := h.makeWrong(h.genesis, 0, "parent")
	h.requireAccepted(h.makeDeposit("attacker", testBond), h.makeProposal("a0", parent))
	ended := h.makeWrong(parent, 0, "ended")
	h.requireAccepted(h.makeChildProposals("a1", ended)...)
	h.requireAccepted(h.makeConviction(0, ended))

	conviction := []Command{h.makeConviction(0, parent)}
	for _, machine := range []*Machine{h.Machine, Open(h.builder.domain, h.restartedStore)} {
		require.NoError(t, machine.Apply(h.timeMs, conviction)[0].Err)
	}
	knownissue.ExpectFailure(t, h.store.digest != h.restartedStore.digest,
		"a restarted replica writes another state when it removes more than MaxTargets children")
}

// Known issue KJ23.
func TestReplayRefusesABackdatedActionOfFormerGovernors(t *testing.T) {
	d := protocoltest.NewDeployment(t, protocoltest.WithLatestRules)
	parameters := d.Domain.GetInitialParameters()
	parameters.Governors = toAddresses("successor")
	approval := protocol.Governance{Number: 2}
	approval.SignerSets = []protocol.SignerSet{{Version: 1, Signers: toAddresses("attacker")}}
	const nowMs = 1 << 40
	history := []protocol.GovernanceRecord{
		{Governance: *d.SignGovernance(protocol.Governance{Number: 1, Change: &parameters}).Governance},
		{Governance: *d.SignGovernance(approval).Governance, TimeMs: nowMs},
	}
	_, err := ReplayGovernance(d.Domain, history, nowMs)
	require.ErrorContains(t, err, "0 governors have signed")

	history[1].TimeMs = 0
	_, err = ReplayGovernance(d.Domain, history, nowMs)
	knownissue.ExpectFailure(t, err == nil, "former governors' approval of signers passes with a false TimeMs")
}
