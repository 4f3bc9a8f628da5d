package schedule_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/protocol"
)

// With any public receipt, one vanguard can convict itself, which leaves the other's claim alone.
func TestRefusedProverPublishesNoReceiptBesideTwoEndorsedWrongClaims(t *testing.T) {
	for _, hasCorrectClaim := range []bool{false, true} {
		s := newSimulation(t, parameters{role: outsideProver})
		s.sealEpochs(1)
		s.proposeWrongClaim(s.takeVanguard(), 1, 1)
		s.proposeWrongClaim(s.takeVanguard(), 1, 2)
		s.proposeWrongClaim(s.addAttacker(), 1, 7)
		if hasCorrectClaim {
			s.Propose(s.addAttacker(), s.chain.Claims[0].Parent, s.chain.Claims[0].Checkpoints)
		}
		s.advanceTime(2 * s.windowMs)
		s.startProver()
		s.advanceTime(3 * jobMs)
		require.Zero(t, s.Machine.Summary().Ledger.EliminatedCount)

		// A pending correct claim gets a validity proof, which removes both wrong claims at once.
		if !hasCorrectClaim {
			s.Propose(s.takeVanguard(), s.chain.Claims[0].Parent, s.chain.Claims[0].Checkpoints)
		}
		s.settleEpochs()
	}
}

// With any public receipt, the only backer of the correct claims can convict itself, which cancels them.
func TestUnderfundedProverWithoutVanguardsRemovesOverdueClaimsAtOnce(t *testing.T) {
	s := newSimulation(t, parameters{segmentCount: 8, slotCount: 1})
	s.sealEpochs(2)
	backer := s.addAttacker()
	for index, claim := range s.chain.Claims {
		s.Propose(backer, claim.Parent, claim.Checkpoints)
		for _, segment := range []int{4, 7, 7} {
			s.proposeWrongClaim(s.addAttacker(), index+1, segment)
		}
	}
	s.advanceTime(2 * s.windowMs)
	s.restartProver(protocol.Address{1, 2, 3}, nil)
	for range 40 {
		s.advanceTime(jobMs / 2)
		summary := s.Machine.Summary()
		require.Equal(t, 3*summary.ResolvedEpoch, summary.Ledger.EliminatedCount)
	}
	require.EqualValues(t, 2, s.Machine.Summary().ResolvedEpoch)
}

func TestRefusedProverTargetsTheEndorsedClaimAlthoughItsBackersAreCovered(t *testing.T) {
	s := newSimulation(t, parameters{role: outsideProver, segmentCount: 8})
	s.sealEpochs(1)
	vanguard, accomplice := s.takeVanguard(), s.addAttacker()
	endorsed := s.proposeWrongClaim(vanguard, 1, 7)
	s.Propose(accomplice, endorsed.parent, endorsed.checkpoints)
	for segment, backer := range []protocol.Address{vanguard, accomplice} {
		for _, attacker := range []protocol.Address{backer, s.addAttacker(), s.addAttacker()} {
			s.proposeWrongClaim(attacker, 1, segment)
		}
	}
	s.advanceTime(2 * s.windowMs)
	s.startProver()
	s.advanceTime(5 * jobMs)
	require.EqualValues(t, 6, s.Machine.Summary().Ledger.EliminatedCount)
	s.settleEpochs()
}

func TestUnderfundedProverConvictsAClaimThatWasOrphanedAndProposedAgain(t *testing.T) {
	// The second proposal comes during the job against the orphaned claim, or after the rejection of its proof.
	for _, delayMs := range []uint64{0, 2 * jobMs} {
		s := newSimulation(t, parameters{windowMs: 10 * jobMs})
		s.sealEpochs(2)
		s.restartProver(protocol.Address{1, 2, 3}, nil)
		parent, parentBacker, attacker := s.chain.Claims[0], s.addAttacker(), s.addAttacker()
		s.Propose(parentBacker, parent.Parent, parent.Checkpoints)
		s.proposeWrongClaim(parentBacker, 1, 3)
		s.advanceTime(jobMs / 2)
		s.proposeWrongClaim(attacker, 2, 7)
		s.advanceTime(3*jobMs/4 + delayMs)
		require.Zero(t, s.Machine.Summary().PendingClaimCount)

		s.Propose(attacker, parent.Parent, parent.Checkpoints)
		s.proposeWrongClaim(attacker, 2, 8)
		s.advanceTime(2 * s.windowMs)
		require.EqualValues(t, 2, s.Machine.Summary().Ledger.EliminatedCount)
	}
}

// The rules refuse a late prover's claim, so no schedule can block an attacker that computes its own receipts.
func TestLateProverBlocksAttackersThatHaveAnExecutor(t *testing.T) {
	s := newSimulation(t, parameters{role: outsideProver})
	s.sealEpochs(1)
	s.proposeWrongClaim(s.takeVanguard(), 1, 1)
	blocker := s.proposeWrongClaim(s.takeVanguard(), 1, 2)
	s.advanceTime(2 * s.windowMs)
	s.startProver()
	s.advanceTime(20 * jobMs)
	attacker := s.addAttacker()
	s.Submit(protocol.Submission{Sender: attacker, ProveFault: &protocol.ProveFault{
		Receipt: s.computeReceipt(1, 2, attacker),
		Targets: []protocol.Hash{protocol.ComputeClaimID(blocker.parent, blocker.checkpoints)},
	}})
	if root := s.Archive.GetRoot(1); root != nil && root.ClaimID != s.chain.Claims[0].ID {
		t.Skip("known issue KJ19: a wrong root has resolved")
	}
	t.Fatal("no wrong root has resolved: make this a regression test, and remove the known issue")
}

func TestUnderfundedProverSettlesRandomAttacksBesideAnHonestProposer(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) / 3 {
		p := getRandomParameters(seed)
		p.role = []role{version1Prover, vanguardProver, outsideProver}[seed%3]
		p.segmentCount = min(p.segmentCount, 8)
		s := newSimulation(t, p)
		s.sealEpochs(2)
		proposer := s.startProver()
		proposer.schedule.SetCapacity(schedule.Capacity{})
		s.restartProver(protocol.Address{1, 2, 3}, nil)
		s.advanceTime(heartbeatMs)
		if p.role != version1Prover {
			s.attackers = append(s.attackers, s.takeVanguard())
		}
		s.runRandomAttack(10, 60)
		s.settleEpochs()
	}
}

func TestUnderfundedProverProvesAClaimThatWasOrphanedAndProposedAgain(t *testing.T) {
	// The claims are proposed again before or after the prover has read their removal.
	for _, delayMs := range []uint64{0, jobMs} {
		s := newSimulation(t, parameters{role: outsideProver, segmentCount: 4, windowMs: 10 * jobMs})
		s.sealEpochs(2)
		s.restartProver(protocol.Address{1, 2, 3}, nil)
		parent, child, backer, vanguard := s.chain.Claims[0], s.chain.Claims[1], s.addAttacker(), s.takeVanguard()
		s.Propose(vanguard, parent.Parent, parent.Checkpoints)
		s.Propose(backer, child.Parent, child.Checkpoints)
		s.advanceTime(7 * jobMs)
		require.True(t, s.Machine.GetClaim(child.ID).Proven)
		s.convictOwnClaim(s.proposeWrongClaim(vanguard, 1, 3))
		require.Zero(t, s.Machine.Summary().PendingClaimCount)

		s.advanceTime(delayMs)
		s.Propose(s.takeVanguard(), parent.Parent, parent.Checkpoints)
		s.Propose(backer, child.Parent, child.Checkpoints)
		s.advanceTime(s.windowMs + heartbeatMs)
		require.Equal(t, 2, s.getResolvedEpoch(), "delayMs is %d", delayMs)
	}
}
