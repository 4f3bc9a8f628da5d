package schedule_test

import (
	"flag"
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover/schedule"
)

var seedCount = flag.Int("seeds", 100, "number of random attacks to simulate")

// startSimulation seals epochCount epochs at time 0 and starts one prover.
func startSimulation(tb testing.TB, p parameters, epochCount int) (*simulation, *prover) {
	s := newSimulation(tb, p)
	s.sealEpochs(epochCount)
	return s, s.startProver()
}

func TestUndisputedEpochsNeedNoJob(t *testing.T) {
	s, _ := startSimulation(t, parameters{}, 20)
	s.requireSettlement(0, 0)
	require.Empty(t, s.jobCounts)
}

func TestFloodBeforeDeadlineCostsTwoRounds(t *testing.T) {
	t.Parallel()
	for _, p := range []parameters{{slotCount: 1}, {slotCount: 8}} {
		s, _ := startSimulation(t, p, 1)
		s.advanceTime(s.windowMs)
		s.postFlood(50, 400)
		s.requireSettlement(2, 2*s.slotCount)
		require.Zero(t, s.jobCounts[schedule.JobValidity])
	}
}

func TestSpreadFaultsCostOneJobPerSegment(t *testing.T) {
	for _, identityCount := range []int{1, 8, 50, 2000} {
		s, _ := startSimulation(t, parameters{}, 1)
		s.advanceTime(s.windowMs)
		s.postSpreadFaults(identityCount, 1)
		jobCount := min(identityCount, s.segmentCount)
		s.requireSettlement(s.countRounds(jobCount), jobCount)
	}
}

func TestMoreAttackersThanOneProofCanTarget(t *testing.T) {
	s, _ := startSimulation(t, parameters{}, 1)
	s.advanceTime(s.windowMs)
	for range 2500 {
		s.proposeWrongClaim(s.addAttacker(), 1, 7)
	}
	s.requireSettlement(1, 1)
}

func TestJobOrderIsLowestEpochThenMostUncoveredIdentities(t *testing.T) {
	s := newSimulation(t, parameters{slotCount: 1})
	s.sealEpochs(2)
	s.Propose(s.BondIdentity(), s.chain.Claims[0].Parent, s.chain.Claims[0].Checkpoints)
	for range 9 {
		s.proposeWrongClaim(s.addAttacker(), 2, 1)
	}
	// Segment 20 has more identities than segment 30, but segment 10 covers all but one of them.
	for _, segments := range [][]int{{10}, {10}, {10, 20}, {10, 20}, {10, 20}, {20}, {30}, {30}} {
		attacker := s.addAttacker()
		for _, segment := range segments {
			s.proposeWrongClaim(attacker, 1, segment)
		}
	}
	var jobs [][2]int
	s.onJobStart = func(job *schedule.Job) { jobs = append(jobs, [2]int{int(job.Epoch), int(job.Segment)}) }
	p := s.startProver()
	p.schedule.SetCapacity(schedule.Capacity{})
	s.advanceTime(heartbeatMs)
	p.schedule.SetCapacity(schedule.Capacity{SlotCount: 1})
	s.settleEpochs()
	require.Equal(t, [][2]int{{1, 10}, {1, 30}, {1, 20}, {2, 1}}, jobs)
}

func TestSerialEntry(t *testing.T) {
	t.Parallel()
	attacks := map[string]serialAttack{
		"before the job ends":              {entryDelayMs: jobMs - 50},
		"between the job and its proof":    {entryDelayMs: jobMs + 2},
		"with self-elimination":            {entryDelayMs: jobMs - 50, eliminatesItself: true},
		"with early self-elimination":      {entryDelayMs: jobMs / 3, eliminatesItself: true},
		"with decoys before the first":     {entryDelayMs: jobMs - 1, decoyRounds: 1},
		"with decoys before each late one": {entryDelayMs: jobMs - 1, decoyRounds: 5},
		"with decoys and self-elimination": {entryDelayMs: jobMs - 1, decoyRounds: 5, eliminatesItself: true},
	}
	for name, attack := range attacks {
		t.Run(name, func(t *testing.T) {
			for _, p := range []parameters{
				{}, {slotCount: 1, segmentCount: 12}, {slotCount: 4}, {slotCount: 20}, {slotCount: 64},
			} {
				for _, attack.identityCount = range []int{2, 5, 8, 500} {
					s, _ := startSimulation(t, p, 1+attack.decoyRounds)
					s.startSerialAttack(attack)
					delaysMs := s.settleEpochs()
					require.GreaterOrEqual(t, delaysMs[0], jobMs, "the attack had no effect")
					s.requireSettlement(len(s.attackers), len(s.attackers))
				}
			}
		})
	}
}

func TestNoSlotIsIdleWhileLaterEpochsWait(t *testing.T) {
	s, _ := startSimulation(t, parameters{role: vanguardProver, slotCount: 4}, 2)
	s.startSerialAttack(serialAttack{identityCount: 50, entryDelayMs: jobMs - 50})
	s.advanceTime(s.windowMs)
	s.postSpreadFaults(12, 2)
	s.requireSettlement(s.countRounds(1+12), 1+12)
}

func TestRestartedProverStartsAllLateFaultsAtOnce(t *testing.T) {
	s, p := startSimulation(t, parameters{}, 1)
	s.advanceTime(heartbeatMs)
	p.isStopped = true
	s.proposeWrongClaim(s.addAttacker(), 1, 50)
	s.advanceTime(s.windowMs)
	s.proposeWrongClaim(s.addAttacker(), 1, 51)
	s.proposeWrongClaim(s.addAttacker(), 1, 52)
	s.restartProver(p.address, nil)
	require.LessOrEqual(t, s.settleEpochs()[0], heartbeatMs+provingMs)
}

func TestBacklogLongerThanWindow(t *testing.T) {
	s := newSimulation(t, parameters{slotCount: 1, windowMs: 500})
	s.sealEpochs(1)
	s.postSpreadFaults(40, 1)
	s.startProver()
	s.requireSettlement(40, 40)
}

func TestDeepTreeNeedsOnlyProofsAtItsBase(t *testing.T) {
	s := newSimulation(t, parameters{})
	s.sealEpochs(500)
	for segment := range 4 {
		base := s.proposeWrongClaim(s.addAttacker(), 1, segment)
		s.extendBranch(s.addAttacker(), base)
	}
	s.startProver()
	s.requireSettlement(0, 4)
	require.EqualValues(t, 4, s.Machine.Summary().Ledger.EliminatedCount)
}

func TestProofIsHeldWhileItCouldReleaseAnUnjudgedClaim(t *testing.T) {
	s, p := startSimulation(t, parameters{}, 2)
	p.finalizedEpoch = 1
	s.advanceTime(heartbeatMs)
	s.proposeWrongClaim(s.addAttacker(), 2, 0)
	s.advanceTime(s.windowMs - 2*heartbeatMs)
	s.proposeWrongClaim(s.addAttacker(), 1, 0)
	s.advanceTime(10 * jobMs)
	require.Zero(t, s.getResolvedEpoch())
	require.Equal(t, 1, p.schedule.GetStatus().HeldProofCount)

	p.finalizedEpoch = math.MaxUint64
	s.settleEpochs()
}

func TestProofIsNotHeldForAClaimFarFromItsDeadline(t *testing.T) {
	s, p := startSimulation(t, parameters{}, 2)
	p.finalizedEpoch = 1
	s.advanceTime(heartbeatMs)
	s.proposeWrongClaim(s.addAttacker(), 1, 0)
	s.proposeWrongClaim(s.addAttacker(), 2, 0)
	s.advanceTime(provingMs)
	require.EqualValues(t, 1, s.Machine.Summary().Ledger.EliminatedCount)
}

func TestProofIsNotSentFromAStaleView(t *testing.T) {
	s, p := startSimulation(t, parameters{windowMs: 500}, 1)
	s.proposeWrongClaim(s.addAttacker(), 1, 0)
	s.advanceTime(heartbeatMs + heartbeatMs/2)
	p.isCutOff = true
	s.sealEpochs(1)
	s.proposeWrongClaim(s.addAttacker(), 2, 0)
	s.advanceTime(2 * jobMs)
	require.Len(t, p.receipts, 1)
	require.Zero(t, s.getResolvedEpoch())

	p.isCutOff = false
	s.settleEpochs()
}

func TestRestartReusesStoredReceipts(t *testing.T) {
	for keepsReceipts, expectedJobCount := range map[bool]int{true: 8, false: 16} {
		s, p := startSimulation(t, parameters{}, 1)
		s.postSpreadFaults(8, 1)
		s.advanceTime(2 * jobMs)
		p.isStopped = true
		s.postSpreadFaults(8, 1)
		if !keepsReceipts {
			p.receipts = nil
		}
		s.restartProver(p.address, p.receipts)
		s.settleEpochs()
		require.Equal(t, expectedJobCount, s.jobCounts[schedule.JobFault])
	}
}

func TestReloadKeepsJobsAndReceipts(t *testing.T) {
	s, p := startSimulation(t, parameters{}, 1)
	for range 2 {
		s.postSpreadFaults(8, 1)
		for range 3 {
			s.advanceTime(jobMs * 2 / 5)
			p.view.Generation++
		}
	}
	s.requireSettlement(0, 8)
}

func TestValidityProofsResolveBeforeTheDeadline(t *testing.T) {
	s, _ := startSimulation(t, parameters{provesEveryEpoch: true, segmentCount: 16, windowMs: 100 * jobMs}, 3)
	s.postSpreadFaults(3, 1)
	require.LessOrEqual(t, slices.Max(s.settleEpochs()), startupMs+s.countRounds(3*16)*provingMs-int(s.windowMs))
	require.EqualValues(t, 3, s.Machine.Summary().Ledger.EliminatedCount)
}

func TestFaultJobPreemptsOptionalValidityJob(t *testing.T) {
	s, _ := startSimulation(t, parameters{provesEveryEpoch: true, slotCount: 2, windowMs: jobMs + 200}, 1)
	s.advanceTime(s.windowMs)
	s.proposeWrongClaim(s.addAttacker(), 1, 50)
	s.requireSettlement(1, 1)
}

func getRandomParameters(seed uint64) parameters {
	return parameters{
		seed: seed, segmentCount: []int{1, 4, 16, 60}[seed%4], slotCount: []int{1, 3, 8}[seed%3],
		windowMs: []uint64{300, jobMs, 3000, 4800, 10 * jobMs}[seed%5], provesEveryEpoch: seed%7 == 0,
	}
}

func TestRandomAttacksStayWithinBounds(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) {
		s, _ := startSimulation(t, getRandomParameters(seed), 2)
		s.runRandomAttack(1+s.random.IntN(30), 60)
		s.settleEpochs()
		eliminatedCount := int(s.Machine.Summary().Ledger.EliminatedCount)
		s.requireSettlement(eliminatedCount, eliminatedCount)
	}
}

func TestTwoProversSettleDespiteFailures(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) / 3 {
		p := getRandomParameters(seed)
		p.failurePercent = 20
		s, lagging := startSimulation(t, p, 2)
		lagging.finalizedEpoch = 2
		s.startProver()
		s.runRandomAttack(20, 60)
		s.settleEpochs()
	}
}

func TestScheduleIsDeterministic(t *testing.T) {
	recordJobs := func() (jobs []string) {
		s, _ := startSimulation(t, parameters{slotCount: 2}, 3)
		s.onJobStart = func(job *schedule.Job) {
			jobs = append(jobs, fmt.Sprint(s.NowMs, job.Kind, job.Epoch, job.Segment))
		}
		s.runRandomAttack(40, 100)
		return jobs
	}
	jobs := recordJobs()
	require.NotEmpty(t, jobs)
	require.Equal(t, jobs, recordJobs())
}

// The prover reports several inputs per Plan, and forgets a job once it has reported its end.
func TestJobThatEndsBeforeThePlanIsNotCancelled(t *testing.T) {
	s, p := startSimulation(t, parameters{}, 1)
	var job *schedule.Job
	s.onJobStart = func(started *schedule.Job) { job = started }
	s.proposeWrongClaim(s.addAttacker(), 1, 7)
	s.advanceTime(heartbeatMs)
	p.view.ResolvedEpoch = 1
	p.schedule.SetView(p.view)
	p.schedule.FinishJob(job, nil)
	require.Empty(t, p.schedule.Plan().CancelledJobs)
}
