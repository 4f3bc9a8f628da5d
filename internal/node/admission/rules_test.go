package admission_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/admission"
	"arbiter/protocol"
)

var (
	governor = protocol.GenerateSigner()
	bridge   = protocol.GenerateSigner()
)

func addRoles(genesis *protocol.Genesis) {
	genesis.RuleVersion = protocol.RuleVersion2
	genesis.Governors = []protocol.Address{governor.Address()}
	genesis.GovernorThreshold = 1
	genesis.Bridges = []protocol.Address{bridge.Address()}
}

// signGovernance repeats the signature, so that its recovery takes several jobs.
func (h *harness) signGovernance(action protocol.Governance) *protocol.Submission {
	for range 20 {
		action.Signatures = append(action.Signatures, governor.SignDigest(h.Domain.HashGovernance(&action)))
	}
	return h.Sign(protocol.GenerateSigner(), protocol.Submission{Governance: &action})
}

func (h *harness) signRelease(withdrawalHash protocol.Hash, nonce protocol.Uint64) *protocol.Submission {
	release := &protocol.Release{WithdrawalHash: withdrawalHash, Imported: true, Nonce: nonce}
	return h.Sign(bridge, protocol.Submission{Release: release})
}

func TestRolesAndExecutorsFollowTheParametersInForce(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		faulty := h.GenerateFaultyChild(h.genesis)
		h.applySubmissions(h.SignProposal(h.bondIdentity(), faulty, 0))
		acceptedProof := h.SignFaultProof(protocol.GenerateSigner(), h.correct, faulty.ID)
		require.Equal(t, counts{"accepted": 1}, h.submitConcurrently(acceptedProof))
		bridgeSession := h.authenticateSession(bridge)
		require.True(t, bridgeSession.HasPriority())

		newExecutor := protocol.GenerateSigner()
		action := protocol.Governance{Number: 1, Revoke: &protocol.Revocation{
			Keys: []protocol.Address{h.Executor.Address(), bridge.Address()}, Compromised: true,
			Executors: []protocol.Address{newExecutor.Address()},
		}}
		outcomes := h.submitConcurrently(h.signGovernance(action), h.signGovernance(action))
		require.Equal(t, 1, outcomes["accepted"], outcomes)
		time.Sleep(time.Second)
		bridgeSession.Schedule(admission.KindStatus, time.Microsecond, func() {})
		waitForJobs()
		require.False(t, bridgeSession.HasPriority())
		require.Equal(t, action.Revoke.Executors, h.controller.GetRules().Parameters.Executors)

		faulty = h.GenerateFaultyChild(h.genesis)
		h.applySubmissions(h.SignProposal(h.bondIdentity(), faulty, 0))
		revokedProof := h.Sign(bridge, protocol.Submission{ProveFault: &protocol.ProveFault{
			Receipt: acceptedProof.ProveFault.Receipt, Targets: []protocol.Hash{faulty.ID},
		}})
		require.Equal(t, counts{protocol.ReasonInvalidReceipt: 2, protocol.ReasonUnauthorized: 1},
			h.submitConcurrently(acceptedProof, revokedProof, h.signRelease(protocol.Hash{1}, 0)))
		h.Executor = newExecutor
		require.Equal(t, counts{"accepted": 1}, h.submitConcurrently(h.SignFaultProof(bridge, h.correct, faulty.ID)))
	}, addRoles)
}

func TestReleasesConflictOnlyForOneWithdrawal(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		var outcomes tally
		outcomes.submitAll(h.openSession(),
			h.signRelease(protocol.Hash{1}, 0), h.signRelease(protocol.Hash{1}, 1), h.signRelease(protocol.Hash{2}, 0))
		require.Equal(t, 1, h.commitAll())
		require.Equal(t, counts{"accepted": 2, protocol.ReasonAlreadyReleased: 1}, outcomes.counts)
	}, addRoles)
}

func TestInternalCommandsAndNewerKindsNeverReachTheLog(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		internal := &protocol.Submission{Sender: bridge.Address(), Internal: &protocol.Internal{RuleVersion: 2}}
		internal.Signature = bridge.SignDigest(h.Domain.ComputeHashes(internal).ID)
		require.Equal(t, counts{protocol.ReasonMalformed: 1, protocol.ReasonRuleVersion: 1},
			h.submitConcurrently(internal, h.signRelease(protocol.Hash{1}, 0)))
	}, func(genesis *protocol.Genesis) { genesis.RuleVersion = 0 })
}
