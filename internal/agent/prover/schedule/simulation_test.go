package schedule_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"arbiter/internal/agent"
	"arbiter/internal/agent/prover/schedule"
	"arbiter/internal/tournament/tournamenttest"
	"arbiter/protocol"
)

const (
	// jobMs is the time to compute a receipt.
	jobMs        = 2000
	maxLatencyMs = 4
	// provingMs is P: a job, and the messages from a wrong proposal to the commit of its proof.
	provingMs = jobMs + 12*maxLatencyMs
	// startupMs is the time from a seal to the commit of the prover's proposal.
	startupMs   = 4 * maxLatencyMs
	heartbeatMs = 100
)

// role is the provers' relation to the vanguards.
type role int

const (
	// version1Prover runs under rule version 1, which has no vanguards.
	version1Prover role = iota
	vanguardProver
	outsideProver
)

const vanguardCount = 4

type parameters struct {
	role role
	// hasVersion2 replaces the newest rule version, unless role is version1Prover.
	hasVersion2             bool
	hasSmallPages           bool
	seed                    uint64
	segmentCount, slotCount int
	windowMs                uint64
	provesEveryEpoch        bool
	// hasFleet gives the jobs to a real planner, which splits them. Otherwise each takes jobMs in a slot of its own.
	hasFleet bool
	// failurePercent is the probability with which a query, job or proof fails.
	failurePercent int
}

// simulation runs provers and adversaries against the real state machine in simulated time.
type simulation struct {
	*tournamenttest.Arbiter
	parameters
	tb     testing.TB
	random *rand.Rand
	// timers maps a time to the functions that run then.
	timers map[uint64][]func()
	// chain holds the correct claims of all sealed epochs.
	chain          agent.Chain
	sealTimesMs    []uint64
	excessDelaysMs []int
	provers        []*prover
	attackers      []protocol.Address
	// unusedVanguards are not bonded yet.
	unusedVanguards  []protocol.Address
	wrongClaimCount  int
	listedClaimCount int
	jobCounts        map[schedule.JobKind]int
	// fleet is nil unless hasFleet is set.
	fleet *simulatedFleet
	// onJobStart lets an adversary time its actions.
	onJobStart func(*schedule.Job)
}

func newSimulation(tb testing.TB, p parameters) *simulation {
	p.segmentCount = cmp.Or(p.segmentCount, 60)
	p.slotCount = cmp.Or(p.slotCount, 8)
	p.windowMs = cmp.Or(p.windowMs, 5000)
	s := &simulation{
		parameters: p, tb: tb, random: rand.New(rand.NewPCG(p.seed, 0)), timers: map[uint64][]func(){},
		jobCounts: map[schedule.JobKind]int{}, onJobStart: func(*schedule.Job) {},
	}
	if p.hasFleet {
		s.fleet = newSimulatedFleet(s)
	}
	s.Arbiter = tournamenttest.NewArbiter(tb, p.segmentCount, p.windowMs, s.selectRules)
	s.chain = agent.NewChain(s.Machine.Summary())
	return s
}

func (s *simulation) selectRules(genesis *protocol.Genesis) {
	if s.role == version1Prover {
		return
	}
	for index := range byte(vanguardCount) {
		s.unusedVanguards = append(s.unusedVanguards, protocol.Address{0xff, 19: 1 + index})
	}
	genesis.RuleVersion = protocol.RuleVersion3
	if s.hasVersion2 {
		genesis.RuleVersion = protocol.RuleVersion2
	}
	genesis.Vanguards = s.unusedVanguards
}

// takeVanguard bonds a vanguard that nobody uses yet.
func (s *simulation) takeVanguard() protocol.Address {
	vanguard := s.unusedVanguards[0]
	s.unusedVanguards = s.unusedVanguards[1:]
	s.DepositBond(vanguard)
	return vanguard
}

// runAfter runs action after a positive delay.
func (s *simulation) runAfter(delayMs uint64, action func()) {
	s.timers[s.NowMs+delayMs] = append(s.timers[s.NowMs+delayMs], action)
}

// sendMessage runs action after a random network latency.
func (s *simulation) sendMessage(action func()) { s.runAfter(1+s.random.Uint64N(maxLatencyMs), action) }

func (s *simulation) drawFailure() bool { return s.random.IntN(100) < s.failurePercent }

func (s *simulation) advanceTime(durationMs uint64) {
	for range durationMs {
		for _, action := range s.timers[s.NowMs] {
			action()
		}
		delete(s.timers, s.NowMs)
		if s.fleet != nil {
			s.fleet.AdvanceTo(s.fleet.Now + time.Millisecond)
		}
		s.NowMs++
		deadlineMs, exists := s.Machine.NextDeadlineMs()
		if (exists && deadlineMs <= s.NowMs) || s.NowMs%heartbeatMs == 0 {
			s.Machine.Apply(s.NowMs, nil)
		}
		s.checkResolvedRoots()
		for _, p := range s.provers {
			p.followArbiter()
		}
	}
}

func (s *simulation) sealEpochs(count int) {
	for range count {
		checkpoints := make([]protocol.Hash, s.segmentCount)
		for segment := range checkpoints {
			checkpoints[segment] = tournamenttest.MakeHash(len(s.chain.Claims), segment)
		}
		s.chain.AppendEpoch(checkpoints)
		s.sealTimesMs = append(s.sealTimesMs, s.NowMs)
		s.SealEpoch()
	}
}

func (s *simulation) getResolvedEpoch() int { return int(s.Machine.Summary().ResolvedEpoch) }

func (s *simulation) checkResolvedRoots() {
	for _, claim := range s.chain.Claims[len(s.excessDelaysMs):s.getResolvedEpoch()] {
		require.Equal(s.tb, claim.ID, s.Archive.GetRoot(claim.Epoch).ClaimID,
			"epoch %d with %+v", claim.Epoch, s.parameters)
		s.excessDelaysMs = append(s.excessDelaysMs, int(s.NowMs)-int(s.sealTimesMs[claim.Epoch-1]+s.windowMs))
	}
}

// settleEpochs runs until every epoch has resolved, and returns each epoch's excess delay.
func (s *simulation) settleEpochs() []int {
	s.tb.Helper()
	for len(s.excessDelaysMs) < len(s.chain.Claims) {
		require.Less(
			s.tb, s.NowMs, uint64(5000*jobMs), "epoch %d is unresolved with %+v", s.getResolvedEpoch()+1, s.parameters,
		)
		s.advanceTime(heartbeatMs)
	}
	return s.excessDelaysMs
}

// requireSettlement settles all epochs and checks the bounds on the delay and on the number of jobs.
func (s *simulation) requireSettlement(maxProvingTimes, maxFaultJobs int) {
	s.tb.Helper()
	require.LessOrEqual(
		s.tb, slices.Max(s.settleEpochs()), startupMs+maxProvingTimes*provingMs, "excess delay with %+v", s.parameters,
	)
	require.LessOrEqual(s.tb, s.jobCounts[schedule.JobFault], maxFaultJobs, "fault jobs with %+v", s.parameters)
	if s.role != outsideProver && !s.provesEveryEpoch {
		require.Zero(s.tb, s.jobCounts[schedule.JobValidity], "validity jobs with %+v", s.parameters)
	}
}

// countRounds returns ceil(jobCount / C).
func (s *simulation) countRounds(jobCount int) int { return (jobCount + s.slotCount - 1) / s.slotCount }
