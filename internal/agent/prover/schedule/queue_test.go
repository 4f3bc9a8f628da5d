package schedule_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover/schedule"
	"arbiter/protocol"
)

// splitMs is the time from a wrong proposal to the commit of its proof, on 21 idle slots.
const splitMs = jobMs*15/100 + 12*maxLatencyMs

var threeHosts = parameters{role: vanguardProver, hasFleet: true, slotCount: 21}

func TestOneAttackerCostsOneSplitProof(t *testing.T) {
	s, _ := startSimulation(t, threeHosts, 1)
	s.advanceTime(s.windowMs)
	s.postSpreadFaults(1, 1)
	require.LessOrEqual(t, s.settleEpochs()[0], startupMs+splitMs)
	require.LessOrEqual(t, s.fleet.getCPUProofs(), 1.25)
}

// 50 identities post 200 claims each, during the time of a split proof and up to the deadline.
func TestFloodAtTheDeadlineCostsAFewProofs(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		p := threeHosts
		p.seed = seed
		s, _ := startSimulation(t, p, 1)
		attackers := s.addAttackers(50)
		s.advanceTime(s.windowMs - 400)
		for range 200 {
			for _, attacker := range attackers {
				s.proposeWrongClaim(attacker, 1, s.random.IntN(s.segmentCount))
			}
			s.advanceTime(2)
		}
		delayMs := s.settleEpochs()[0]
		t.Logf("delay %d ms, %d jobs, %.1f P", delayMs, s.jobCounts[schedule.JobFault], s.fleet.getCPUProofs())
		require.LessOrEqual(t, delayMs, startupMs+heartbeatMs+splitMs)
		require.LessOrEqual(t, s.fleet.getCPUProofs(), 4.0)
	}
}

func TestJobIsWithdrawnOnceAnotherCoversItsAttackers(t *testing.T) {
	s, _ := startSimulation(t, threeHosts, 1)
	s.advanceTime(s.windowMs - 5*heartbeatMs)
	attackers := s.addAttackers(50)
	for segment, attacker := range attackers {
		s.proposeWrongClaim(attacker, 1, segment)
	}
	var last *schedule.Job
	s.onJobStart = func(job *schedule.Job) { last = job }
	s.advanceTime(5*heartbeatMs - 1)
	require.Equal(t, len(attackers), s.jobCounts[schedule.JobFault])
	for _, attacker := range attackers {
		s.proposeWrongClaim(attacker, 1, int(last.Segment))
	}
	require.LessOrEqual(t, s.settleEpochs()[0], startupMs+splitMs)
}

func TestOldestEpochDoesNotWaitForAJobAtTheEndOfTheQueue(t *testing.T) {
	s, _ := startSimulation(t, threeHosts, 3)
	s.advanceTime(s.windowMs - 5*heartbeatMs)
	s.postSpreadFaults(60, 2)
	attacker := s.addAttacker()
	s.proposeWrongClaim(attacker, 3, 0)
	s.advanceTime(5*heartbeatMs - 1)
	require.Equal(t, 61, s.jobCounts[schedule.JobFault])
	s.proposeWrongClaim(attacker, 1, 0)
	require.LessOrEqual(t, s.settleEpochs()[0], startupMs+splitMs)
	require.Equal(t, 61, s.jobCounts[schedule.JobFault])
}

func TestValidityJobThatCoversAnAttackerPassesTheOthers(t *testing.T) {
	p := parameters{role: vanguardProver, hasFleet: true, slotCount: 8, provesEveryEpoch: true, windowMs: 500}
	s, _ := startSimulation(t, p, 1)
	s.advanceTime(s.windowMs)
	s.proposeWrongClaim(s.addAttacker(), 1, 3*s.slotCount-1)
	require.LessOrEqual(t, s.settleEpochs()[0], startupMs+provingMs)
	require.Zero(t, s.jobCounts[schedule.JobFault])
}

func TestRandomAttacksOnAFleetKeepTheBoundsOfJobsDelayAndCPUTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) / 2 {
		p := getRandomParameters(seed)
		rules := allRules[seed%3]
		p.role, p.hasVersion2, p.hasFleet = rules.role, rules.hasVersion2, true
		p.provesEveryEpoch, p.failurePercent = false, 0
		s, _ := startSimulation(t, p, 3)
		s.runRandomAttack([]int{1, 2, 3, 5, 18, 40}[s.random.IntN(6)], 60)
		delayMs := slices.Max(s.settleEpochs())
		bondCount := int(s.Machine.Summary().Ledger.EliminatedCount)
		require.LessOrEqual(t, s.jobCounts[schedule.JobFault]+s.jobCounts[schedule.JobValidity], bondCount, "%+v", p)
		require.LessOrEqual(t, delayMs, startupMs+bondCount*provingMs, "%+v", p)
		require.LessOrEqual(t, s.fleet.getCPUProofs(), 1.4*float64(bondCount), "%+v", p)
	}
}

// The attacker's claim in the oldest epoch has no job yet when a job of a later epoch covers it.
func TestOldestEpochDoesNotWaitForAJobThatCoversItsAttackerLater(t *testing.T) {
	s, _ := startSimulation(t, threeHosts, 3)
	s.advanceTime(s.windowMs - 6*heartbeatMs)
	s.postSpreadFaults(60, 2)
	s.proposeWrongClaim(s.addAttacker(), 3, 0)
	s.advanceTime(5 * heartbeatMs)
	require.Equal(t, 61, s.jobCounts[schedule.JobFault])
	s.proposeWrongClaim(s.addAttacker(), 1, 1)
	s.proposeWrongClaim(s.addAttacker(), 1, 2)
	s.advanceTime(startupMs)
	attacker := s.addAttacker()
	s.proposeWrongClaim(attacker, 1, 0)
	s.advanceTime(startupMs)
	s.proposeWrongClaim(attacker, 3, 0)
	require.LessOrEqual(t, s.settleEpochs()[0], startupMs+2*splitMs)
}

func TestFollowerTakesTheSegmentsOfTheLeader(t *testing.T) {
	s, p := startSimulation(t, threeHosts, 1)
	var segments []protocol.Uint64
	s.onJobStart = func(job *schedule.Job) { segments = append(segments, job.Segment) }
	p.schedule.SetLeaderJobs(schedule.LeaderJobs{})
	s.advanceTime(s.windowMs)
	for index, attacker := range s.addAttackers(2) {
		s.proposeWrongClaim(attacker, 1, 0)
		s.proposeWrongClaim(attacker, 1, 5+index)
	}
	s.advanceTime(heartbeatMs)
	p.schedule.SetLeaderJobs(schedule.LeaderJobs{{1, 5}: true, {1, 6}: true, {1, 7}: true})
	s.settleEpochs()
	require.Equal(t, []protocol.Uint64{5, 6}, segments)
}

func TestHungLeaderDelaysAllEpochsOnlyOnce(t *testing.T) {
	measureDelay := func(leaderJobs schedule.LeaderJobs) int {
		s, p := startSimulation(t, threeHosts, 10)
		p.schedule.SetLeaderJobs(leaderJobs)
		s.advanceTime(s.windowMs)
		for epoch := range 10 {
			s.postSpreadFaults(1, 1+epoch)
		}
		return slices.Max(s.settleEpochs())
	}
	require.InDelta(t, measureDelay(nil)+300, measureDelay(schedule.LeaderJobs{}), 2*heartbeatMs)
}

func TestQueueOfALostPlannerDoesNotHoldBackAnAttackersJob(t *testing.T) {
	p := parameters{role: vanguardProver, hasFleet: true, slotCount: 8, provesEveryEpoch: true, windowMs: 500}
	s, honest := startSimulation(t, p, 1)
	s.advanceTime(s.windowMs)
	honest.schedule.SetCapacity(schedule.Capacity{SlotCount: 1})
	s.proposeWrongClaim(s.addAttacker(), 1, s.segmentCount-1)
	s.advanceTime(heartbeatMs)
	require.Equal(t, 1, s.jobCounts[schedule.JobFault])
}
