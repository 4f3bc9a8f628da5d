package schedule_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/protocol"
)

func TestEntryCutoffHoldsSerialEntryToOneJob(t *testing.T) {
	for _, attack := range []serialAttack{
		{identityCount: 8, entryDelayMs: jobMs - 50}, {identityCount: 50, entryDelayMs: jobMs / 3},
	} {
		s, _ := startSimulation(t, parameters{role: vanguardProver}, 1)
		s.startSerialAttack(attack)
		s.requireSettlement(1, 1)
		require.Equal(t, map[schedule.JobKind]int{schedule.JobFault: 1}, s.jobCounts)
	}
}

func TestEnoughSlotsHoldAnyNumberOfIdentitiesToOneProvingTime(t *testing.T) {
	s, _ := startSimulation(t, parameters{role: vanguardProver, slotCount: 60}, 1)
	s.advanceTime(s.windowMs)
	s.postSpreadFaults(500, 1)
	s.requireSettlement(1, 60)
	require.EqualValues(t, 500, s.Machine.Summary().Ledger.EliminatedCount)
	require.Zero(t, s.jobCounts[schedule.JobValidity])
}

func TestLateBackersOfACoveredClaimNeedNoJob(t *testing.T) {
	s, _ := startSimulation(t, parameters{role: vanguardProver, hasVersion2: true}, 1)
	s.advanceTime(s.windowMs)
	wrong := s.proposeWrongClaim(s.addAttacker(), 1, 7)
	for range 5 {
		s.advanceTime(heartbeatMs)
		s.Propose(s.addAttacker(), wrong.parent, wrong.checkpoints)
	}
	s.requireSettlement(1, 1)
	require.Zero(t, s.jobCounts[schedule.JobValidity])
}

func TestOutsideProverSettlesOnTimeWithoutAnHonestVanguard(t *testing.T) {
	// The windows are far above and just above the work for three epochs, which is 6 rounds.
	for _, windowMs := range []uint64{50 * jobMs, 6*provingMs + 2*heartbeatMs} {
		for _, isHostile := range []bool{false, true} {
			s := newSimulation(t, parameters{role: outsideProver, segmentCount: 16, windowMs: windowMs})
			s.sealEpochs(3)
			if isHostile {
				vanguard := s.takeVanguard()
				s.extendBranch(vanguard, s.proposeWrongClaim(vanguard, 1, 3))
			}
			s.startProver()
			s.requireSettlement(0, 1)
			require.Equal(t, 3*16, s.jobCounts[schedule.JobFault]+s.jobCounts[schedule.JobValidity])
		}
	}
}

func TestEndorsementMakesTheFallbackNeedless(t *testing.T) {
	const windowMs = 100 * jobMs
	for endorsementMs, expectedJobCount := range map[uint64]int{windowMs / 3: 0, windowMs/2 + jobMs/2: 8} {
		s, p := startSimulation(t, parameters{role: outsideProver, windowMs: windowMs}, 1)
		s.advanceTime(endorsementMs)
		s.Propose(s.takeVanguard(), s.chain.Claims[0].Parent, s.chain.Claims[0].Checkpoints)
		s.advanceTime(heartbeatMs)
		require.Zero(t, p.schedule.GetStatus().RunningJobCount)
		s.requireSettlement(0, 0)
		require.Equal(t, expectedJobCount, s.jobCounts[schedule.JobValidity])
	}
}

// Convicting the unendorsed claims first would resolve the endorsed one.
func TestRefusedProverReopensEntryWithoutReleasingAWrongClaim(t *testing.T) {
	for seed := range uint64(8) {
		slotCount := 1 + int(seed%2)*7
		s := newSimulation(t, parameters{role: outsideProver, seed: seed, segmentCount: 8, slotCount: slotCount})
		s.sealEpochs(1)
		s.proposeWrongClaim(s.takeVanguard(), 1, int(seed))
		s.postSpreadFaults(5, 1)
		s.advanceTime(2 * s.windowMs)
		p := s.startProver()
		s.advanceTime(heartbeatMs)
		require.Equal(t, protocol.ReasonEntryClosed, protocol.GetReason(p.view.Refusal))
		s.settleEpochs()
	}
}

func TestRefusedProverHoldsProofsThatWouldLeaveOneEndorsedWrongClaim(t *testing.T) {
	s := newSimulation(t, parameters{role: outsideProver})
	s.sealEpochs(1)
	s.proposeWrongClaim(s.takeVanguard(), 1, 1)
	s.proposeWrongClaim(s.takeVanguard(), 1, 2)
	s.advanceTime(2 * s.windowMs)
	p := s.startProver()
	s.advanceTime(3 * jobMs)
	require.Equal(t, 2, p.schedule.GetStatus().HeldProofCount)

	s.Propose(s.takeVanguard(), s.chain.Claims[0].Parent, s.chain.Claims[0].Checkpoints)
	s.settleEpochs()
}

func TestUnderfundedProverStillProves(t *testing.T) {
	s := newSimulation(t, parameters{role: outsideProver})
	s.sealEpochs(3)
	proposer := s.takeVanguard()
	for _, claim := range s.chain.Claims {
		s.Propose(proposer, claim.Parent, claim.Checkpoints)
	}
	p := s.restartProver(protocol.Address{1, 2, 3}, nil)
	s.advanceTime(s.windowMs - 1)
	for epoch := range 3 {
		s.postSpreadFaults(2, epoch+1)
	}
	require.Equal(t, protocol.ReasonInsufficientBond, protocol.GetReason(p.view.Refusal))
	s.requireSettlement(1, 6)
}

func TestRevokedReceiptsAreComputedAgain(t *testing.T) {
	s, p := startSimulation(t, parameters{role: vanguardProver, windowMs: 5 * jobMs}, 1)
	s.postSpreadFaults(2, 1)
	s.advanceTime(2 * jobMs)
	p.schedule.ReviewRules(func(receipt *protocol.Receipt) bool { return receipt.Segment == 0 })
	s.postSpreadFaults(2, 1)
	s.requireSettlement(0, 3)
	require.Equal(t, 3, s.jobCounts[schedule.JobFault])
}

func TestRandomAttacksStayWithinBoundsWithVanguards(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) / 2 {
		p := getRandomParameters(seed)
		p.role = vanguardProver
		p.hasVersion2 = seed/4%2 == 0
		s, _ := startSimulation(t, p, 2)
		s.attackers = append(s.attackers, s.takeVanguard())
		s.runRandomAttack(1+s.random.IntN(30), 60)
		s.settleEpochs()
		eliminatedCount := int(s.Machine.Summary().Ledger.EliminatedCount)
		s.requireSettlement(eliminatedCount, eliminatedCount)
	}
}

func TestOutsideProverSettlesRandomAttacksByTheVanguards(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) / 3 {
		p := getRandomParameters(seed)
		p.role = outsideProver
		p.hasVersion2 = seed/4%2 == 0
		p.segmentCount = min(p.segmentCount, 8)
		p.failurePercent = 20 * int(seed%2)
		s, _ := startSimulation(t, p, 2)
		s.attackers = append(s.attackers, s.takeVanguard(), s.takeVanguard(), s.takeVanguard())
		s.runRandomAttack(10, 60)
		s.settleEpochs()
	}
}
