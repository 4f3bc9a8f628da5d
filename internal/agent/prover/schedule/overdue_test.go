package schedule_test

import (
	"testing"

	"arbiter/internal/agent/prover/schedule"
)

// startBackingAttack lets one identity post claimCount claims in epoch 1, each wrong at another segment. Just before
// each round of jobs ends, a new identity backs all the claims whose segments have no job.
func (s *simulation) startBackingAttack(claimCount int, eliminatesItself bool) {
	var claims []wrongClaim
	creator := s.addAttacker()
	for index := range claimCount {
		claims = append(claims, s.proposeWrongClaim(creator, 1, s.segmentCount-1-index))
	}
	hasJob := make([]bool, s.segmentCount)
	s.onJobStart = func(job *schedule.Job) { hasJob[job.Segment] = hasJob[job.Segment] || job.Epoch == 1 }
	for round := range uint64(claimCount) {
		s.runAfter((round+1)*(jobMs-50), func() {
			backer := s.addAttacker()
			for _, claim := range claims {
				if !hasJob[claim.segment] {
					s.Propose(backer, claim.parent, claim.checkpoints)
				}
			}
			for _, claim := range claims {
				if eliminatesItself && hasJob[claim.segment] {
					s.convictOwnClaim(claim)
				}
			}
		})
	}
}

func TestSerialBackersCostOneRoundPerSlotCountOfDisputedSegments(t *testing.T) {
	t.Parallel()
	for _, size := range []struct{ slotCount, claimCount int }{{60, 60}, {8, 8}, {8, 20}, {8, 60}} {
		for _, eliminatesItself := range []bool{false, true} {
			s, _ := startSimulation(t, parameters{role: vanguardProver, slotCount: size.slotCount}, 1)
			s.advanceTime(s.windowMs - 1)
			s.startBackingAttack(size.claimCount, eliminatesItself)
			t.Logf("%+v: excess delay %v ms, jobs %v", size, s.settleEpochs(), s.jobCounts)
			s.requireSettlement(s.countRounds(size.claimCount), len(s.attackers))
		}
	}
}

func TestOneSlotPerSegmentHoldsSerialEntryWithoutACutoffToOneProvingTime(t *testing.T) {
	for _, eliminatesItself := range []bool{false, true} {
		s, _ := startSimulation(t, parameters{slotCount: 60}, 1)
		s.startSerialAttack(serialAttack{identityCount: 50, entryDelayMs: jobMs - 50, eliminatesItself: eliminatesItself})
		s.requireSettlement(1, 1)
	}
}

func TestOneSlotPerSegmentHoldsLateVanguardsToOneProvingTime(t *testing.T) {
	s, _ := startSimulation(t, parameters{role: vanguardProver, slotCount: 60}, 1)
	s.advanceTime(s.windowMs - 1)
	s.proposeWrongClaim(s.addAttacker(), 1, 0)
	for index := 1; index < vanguardCount; index++ {
		s.advanceTime(jobMs - 50)
		s.proposeWrongClaim(s.takeVanguard(), 1, s.segmentCount-index)
	}
	s.requireSettlement(1, 1)
}

func TestDecoysInAnEpochWithALaterDeadlineAddNoDelay(t *testing.T) {
	for _, slotCount := range []int{60, 8} {
		s, _ := startSimulation(t, parameters{role: vanguardProver, slotCount: slotCount}, 1)
		s.advanceTime(2 * provingMs)
		s.sealEpochs(1)
		s.advanceTime(s.windowMs - s.NowMs - 3*heartbeatMs)
		s.postSpreadFaults(slotCount, 2)
		s.advanceTime(3*heartbeatMs - 1)
		s.startBackingAttack(slotCount, false)
		s.requireSettlement(1, 1+slotCount)
	}
}

func TestSpeculationYieldsToFaultsOfOtherOverdueEpochs(t *testing.T) {
	s, _ := startSimulation(t, parameters{role: vanguardProver, slotCount: 60}, 8)
	s.advanceTime(s.windowMs - heartbeatMs)
	s.postSpreadFaults(1, 1)
	s.advanceTime(heartbeatMs - 1)
	for epoch := 2; epoch <= 8; epoch++ {
		s.postSpreadFaults(8, epoch)
	}
	s.requireSettlement(1, len(s.attackers))
}
