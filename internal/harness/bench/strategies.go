package bench

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"arbiter/internal/harness/adversary"
	"arbiter/internal/harness/bench/cluster"
	"arbiter/internal/platform/service"
	"arbiter/protocol"
)

const (
	// strategyEpochCount is the number of epochs that are pending during a strategy.
	strategyEpochCount = 3
	// Unless the user sets others, these let the planner split a proof, and keep each task's real work below its cost.
	strategySegmentSize = 20
	strategyProofCost   = time.Second
	// maxCPUPerBond is the CPU time that one bond may cost without faults, in units of the proof cost.
	maxCPUPerBond = 1.4
)

// knownStrategies starts with three that have each bought more jobs than bonds from an earlier schedule. The others
// make a planner plan again.
var knownStrategies = []adversary.Strategy{
	{{Time: -0.2, IdentityCount: 1, SegmentCount: 1}},
	{
		{Time: -0.9, IdentityCount: protocol.MaxListedBackers + 1, SegmentCount: 24},
		{Time: -0.2, FirstIdentity: protocol.MaxListedBackers + 1, IdentityCount: 1, FirstSegment: 24, SegmentCount: 1},
	},
	{
		{Time: -0.2, IdentityCount: 1, SegmentCount: 24},
		{Time: 0.5, FirstIdentity: 1, IdentityCount: 1, FirstSegment: 20, SegmentCount: 1},
		{Time: 1.3, FirstIdentity: 2, IdentityCount: 1, FirstSegment: 22, SegmentCount: 1},
	},
	// Each earlier epoch interrupts the leaves of the later ones.
	{
		{Time: -0.6, EpochIndex: 2, IdentityCount: 3, SegmentCount: 1, Stride: 1},
		{Time: -0.35, EpochIndex: 1, FirstIdentity: 3, IdentityCount: 1, SegmentCount: 1},
		{Time: -0.1, FirstIdentity: 4, IdentityCount: 1, SegmentCount: 1},
	},
	// Unsplit jobs become redundant, so the last one is interrupted and split.
	{
		{Time: -0.7, IdentityCount: 8, SegmentCount: 1, Stride: 1},
		{Time: -0.1, IdentityCount: 8, SegmentCount: 1},
	},
	// A job at the end of the queue covers an attacker of the oldest epoch, while a flood delays its own job.
	{
		{Time: -0.9, EpochIndex: 1, IdentityCount: 8, SegmentCount: 1, Stride: 1},
		{Time: -0.8, EpochIndex: 2, FirstIdentity: 8, IdentityCount: 1, SegmentCount: 1},
		{Time: -0.2, FirstIdentity: 9, IdentityCount: 2, SegmentCount: 1, Stride: 1},
		{Time: -0.1, EpochIndex: 2, FirstIdentity: 9, IdentityCount: 2, SegmentCount: 1},
	},
}

// StrategyResult is what one strategy cost.
type StrategyResult struct {
	Moves adversary.Strategy `json:"moves"`
	// BondCount counts the eliminated identities.
	BondCount int `json:"bondCount"`
	JobCount  int `json:"jobCount"`
	// DelayInProofs is the worst excess delay, divided by the proof cost.
	DelayInProofs float64 `json:"delayInProofs"`
	// FirstDelayInProofs is that of the oldest epoch.
	FirstDelayInProofs float64 `json:"firstDelayInProofs"`
	// CPUInProofs is the CPU time of all tasks but the confirmations, finished or not, divided by the proof cost.
	CPUInProofs float64 `json:"cpuInProofs"`
}

func (r StrategyResult) getCPUPerBond() float64 { return r.CPUInProofs / float64(max(1, r.BondCount)) }

func (r StrategyResult) getJobsPerBond() float64 {
	return float64(r.JobCount) / float64(max(1, r.BondCount))
}

func (r StrategyResult) getDelayPerBond() float64 {
	return r.DelayInProofs / float64(max(1, r.BondCount))
}

// getScore adds one to the bonds, so that the search prefers the larger of two strategies that reach the bounds.
func (r StrategyResult) getScore() float64 {
	return (max(float64(r.JobCount), r.CPUInProofs) + r.DelayInProofs) / float64(r.BondCount+1)
}

// StrategyReport is the result of SearchStrategies.
type StrategyReport struct {
	Violations      []string `json:"violations"`
	MaxJobsPerBond  float64  `json:"maxJobsPerBond"`
	MaxDelayPerBond float64  `json:"maxDelayPerBond"`
	MaxCPUPerBond   float64  `json:"maxCpuPerBond"`
	// Results starts with the worst strategy.
	Results []StrategyResult `json:"results"`
}

// SearchStrategies runs the known strategies, and then mutationCount mutations of the worst ones so far, each on a new
// cluster. The seed fixes the mutations, but which strategy is the worst also depends on measured delays.
func SearchStrategies(ctx context.Context, base Scenario, mutationCount int) (*StrategyReport, error) {
	random := adversary.NewSeed(base.Seed).Derive("strategies").NewRandom()
	search := &StrategyReport{Violations: []string{}}
	if !base.IsFullSize && base.OpGeth == nil {
		base.BlocksPerEpoch = cmp.Or(base.BlocksPerEpoch, strategySegmentSize*base.Segments)
	}
	base.ProofCost = cmp.Or(base.ProofCost, strategyProofCost)
	for index := range len(knownStrategies) + mutationCount {
		scenario := base
		scenario.Directory = filepath.Join(base.Directory, fmt.Sprint("strategy-", index+1))
		scenario.Depth = strategyEpochCount
		scenario.Rounds = 1
		scenario.RootsPerIdentity = 1
		scenario.Entry = EntryLast
		scenario.NoProbe = true
		if index < len(knownStrategies) {
			scenario.Strategy = knownStrategies[index]
		} else {
			scenario.Strategy = search.Results[random.IntN(len(knownStrategies))].Moves
			for range 1 + random.IntN(4) {
				scenario.Strategy = scenario.Strategy.Mutate(random, scenario.Depth, scenario.Segments)
			}
		}
		report, err := Run(ctx, scenario)
		if err != nil {
			return nil, fmt.Errorf("strategy %d: %w", index+1, err)
		}
		search.addResult(scenario.Strategy, report)
	}
	return search, nil
}

func (s *StrategyReport) addResult(strategy adversary.Strategy, report *Report) {
	result := StrategyResult{
		Moves: strategy, BondCount: report.EliminatedIdentities,
		JobCount:           report.FaultProofsStarted + report.ValiditySegmentsStarted,
		DelayInProofs:      report.MaxExcessDelayMs / report.ProofCostMs,
		FirstDelayInProofs: report.FirstEpochExcessDelayMs / report.ProofCostMs,
	}
	if table := report.TimeTable; table != nil {
		taskSeconds := table.CPU.Done + table.CPU.Duplicate + table.CPU.Lost
		result.CPUInProofs = taskSeconds * float64(time.Second.Milliseconds()) / report.ProofCostMs
	}
	violations := slices.Clone(report.Violations)
	if report.ValiditySegmentsStarted == 0 && result.getCPUPerBond() > maxCPUPerBond {
		violations = append(violations, fmt.Sprintf("a bond cost the CPU time of %.2f proofs, expected at most %.1f",
			result.getCPUPerBond(), maxCPUPerBond))
	}
	for _, violation := range violations {
		s.Violations = append(s.Violations, fmt.Sprintf("%s, by the strategy %+v", violation, strategy))
	}
	s.MaxJobsPerBond = max(s.MaxJobsPerBond, result.getJobsPerBond())
	s.MaxDelayPerBond = max(s.MaxDelayPerBond, result.getDelayPerBond())
	s.MaxCPUPerBond = max(s.MaxCPUPerBond, result.getCPUPerBond())
	s.Results = append(s.Results, result)
	slices.SortStableFunc(s.Results, func(a, b StrategyResult) int { return cmp.Compare(b.getScore(), a.getScore()) })
}

// signMoves returns the identities of the strategy.
func (r *round) signMoves() []*protocol.Signer {
	identities := r.seed.Derive("strategy").NewIdentities(r.Strategy.CountIdentities())
	for _, move := range r.Strategy {
		r.moves = append(r.moves, r.newReceiptSigner(move.EpochIndex).SignMove(move, identities))
	}
	return identities
}

func (r *round) startMoves(activities *cluster.Background, deadline time.Time) {
	connections := r.getRecordedConnections()
	for index, move := range r.Strategy {
		activities.Go(func(ctx context.Context) {
			if service.Sleep(ctx, time.Until(deadline)+time.Duration(move.Time*float64(r.ProofCost))) {
				connections[move.FirstIdentity%len(connections)].SubmitAll(ctx, r.moves[index])
			}
		})
	}
}
