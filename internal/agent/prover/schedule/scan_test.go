package schedule_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent/prover/schedule"
)

func TestProverNeedsNoEventStream(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*seedCount) / 3 {
		p := getRandomParameters(seed)
		p.role = role(seed / 4 % 2)
		p.hasSmallPages = true
		s, polling := startSimulation(t, p, 2)
		polling.hasNoStream = true
		s.runRandomAttack(20, 60)
		delayMs := slices.Max(s.settleEpochs())
		eliminatedCount := int(s.Machine.Summary().Ledger.EliminatedCount)
		require.LessOrEqual(t, delayMs, (1+eliminatedCount)*2*heartbeatMs+eliminatedCount*provingMs, "%+v", p)
	}
}

func TestBackerWhoseEventWasMissedIsFound(t *testing.T) {
	s, p := startSimulation(t, parameters{}, 1)
	attacker := s.addAttacker()
	claims := []wrongClaim{s.proposeWrongClaim(attacker, 1, 0), s.proposeWrongClaim(attacker, 1, 1)}
	s.onJobStart = func(job *schedule.Job) {
		s.onJobStart = func(*schedule.Job) {}
		p.hasNoStream = true
		other := claims[1-job.Segment]
		s.runAfter(jobMs/2, func() { s.Propose(s.addAttacker(), other.parent, other.checkpoints) })
	}
	s.requireSettlement(0, 2)
	require.EqualValues(t, 2, s.Machine.Summary().Ledger.EliminatedCount)
}

func TestClaimsBelowAWrongParentAreNeverRead(t *testing.T) {
	s := newSimulation(t, parameters{segmentCount: 4, hasSmallPages: true})
	s.sealEpochs(2)
	base := s.proposeWrongClaim(s.addAttacker(), 1, 2)
	for range 5 {
		attacker := s.addAttacker()
		for range 4000 {
			s.proposeWrongChild(attacker, base.id, 2, 0)
		}
	}
	s.startProver()
	s.advanceTime(8 * maxLatencyMs)
	require.Equal(t, 1, s.jobCounts[schedule.JobFault])
	s.requireSettlement(0, 1)
	require.Less(t, s.listedClaimCount, 20)
}

func TestFaultsOnLaterPagesStartInTheSameRound(t *testing.T) {
	s, p := startSimulation(t, parameters{hasSmallPages: true}, 1)
	s.advanceTime(heartbeatMs)
	p.isStopped = true
	s.proposeWrongClaim(s.addAttacker(), 1, 50)
	s.advanceTime(s.windowMs)
	for segment := 51; segment < 55; segment++ {
		attacker := s.addAttacker()
		for range 2 * pageSize {
			s.proposeWrongClaim(attacker, 1, segment)
		}
	}
	s.restartProver(p.address, nil)
	require.LessOrEqual(t, s.settleEpochs()[0], 2*heartbeatMs+provingMs)
}
