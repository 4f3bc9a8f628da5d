package admission_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/node/nodetest"
	"arbiter/protocol"
)

func TestConcurrentReplaysReachTheLogOnce(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		proposer, leaver, faulty := h.bondIdentity(), h.bondIdentity(), h.GenerateFaultyChild(h.genesis)
		h.applySubmissions(h.SignProposal(h.bondIdentity(), faulty, 0))
		for _, submission := range []*protocol.Submission{
			h.SignSeal(2), h.SignBond(proposer.Address()), h.SignProposal(proposer, h.correct, 0),
			h.SignFaultProof(proposer, h.correct, faulty.ID), h.SignValidityProof(proposer, h.correct),
			h.Sign(leaver, protocol.Submission{Withdraw: &protocol.Withdraw{Version: 1}}),
		} {
			replays := slices.Repeat([]*protocol.Submission{submission}, 20)
			require.Equal(t, counts{"accepted": 1, "retry": 19}, h.submitConcurrently(replays...), submission.Kind())
		}
	})
}

func TestOneClaimWithManyNoncesReachesTheLogOnce(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		proposer := h.bondIdentity()
		proposals := generateSubmissions(
			50,
			func(nonce protocol.Uint64) *protocol.Submission { return h.SignProposal(proposer, h.correct, nonce) },
		)
		require.Equal(t, counts{"accepted": 1, protocol.ReasonAlreadyProposed: 49}, h.submitConcurrently(proposals...))
	})
}

func TestCopiedReceiptReachesTheLogOnce(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		attacker := h.bondIdentity()
		proofs := generateSubmissions(30, func(protocol.Uint64) *protocol.Submission {
			faulty := h.GenerateFaultyChild(h.genesis)
			h.applySubmissions(h.SignProposal(attacker, faulty, 0))
			return h.SignFaultProof(protocol.GenerateSigner(), h.correct, faulty.ID)
		})
		require.Equal(t, counts{"accepted": 1, protocol.ReasonNoFault: 29}, h.submitConcurrently(proofs...))
	})
}

func TestProposalsInFlightCountAgainstTheQuota(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		attacker := h.bondIdentity()
		proposals := generateSubmissions(40, func(protocol.Uint64) *protocol.Submission {
			return h.SignProposal(attacker, h.GenerateFaultyChild(h.genesis), 0)
		})
		require.Equal(t, counts{"accepted": 6, protocol.ReasonProposalLimit: 34}, h.submitConcurrently(proposals...))
	}, func(genesis *protocol.Genesis) { genesis.MaxExtraProposals = 5 })
}

func TestWithdrawalAndProposalOfOneSenderExcludeEachOther(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		for _, expected := range []protocol.Reason{protocol.ReasonProposalsPending, protocol.ReasonInsufficientBond} {
			sender := h.bondIdentity()
			pair := []*protocol.Submission{
				h.SignProposal(sender, h.correct, 0),
				h.Sign(sender, protocol.Submission{Withdraw: &protocol.Withdraw{Version: 1}}),
			}
			if expected == protocol.ReasonInsufficientBond {
				slices.Reverse(pair)
			}
			var outcomes tally
			outcomes.submitAll(h.openSession(), pair...)
			h.commitAll()
			require.Equal(t, counts{"accepted": 1, expected: 1}, outcomes.counts)
		}
	})
}

func (h *harness) signChain(proposer *protocol.Signer, length int) []*protocol.Submission {
	claim := h.genesis
	return generateSubmissions(length, func(protocol.Uint64) *protocol.Submission {
		claim = h.ComputeChild(claim)
		return h.SignProposal(proposer, claim, 0)
	})
}

func (h *harness) signSealsAfterFirst(count int) []*protocol.Submission {
	return generateSubmissions(count, func(index protocol.Uint64) *protocol.Submission { return h.SignSeal(index + 2) })
}

func TestChainNeedsOneLogEntry(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		var outcomes tally
		outcomes.submitAll(h.openSession(), h.signSealsAfterFirst(199)...)
		require.Equal(t, 1, h.commitAll())
		outcomes.submitAll(h.openSession(), h.signChain(h.bondIdentity(), 201)...)
		require.Equal(t, 1, h.commitAll())
		require.Equal(t, counts{"accepted": 199 + 200, protocol.ReasonEpochNotSealed: 1}, outcomes.counts)
	}, func(genesis *protocol.Genesis) { genesis.MaxExtraProposals = 0 })
}

func TestLaggingReplicaAcceptsValidChain(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		proposer := protocol.GenerateSigner()
		h.replica.lagging = h.newCommands(append(h.signSealsAfterFirst(99), h.SignBond(proposer.Address()))...)
		var outcomes tally
		outcomes.submitAll(h.openSession(), h.signChain(proposer, 100)...)
		h.commitAll()
		require.Equal(t, counts{"accepted": 100}, outcomes.counts)
	})
}

func TestChainFollowsDeferredProposal(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		proposer := h.bondIdentity()
		h.replica.lagging = h.newCommands(h.signSealsAfterFirst(19)...)
		var outcomes tally
		outcomes.submitAll(h.openSession(), h.signChain(proposer, 23)...)
		entryCount := h.commitAll()
		require.Equal(t, counts{"accepted": 20, protocol.ReasonEpochNotSealed: 1, protocol.ReasonInvalidParent: 2},
			outcomes.counts)
		require.Equal(t, 2, entryCount)
	})
}

func TestRejectionWithoutQuorumIsNotFinal(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		h.replica.barrierErr = protocol.Errorf(protocol.ReasonNoQuorum, "partitioned")
		unbonded := h.SignProposal(protocol.GenerateSigner(), h.correct, 0)
		require.Equal(t, counts{protocol.ReasonNoQuorum: 1}, h.submitConcurrently(unbonded))
	})
}

func TestPaddedTargetsAreAllChecked(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		prover, faulty := protocol.GenerateSigner(), h.GenerateFaultyChild(h.genesis)
		h.applySubmissions(h.SignProposal(h.bondIdentity(), faulty, 0), h.SignProposal(h.bondIdentity(), h.correct, 0))
		targets := slices.Repeat([]protocol.Hash{h.correct.ID}, protocol.MaxTargets)
		require.Equal(
			t,
			counts{protocol.ReasonNoFault: 1},
			h.submitConcurrently(h.SignFaultProof(prover, h.correct, targets...)),
		)
		targets[len(targets)-1] = faulty.ID
		require.Equal(t, counts{"accepted": 1}, h.submitConcurrently(h.SignFaultProof(prover, h.correct, targets...)))
	})
}

func TestRejectedProofsDoNotShieldTheirTarget(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		prover, faulty := protocol.GenerateSigner(), h.GenerateFaultyChild(h.genesis)
		proof := h.SignFaultProof(prover, h.correct, faulty.ID)
		require.Zero(t, h.submitConcurrently(proof)["accepted"], "before the claim exists")
		h.applySubmissions(h.SignProposal(h.bondIdentity(), faulty, 0))
		agreeing := h.Sign(prover, protocol.Submission{ProveFault: &protocol.ProveFault{
			Receipt: h.SignReceipts(h.correct, prover.Address())[0], Targets: []protocol.Hash{faulty.ID},
		}})
		require.Equal(t, counts{protocol.ReasonNoFault: 1}, h.submitConcurrently(agreeing))
		require.Equal(t, counts{"accepted": 1}, h.submitConcurrently(proof))
	})
}

func TestErrorOrder(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		// The claim is not pending, so the state rejects each of these proofs too.
		prover := protocol.GenerateSigner()
		corruptReceipt := func(proof *protocol.Submission) {
			proof.ProveValidity.Receipts[39].PostRoot = nodetest.GenerateHash()
		}
		for expected, corrupt := range map[protocol.Reason]func(*protocol.Submission){
			protocol.ReasonMalformed:    func(proof *protocol.Submission) { proof.ProveValidity.Receipts = nil },
			protocol.ReasonUnauthorized: corruptReceipt,
			protocol.ReasonInvalidReceipt: func(proof *protocol.Submission) {
				corruptReceipt(proof)
				*proof = *h.Sign(prover, *proof)
			},
			protocol.ReasonClaimNotPending: func(*protocol.Submission) {},
		} {
			proof := h.SignValidityProof(prover, h.correct)
			corrupt(proof)
			require.Equal(t, counts{expected: 1}, h.submitConcurrently(proof))
		}
	}, func(genesis *protocol.Genesis) { genesis.BlocksPerSegment = 1 })
}

func TestCachedReceiptDoesNotValidateChangedCopy(t *testing.T) {
	runHarness(t, func(t *testing.T, h *harness) {
		attacker, faulty := protocol.GenerateSigner(), h.GenerateFaultyChild(h.genesis)
		proof := h.SignFaultProof(protocol.GenerateSigner(), h.correct, faulty.ID)
		require.Equal(t, counts{protocol.ReasonNoFault: 1}, h.submitConcurrently(proof))
		h.applySubmissions(h.SignProposal(h.bondIdentity(), faulty, 0))
		proof.ProveFault.Receipt.Beneficiary = attacker.Address()
		require.Equal(t, counts{protocol.ReasonInvalidReceipt: 1}, h.submitConcurrently(h.Sign(attacker, *proof)))
	})
}
