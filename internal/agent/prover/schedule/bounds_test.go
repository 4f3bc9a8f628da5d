package schedule_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/protocol"
)

// allRules holds one setting for each rule version.
var allRules = []parameters{{}, {role: vanguardProver, hasVersion2: true}, {role: vanguardProver}}

func (s *simulation) addAttackers(count int) (added []protocol.Address) {
	for range count {
		added = append(added, s.addAttacker())
	}
	return added
}

// postSharedClaim lets all backers back one new wrong claim.
func (s *simulation) postSharedClaim(backers []protocol.Address, epoch, segment int) wrongClaim {
	claim := s.proposeWrongClaim(backers[0], epoch, segment)
	for _, backer := range backers[1:] {
		s.Propose(backer, claim.parent, claim.checkpoints)
	}
	return claim
}

func TestOneClaimAtTheDeadlineCostsOneJob(t *testing.T) {
	for _, p := range allRules {
		p.segmentCount, p.slotCount = 24, 24
		s, _ := startSimulation(t, p, 1)
		s.advanceTime(s.windowMs)
		s.postSpreadFaults(1, 1)
		s.requireSettlement(1, 1)
	}
}

func TestUnlistedBackersBuyNoFurtherJob(t *testing.T) {
	t.Parallel()
	for _, p := range allRules {
		for _, size := range []struct{ slotCount, epochCount int }{{1, 1}, {8, 20}} {
			p.slotCount = size.slotCount
			s, stopped := startSimulation(t, p, size.epochCount)
			s.advanceTime(s.windowMs - heartbeatMs)
			stopped.isStopped = true
			backers := s.addAttackers(protocol.MaxListedBackers + 1)
			for epoch := range size.epochCount {
				for segment := range s.segmentCount {
					s.postSharedClaim(backers, 1+epoch, segment)
				}
			}
			s.restartProver(stopped.address, nil)
			s.advanceTime(heartbeatMs)
			s.postSpreadFaults(1, 1)
			s.requireSettlement(2, 2)
		}
	}
}

// Each claim lists the same 16 backers, and has one more of its own.
func TestUnlistedBackersAreProvedAgainstInTheFirstRound(t *testing.T) {
	s, stopped := startSimulation(t, parameters{role: vanguardProver, hasSmallPages: true}, 1)
	s.advanceTime(s.windowMs - heartbeatMs)
	stopped.isStopped = true
	listed := s.addAttackers(protocol.MaxListedBackers)
	for segment := range s.slotCount {
		claim := s.postSharedClaim(listed, 1, segment)
		s.Propose(s.addAttacker(), claim.parent, claim.checkpoints)
	}
	s.restartProver(stopped.address, nil)
	s.requireSettlement(1, s.slotCount)
}

func TestProofIsHeldIfItsUnlistedBackersCancelTheLastRival(t *testing.T) {
	s := newSimulation(t, parameters{role: outsideProver, segmentCount: 8, slotCount: 1})
	s.sealEpochs(1)
	s.proposeWrongClaim(s.takeVanguard(), 1, 0)
	backers := s.addAttackers(protocol.MaxListedBackers + 1)
	s.postSharedClaim(backers, 1, 1)
	s.postSharedClaim(backers, 1, 2)
	s.advanceTime(2 * s.windowMs)
	s.startProver()
	s.settleEpochs()
}

// startBackingAttack lets one identity post claimCount claims in epoch 1, each wrong at another segment. Just before
// each job ends, a new identity backs all the claims whose segments have no job.
func (s *simulation) startBackingAttack(claimCount int) {
	var claims []wrongClaim
	creator := s.addAttacker()
	for segment := range claimCount {
		claims = append(claims, s.proposeWrongClaim(creator, 1, segment))
	}
	hasJob := make([]bool, s.segmentCount)
	s.onJobStart = func(job *schedule.Job) {
		hasJob[job.Segment] = true
		s.runAfter(jobMs-50, func() {
			backer := s.addAttacker()
			for _, claim := range claims {
				if !hasJob[claim.segment] {
					s.Propose(backer, claim.parent, claim.checkpoints)
				}
			}
		})
	}
}

func TestSerialBackersCostOneJobWithTheCutoffAndOneEachWithout(t *testing.T) {
	t.Parallel()
	for index, expectedJobCount := range []int{50, 50, 1} {
		s, _ := startSimulation(t, allRules[index], 1)
		s.advanceTime(s.windowMs - 1)
		s.startBackingAttack(50)
		s.requireSettlement(expectedJobCount, expectedJobCount)
		require.EqualValues(t, expectedJobCount, s.Machine.Summary().Ledger.EliminatedCount)
	}
}

func TestDecoysCostTheOldestEpochAtMostOneProvingTime(t *testing.T) {
	for _, slotCount := range []int{8, 60} {
		s, _ := startSimulation(t, parameters{role: vanguardProver, slotCount: slotCount}, 4)
		s.advanceTime(s.windowMs - heartbeatMs)
		for epoch := 2; epoch <= 4; epoch++ {
			s.postSpreadFaults(slotCount, epoch)
		}
		s.advanceTime(heartbeatMs)
		s.postSpreadFaults(500, 1)
		require.LessOrEqual(t, s.settleEpochs()[0], (s.countRounds(s.segmentCount)+1)*provingMs)
	}
}

func TestChangeOfTheRulesKeepsAttackersCovered(t *testing.T) {
	s, p := startSimulation(t, parameters{role: vanguardProver}, 2)
	s.advanceTime(heartbeatMs)
	attacker := s.addAttacker()
	for _, epoch := range []int{2, 1} {
		s.proposeWrongClaim(attacker, epoch, 0)
		s.advanceTime(heartbeatMs)
	}
	for range 10 {
		p.schedule.ReviewRules(func(*protocol.Receipt) bool { return true })
		s.advanceTime(heartbeatMs)
	}
	s.requireSettlement(0, 1)
}

// Each run checks the job bound with pages of 16 items, and every second one without the event stream.
func TestRandomAttacksCostAtMostOneJobPerEliminatedIdentity(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) / 2 {
		p := getRandomParameters(seed)
		rules := allRules[seed/8%3]
		p.role, p.hasVersion2, p.hasSmallPages, p.provesEveryEpoch = rules.role, rules.hasVersion2, true, false
		s, started := startSimulation(t, p, 3)
		started.hasNoStream = seed/4%2 == 0
		s.runRandomAttack([]int{1, 2, 3, 5, 18, 40}[s.random.IntN(6)], 60)
		s.settleEpochs()
		jobCount := s.jobCounts[schedule.JobFault] + s.jobCounts[schedule.JobValidity]
		require.LessOrEqual(t, jobCount, int(s.Machine.Summary().Ledger.EliminatedCount), "%+v", p)
	}
}

func TestEliminatedProverConvictsAProvenClaimWithOrWithoutBackers(t *testing.T) {
	for _, hasBacker := range []bool{true, false} {
		s, p := startSimulation(t, parameters{role: vanguardProver, segmentCount: 4}, 1)
		s.advanceTime(heartbeatMs)
		p.isStopped = true
		forger := s.addAttacker()
		forged := s.proposeWrongClaim(forger, 1, 3)
		if !hasBacker {
			s.proposeWrongClaim(forger, 1, 0) // The forged proof convicts this sibling too.
		}
		proof := &protocol.ProveValidity{ClaimID: forged.id}
		for segment := range s.segmentCount {
			proof.Receipts = append(proof.Receipts, s.computeReceipt(1, segment, forger))
		}
		proof.Receipts[3].PostRoot = forged.checkpoints[3]
		require.NoError(t, s.Submit(protocol.Submission{ProveValidity: proof}).Err)
		require.True(t, s.Machine.GetAccount(p.address).Eliminated)

		s.restartProver(p.address, nil)
		s.advanceTime(2 * s.windowMs)
		require.Equal(t, protocol.StatusFaulty, s.Machine.GetClaim(forged.id).Status)
		require.Equal(t, map[schedule.JobKind]int{schedule.JobFault: 1}, s.jobCounts)
	}
}

func TestStoredReceiptOfAVoidedSealIsComputedAgain(t *testing.T) {
	s := newSimulation(t, parameters{role: vanguardProver})
	s.sealEpochs(1)
	vanguard := s.takeVanguard()
	stale := s.computeReceipt(1, 0, vanguard)
	stale.InputsRoot[0]++
	s.restartProver(vanguard, []protocol.Receipt{stale})
	s.postSpreadFaults(1, 1)
	s.requireSettlement(0, 1)
	require.Equal(t, 1, s.jobCounts[schedule.JobFault])
}
